package dev.tarn.e2e.membership;

import static dev.tarn.e2e.support.SmallCluster.only;
import static dev.tarn.e2e.support.SmallCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.client.TarnClient;
import dev.tarn.e2e.support.SmallCluster;
import dev.tarn.local.LocalNode;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.Topic;
import dev.tarn.net.NettyTransport;
import dev.tarn.proto.BeginPush;
import dev.tarn.proto.Call;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Quota;
import dev.tarn.proto.Reply;
import dev.tarn.proto.SetDrained;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.ClusterFile;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.Lineage;
import dev.tarn.testing.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes start with wrong files, and commands come late. */
@Tag("long")
class MembershipIT {
    private static SmallCluster cluster;
    private static TarnClient client;
    private static CommandResult wrongFounder;

    @TempDir
    Path temp;

    @BeforeAll
    static void start(@TempDir Path dir) throws IOException {
        cluster = new SmallCluster("east-controller-2");
        assertThat(cluster.tarn.local().start(cluster.nodes(Role.LOG), Duration.ofMinutes(5)))
                .isEmpty();
        Path alone = dir.resolve("east.toml");
        ClusterFile.write(alone, only(config(), node -> node.region().equals("east")));
        wrongFounder = cluster.tarn.run("controller", "east-controller-1", "--cluster", alone.toString());
        cluster.tarn.local().up();
        client = cluster.connect("east");
        cluster.createFilled(client, "rows");
    }

    @BeforeEach
    void startWhatIsDown() {
        cluster.tarn.local().up();
    }

    @AfterAll
    static void stop() {
        client.close();
        cluster.close();
    }

    @Test
    void aControllerWhoseFileListsOnlyItsRegionIsRefused() throws IOException {
        // It has no other controller to ask, and learns it from the log.
        cluster.tarn.local().kill(cluster.tarn.local().nodes(node -> node.name().startsWith("west-controller")));
        ClusterConfig alone = only(config(), node -> node.region().equals("west"));
        assertRefused(alone, "west-controller-1", "lacks a copy of the log in central, a copy of the log in east");
    }

    @Test
    void suchAControllerDoesNotFoundTheLogEither() throws Exception {
        assertThat(wrongFounder.exitCode()).isEqualTo(1);
        assertThat(wrongFounder.stderr()).contains("may not start", "it has 1 of its 3 voters");
        assertThat(cluster.describe(Topic.CONTROL).partitions().getFirst().replicas())
                .hasSize(3);
    }

    @Test
    void aLogNodeThatIsListedFirstGetsNoVote() throws Exception {
        ClusterConfig edited = new ClusterConfig(
                config().id(),
                Stream.concat(Stream.of(spare("east-log-0", Role.LOG, "east")), config().nodes().stream())
                        .toList());
        assertRefused(edited, "east-log-0", "adds log node east-log-0 in east, the vote of east-log-0");

        // With no controller to ask, as when the whole cluster starts, a log node goes by its note.
        LocalNode log = cluster.tarn.local().node("east-log-1");
        soon().until(() -> Files.exists(Path.of(log.config().dir(), "members-" + config().id())));
        cluster.tarn.local().kill(cluster.nodes(Role.CONTROLLER));
        cluster.tarn.local().stop(List.of(log));
        assertRefused(edited, "east-log-1", "lacks the vote of east-log-1");
        cluster.tarn.local().up();
        assertThat(voters()).containsExactlyInAnyOrderElementsOf(ids("east-log-1", "central-log-1", "west-log-1"));
    }

    @Test
    void aRegionCannotTakeAnothersPlaceByTheFileAlone() throws IOException {
        List<NodeConfig> nodes = new ArrayList<>(
                only(config(), node -> !node.region().equals("west")).nodes());
        nodes.add(spare("north-log-1", Role.LOG, "north"));
        nodes.add(as(cluster.layout.node("central-gateway-1"), "north-controller-1", Role.CONTROLLER, "north"));
        ClusterConfig edited = new ClusterConfig(config().id(), nodes);
        assertRefused(edited, "north-controller-1", "adds a copy of the log in north");
        assertThat(run(edited, "cluster", "apply", "--confirm").stderr()).contains("Drain it before you retire it");
        assertThat(client.admin().state().getRegionsMap()).containsOnlyKeys("east", "central", "west");
    }

