# From the unpacked archive: docker build -f deploy/Dockerfile -t tarn:0.4.0 .
FROM eclipse-temurin:25-jre
COPY tarn LICENSE /opt/tarn/
COPY lib /opt/tarn/lib
USER 7400
ENTRYPOINT ["/opt/tarn/tarn"]
