package dev.tarn.e2e.feeds;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import com.google.common.io.Resources;
import com.google.common.primitives.Longs;
import com.sun.net.httpserver.HttpServer;
import dev.tarn.cli.Output;
import dev.tarn.client.RawDataset;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.RecordDataset;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.client.Write;
import dev.tarn.client.WriteResult.Outcome;
import dev.tarn.e2e.support.Exports;
import dev.tarn.e2e.support.Topics;
import dev.tarn.protocol.config.Role;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.avro.generic.GenericRecord;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cluster's own brokers stand in for the user's. */
@Tag("long")
class IngestIT {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final String SCHEMA = """
            {"type": "record", "name": "R", "fields": [{"name": "id", "type": "long"}, {"name": "n", "type": "long"}]}""";

    // Three regions, so that a killed ingest leaves writes that are still being copied.
    private final TestCluster cluster = TestCluster.shared();
    private final String brokers = cluster.config().nodes(Role.LOG).getFirst().address();
    private final Map<String, Object> settings = Topics.settings(brokers);
    private final Producer<byte[], byte[]> producer =
            new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());

    @TempDir
    Path dir;

    @AfterEach
    void closeProducer() {
        producer.close();
    }

    @Test
    void takesJsonAvroAndDeletesAndGoesOnWhereItStopped() throws Exception {
        String name = create("ingest-formats");
        send(name, "1", "{\"n\":1}".getBytes(UTF_8));
        send(name, "2", "{\"id\":2,\"n\":2}".getBytes(UTF_8));
        send(name, "1", null);
        send(name, "3", "{\"n\":\"x\"}".getBytes(UTF_8));
        producer.flush();

        CommandResult stopped = cluster.run(ingest(name, "--once"));
        assertThat(stopped.exitCode()).isEqualTo(1);
        assertThat(stopped.stderr()).contains("partition 0, offset 3", "'n'", "--skip-bad");
        assertThat(cluster.tarn(ingest(name, "--once", "--skip-bad"))
                        .get("skipped")
                        .asInt())
                .isEqualTo(1);

        send(name, "4", new byte[] {8, 10});
        producer.flush();
        String schema = dir.resolve("schema.avsc").toString();
        assertThat(cluster.tarn(ingest(name, "--once", "--avro", schema))
                        .get("messages")
                        .asInt())
                .isEqualTo(1);
        await().atMost(PATIENCE)
                .untilAsserted(() ->
                        assertThat(Exports.rows(cluster, name)).containsExactly("{'id':2,'n':2}", "{'id':4,'n':5}"));

        String withoutOffsets = Files.writeString(dir.resolve("consumer.properties"), "group.id=forgotten")
                .toString();
        assertThat(cluster.run(ingest(name, "--once", "--consumer-config", withoutOffsets))
                        .stderr())
                .contains("has no offsets", "--from-beginning");
        assertThat(cluster.tarn(ingest(
                                name, "--once", "--skip-bad", "--from-beginning", "--consumer-config", withoutOffsets))
                        .get("messages")
                        .asInt())
                .isEqualTo(5);
    }

    @Test
    void showsItsBacklogWhileItUnwrapsChangeEvents() throws Exception {
        String name = create("ingest-watched");
        send(name, "{\"id\":1}", change("r", 1, 1));
        send(name, "{\"id\":2}", change("c", 2, 1));
        producer.flush();
        assertThat(cluster.run(ingest(name, "--once")).stderr()).contains("--unwrap debezium");
        cluster.tarn(ingest(name, "--once", "--unwrap=debezium"));
        send(name, "{\"id\":1}", "{\"op\":\"d\",\"before\":{\"id\":1,\"n\":0},\"after\":null}".getBytes(UTF_8));
        send(name, "{\"id\":1}", null);
        send(name, "{\"id\":2}", change("u", 2, 7));
        producer.flush();
        JsonNode stopped = cluster.tarn("feeds", name, "--brokers", brokers).at("/feeds/0");
        assertThat(stopped.path("backlog").asInt()).isEqualTo(3);
        assertThat(stopped.path("behind_ms").asLong()).isBetween(1L, PATIENCE.toMillis());

        int port;
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = free.getLocalPort();
        }
        URL page = URI.create("http://127.0.0.1:" + port + "/metrics").toURL();
        Process feed = cluster.command(ingest(name, "--unwrap=debezium", "--metrics=" + port))
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.DISCARD)
                .start();
        try {
            await().atMost(PATIENCE)
                    .ignoreExceptions()
                    .untilAsserted(() -> assertThat(Resources.toString(page, UTF_8))
                            .containsPattern("tarn_ingest_backlog_messages\\{.*ingest-watched.*} 0.0")
                            .containsPattern("tarn_ingest_writes_total\\{.*} 3.0")
                            .containsPattern("tarn_ingest_behind_seconds\\{.*} \\d\\.")
                            .containsPattern("tarn_release\\{.*release=\"\\d"));
        } finally {
            feed.destroyForcibly().waitFor();
        }
        await().atMost(PATIENCE)
                .untilAsserted(() -> assertThat(Exports.rows(cluster, name)).containsExactly("{'id':2,'n':7}"));
    }

    private static byte[] change(String operation, int id, int n) {
        return "{'op':'%s','before':null,'after':{'id':%d,'n':%d},'source':{}}"
                .formatted(operation, id, n)
                .replace('\'', '"')
                .getBytes(UTF_8);
    }

    @Test
    void followsTheSchemasOfARegistryAndDeletesByBinaryKeys() throws Exception {
        String name = create("ingest-registry");
        String wider = SCHEMA.replace("}]", "}, {\"name\": \"m\", \"type\": \"int\"}]");
        HttpServer registry =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    String schema = exchange.getRequestURI().getPath().equals("/schemas/ids/1") ? SCHEMA : wider;
                    exchange.sendResponseHeaders(200, 0);
                    exchange.getResponseBody()
                            .write(Output.object()
                                    .put("schema", schema)
                                    .toString()
                                    .getBytes(UTF_8));
                    exchange.close();
                });
        for (byte[] value : new byte[][] {{0, 0, 0, 0, 1, 2, 2}, {0, 0, 0, 0, 2, 4, 4, 14}, {0, 0, 0, 0, 1, 6, 6}}) {
            producer.send(new ProducerRecord<>(name, Longs.toByteArray(value[5] / 2), value));
        }
        producer.send(new ProducerRecord<>(name, Longs.toByteArray(1), null)).get();

        registry.start();
        try {
            cluster.tarn(ingest(
                    name,
                    "--once",
                    "--replace",
                    "--schema-registry",
                    "http://127.0.0.1:" + registry.getAddress().getPort()));
        } finally {
            registry.stop(0);
        }

        await().atMost(PATIENCE)
                .untilAsserted(() -> assertThat(Exports.rows(cluster, name))
                        .containsExactly("{'id':2,'n':2,'m':7}", "{'id':3,'n':3,'m':null}"));
    }

    @Test
    void aBatchFarAboveAWriteQuotasBurstGetsThroughAndCountsOnce() throws Exception {
        String name = create("ingest-quota");
        cluster.tarn("dataset", "quota", name, "--write-bytes-per-second", "100000");
        for (int n = 0; n < 40_000; n++) {
            send(name, String.valueOf(n % 8), "{\"n\":1}".getBytes(UTF_8));
        }
        producer.flush();

        cluster.tarn(ingest(name, "--once", "--add", "n"));

        await().atMost(PATIENCE)
                .untilAsserted(() ->
                        assertThat(Exports.rows(cluster, name)).hasSize(8).allMatch(row -> row.endsWith("'n':5000}")));
    }

    @Test
    void aKilledRunLosesNothingAndTakesNoKeyBackward() throws Exception {
        String name = create("ingest-crash");
        int messages = 300_000;
        for (int n = 1; n <= messages; n++) {
            send(name, String.valueOf(n % 100), ("{\"n\":" + n + "}").getBytes(UTF_8));
        }
        producer.flush();
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            Watcher watcher = new Watcher(client.records(name));
            runUntil(name, watcher, 1);
            runUntil(name, watcher, messages);
        }
    }

    @Test
    void aWriteOutsideItsWindowIsRefusedAndCountsNowhere() {
        cluster.tarn("dataset", "create", "ingest-window", "--bytes", "--partitions", "1");
        byte[] key = {1};
        long now = System.currentTimeMillis();
        long hour = Duration.ofHours(1).toMillis();
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            RawDataset dataset = client.raw("ingest-window");
            Session session = new Session();
            List<Write> writes = List.of(
                    Write.put(key, new byte[] {1}).within(now - hour, now + hour),
                    Write.put(key, new byte[] {2}).within(0, now - hour),
                    Write.delete(key).within(now + hour, now + 2 * hour),
                    Write.put(new byte[] {2}, key));
            assertThat(TarnClient.await(dataset.writeAsync(_ -> writes, session))
                            .outcomes())
                    .containsExactly(Outcome.SAVED, Outcome.REFUSED, Outcome.REFUSED, Outcome.SAVED);
            assertThat(dataset.get(key, ReadOptions.in(session)).value()).containsExactly(1);
        }
    }

    private void runUntil(String name, Watcher watcher, long value) throws IOException, InterruptedException {
        Process ingest = cluster.command(ingest(name))
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.DISCARD)
                .start();
        try {
            await().atMost(PATIENCE).pollInterval(Duration.ofMillis(2)).until(() -> watcher.read() >= value);
        } finally {
            ingest.destroyForcibly().waitFor();
        }
    }

    /** Reads one key in a session, in which only a write of an older value can take it backward. */
    private static final class Watcher {
        private final RecordDataset dataset;
        private final ReadOptions options = ReadOptions.in(new Session());
        private long last;

        Watcher(RecordDataset dataset) {
            this.dataset = dataset;
        }

        long read() {
            GenericRecord value = dataset.get(0L, options).value();
            long now = value == null ? 0 : (Long) value.get("n");
            assertThat(now).isGreaterThanOrEqualTo(last);
            last = now;
            return now;
        }
    }

    private String[] ingest(String name, String... options) {
        return ObjectArrays.concat(
                new String[] {"ingest", name, "--brokers", brokers, "--topic", name}, options, String.class);
    }

    private void send(String topic, String key, byte[] value) {
        producer.send(new ProducerRecord<>(topic, key.getBytes(UTF_8), value));
    }

    private String create(String name) throws Exception {
        Path schema = Files.writeString(dir.resolve("schema.avsc"), SCHEMA);
        cluster.tarn("dataset", "create", name, "--key", "id", "--partitions", "2", "--schema", schema.toString());
        try (Admin admin = Admin.create(settings)) {
            Topics.create(admin, new NewTopic(name, 1, (short) 3));
        }
        return name;
    }
}