    @Test
    void aRemovedServerStaysOutUntilItIsRestored() throws IOException {
        LocalNode server = cluster.tarn.local().node("west-server-1");
        server.kill();
        soon().until(() -> cluster.tarn.run("server", "remove", server.name()).exitCode() == 0);
        assertRefused(config(), server.name(), "was removed from the cluster");

        cluster.tarn.tarn("server", "restore", server.name());
        cluster.tarn.local().up();
        cluster.assertFilled("rows");
    }

    @Test
    void aSecondServerOfOneNameIsRefused() throws IOException {
        List<NodeConfig> nodes = new ArrayList<>(config().nodes());
        nodes.set(nodes.indexOf(config().node("east-server-1")), spare("east-server-1", Role.SERVER, "east"));
        assertRefused(new ClusterConfig(config().id(), nodes), "east-server-1", "is running at");
    }

    @Test
    void commandsThatWaitedAtAPausedControllerUndoNothing() {
        SetDrained.Builder drain = SetDrained.newBuilder().setName("west").setDrained(true);
        Command.Builder ofRows = Command.newBuilder().setDataset("rows");
        List<Command.Builder> commands = List.of(
                Command.newBuilder().setDrainRegion(drain),
                ofRows.clone().setSetQuota(Quota.newBuilder().setKeysPerSecond(1)),
                ofRows.clone().setSetReplicas(5));
        LocalNode paused = cluster.tarn.local().node("east-controller-2");
        try (NettyTransport transport = new NettyTransport(config(), 1)) {
            String address = paused.config().address();
            var seen = Lineage.position(client.admin().state());
            paused.pause();
            List<CompletableFuture<Reply>> late = commands.stream()
                    .map(command -> Call.newBuilder().setCommand(command.setSeen(seen)))
                    .map(call -> transport.call(address, call.build(), 120_000))
                    .toList();
            soon().until(() -> cluster.tarn.run("region", "drain", "west").exitCode() == 0);
            cluster.tarn.tarn("region", "restore", "west");
            cluster.tarn.tarn("dataset", "quota", "rows", "--keys-per-second=0");
            cluster.tarn.tarn("dataset", "replicas", "rows", "3");
            paused.resume();
            late.forEach(reply -> assertThatThrownBy(reply::join).hasMessageContaining("since this one was sent"));
        } finally {
            paused.resume();
        }
        Dataset after = TarnClient.await(client.admin().describe("rows"));
        assertThat(client.admin().state().getRegionsOrThrow("west").getDrained())
                .isFalse();
        assertThat(after.getQuota().getKeysPerSecond()).isZero();
        assertThat(after.getSpec().getReplicas()).isEqualTo(3);
    }

    @Test
    void aPushThatTheLogHasNoRoomForIsRefused() {
        var begin = BeginPush.newBuilder()
                .setPushId(client.admin().newId())
                .setTimeMs(System.currentTimeMillis())
                .setExpectedBytes(Long.MAX_VALUE / 2);
        assertThatThrownBy(client.admin().beginPush("rows", begin.build())::join)
                .hasMessageContaining("but the log has room for");
    }

    private static ClusterConfig config() {
        return cluster.tarn.config();
    }

    private NodeConfig spare(String name, Role role, String region) {
        return as(cluster.layout.node("east-gateway-1"), name, role, region);
    }

    /** A new node on the ports of one that doesn't run. */
    private NodeConfig as(NodeConfig unused, String name, Role role, String region) {
        String dir = temp.resolve(name).toString();
        return new NodeConfig(name, role, region, name, unused.host(), unused.listen(), unused.port(), dir);
    }

    private static List<Integer> voters() throws Exception {
        return cluster.kafka.describeMetadataQuorum().quorumInfo().get().voters().stream()
                .map(QuorumInfo.ReplicaState::replicaId)
                .toList();
    }

    private static List<Integer> ids(String... nodes) {
        return Stream.of(nodes).map(KafkaLayout::brokerId).toList();
    }

    private void assertRefused(ClusterConfig file, String node, String reason) throws IOException {
        CommandResult result = run(file, file.node(node).role().toString(), node);
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.stderr()).contains(node + " may not start", reason);
    }

    private CommandResult run(ClusterConfig file, String... args) throws IOException {
        Path path = temp.resolve("edited.toml");
        ClusterFile.write(path, file);
        return cluster.tarn.run(Stream.concat(Stream.of(args), Stream.of("--cluster", path.toString()))
                .toArray(String[]::new));
    }
}
