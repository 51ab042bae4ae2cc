package dev.tarn.e2e.membership;

import static dev.tarn.e2e.support.SmallCluster.on;
import static dev.tarn.e2e.support.SmallCluster.only;
import static dev.tarn.e2e.support.SmallCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.client.TarnClient;
import dev.tarn.e2e.support.SmallCluster;
import dev.tarn.local.LocalCluster;
import dev.tarn.log.KafkaClients;
import dev.tarn.log.KafkaLayout;
import dev.tarn.proto.Command;
import dev.tarn.proto.LogNode;
import dev.tarn.proto.Members;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.ClusterFile;
import dev.tarn.protocol.config.Memberships;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.status.Overview;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** West is lost in the middle of a change of the members. No node or client that runs is restarted. */
@Tag("long")
class LostDuringChangeIT {
    private static final String MOVING = "tarn_controller_topics_moving";

    private SmallCluster cluster;
    private TarnClient client;
    private LocalCluster grown;

    @BeforeEach
    void start() {
        cluster = new SmallCluster();
        grown = cluster.tarn.local();
        grown.up();
        client = cluster.connect("east");
        cluster.createFilled(client, "rows");
    }

    @AfterEach
    void stop() {
        client.close();
        grown.kill(grown.nodes());
        cluster.close();
    }

    @Test
    void aRegionIsLostForGoodWhileAnotherIsAddedWhichThenTakesItsPlace() throws Exception {
        ClusterConfig four = with(Stream.of(
                on(cluster.layout.node("east-gateway-1"), "north", Role.LOG, 1),
                on(cluster.layout.node("central-gateway-1"), "north", Role.CONTROLLER, 1),
                on(cluster.layout.node("west-gateway-1"), "north", Role.SERVER, 1)));
        ClusterConfig three = only(four, node -> !node.region().equals("west"));
        Members.Builder nowhere = Memberships.of(four).toBuilder();
        nowhere.getLogNodesBuilderList().forEach(LogNode.Builder::clearHost);
        assertThatThrownBy(client.admin()
                        .submit(Command.newBuilder().setSetMembers(nowhere).build())::join)
                .hasMessageContaining("gives no addresses");
        grown = apply(four);
        cluster.tarn.tarn("dataset", "create", "meanwhile", "--bytes");
        soon().during(Duration.ofSeconds(5)).until(() -> cluster.metric(MOVING) > 0);

        grown.kill(grown.nodes(node -> node.region().equals("west")));
        writeEveryKey(client);
        soon().until(() -> cluster.tarn.run("region", "drain", "west").exitCode() == 0);
        ClusterFile.write(cluster.tarn.file(), three);
        assertThat(cluster.tarn.run("cluster", "apply", "--confirm").stderr()).contains("Add the successor");

        ClusterFile.write(cluster.tarn.file(), four);
        assertThat(grown.start(grown.nodes(node -> node.region().equals("north")), Duration.ofMinutes(2)))
                .isEmpty();
        apply(three);
        awaitDone(three);

        grown.kill(grown.nodes(node -> node.region().equals("central")));
        writeEveryKey(client);
    }

    @Test
    void everyLogNodeIsReplacedThoughARegionIsAwayMeanwhile(@TempDir Path dir) throws Exception {
        ClusterConfig six = with(cluster.layout.regions().stream()
                .map(region -> on(cluster.layout.node(region + "-gateway-1"), region, Role.LOG, 2)));
        ClusterConfig renewed = only(six, node -> !node.name().endsWith("-log-1"));
        try (TarnClient idle = cluster.connect("central")) {
            grown = apply(six);
            grown.up();
            LocalCluster after = apply(renewed);
            grown.kill(grown.nodes(node -> node.region().equals("west") && node.role() == Role.LOG));
            writeEveryKey(client);
            assertThat(after.start(List.of(after.node("west-log-2")), Duration.ofMinutes(2)))
                    .isEmpty();
            // The retired node comes back too, with the file that it had.
            ClusterFile.write(cluster.tarn.file(), six);
            assertThat(grown.start(List.of(grown.node("west-log-1")), Duration.ofMinutes(2)))
                    .isEmpty();
            ClusterFile.write(cluster.tarn.file(), renewed);
            awaitDone(renewed);

            grown.kill(grown.nodes(node -> node.name().endsWith("-log-1")));
            writeEveryKey(idle);
            assertThat(Overview.gather(idle).join().cluster().nodes(Role.LOG))
                    .extracting(NodeConfig::name)
                    .containsExactlyInAnyOrder("east-log-2", "central-log-2", "west-log-2");
            cluster.tarn.tarn("dataset", "create", "late", "--key", "id", "--partitions", "2");
            Path rows = Files.writeString(dir.resolve("rows.csv"), "id,name\n1,a\n");
            cluster.tarn.tarn("push", "late", rows.toString(), "--as-of", TestCluster.ago(Duration.ofSeconds(1)));
            assertThat(cluster.tarn.tarn("get", "late", "1").toString()).contains("\"a\"");
        }
    }

    private ClusterConfig with(Stream<NodeConfig> more) {
        ClusterConfig before = cluster.tarn.config();
        return new ClusterConfig(
                before.id(), Stream.concat(before.nodes().stream(), more).toList());
    }

    private LocalCluster apply(ClusterConfig file) throws IOException {
        ClusterFile.write(cluster.tarn.file(), file);
        cluster.tarn.tarn("cluster", "apply", "--confirm");
        LocalCluster opened = LocalCluster.open(cluster.tarn.file().getParent());
        opened.tieToThisProcess();
        return opened;
    }

    /** As the runbook says. The controllers take a moment to hear of the change. */
    private void awaitDone(ClusterConfig file) throws Exception {
        soon().during(Duration.ofSeconds(5)).until(() -> cluster.metric(MOVING) == 0);
        try (Admin kafka = new KafkaClients(file).admin()) {
            assertThat(kafka.describeMetadataQuorum().quorumInfo().get().voters())
                    .extracting(QuorumInfo.ReplicaState::replicaId)
                    .containsExactlyInAnyOrderElementsOf(
                            file.voters().stream().map(KafkaLayout::brokerId).toList());
        }
    }

    private static void writeEveryKey(TarnClient writer) {
        SmallCluster.KEYS.forEach(
                key -> soon().untilAsserted(() -> writer.raw("rows").put(key, key)));
    }
}
