package dev.tarn.e2e.push;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class CheckpointIT {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final List<Integer> KEYS = IntStream.range(0, 300).boxed().toList();
    private static final String SCHEMA = """
            {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "int"},
              {"name": "x", "type": "int", "default": 0}, {"name": "y", "type": "int", "default": 0}]}""";

    private final TestCluster cluster = TestCluster.sharedOneRegion();
    private final HttpClient http = HttpClient.newHttpClient();
    private final Random random = new Random(1);
    private final Set<String> checkpoints = new HashSet<>();
    private final Map<Integer, Map<String, Integer>> expected = new HashMap<>();

    @AfterEach
    void closeClient() {
        http.close();
    }

    @Test
    void aDatasetThatOnlyStreamsGetsCheckpointsThatReadTheSame() {
        create("streams", "--checkpoint=2s");
        await().atMost(PATIENCE).until(() -> {
            writeAtRandom("streams");
            return awaitExpected("streams") >= 3;
        });
        assertThat(cluster.run("rollback", "streams").stderr()).contains("checkpoint");
        cluster.tarn("dataset", "delete", "streams", "--confirm");
    }

    @Test
    void aCheckpointKeepsNoWriteFromExpiring() {
        create("expires", "--checkpoint=2s", "--ttl=5s");
        writeAtRandom("expires");
        expected.clear();
        await().atMost(PATIENCE).until(() -> awaitExpected("expires") >= 3);
        cluster.tarn("dataset", "delete", "expires", "--confirm");
    }

    @Test
    void fieldsSetOnAKeyThatStaysAbsentOutliveCheckpoints(@TempDir Path dir) {
        String needsX = SCHEMA.replaceFirst(", \"default\": 0", "");
        cluster.tarn("dataset", "create", "waits", "--key=id", "--partitions=1", "--checkpoint=2s", "--schema", needsX);
        post("waits/write", Map.of("writes", List.of(Map.of("key", 1, "set", Map.of("y", 7)))));
        int before = awaitExpected("waits");
        await().atMost(PATIENCE).until(() -> awaitExpected("waits") >= before + 4);
        Path exported = dir.resolve("waits.jsonl");
        await().atMost(PATIENCE)
                .until(() -> cluster.run("export", "waits", exported.toString(), "--confirm=partial-export")
                                .exitCode()
                        == 0);
        assertThat(exported).isEmptyFile();

        post("waits/write", Map.of("writes", List.of(Map.of("key", 1, "set", Map.of("x", 5)))));
        expected.put(1, Map.of("x", 5, "y", 7));
        int after = awaitExpected("waits");
        await().atMost(PATIENCE).until(() -> awaitExpected("waits") >= after + 2);
        cluster.tarn("dataset", "delete", "waits", "--confirm");
    }

    private void create(String name, String... options) {
        List<String> args =
                new ArrayList<>(List.of("dataset", "create", name, "--key=id", "--partitions=3", "--schema", SCHEMA));
        args.addAll(List.of(options));
        cluster.tarn(args.toArray(String[]::new));
    }

    private void writeAtRandom(String dataset) {
        List<Map<String, Object>> writes = new ArrayList<>();
        for (int i = 0; i < 10; i++) {
            int key = random.nextInt(KEYS.size());
            int number = random.nextInt(1000);
            switch (random.nextInt(4)) {
                case 0 -> {
                    expected.remove(key);
                    writes.add(Map.of("key", key, "delete", true));
                }
                case 1 -> {
                    expected.put(key, new HashMap<>(Map.of("x", number, "y", -number)));
                    writes.add(Map.of("key", key, "value", Map.of("x", number, "y", -number)));
                }
                default -> {
                    String field = random.nextBoolean() ? "x" : "y";
                    expected.computeIfAbsent(key, _ -> new HashMap<>(Map.of("x", 0, "y", 0)))
                            .put(field, number);
                    writes.add(Map.of("key", key, "set", Map.of(field, number)));
                }
            }
        }
        post(dataset + "/write", Map.of("writes", writes));
    }

    /** Returns how many checkpoints had been seen before the read that had the expected values. */
    private int awaitExpected(String dataset) {
        JsonNode values = JSON.valueToTree(KEYS.stream().map(expected::get).toList());
        JsonNode current = cluster.tarn("versions", dataset).at("/versions/0");
        if (current.get("checkpointed").asBoolean()) {
            checkpoints.add(current.get("push").asText());
        }
        JsonNode answer = await().atMost(PATIENCE)
                .until(() -> post(dataset + "/get", Map.of("keys", KEYS)), read -> values.equals(read.get("values")));
        assertThat(answer.get("version").asInt()).isZero();
        return checkpoints.size();
    }

    private JsonNode post(String path, Object body) {
        try {
            HttpRequest request = HttpRequest.newBuilder(cluster.gateway("east").resolve("/v1/datasets/" + path))
                    .header("Content-Type", "application/json")
                    .POST(HttpRequest.BodyPublishers.ofString(JSON.writeValueAsString(body)))
                    .build();
            HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
            assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
            return JSON.readTree(response.body());
        } catch (IOException | InterruptedException e) {
            throw new AssertionError(e);
        }
    }
}
