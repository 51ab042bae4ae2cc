package dev.tarn.input;

import static dev.tarn.input.Loaded.keyedBy;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.tarn.input.s3.S3Files;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class S3InputIT {
    private static final Path PARQUET = Path.of("src/test/resources/writers/vectors.parquet");

    @AutoClose
    private static S3Server s3;

    @BeforeAll
    static void start(@TempDir Path dir) throws IOException {
        s3 = new S3Server(dir);
    }

    @BeforeEach
    void heal() {
        s3.cutAfterBytes = Long.MAX_VALUE;
        s3.outage.set(0);
    }

    @Test
    void readsAPrefixOfSeveralPagesAsAFolder() {
        IntStream.range(0, 1010)
                .parallel()
                .forEach(i -> put("paged/city=a b+é/part-%05d.csv".formatted(i), "id\n" + i + "\n"));
        put("paged/_SUCCESS", "");
        put("paged-old/part-00000.csv", "id\n-1\n");

        assertThat(load("paged/").rows()).hasSize(1010).containsEntry("1009", "{'city':'a b+é'}");
        assertThat(load("paged-old/part-00000.csv").rows()).containsOnlyKeys("-1");
    }

    @Test
    void readsEveryFormatWholeThroughBrokenConnections() throws IOException {
        Schema schema = SchemaBuilder.record("R")
                .fields()
                .requiredLong("id")
                .requiredString("s")
                .endRecord();
        ByteArrayOutputStream avro = new ByteArrayOutputStream();
        StringBuilder csv = new StringBuilder("id,s\n");
        try (var writer = new DataFileWriter<GenericRecord>(new GenericDatumWriter<>()).create(schema, avro)) {
            for (long id = 0; id < 5_000; id++) {
                writer.append(new GenericRecordBuilder(schema)
                        .set("id", id)
                        .set("s", text("" + id))
                        .build());
                csv.append(id + "," + text("" + id) + "\n");
            }
        }
        Path nested = PARQUET.resolveSibling("small-pages.parquet");
        s3.put("cut/a.avro", avro.toByteArray());
        put("cut/a.csv", csv.toString());
        s3.put("cut/a.parquet", Files.readAllBytes(nested));

        s3.cutAfterBytes = 300_000;
        for (String key : List.of("cut/a.avro", "cut/a.csv")) {
            assertThat(load(key).rows())
                    .hasSize(5_000)
                    .allSatisfy((id, row) -> assertThat(row).isEqualTo("{'s':'" + text(id) + "'}"));
        }
        s3.cutAfterBytes = 3_000;
        assertThat(load("cut/a.parquet").rows())
                .isEqualTo(Loaded.from(keyedBy("id"), nested).rows());
        assertThat(s3.cuts).hasValueGreaterThan(20);
    }

    @Test
    void failsIfAnObjectChangesGoesOrComesAfterTheListing() throws IOException {
        byte[] first = Files.readAllBytes(PARQUET);
        byte[] second = first.clone();
        second[20]++;
        List<Runnable> changes = List.of(
                () -> s3.put("moving/a.parquet", second),
                () -> s3.direct.deleteObject(request -> request.bucket("lake").key("moving/a.parquet")),
                () -> s3.put("moving/b.parquet", first));
        for (Runnable change : changes) {
            s3.put("moving/a.parquet", first);
            try (InputFiles files = InputFiles.find(List.of(Path.of("s3://lake/moving")))) {
                Input input = new Input(files, keyedBy("id"));
                change.run();
                assertThatThrownBy(() -> {
                            input.readWhile(_ -> true);
                            files.requireUnchanged();
                        })
                        .hasMessageMatching("s3://lake/moving/..parquet changed while the input was read.*");
            }
        }
    }

    @Test
    void refusesWhatItWouldRefuseInAFolder() {
        put("delta/_delta_log/0.json", "{}");
        put("delta/day=1/a.csv", "id\n1\n");
        put("running/_temporary/0/a", "x");
        put("running/day=1/a.csv", "id\n1\n");

        assertThatThrownBy(() -> load("delta/day=1")).hasMessageContaining("s3://lake/delta is a Delta");
        assertThatThrownBy(() -> load("running")).hasMessageContaining("has not finished");
        assertThatThrownBy(() -> load("running/day=1")).hasMessageContaining("has not finished");
        assertThatThrownBy(() -> load("runn")).hasMessage("s3://lake/runn does not exist");
        System.setProperty("aws.secretAccessKey", "wrong");
        try {
            assertThatThrownBy(() -> load("running")).hasMessageContainingAll("s3://lake/running", "403");
        } finally {
            System.setProperty("aws.secretAccessKey", "b");
        }
    }

    @Test
    void refusesANameThatIsBothAnObjectAndAPrefix() throws IOException {
        // SeaweedFS can't hold both.
        String listing =
                "<ListBucketResult><Contents><Key>night/a.csv</Key><Size>5</Size></Contents></ListBucketResult>";
        HttpServer both =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    try (exchange) {
                        if (exchange.getRequestMethod().equals("HEAD")) {
                            exchange.getResponseHeaders().set("Content-Length", "5");
                            exchange.sendResponseHeaders(200, -1);
                        } else {
                            exchange.sendResponseHeaders(200, 0);
                            exchange.getResponseBody().write(listing.getBytes(UTF_8));
                        }
                    }
                });
        both.start();
        String usual = System.setProperty(
                "aws.endpointUrl", "http://127.0.0.1:" + both.getAddress().getPort());
        try (S3Files files = new S3Files()) {
            assertThatThrownBy(() -> files.resolve(Path.of("s3://lake/night/")))
                    .hasMessage("s3://lake/night is both an object and a folder. Rename or remove it");
        } finally {
            System.setProperty("aws.endpointUrl", usual);
            both.stop(0);
        }
    }

    @Test
    void theLastListingOutlastsAShortOutage() {
        put("outage/a.csv", "id\n1\n");
        try (InputFiles files = InputFiles.find(List.of(Path.of("s3://lake/outage")))) {
            s3.outage.set(10);
            files.requireUnchanged();
            assertThat(s3.outage).hasValue(0);
        }
    }

    private static String text(String id) {
        return ("x" + id).repeat(200);
    }

    private static void put(String key, String text) {
        s3.put(key, text.getBytes(UTF_8));
    }

    private static Loaded load(String key) {
        return Loaded.from(keyedBy("id"), Path.of("s3://lake/" + key));
    }
}
