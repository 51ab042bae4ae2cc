package dev.tarn.e2e.push;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tarn.client.Cut;
import dev.tarn.client.RawDataset;
import dev.tarn.client.RecordDataset;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.TarnClient;
import dev.tarn.log.KafkaLog;
import dev.tarn.log.KafkaLogAdmin;
import dev.tarn.log.Log;
import dev.tarn.log.LogRecord;
import dev.tarn.log.Topic;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.protocol.get.View;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.math.BigInteger;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class CompressionIT {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final List<Integer> KEYS = IntStream.range(0, 200).boxed().toList();
    private static final String SCHEMA = """
            {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "int"}, {"name": "text", "type": "string"},
              {"name": "n", "type": "int"}, {"name": "vector", "type": {"type": "array", "items": "float"}}]}""";

    private final TestCluster cluster = TestCluster.shared();
    private final TarnClient client = TarnClient.connect(cluster.config(), "east");
    private final HttpClient http = HttpClient.newHttpClient();

    @TempDir
    Path dir;

    @AfterEach
    void close() {
        client.close();
        http.close();
    }

    @Test
    void aCompressedVersionReadsAsAPlainOneThroughASwapAndARollback() throws Exception {
        cluster.tarn("dataset", "create", "packed", "--key=id", "--partitions=3", "--schema", SCHEMA);
        List<@Nullable ObjectNode> first = rows(1);
        long packedBytes = push("packed", first, "--compress").get("bytes").asLong();
        change("packed", first);
        assertReads("packed", first);

        List<@Nullable ObjectNode> second = rows(2);
        assertThat(push("packed", second).get("bytes").asLong()).isGreaterThan(5 * packedBytes);
        assertReads("packed", second);

        cluster.tarn("rollback", "packed");
        assertReads("packed", first);
        cluster.tarn("verify", "packed");
    }

    @Test
    void aCheckpointStaysCompressed() throws Exception {
        cluster.tarn("dataset", "create", "kept", "--key=id", "--partitions=3", "--checkpoint=2s", "--schema", SCHEMA);
        List<@Nullable ObjectNode> rows = rows(3);
        long pushedBytes = push("kept", rows, "--compress").get("bytes").asLong();
        change("kept", rows);
        Set<String> bases = new HashSet<>();
        await("two checkpoints")
                .atMost(PATIENCE)
                .until(() -> bases.add(cluster.tarn("versions", "kept")
                                .at("/versions/0/push")
                                .asText())
                        && bases.size() >= 3);

        assertReads("kept", rows);
        assertThat(cluster.tarn("versions", "kept").findValues("bytes"))
                .isNotEmpty()
                .allMatch(bytes -> bytes.asLong() < 2 * pushedBytes);
        cluster.tarn("dataset", "delete", "kept", "--confirm");
    }

    @Test
    void streamedRowsAreCompressedInTheLogAndReadAsTheyWereWritten() throws Exception {
        cluster.tarn(
                "dataset", "create", "streamed", "--key=id", "--partitions=1", "--checkpoint=4s", "--schema", SCHEMA);
        List<@Nullable ObjectNode> rows = rows(4);
        rows.forEach(row -> row.put("text", row.get("text").asText().repeat(3)));
        Path file = Files.write(
                dir.resolve("rows.jsonl"), rows.stream().map(String::valueOf).toList());
        cluster.tarn("write", "streamed", file.toString());
        change("streamed", rows);

        long logBytes = 0;
        try (Log log = new KafkaLog(cluster.config(), "east");
                Log.Cursor cursor = log.open(
                        Topic.stream(client.admin().state().getDatasetsOrThrow("streamed")),
                        0,
                        0,
                        LogRecord.NO_EPOCH)) {
            for (int puts = 0; puts < KEYS.size(); ) {
                for (LogRecord record : cursor.next().join()) {
                    logBytes += record.value().length;
                    puts += StreamRecord.parseFrom(record.value()).hasPut() ? 1 : 0;
                }
            }
        }
        assertThat(logBytes).isLessThan(Files.size(file) / 3);
        assertReads("streamed", rows);

        await().atMost(PATIENCE)
                .until(() -> cluster.tarn("versions", "streamed").findValues("keys").stream()
                        .anyMatch(keys -> keys.asInt() >= KEYS.size() - 1));
        assertReads("streamed", rows);
        long plainBytes = Files.size(file);
        assertThat(cluster.tarn("versions", "streamed").findValues("bytes"))
                .allMatch(bytes -> bytes.asLong() < plainBytes / 3);
        cluster.tarn("dataset", "delete", "streamed", "--confirm");
    }

    @Test
    void aPushIsCompressedByDefaultOnlyWhereThatPays() throws Exception {
        cluster.tarn("dataset", "create", "chosen", "--key=id", "--partitions=3", "--schema", SCHEMA);
        List<@Nullable ObjectNode> rows = rows(5);
        rows.forEach(row -> row.put("text", row.get("text").asText().repeat(15)));
        long bytes = push("chosen", rows).get("bytes").asLong();
        assertReads("chosen", rows);
        assertThat(push("chosen", rows, "--no-compress").get("bytes").asLong()).isGreaterThan(10 * bytes);
        cluster.tarn("dataset", "delete", "chosen", "--confirm");
    }

    @Test
    void aTrimKeepsTheDictionaryOfThePutsAfterItAndNoErasedRow() throws Exception {
        cluster.tarn(
                "dataset", "create", "spans", "--key=id", "--partitions=1", "--retire-after=1s", "--schema", SCHEMA);
        List<@Nullable ObjectNode> rows = rows(6);
        RecordDataset dataset = client.records("spans");
        dataset.put(1000, Map.of("text", "erased ".repeat(1000), "n", 0, "vector", List.of(0f, 0f)));
        cluster.tarn("erase", "spans", "1000", "--only");
        // The controller on duty appends the erasure once more, and a purge waits for a trim past that.
        var _ = read("spans", 0, 2, StreamRecord::hasErased);
        put(dataset, rows);
        long offset = read("spans", 0, 102, StreamRecord::hasPut).get(101).offset();
        Cut end = Cut.take(client, "spans", Duration.ZERO).join();
        Cut between = new Cut(end.datasetId(), end.time(), List.of(offset), 0);
        // A checkpoint that loses the race with the push leaves such a topic (H1881).
        try (KafkaLogAdmin admin = new KafkaLogAdmin(cluster.config())) {
            admin.create(Topic.batch(end.datasetId(), 1881), 1).join();
        }

        Path file = Files.write(
                dir.resolve("first.jsonl"),
                rows.subList(0, 100).stream().map(String::valueOf).toList());
        cluster.tarn("push", "spans", file.toString(), "--as-of", between.text(), "--confirm=key-count@0");
        await("the purge")
                .atMost(PATIENCE)
                .untilAsserted(() -> assertThat(client.admin()
                                .erasures("spans")
                                .status(1)
                                .join()
                                .waitingFor())
                        .isEmpty());

        List<LogRecord> puts = read("spans", offset, 100, StreamRecord::hasPut);
        for (LogRecord put : puts) {
            StreamRecord written = StreamRecord.parseFrom(put.asWritten());
            assertThat(put.length()).isLessThan(written.getSerializedSize() / 2);
            assertThat(new String(PackedValues.unpack(written.getPut().toByteArray()), UTF_8))
                    .contains(rows.get(Integer.parseInt(written.getKey().toStringUtf8()))
                            .get("text")
                            .asText());
        }
        assertThatThrownBy(() -> read("spans", 0, 1, StreamRecord::hasPut)).hasMessageContaining("trimmed");
        assertThatThrownBy(client.log()
                        .append(
                                Topic.stream(end.datasetId()),
                                0,
                                puts.getFirst().value())::join)
                .hasMessageContaining("Only a log node may tag a record");
        assertReads("spans", rows);
        cluster.tarn("dataset", "delete", "spans", "--confirm");
    }

    /** At least so many records of a kind, from the log's copy in another region. */
    private List<LogRecord> read(String name, long from, int count, Predicate<StreamRecord> kind) throws Exception {
        Topic stream = Topic.stream(client.admin().describe(name).join());
        List<LogRecord> found = new ArrayList<>();
        try (Log log = new KafkaLog(cluster.config(), "west");
                Log.Cursor cursor = log.open(stream, 0, from, LogRecord.NO_EPOCH)) {
            while (found.size() < count) {
                for (LogRecord record : cursor.next().get(PATIENCE.toSeconds(), TimeUnit.SECONDS)) {
                    if (kind.test(StreamRecord.parseFrom(record.value()))) {
                        found.add(record);
                    }
                }
            }
        }
        return found;
    }

    private static void put(RecordDataset dataset, List<@Nullable ObjectNode> rows) {
        dataset.writeAsync(rows.stream()
                        .map(row -> RecordWrite.put(
                                row.get("id").asInt(),
                                Map.of(
                                        "text",
                                        row.get("text").asText(),
                                        "n",
                                        row.get("n").asInt(),
                                        "vector",
                                        List.of(
                                                row.at("/vector/0").floatValue(),
                                                row.at("/vector/1").floatValue()))))
                        .toList())
                .join()
                .requireSaved();
    }

    @Test
    void bytesThatLookCompressedReadAsTheyWereWritten() {
        byte[] value = PackedValues.tryPack(new byte[1000]).orElseThrow();
        for (String ttl : List.of("0", "1d")) {
            cluster.tarn("dataset", "create", "lookalike" + ttl, "--bytes", "--partitions=1", "--ttl=" + ttl);
            RawDataset dataset = client.raw("lookalike" + ttl);
            List<byte[]> keys = List.of(new byte[] {1}, new byte[] {2});
            dataset.put(keys.get(0), value);
            dataset.put(keys.get(1), new byte[1000]);
            await().atMost(PATIENCE)
                    .untilAsserted(
                            () -> assertThat(dataset.getAll(keys).values()).containsExactly(value, new byte[1000]));
        }
    }

    /** Rows of the same phrases in any order, of which a dictionary makes far more than zstd alone. */
    private static List<@Nullable ObjectNode> rows(int seed) {
        Random random = new Random(seed);
        List<String> phrases = Stream.generate(() -> new BigInteger(300, random).toString(36))
                .limit(100)
                .toList();
        List<@Nullable ObjectNode> rows = new ArrayList<>();
        for (int key : KEYS) {
            String text =
                    random.ints(60, 0, phrases.size()).mapToObj(phrases::get).collect(Collectors.joining(" "));
            ObjectNode row =
                    JSON.createObjectNode().put("id", key).put("text", text).put("n", seed);
            row.putArray("vector").add((double) key).add((double) seed);
            rows.add(row);
        }
        return rows;
    }

    private JsonNode push(String name, List<@Nullable ObjectNode> rows, String... options) throws IOException {
        Path file = Files.write(
                dir.resolve("rows.jsonl"), rows.stream().map(String::valueOf).toList());
        List<String> args = new ArrayList<>(List.of("push", name, file.toString(), "--as-of", cluster.cut(name)));
        args.addAll(List.of(options));
        return cluster.tarn(args.toArray(String[]::new));
    }

    /** Streams a partial update, a delete and a put. */
    private void change(String name, List<@Nullable ObjectNode> rows) {
        RecordDataset dataset = client.records(name);
        dataset.set(0, Map.of("n", -1));
        dataset.delete(1);
        dataset.put(2, Map.of("text", "streamed ".repeat(300), "n", -2, "vector", List.of(2f, 0f)));
        rows.get(0).put("n", -1);
        rows.set(1, null);
        rows.get(2)
                .put("text", "streamed ".repeat(300))
                .put("n", -2)
                .putArray("vector")
                .add(2.0)
                .add(0.0);
    }

    private void assertReads(String name, List<@Nullable ObjectNode> rows) throws Exception {
        JsonNode values = JSON.valueToTree(rows.stream()
                .map(row -> row == null ? null : row.deepCopy().without("id"))
                .toList());
        await().atMost(PATIENCE).until(() -> overHttp(name).equals(values));
        RecordDataset dataset = client.records(name);
        await().atMost(PATIENCE)
                .untilAsserted(() -> assertThat(dataset.getAll(KEYS).values())
                        .map(record -> JSON.readTree(String.valueOf(record)))
                        .containsExactlyElementsOf(values));
        // Twice, since a server reads a large record whole only the first time.
        for (int round = 0; round < 2; round++) {
            await().atMost(PATIENCE)
                    .untilAsserted(() -> assertThat(
                                    dataset.select("n").getAll(KEYS).values())
                            .map(record -> record == null ? null : record.get("n"))
                            .isEqualTo(rows.stream()
                                    .map(row ->
                                            row == null ? null : row.get("n").asInt())
                                    .toList()));
            assertThat(dataset.score(KEYS.subList(3, 6), "vector", View.Metric.DOT, new float[] {2, 0})
                            .values())
                    .containsExactly(6f, 8f, 10f);
        }
        Path exported = Files.createTempDirectory(dir, name).resolve("out.jsonl");
        cluster.tarn("export", name, exported.toString());
        assertThat(Files.readAllLines(exported))
                .map(JSON::readTree)
                .containsExactlyInAnyOrderElementsOf(
                        rows.stream().filter(Objects::nonNull).toList());
    }

    private JsonNode overHttp(String name) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(cluster.gateway("west").resolve("/v1/datasets/" + name + "/get"))
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString("{\"keys\": " + KEYS + "}"))
                .build();
        return JSON.readTree(
                        http.send(request, HttpResponse.BodyHandlers.ofString()).body())
                .path("values");
    }
}
