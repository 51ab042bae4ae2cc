package dev.tarn.broker;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import dev.tarn.broker.copy.Condition;
import dev.tarn.broker.kafka.Placement;
import dev.tarn.broker.kafka.Syncer;
import dev.tarn.known.KnownBug;
import dev.tarn.log.ClockSteps;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.Topic;
import dev.tarn.proto.CleanStop;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.DiskPhase;
import dev.tarn.proto.DiskReport;
import dev.tarn.proto.LogNote;
import dev.tarn.proto.Reply;
import dev.tarn.proto.Server;
import dev.tarn.proto.ServerReport;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.runtime.Transport;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.MetadataProvenance;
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
        NodeParts node = parts(cluster, Map.of(central.guardAddress(), all, west.guardAddress(), half));
        Guard guard =
                new Guard(node, new StandIn(cluster, node.self(), node.peers().roster(), () -> Time.SYSTEM));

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

    @Test
    void metadataThatAStampLagsBehindMeetsANoteUnlessAVoterIsSilent(@TempDir Path dir) throws IOException {
        ClusterConfig cluster = LogNodes.cluster(dir, 12000, 3);
        NodeConfig central = cluster.node("log1");
        NodeConfig west = cluster.node("log2");
        DiskReport killed = endingAt(cluster, 20).toBuilder()
                .setMetadataEpoch(1)
                .setMetadataEnd(83)
                .addStoredMetadata(Notes.of(1, 92))
                .build();
        Map<NodeConfig, DiskReport> all = Map.of(
                central,
                killed,
                west,
                DiskReport.newBuilder().setPhase(DiskPhase.DISK_LOST).build());
        for (long noted : new long[] {92, 93}) {
            NodeParts node = parts(cluster, Map.of(central.guardAddress(), killed), Notes.of(1, noted));
            Guard guard = new Guard(
                    node, new StandIn(cluster, node.self(), node.peers().roster(), () -> Time.SYSTEM));
            assertThat(guard.askServers(List.of(west.name()), all).isEmpty()).isEqualTo(noted == 92);
            assertThat(guard.askServers(List.of(west.name()), Map.of(central, killed)))
                    .isPresent();
        }
    }

    @Test
    void afterAnElectionOnlyStoredMetadataOfTheNotesOwnEpochMeetsIt(@TempDir Path dir) throws IOException {
        ClusterConfig cluster = LogNodes.cluster(dir, 12000, 3);
        NodeConfig central = cluster.node("log1");
        NodeConfig west = cluster.node("log2");
        DiskReport killed = killedWithEpochs(cluster, central, 1, 3, 3)
                .report("log0", 0)
                .putAllEnds(endingAt(cluster, 20).getEndsMap())
                .build();
        Map<NodeConfig, DiskReport> all = Map.of(
                central,
                killed,
                west,
                DiskReport.newBuilder().setPhase(DiskPhase.DISK_LOST).build());
        for (LogNote noted : List.of(Notes.of(3, 3), Notes.of(3, 4), Notes.of(2, 2))) {
            NodeParts node = parts(cluster, Map.of(central.guardAddress(), killed), noted);
            Guard guard = new Guard(
                    node, new StandIn(cluster, node.self(), node.peers().roster(), () -> Time.SYSTEM));
            assertThat(guard.askServers(List.of(west.name()), all).isEmpty())
                    .as("%s is met", noted)
                    .isEqualTo(noted.equals(Notes.of(3, 3)));
        }
    }

    @Test
    void aRebuiltDiskDoesNotVouchWithTheMetadataThatItHadBefore(@TempDir Path dir) throws IOException {
        ClusterConfig cluster = LogNodes.cluster(dir, 12000, 3);
        NodeConfig central = cluster.node("log1");
        Disk disk = killedWithEpochs(cluster, central, 1, 1);
        disk.update(stamp -> Disk.lost(stamp, "it is an old copy"));
        disk.update(stamp ->
                stamp.setPhase(DiskPhase.DISK_REPLACED).clearMetadataEpoch().clearMetadataEnd());
        DiskReport rebuilt = disk.report("log0", 0)
                .putAllEnds(endingAt(cluster, 20).getEndsMap())
                .build();

        NodeParts node = parts(cluster, Map.of(central.guardAddress(), rebuilt), Notes.of(1, 2));
        Guard guard =
                new Guard(node, new StandIn(cluster, node.self(), node.peers().roster(), () -> Time.SYSTEM));
        assertThat(guard.askServers(List.of(), Map.of(central, rebuilt)))
                .get()
                .asString()
                .contains("has a note");
    }

    /** A voter's disk with a metadata record of each of these epochs, whose stamp knows only of the first. */
    private static Disk killedWithEpochs(ClusterConfig cluster, NodeConfig node, int... epochs) throws IOException {
        Files.createDirectories(Path.of(node.dir()));
        KafkaFiles files = new KafkaFiles(cluster, node);
        Disk.open(cluster.id(), node, files)
                .update(stamp -> stamp.setPhase(DiskPhase.DISK_JOINED)
                        .setVotes(true)
                        .setMetadataEpoch(epochs[0])
                        .setMetadataEnd(1));
        assertThatCode(() -> files.format(Map.of())).doesNotThrowAnyException();
        Path segment = Files.createDirectories(files.metadata().dir()).resolve("0".repeat(20) + ".log");
        try (OutputStream out = Files.newOutputStream(segment)) {
            for (int offset = 0; offset < epochs.length; offset++) {
                out.write(Utils.toArray(MemoryRecords.withRecords(
                                offset, Compression.NONE, epochs[offset], new SimpleRecord(new byte[1]))
                        .buffer()));
            }
        }
        return Disk.open(cluster.id(), node, files);
    }

    @Test
    void aNodeThatStoppedCleanlyGoesOnWithoutTheOnlyOtherHolder(@TempDir Path dir) throws Exception {
        assertThat(waitWithoutWest(dir, true)).isEmpty();
    }

    @Test
    @KnownBug(value = "H77", failsWith = "they may hold a later part")
    void soDoesOneThatAnEarlierReleaseStoppedCleanly(@TempDir Path dir) throws Exception {
        assertThat(waitWithoutWest(dir, false)).isEmpty();
    }

    /** What east waits for, past the grace period, if it has all 20 records and only west was in sync with it. */
    private static String waitWithoutWest(Path dir, boolean stopIsRecorded) throws Exception {
        ClusterConfig cluster = LogNodes.cluster(dir, 12000, 3);
        Files.createDirectories(dir.resolve("log0"));
        NodeParts node = parts(cluster, Map.of(cluster.node("log1").guardAddress(), endingAt(cluster, 10)));
        TopicPartition control = new TopicPartition(node.layout().name(Topic.CONTROL), 0);
        List<Integer> ids = Lists.transform(cluster.nodes(), KafkaLayout::brokerId);
        Uuid topic = new Uuid(7, 7);
        MetadataDelta metadata =
                new MetadataDelta.Builder().setImage(MetadataImage.EMPTY).build();
        metadata.replay(new TopicRecord().setName(control.topic()).setTopicId(topic));
        metadata.replay(new PartitionRecord()
                .setTopicId(topic)
                .setPartitionId(0)
                .setReplicas(ids)
                .setIsr(List.of(ids.getFirst(), ids.getLast())));
        Placement placement = new Placement(metadata.apply(MetadataProvenance.EMPTY), ids.getFirst());
        node.copies().note(control, new Condition.Whole(topic, 0, 20));
        if (stopIsRecorded) {
            node.disk()
                    .update(stamp -> stamp.setCleanStop(CleanStop.newBuilder().putEnds(control.toString(), 20)));
        }
        try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
            Future<Boolean> proof =
                    thread.submit(new Tails(node, () -> placement, new Repairs(node, () -> placement))::prove);
            while (!proof.isDone() && !node.health().isWaiting()) {
                Thread.sleep(10);
            }
            if (!proof.cancel(true)) {
                proof.get();
            }
        }
        return node.health().report().getWaiting();
    }

    private static DiskReport endingAt(ClusterConfig cluster, long end) {
        return DiskReport.newBuilder()
                .setPhase(DiskPhase.DISK_JOINED)
                .putEnds(new KafkaLayout(cluster).name(Topic.CONTROL) + "-0", end)
                .build();
    }

    static NodeParts parts(ClusterConfig cluster, Map<String, DiskReport> byAddress) throws IOException {
        return parts(cluster, byAddress, LogNote.getDefaultInstance());
    }

    private static NodeParts parts(ClusterConfig cluster, Map<String, DiskReport> byAddress, LogNote note)
            throws IOException {
        NodeConfig self = cluster.node("log0");
        KafkaLayout layout = new KafkaLayout(cluster);
        KafkaFiles files = new KafkaFiles(cluster, self);
        Disk disk = Disk.open(cluster.id(), self, files);
        NotedHeartbeats losses = new NotedHeartbeats(layout, disk);
        Roster roster = new Roster(cluster, self, Optional::empty);
        NodeTroubles health = new NodeTroubles(self.name(), pastTheGracePeriod());
        Transport peers = Reflection.newProxy(
                Transport.class,
                (_, _, args) -> byAddress.containsKey(args[0].toString())
                        ? completedFuture(Reply.newBuilder()
                                .setDiskReport(byAddress.get(args[0].toString()))
                                .build())
                        : failedFuture(new IOException("It is down")));
        Server server = Server.newBuilder().setName("server").setRegion("east").build();
        Testimony testimony = new Testimony(
                layout,
                KnownWitnesses.View.of(List.of(server), Map.of()),
                Map.of(
                        server,
                        ServerReport.newBuilder()
                                .setControlOffset(20)
                                .setLogNote(note)
                                .build()));
        return new NodeParts(
                layout,
                ClusterState::getDefaultInstance,
                self,
                disk,
                new NodeDir(Path.of(self.dir())),
                files,
                new Copies(disk, files, Optional::empty),
                new GuardCalls(roster, self, peers),
                health,
                new Syncer(Runnable::run),
                new DiskReserve(files.dir().toFile(), List::of),
                new WriteRates(layout, ClusterState::getDefaultInstance, () -> 0, new SimpleMeterRegistry()),
                new Notes(
                        disk,
                        health,
                        new KnownWitnesses(cluster, ClusterState::getDefaultInstance, peers),
                        Optional::empty),
                new Confirmations(disk),
                losses,
                new LostOffsets(layout, ClusterState::getDefaultInstance, losses, () -> 0, (_, _) -> false),
                new TimedAppends(layout, () -> new SteeredTime(() -> 0, 0), () -> ClockSteps.NONE),
                new LossFence(layout, ClusterState::getDefaultInstance, 0),
                List.of(),
                _ -> testimony);
    }

    private static Stopwatch pastTheGracePeriod() {
        AtomicLong nanos = new AtomicLong();
        return Stopwatch.createStarted(new com.google.common.base.Ticker() {
            @Override
            public long read() {
                return nanos.getAndAdd(MILLISECONDS.toNanos(Judge.GRACE_MS + 1));
            }
        });
    }
}
