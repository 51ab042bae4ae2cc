package dev.tarn.broker.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mockito.ArgumentMatchers.any;
import static org.mockito.Mockito.RETURNS_DEEP_STUBS;
import static org.mockito.Mockito.doReturn;
import static org.mockito.Mockito.mock;
import static org.mockito.Mockito.when;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import kafka.server.ReplicaManager;
import org.apache.kafka.common.DirectoryId;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.metadata.RegisterBrokerRecord;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.MetadataProvenance;
import org.apache.kafka.metadata.KRaftMetadataCache;
import org.apache.kafka.metadata.LeaderAndIsr;
import org.apache.kafka.metadata.LeaderRecoveryState;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.server.common.KRaftVersion;
import org.apache.kafka.server.partition.AlterPartitionManager;
import org.apache.kafka.server.util.Scheduler;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.LogOffsetMetadata;
import org.apache.kafka.storage.internals.log.ProducerStateManagerConfig;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.apache.kafka.storage.log.metrics.BrokerTopicStats;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import scala.Option;

/** Broker 1 leads, 2 keeps up, and 3 falls behind. The controller's answers and its metadata reach the leader apart. */
class GuardedPartitionTest {
    private static final int LAG_MS = 5_000;

    private final Uuid id = Uuid.randomUuid();
    private final Queue<Runnable> answers = new ArrayDeque<>();
    private long nowMs = 1_000_000;
    private final WaitingFetches fetches = new WaitingFetches(1, () -> nowMs);
    private UnifiedLog log;
    private GuardedPartition partition;

    @BeforeEach
    void leadWhileTheThirdDropsOutAndAsksToReturn(@TempDir Path dir) throws IOException {
        log = UnifiedLog.create(
                dir.resolve("tarn-c-batch-1-1-0").toFile(),
                new LogConfig(Map.of("min.insync.replicas", "2")),
                0,
                0,
                mock(Scheduler.class, RETURNS_DEEP_STUBS),
                new BrokerTopicStats(),
                Time.SYSTEM,
                60_000,
                new ProducerStateManagerConfig(60_000, false),
                60_000,
                new LogDirFailureChannel(1),
                true,
                Optional.of(id));
        BrokerRules rules = mock(BrokerRules.class);
        when(rules.isNoted(any(), any())).thenReturn(true);
        Time time = mock(Time.class);
        when(time.milliseconds()).thenAnswer(_ -> nowMs);
        partition = new GuardedPartition(
                new TopicPartition("tarn-c-batch-1-1", 0),
                id,
                time,
                manager(),
                rules,
                new SpanBatches(() -> true),
                Runnable::run);
        partition.setLog(log, false);
        hear(0, 1, 2, 3);

        nowMs += 2 * LAG_MS;
        append();
        fetch(2, 1);
        partition.maybeShrinkIsr();
        answers.remove().run();
        assertThat(log.highWatermark()).isEqualTo(1);

        append();
        fetch(3, 1);
        assertThat(answers).as("the request to add the third").hasSize(1);
    }

    @AfterEach
    void close() throws Exception {
        fetches.shutdown();
        log.close();
    }

    @Test
    void nothingIsSavedWithoutACopyThatTheControllerMayHaveAdded() {
        hear(1, 1, 2);
        fetch(2, 2);
        assertThat(log.highWatermark()).isEqualTo(1);

        answers.remove().run();
        assertThat(partition.partitionState().isr()).isEqualTo(Set.of(1, 2, 3));
        fetch(3, 2);
        assertThat(log.highWatermark()).isEqualTo(2);
    }

    @Test
    void aLaterChangeWithoutThatCopyEndsTheWait() {
        hear(2, 1, 2);
        fetch(2, 2);

        assertThat(log.highWatermark()).isEqualTo(2);
    }

    private ReplicaManager manager() {
        MetadataDelta brokers =
                new MetadataDelta.Builder().setImage(MetadataImage.EMPTY).build();
        for (int broker = 1; broker <= 3; broker++) {
            brokers.replay(new RegisterBrokerRecord()
                    .setBrokerId(broker)
                    .setRack("region" + broker)
                    .setFenced(false));
        }
        KRaftMetadataCache metadata = new KRaftMetadataCache(1, () -> KRaftVersion.KRAFT_VERSION_1);
        metadata.setImage(brokers.apply(MetadataProvenance.EMPTY));
        AlterPartitionManager controller = mock(AlterPartitionManager.class);
        when(controller.submit(any(), any())).thenAnswer(call -> {
            LeaderAndIsr asked = call.getArgument(1);
            CompletableFuture<LeaderAndIsr> answer = new CompletableFuture<>();
            answers.add(() -> answer.complete(asked.withPartitionEpoch(asked.partitionEpoch() + 1)));
            return answer;
        });
        ReplicaManager manager = mock(ReplicaManager.class, RETURNS_DEEP_STUBS);
        when(manager.config().brokerId()).thenReturn(1);
        when(manager.config().replicaLagTimeMaxMs()).thenReturn((long) LAG_MS);
        when(manager.brokerEpochSupplier()).thenReturn(() -> 0L);
        when(manager.metadataCache()).thenReturn(metadata);
        when(manager.alterPartitionManager()).thenReturn(controller);
        doReturn(fetches).when(manager).delayedFetchPurgatory();
        return manager;
    }

    private void hear(int partitionEpoch, int... inSync) {
        PartitionRegistration state = new PartitionRegistration.Builder()
                .setReplicas(new int[] {1, 2, 3})
                .setDirectories(DirectoryId.unassignedArray(3))
                .setIsr(inSync)
                .setLeader(1)
                .setLeaderRecoveryState(LeaderRecoveryState.RECOVERED)
                .setLeaderEpoch(0)
                .setPartitionEpoch(partitionEpoch)
                .build();
        partition.makeLeader(state, false, (_, _) -> Optional.empty(), Option.apply(id), Option.empty());
    }

    private void append() throws IOException {
        log.appendAsLeader(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1])), 0);
    }

    private void fetch(int broker, long offset) {
        partition.updateFollowerFetchState(
                partition.getReplica(broker).get(), new LogOffsetMetadata(offset), 0, nowMs, log.logEndOffset(), 0);
    }
}
