package dev.tarn.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.client.TarnClient;
import dev.tarn.local.LocalNode;
import dev.tarn.proto.ClusterState;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.ControlFold;
import dev.tarn.protocol.control.States;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.CommandRunner;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster that an earlier release founded and filled is taken over by this build. */
@Tag("long")
abstract class UpgradeCases {
    private static final int PUSHED_KEYS = 3000;

    @TempDir
    Path temp;

    /** The folder with that release's {@code tarn} and {@code lib}. */
    abstract String release();

    final JsonNode old(TestCluster cluster, String... args) {
        ProcessBuilder command = cluster.command(args);
        command.command().set(0, Path.of(release(), "tarn").toString());
        command.command().add(1, "--json");
        CommandResult result = CommandRunner.run(command, "");
        assertThat(result.exitCode()).as("%s", result).isZero();
        return result.json();
    }

    final void startOld(TestCluster cluster) {
        old(cluster, "local", "up", "--dir", cluster.file().getParent().toString());
    }

    private String night(String text) throws IOException {
        String rows = IntStream.range(0, PUSHED_KEYS)
                .mapToObj(key -> "{\"id\": %d, \"n\": %d, \"text\": \"%s\"}\n".formatted(key, key, text))
                .collect(joining());
        return Files.writeString(temp.resolve(text + ".jsonl"), rows).toString();
    }

    private static void assertServes(JsonNode answer, String text) {
        assertThat(answer.get("values")).hasToString("[{\"n\":7,\"text\":\"" + text + "\"}]");
    }

    static void assertUpgraded(TestCluster cluster) {
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            Awaitility.await().atMost(Duration.ofMinutes(1)).untilAsserted(() -> {
                ClusterState state = client.admin().state();
                assertThat(state.getLogId()).isNotZero();
                assertThat(States.inFormat(state, ControlFold.FORMAT))
                        .as("in the newest format")
                        .isTrue();
                assertThat(state.getDatasetsMap().values()).isNotEmpty().allMatch(dataset -> dataset.getTopicId() != 0);
            });
        }
    }

    @Test
    void aRollingUpgradeUnderLoadFailsNoReadAndLosesNoWrite() throws Exception {
        try (TestCluster cluster = TestCluster.create(2);
                ExecutorService threads = Executors.newCachedThreadPool()) {
            startOld(cluster);
            List<URI> gateways =
                    cluster.config().regions().stream().map(cluster::gateway).toList();
            old(cluster, "dataset", "create", "rows", "--key=id", "--partitions=4", "--ttl=24h");
            old(cluster, "push", "rows", night("first"), "--compress");
            old(cluster, "push", "rows", night("second"));
            old(cluster, "dataset", "create", "folded", "--key=id", "--partitions=2", "--checkpoint=10s");
            old(cluster, "push", "folded", night("first"));
            List<UpgradeTraffic> sessions = List.of(
                    new UpgradeTraffic(gateways, "rows", 1_000_000),
                    new UpgradeTraffic(gateways, "rows", 2_000_000),
                    new UpgradeTraffic(gateways, "folded", 1_000_000));
            List<Future<Integer>> saved = sessions.stream().map(threads::submit).toList();
            try {
                Awaitility.await("a checkpoint by the old release")
                        .atMost(Duration.ofMinutes(2))
                        .until(() ->
                                old(cluster, "status", "folded").get("version").asInt() > 1);
                for (Role role : List.of(Role.LOG, Role.CONTROLLER, Role.SERVER, Role.GATEWAY)) {
                    for (LocalNode node : cluster.local().nodes(config -> config.role() == role)) {
                        cluster.local().stop(List.of(node));
                        assertThat(cluster.local().start(List.of(node), Duration.ofMinutes(2)))
                                .isEmpty();
                    }
                }
            } finally {
                sessions.forEach(session -> session.running = false);
            }
            for (int i = 0; i < sessions.size(); i++) {
                assertThat(saved.get(i).get()).isGreaterThan(10);
                sessions.get(i).checkAll();
            }
            assertUpgraded(cluster);
            cluster.tarn("verify", "rows");
            cluster.tarn("verify", "folded");
            assertServes(cluster.tarn("get", "rows", "7"), "second");
            assertServes(cluster.tarn("get", "folded", "7"), "first");

            cluster.tarn("rollback", "rows");
            assertServes(cluster.tarn("get", "rows", "7"), "first");
            sessions.getFirst().checkAll();
            // Programs of the old release go on working.
            assertServes(old(cluster, "get", "rows", "7"), "first");
            old(cluster, "push", "rows", night("third"), "--as-of=now");
            assertServes(cluster.tarn("get", "rows", "7"), "third");
        }
    }

    @Test
    void aSecureClusterThatWasKilledOpensWhole() throws IOException {
        try (TestCluster plain = TestCluster.create(1)) {
            old(plain, "security", "init");
            try (TestCluster cluster = plain.reopen()) {
                startOld(cluster);
                old(cluster, "dataset", "create", "rows", "--key=id", "--partitions=2");
                old(cluster, "push", "rows", night("pushed"));
                Path streamed =
                        Files.writeString(temp.resolve("one.jsonl"), "{\"id\": 7, \"n\": 7, \"text\": \"streamed\"}");
                old(cluster, "write", "rows", streamed.toString());
                cluster.local().kill(cluster.local().nodes());

                cluster.local().up();
                assertServes(cluster.tarn("get", "rows", "7"), "streamed");
                assertThat(cluster.tarn("get", "rows", "8").at("/values/0/text").asText())
                        .isEqualTo("pushed");
                cluster.tarn("verify", "rows");
            }
        }
    }
}
