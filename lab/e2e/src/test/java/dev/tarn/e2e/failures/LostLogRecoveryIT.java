package dev.tarn.e2e.failures;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.client.TarnClient;
import dev.tarn.e2e.support.Exports;
import dev.tarn.local.LocalNode;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.records.Json;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The runbook's "The log is lost", step by step, while a reader checks every answer. */
@Tag("long")
class LostLogRecoveryIT {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final String SCHEMA = """
            {"type": "record", "name": "Member", "fields": [
              {"name": "n", "type": ["null", "float", "long"]}, {"name": "id", "type": "int"},
              {"name": "day", "type": {"type": "int", "logicalType": "date"}}%s]}""";
    private static final String KEYS =
            "{\"keys\": [[1, \"2026-01-02\"], [2, \"2026-01-02\"], [3, \"2026-01-02\"], [999, \"2026-01-02\"]]}";
    private static final JsonNode VALUES = Json.parse(
            "[{\"n\": 1, \"note\": \"é\"}, null, {\"n\": 13, \"note\": null}, {\"n\": 999, \"note\": null}]");

    @AutoClose
    private final TestCluster cluster = TestCluster.create(1);

    @AutoClose
    private final HttpClient http = HttpClient.newHttpClient();

    @TempDir
    Path dir;

    @Test
    void aNewLogIsFoundedAndLoadedFromTheServersWhileReadsAreServed() throws Exception {
        cluster.local().up();
        load();
        List<String> before = Exports.rows(cluster, "members");
        List<LocalNode> lost = nodes(node -> node.role() == Role.LOG || node.role() == Role.CONTROLLER);
        cluster.local().kill(lost);
        for (LocalNode node : lost) {
            Path data = Path.of(cluster.config().node(node.name()).dir());
            if (Files.exists(data)) {
                MoreFiles.deleteRecursively(data, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        }
        AtomicReference<String> readFrom = new AtomicReference<>("east");
        AtomicBoolean done = new AtomicBoolean();
        CompletableFuture<Void> reader = CompletableFuture.runAsync(() -> {
            while (!done.get()) {
                synchronized (readFrom) {
                    assertThat(read(readFrom.get())).isEqualTo(VALUES);
                }
                LockSupport.parkNanos(20_000_000);
            }
        });
        try {
            String definitions = dir.resolve("datasets.txt").toString();
            List<String> names = new ArrayList<>();
            cluster.tarn("dataset", "save", definitions).get("datasets").forEach(name -> names.add(name.asText()));
            assertThat(names).containsExactly("blobs", "members");
            for (String name : names) {
                JsonNode export = cluster.tarn(
                        "export", name, dir.resolve(name + ".backup").toString());
                assertThat(export.get("log_answered").asBoolean()).isFalse();
                assertThat(export.get("lag_ms").asLong()).isGreaterThan(1_000);
            }

            Files.writeString(
                    cluster.file(),
                    Files.readString(cluster.file()).replace(cluster.config().id(), "second-log"));
            List<LocalNode> moved =
                    nodes(node -> node.role() == Role.SERVER && !node.region().equals("west"));
            setAside(moved);
            start(Stream.concat(lost.stream(), moved.stream()).toList());
            cluster.tarn("dataset", "restore", definitions);
            for (String name : names) {
                cluster.tarn("push", name, dir.resolve(name + ".backup").toString());
            }

            List<LocalNode> central =
                    nodes(node -> node.role() == Role.GATEWAY && node.region().equals("central"));
            cluster.local().stop(central);
            start(central);
            synchronized (readFrom) {
                readFrom.set("central");
            }
            List<LocalNode> rest = nodes(node -> node.role() == Role.GATEWAY
                    ? !node.region().equals("central")
                    : node.role() == Role.SERVER && node.region().equals("west"));
            setAside(rest);
            start(rest);
            cluster.tarn("dataset", "restore", definitions);
        } finally {
            done.set(true);
        }
        reader.join();

        assertThat(Exports.rows(cluster, "members")).hasSize(999).isEqualTo(before);
        assertThat(Exports.rows(cluster, "blobs")).containsExactly("{'key':{'base64':'/w=='},'value':'dg=='}");
        assertThat(cluster.tarn("dataset", "quota", "members")
                        .get("keys_per_second")
                        .asInt())
                .isEqualTo(50_000);
        assertThat(cluster.tarn("dataset", "schema", "members").get("schemas").asInt())
                .isEqualTo(2);
        await().atMost(PATIENCE)
                .untilAsserted(() ->
                        assertThat(cluster.tarn("verify", "members").toString()).contains("\"compared\":6"));
        try (TarnClient client = TarnClient.connect(cluster.file(), "west")) {
            client.records("members").delete(List.of(1, "2026-01-02"));
        }
        await().atMost(PATIENCE).until(() -> read("west").get(0).isNull());
    }

    private void load() throws IOException {
        cluster.tarn(
                "dataset", "create", "members", "--key=id,day", "--partitions=2", "--schema", SCHEMA.formatted(""));
        cluster.tarn("dataset", "create", "blobs", "--bytes", "--partitions=1");
        cluster.tarn("dataset", "quota", "members", "--keys-per-second=50000");
        String rows = IntStream.range(0, 1000)
                .mapToObj(id -> "{\"id\": %d, \"day\": \"2026-01-02\", \"n\": %d}\n".formatted(id, id))
                .collect(Collectors.joining());
        cluster.tarn(
                "push",
                "members",
                Files.writeString(dir.resolve("night.jsonl"), rows).toString());
        cluster.tarn(
                "dataset",
                "schema",
                "members",
                SCHEMA.formatted(", {\"name\": \"note\", \"type\": [\"null\", \"string\"]}"));
        try (TarnClient client = TarnClient.connect(cluster.file(), "east")) {
            client.raw("blobs").put(new byte[] {-1}, "v".getBytes(UTF_8));
            client.records("members").set(List.of(1, "2026-01-02"), Map.of("note", "é"));
            client.records("members").delete(List.of(2, "2026-01-02"));
            client.records("members").set(List.of(3, "2026-01-02"), Map.of("n", 13L));
        }
        for (String region : cluster.config().regions()) {
            await().atMost(PATIENCE).until(() -> read(region).equals(VALUES));
        }
    }

    private JsonNode read(String region) {
        HttpRequest request = HttpRequest.newBuilder(cluster.gateway(region).resolve("/v1/datasets/members/get"))
                .POST(HttpRequest.BodyPublishers.ofString(KEYS))
                .build();
        HttpResponse<String> response =
                http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        return Json.parse(response.body()).get("values");
    }

    private List<LocalNode> nodes(Predicate<NodeConfig> filter) {
        return cluster.config().nodes().stream()
                .filter(filter)
                .map(node -> cluster.local().node(node.name()))
                .toList();
    }

    private void setAside(List<LocalNode> nodes) throws IOException {
        cluster.local().stop(nodes);
        for (LocalNode node : nodes) {
            Path data = Path.of(cluster.config().node(node.name()).dir());
            if (Files.exists(data)) {
                Files.move(data, data.resolveSibling(data.getFileName() + ".old"));
            }
        }
    }

    private void start(List<LocalNode> nodes) {
        assertThat(cluster.local().start(nodes, PATIENCE)).map(LocalNode::name).isEmpty();
    }
}
