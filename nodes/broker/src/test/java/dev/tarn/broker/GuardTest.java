package dev.tarn.broker;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.Topic;
import dev.tarn.proto.ClockReport;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.DiskPhase;
import dev.tarn.proto.DiskReport;
import dev.tarn.proto.Reply;
import dev.tarn.proto.Server;
import dev.tarn.proto.ServerReport;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.runtime.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.utils.Time;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** East judges its disk. Its server has read 20 records, of which west has 10 and central has all. */
class GuardTest {
    @Test
    void aDiskThatComesBackWhileTheServersAreAskedVouchesForNothing(@TempDir Path dir) throws IOException {
        ClusterConfig cluster = LogNodes.cluster(dir, 12000, 3);
        NodeConfig central = cluster.node("log1");
        NodeConfig west = cluster.node("log2");
        DiskReport all = endingAt(cluster, 20);
        DiskReport half = endingAt(cluster, 10);
        Guard guard = guard(cluster, Map.of(central.guardAddress(), all, west.guardAddress(), half));

        List<String> absent = List.of(central.name());
        assertThat(guard.askServers(absent, Map.of(west, half)))
                .get()
                .asString()
                .contains("has read saved records");
        assertThat(guard.askServers(absent, Map.of(west, half, central, DiskReport.getDefaultInstance())))
                .as("after it was judged empty")
                .isPresent();
        assertThat(guard.askServers(List.of(), Map.of(west, half, central, all)))
                .isEmpty();
    }

    private static DiskReport endingAt(ClusterConfig cluster, long end) {
        return DiskReport.newBuilder()
                .setPhase(DiskPhase.DISK_JOINED)
                .putEnds(new KafkaLayout(cluster).name(Topic.CONTROL) + "-0", end)
                .build();
    }

    private static Guard guard(ClusterConfig cluster, Map<String, DiskReport> byAddress) throws IOException {
        NodeConfig self = cluster.node("log0");
        KafkaLayout layout = new KafkaLayout(cluster);
        KafkaFiles files = new KafkaFiles(cluster, self);
        Disk disk = Disk.open(cluster.id(), self, files);
        Roster roster = new Roster(cluster, self, Optional::empty);
        Health health = new Health(self.name());
        Transport peers = Reflection.newProxy(
                Transport.class,
                (_, _, args) -> completedFuture(Reply.newBuilder()
                        .setDiskReport(byAddress.get(args[0].toString()))
                        .build()));
        Server server = Server.newBuilder().setName("server").setRegion("east").build();
        Testimony testimony = new Testimony(
                layout,
                List.of(server),
                Map.of(server, ServerReport.newBuilder().setControlOffset(20).build()));
        return new Guard(
                new NodeParts(
                        layout,
                        self,
                        disk,
                        new NodeDir(Path.of(self.dir())),
                        files,
                        new Copies(disk, files, Optional::empty),
                        new Peers(roster, self, peers),
                        health,
                        new Syncer(Runnable::run),
                        new Room(files.dir().toFile(), List::of),
                        new Notes(disk, health, peers, List::of, Optional::empty),
                        new Confirmations(disk),
                        new LostOffsets(layout, ClusterState::getDefaultInstance, () -> 0, (_, _) -> false),
                        new StrandedIds(layout, ClockReport::getDefaultInstance, () -> 0),
                        new LossFence(layout, ClusterState::getDefaultInstance, 0),
                        List.of(),
                        _ -> testimony),
                new StandIn(cluster, self, roster, () -> Time.SYSTEM));
    }
}
