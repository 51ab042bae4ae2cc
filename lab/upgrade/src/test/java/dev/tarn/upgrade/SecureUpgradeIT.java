package dev.tarn.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tarn.local.LocalNode;
import dev.tarn.net.NettyTransport;
import dev.tarn.proto.Call;
import dev.tarn.proto.Nothing;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.ClusterFile;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.config.SecurityConfig;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.CommandRunner;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** An earlier release founds and fills a cluster with its certificates on. The stored clusters were filled with them off. */
@Tag("long")
@EnabledIfEnvironmentVariable(
        named = RollingUpgradeIT.RELEASE,
        matches = ".+",
        disabledReason = "It needs that release")
@EnabledIfEnvironmentVariable(named = SecureUpgradeIT.REFUSED, matches = ".+", disabledReason = "It needs that release")
class SecureUpgradeIT {
    /** Release 0.5.0, whose certificates state no role. */
    static final String REFUSED = "TARN_REFUSED_RELEASE";

    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @TempDir
    Path dir;

    @Test
    void aSecureClusterOfTheLastReleaseOpensWholeAndServesItsCommand() throws IOException {
        opensWhole(RollingUpgradeIT.RELEASE, cluster -> {
            await().atMost(PATIENCE)
                    .until(() -> cluster.tarn("status").get("format").asInt() == ControlFold.FORMAT);
            old(
                    RollingUpgradeIT.RELEASE,
                    cluster,
                    "write",
                    "rows",
                    dir.resolve("one.jsonl").toString());
        });
    }

    @Test
    void aSecureClusterOfTheReleaseBeforeOpensWholeAndRefusesItsCommand() throws IOException {
        opensWhole(REFUSED, cluster -> {
            CommandResult read = run(REFUSED, cluster, "get", "rows", "7");
            assertThat(read.exitCode()).isNotZero();
            assertThat(read.stderr()).contains("release 0.5.0 or earlier");
            renewalEndsTheRightsOfOldKeys(cluster);
        });
    }

    private void opensWhole(String release, ThrowingConsumer<TestCluster> upgraded) throws IOException {
        Path pushed = Files.write(
                dir.resolve("pushed.jsonl"),
                IntStream.range(0, Datasets.PUSHED_KEYS)
                        .mapToObj(key -> "{\"id\": %d, \"n\": %d, \"text\": \"pushed\"}".formatted(key, key))
                        .toList());
        Path streamed = Files.writeString(dir.resolve("one.jsonl"), "{\"id\": 7, \"n\": 7, \"text\": \"streamed\"}");
        try (TestCluster plain = TestCluster.create(1)) {
            old(release, plain, "security", "init");
            try (TestCluster cluster = plain.reopen()) {
                old(
                        release,
                        cluster,
                        "local",
                        "up",
                        "--dir",
                        cluster.file().getParent().toString());
                old(release, cluster, "dataset", "create", "rows", "--key=id", "--partitions=2");
                old(release, cluster, "push", "rows", pushed.toString());
                old(release, cluster, "write", "rows", streamed.toString());
                cluster.local().kill(cluster.local().nodes());

                cluster.local().up();
                assertThat(cluster.tarn("get", "rows", "7", "8").get("values"))
                        .hasToString("[{\"n\":7,\"text\":\"streamed\"},{\"n\":8,\"text\":\"pushed\"}]");
                cluster.tarn("verify", "rows");

                upgraded.accept(cluster);
                cluster.tarn(
                        "write",
                        "rows",
                        Files.writeString(streamed, "{\"id\": 8, \"n\": 0, \"text\": \"later\"}")
                                .toString());
                cluster.tarn("verify", "rows");
            }
        }
    }

    /** O9. A key whose certificate states no role stands in for that of an old gateway which no cluster file names. */
    private static void renewalEndsTheRightsOfOldKeys(TestCluster cluster) throws IOException {
        ClusterConfig file = ClusterFile.read(cluster.file());
        Path keys = Path.of(file.security().dir(), "nodes");
        Files.copy(
                keys.resolve(file.nodes(Role.SERVER).getFirst().name() + ".pem"),
                keys.resolve("unlisted.pem"),
                StandardCopyOption.COPY_ATTRIBUTES);
        LocalNode server =
                cluster.local().nodes(node -> node.role() == Role.SERVER).getFirst();
        ClusterConfig unlisted = new ClusterConfig(
                file.id(), file.nodes(), new SecurityConfig(file.security().dir(), "unlisted", true));
        Call describe =
                Call.newBuilder().setDescribeNode(Nothing.getDefaultInstance()).build();
        try (NettyTransport transport = new NettyTransport(unlisted, 1)) {
            Predicate<NodeConfig> answers = node -> transport
                    .call(node.role() == Role.LOG ? node.guardAddress() : node.address(), describe, 10_000)
                    .handle((_, failure) ->
                            failure == null || TarnException.from(failure).code() == ErrorCode.INVALID)
                    .join();
            List<NodeConfig> nodes = file.nodes().stream()
                    .filter(node -> node.role() != Role.GATEWAY)
                    .toList();
            await().atMost(PATIENCE)
                    .until(() ->
                            cluster.tarn("status").get("upgrade").toString().contains("tarn security renew"));
            assertThat(nodes).allMatch(answers);

            cluster.tarn("security", "renew");
            await().atMost(PATIENCE).until(() -> nodes.stream().noneMatch(answers));
            assertThat(cluster.tarn("status").get("format").asInt()).isEqualTo(ControlFold.FORMAT);

            // No controller can tell it the format now.
            List<LocalNode> controllers = cluster.local().nodes(node -> node.role() == Role.CONTROLLER);
            cluster.local().kill(controllers);
            cluster.local().kill(List.of(server));
            cluster.local().start(List.of(server), Duration.ZERO);
            await().atMost(PATIENCE)
                    .untilAsserted(
                            () -> assertThat(transport.call(server.config().address(), describe, 10_000))
                                    .failsWithin(PATIENCE)
                                    .withThrowableThat()
                                    .withMessageContaining("tarn security renew"));
            cluster.local().up();
        }
    }

    private static void old(String release, TestCluster cluster, String... args) {
        CommandResult result = run(release, cluster, args);
        assertThat(result.exitCode()).as("%s", result).isZero();
    }

    private static CommandResult run(String release, TestCluster cluster, String... args) {
        ProcessBuilder command = cluster.command(args);
        command.command()
                .set(0, Path.of(System.getenv(release), "build", "tarn").toString());
        return CommandRunner.run(command, "");
    }
}
