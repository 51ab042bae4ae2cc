package dev.tarn.e2e.failures;

import static dev.tarn.client.TarnClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.RecordDataset;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.TarnClient;
import dev.tarn.embedded.EmbeddedOptions;
import dev.tarn.embedded.EmbeddedReader;
import dev.tarn.local.LocalNode;
import dev.tarn.log.KafkaLogAdmin;
import dev.tarn.log.LogAdmin;
import dev.tarn.log.Topic;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What goes wrong in three regions, mostly while some nodes are frozen. */
@Tag("long")
class OutagesIT {
    private static final String SCHEMA = """
            {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "int"}, {"name": "text", "type": "string"}]}""";
    private static final Map<String, String> ROW = Map.of("text", "a");

    private final TestCluster cluster = TestCluster.shared();
    private final TarnClient client = TarnClient.connect(cluster.config(), "east");

    @AfterEach
    void close() {
        client.close();
    }

    @Test
    void aWriteQuotaSlowsALoneLoader(@TempDir Path dir) throws IOException {
        create("slowed", 12);
        cluster.tarn("dataset", "quota", "slowed", "--write-bytes-per-second=30000");
        Random random = new Random(1);
        byte[] noise = new byte[750];
        Path rows = Files.write(
                dir.resolve("rows.jsonl"),
                IntStream.range(0, 1_500)
                        .mapToObj(id -> {
                            random.nextBytes(noise);
                            return "{\"id\": %d, \"text\": \"%s\"}"
                                    .formatted(id, Base64.getEncoder().encodeToString(noise));
                        })
                        .toList());
        CommandResult result = cluster.run("write", "slowed", rows.toString());
        assertThat(result.exitCode())
                .as("the only writer's exit status: %s", result)
                .isZero();
    }

    @Test
    void aShortReadGoesToAnotherRegion() {
        RecordDataset rows = create("hasty", 1);
        rows.write(List.of(RecordWrite.put(1, ROW)));
        rows.getAll(List.of(1));
        whilePaused(
                node -> node.role() == Role.SERVER && node.region().equals("east"),
                () -> assertThat(rows.getAllAsync(List.of(1), ReadOptions.DEFAULT.withTimeout(Duration.ofMillis(700))))
                        .as("a short read as its region falls silent")
                        .succeedsWithin(Duration.ofSeconds(10)));
    }

    @Test
    void aPlainWritePassesAnothersFirstWriteWithAnId() {
        RecordDataset rows = create("first-id", 2);
        rows.write(List.of(RecordWrite.put(0, ROW)));
        whilePaused(node -> node.role() == Role.CONTROLLER, () -> {
            var _ = rows.writeAsync(List.of(RecordWrite.put(1, ROW).withId("event")));
            assertThat(rows.writeAsync(List.of(RecordWrite.put(2, ROW))).thenAccept(result -> result.requireSaved()))
                    .as("the plain write")
                    .succeedsWithin(Duration.ofSeconds(5));
        });
    }

    @Test
    void allRegionsLeadOnceTheHomeIsRemoved() {
        create("homeless", 6);
        Topic stream = Topic.stream(await(client.admin().describe("homeless")));
        try (LogAdmin log = new KafkaLogAdmin(cluster.config())) {
            cluster.tarn("dataset", "set", "homeless", "--home=west");
            Awaitility.await()
                    .atMost(Duration.ofMinutes(2))
                    .until(() -> await(log.describe(stream))
                                    .orElseThrow()
                                    .leadingRegions()
                                    .size()
                            == 1);
            cluster.tarn("dataset", "set", "homeless", "--home", "");
            Awaitility.await("the regions that lead without a home")
                    .atMost(Duration.ofSeconds(30))
                    .until(() -> await(log.describe(stream))
                                    .orElseThrow()
                                    .leadingRegions()
                                    .size()
                            == 3);
        }
    }

    @Test
    void anEmbeddedReadersLagStaysLowWhileTheControllersAreFrozen(@TempDir Path dir) {
        create("embedded", 1);
        try (EmbeddedReader reader =
                EmbeddedReader.open(client, EmbeddedOptions.of("embedded", dir), Duration.ofMinutes(1))) {
            whilePaused(node -> node.role() == Role.CONTROLLER, () -> {
                for (int look = 0; look < 250; look++) {
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
                    assertThat(reader.status().lagMs()).as("the reader's lag").isLessThan(10_000);
                }
            });
        }
    }

    @Test
    void anOrderedDatasetsFirstPlainPutNeedsNoController(@TempDir Path dir) throws IOException {
        cluster.tarn("dataset", "create", "ordered", "--key=id", "--partitions=1", "--order-by=at");
        cluster.tarn(
                "write",
                "ordered",
                Files.writeString(dir.resolve("fed.jsonl"), "{\"id\": 1, \"at\": 1}")
                        .toString(),
                "--feed=hours",
                "--run=1");
        await(client.admin().describe("ordered"));
        whilePaused(
                node -> node.role() == Role.CONTROLLER,
                () -> assertThat(client.records("ordered")
                                .writeAsync(List.of(RecordWrite.put(2, Map.of("at", 2))))
                                .thenAccept(result -> result.requireSaved()))
                        .as("the first plain put")
                        .succeedsWithin(Duration.ofSeconds(5)));
    }

    @Test
    void aCutByTimeIsNoEarlierForAFrozenLogNode(@TempDir Path dir) throws IOException {
        RecordDataset rows = create("early-cut", 1);
        Path pushed = Files.writeString(dir.resolve("pushed.jsonl"), "{\"id\": 1, \"text\": \"pushed\"}");
        rows.write(List.of(RecordWrite.put(1, ROW)));
        whilePaused(node -> node.role() == Role.LOG && node.region().equals("west"), () -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(15));
            Awaitility.await()
                    .atMost(Duration.ofMinutes(2))
                    .until(() -> await(rows.writeAsync(List.of(RecordWrite.put(1, ROW))))
                            .saved());
            Instant asOf = Instant.now().plusMillis(300);
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(3));
            assertThat(pushed.toFile().setLastModified(System.currentTimeMillis()))
                    .isTrue();
            cluster.tarn("push", "early-cut", pushed.toString(), "--as-of=" + asOf);
            assertThat(cluster.tarn("get", "early-cut", "1")
                            .at("/values/0/text")
                            .asText())
                    .isEqualTo("pushed");
        });
    }

    private RecordDataset create(String name, int partitions) {
        cluster.tarn("dataset", "create", name, "--key=id", "--partitions=" + partitions, "--schema", SCHEMA);
        return client.records(name);
    }

    private void whilePaused(Predicate<NodeConfig> which, Runnable step) {
        List<LocalNode> nodes = cluster.local().nodes(which);
        nodes.forEach(LocalNode::pause);
        try {
            step.run();
        } finally {
            nodes.forEach(LocalNode::resume);
        }
    }
}
