package dev.tarn.e2e.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tarn.client.ReadOptions;
import dev.tarn.client.RecordDataset;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.embedded.EmbeddedOptions;
import dev.tarn.embedded.EmbeddedReader;
import dev.tarn.local.LocalNode;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.Rewrites;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class GrowthIT {
    private static final String NAME = "growing";
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final List<Integer> COUNTED = IntStream.range(0, 40).boxed().toList();

    private final TestCluster cluster = TestCluster.sharedOneRegion();
    private final AtomicBoolean running = new AtomicBoolean(true);

    @TempDir
    Path dir;

    @Test
    void noReadFailsOrMissesAWriteThroughGrowthAndMergesWhileNodesAreKilled() throws Exception {
        cluster.tarn("dataset", "create", NAME, "--key=id", "--partitions=2", "--retire-after=3s");
        cluster.tarn("push", NAME, rows(0, 200), "--compress");
        try (TarnClient client = TarnClient.connect(cluster.config(), "east");
                EmbeddedReader embedded =
                        EmbeddedReader.open(client, EmbeddedOptions.of(NAME, dir.resolve("embedded")), PATIENCE)) {
            CompletableFuture<Long> rounds = CompletableFuture.supplyAsync(
                    () -> count(client.records(NAME), embedded.records()), Thread.ofPlatform()::start);
            try {
                growWhileKilling(Role.SERVER, 4, client);
                String cut = cluster.tarn("cut", NAME).get("cut").asText();
                String backup = dir.resolve("grown.backup").toString();
                cluster.tarn("export", NAME, backup);
                cluster.tarn("push", NAME, backup, "--as-of", cut);
                cluster.tarn("dataset", "set", NAME, "--checkpoint=6s");
                cluster.tarn("push", NAME, rows(190, 210), "--patch", "--as-of", cluster.cut(NAME));
                cluster.tarn("push", NAME, rows(205, 220), "--patch", "--as-of", cluster.cut(NAME));
                growWhileKilling(Role.CONTROLLER, 8, client);
                await("a merge")
                        .atMost(PATIENCE)
                        .until(() -> States.currentVersion(dataset(client)).getPatchesCount() == 1
                                && Rewrites.unsplit(dataset(client)).isEmpty());
            } finally {
                running.set(false);
            }
            assertThat(rounds.join()).isGreaterThan(10);
        }
        cluster.tarn("dataset", "set", NAME, "--checkpoint=0s", "--retire-after=0s");
        cluster.tarn("verify", NAME);
        cluster.tarn("export", NAME, dir.resolve("all.jsonl").toString());
        assertThat(Files.readAllLines(dir.resolve("all.jsonl"))).hasSize(220).doesNotHaveDuplicates();
        assertThat(cluster.tarn("explain", NAME, "219").at("/value/n").asText()).isEqualTo("0");
        cluster.tarn("dataset", "delete", NAME, "--confirm");
    }

    private void growWhileKilling(Role role, int partitions, TarnClient client) {
        var grown = CompletableFuture.runAsync(
                () -> cluster.tarn("dataset", "grow", NAME, "--partitions=" + partitions), Thread.ofPlatform()::start);
        await("its start").atMost(PATIENCE).until(() -> dataset(client).hasGrowth() || grown.isDone());
        List<LocalNode> nodes = cluster.local().nodes(node -> node.role() == role);
        cluster.local().kill(nodes.subList(0, 1));
        cluster.local().up();
        grown.join();
        await("its end").atMost(PATIENCE).until(() -> !dataset(client).hasGrowth());
    }

    private long count(RecordDataset remote, RecordDataset local) {
        Session session = new Session();
        long round = 0;
        while (running.get()) {
            String id = "round " + ++round;
            List<RecordWrite> adds = COUNTED.stream()
                    .map(key -> RecordWrite.add(key, Map.of("n", 1)).withId(id))
                    .toList();
            await().atMost(PATIENCE)
                    .pollDelay(Duration.ZERO)
                    .until(() -> remote.writeAsync(adds, session).join().saved());
            for (RecordDataset reader : List.of(remote, local)) {
                assertThat(reader.getAll(COUNTED, ReadOptions.in(session)).values())
                        .map(row -> row.get("n"))
                        .containsOnly(round);
            }
        }
        return round;
    }

    private static Dataset dataset(TarnClient client) {
        return client.admin().state().getDatasetsOrThrow(NAME);
    }

    private String rows(int from, int to) throws IOException {
        return Files.write(
                        dir.resolve(from + ".jsonl"),
                        IntStream.range(from, to)
                                .mapToObj(id -> "{\"id\":" + id + ",\"n\":0}")
                                .toList())
                .toString();
    }
}
