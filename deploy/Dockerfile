# From the unpacked archive: docker build -f deploy/Dockerfile -t tarn:0.7.0 .
FROM eclipse-temurin:25-jre
COPY tarn LICENSE /opt/tarn/
COPY lib /opt/tarn/lib
COPY deploy/archive-classes.sh /opt/tarn/deploy/
RUN /opt/tarn/deploy/archive-classes.sh
USER 7400
ENTRYPOINT ["/opt/tarn/tarn"]
