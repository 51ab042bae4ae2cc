package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import dev.tarn.broker.kafka.BrokerSettings;
import dev.tarn.broker.kafka.Fields;
import dev.tarn.broker.kafka.GuardedQuorum;
import dev.tarn.broker.kafka.KafkaQuorum;
import dev.tarn.log.KafkaLayout;
import dev.tarn.proto.KnownBroker;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.feature.SupportedVersionRange;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.metadata.ConfigRecord;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.Exit;
import org.apache.kafka.common.utils.internals.LogContext;
import org.apache.kafka.metadata.MetadataRecordSerde;
import org.apache.kafka.raft.Endpoints;
import org.apache.kafka.raft.FileQuorumStateStore;
import org.apache.kafka.raft.Isolation;
import org.apache.kafka.raft.KafkaRaftClient;
import org.apache.kafka.raft.LogOffsetMetadata;
import org.apache.kafka.raft.NetworkChannel;
import org.apache.kafka.raft.RaftLog;
import org.apache.kafka.raft.RaftRequest;
import org.apache.kafka.raft.RaftResponse;
import org.apache.kafka.raft.ReplicaKey;
import org.apache.kafka.raft.VoterSet;
import org.apache.kafka.raft.internals.KRaftControlRecordStateMachine;
import org.apache.kafka.raft.internals.RecordsIterator;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.apache.kafka.server.common.OffsetAndEpoch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/** Kafka's own quorum client on a node without a vote, whose one voter never answers. The tests play the leader. */
class GuardedQuorumTest {
    private static final ListenerName LISTENER = ListenerName.normalised(BrokerSettings.QUORUM_LISTENER);

    private final AtomicLong clockReadings = new AtomicLong();
    private final Time time = Reflection.newProxy(Time.class, (_, method, arguments) -> {
        clockReadings.incrementAndGet();
        return method.invoke(Time.SYSTEM, arguments);
    });

    private ServerSocket silentVoter;
    private KafkaConfig config;
    private MetadataFiles metadata;
    private GuardedQuorum server;
    private KafkaRaftClient<?> raft;
    private RaftLog log;

    @BeforeEach
    void start(@TempDir Path root) throws Exception {
        silentVoter = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        int port = silentVoter.getLocalPort() - NodeConfig.QUORUM_PORT;
        NodeConfig node =
                new NodeConfig("log0", Role.LOG, "east", "a", "127.0.0.1", "127.0.0.1", port, root.toString());
        ClusterConfig cluster = new ClusterConfig("test", List.of(node));
        KafkaFiles files = new KafkaFiles(cluster, node);
        files.format(Map.of());
        metadata = files.metadata();
        config = BrokerSettings.of(
                        new KafkaLayout(cluster), node, files.dir(), null, LogAuthorizer.class, List.of(), false)
                .toConfig();
        open(0);
    }

    private void open(long heldEnd) {
        var stored = KafkaRaftServer.initializeLogDirs(config, LoggerFactory.getLogger(getClass()), "");
        server = new GuardedQuorum(config, stored._1(), time, heldEnd);
        server.startForBroker();
        raft = server.raftManager().client();
        log = (RaftLog) Fields.get(raft, "log");
    }

    @AfterEach
    void stop() throws IOException {
        server.stopForBroker();
        silentVoter.close();
    }

    @Test
    void aChangeOfVotersInThePlaceOfTruncatedRecordsIsSeen() {
        KRaftControlRecordStateMachine voters = (KRaftControlRecordStateMachine) Fields.get(raft, "partitionState");
        for (int offset = 0; offset < 3; offset++) {
            log.appendAsFollower(setting(offset, 10), 1);
        }
        voters.updateState();

        // As Kafka's client does when a new leader's log has parted from its own.
        voters.truncateNewEntries(log.truncateToEndOffset(new OffsetAndEpoch(1, 1)));
        VoterSet changed = VoterSet.fromMap(Map.of(
                7,
                VoterSet.VoterNode.of(
                        ReplicaKey.of(7, Uuid.randomUuid()),
                        Endpoints.fromInetSocketAddresses(Map.of(
                                LISTENER, InetSocketAddress.createUnresolved("127.0.0.1", silentVoter.getLocalPort()))),
                        new SupportedVersionRange((short) 0, (short) 1))));
        log.appendAsFollower(
                MemoryRecords.withVotersRecord(1, 0, 2, ByteBuffer.allocate(256), changed.toVotersRecord((short) 0)),
                2);
        voters.updateState();

        assertThat(new KafkaQuorum(raft, "", ReplicaKey.of(1, Uuid.randomUuid()), time)
                        .voters()
                        .getVotersList())
                .extracting(KnownBroker::getId)
                .containsExactly(7);
    }

    @Test
    void aLongReadOfCommittedRecordsGivesNoOthers() {
        int committed = 300;
        for (int offset = 0; offset < 2 * committed; offset++) {
            log.appendAsFollower(setting(offset, 30_000), 1);
        }
        log.updateHighWatermark(new LogOffsetMetadata(committed));

        long next = 0;
        while (next < committed) {
            long from = next;
            try (var batches = new RecordsIterator<>(
                    log.read(from, Isolation.COMMITTED, Integer.MAX_VALUE).records,
                    MetadataRecordSerde.INSTANCE,
                    BufferSupplier.create(),
                    KafkaRaftClient.MAX_BATCH_SIZE_BYTES,
                    true,
                    new LogContext())) {
                while (batches.hasNext()) {
                    assertThat(batches.next().baseOffset()).isEqualTo(next++);
                }
            }
            assertThat(next).isGreaterThan(from);
        }
        assertThat(next).isEqualTo(committed);
    }

    /** Each turn of the client's loop reads the clock a few times. */
    @Test
    void aNodeWithoutAVoteRestsWhileNoVoterAnswers() throws InterruptedException {
        Thread.sleep(2L * config.quorumConfig().electionTimeoutMs() + 200);
        long startNanos = System.nanoTime();
        long before = clockReadings.get();
        Thread.sleep(300);

        long readings = clockReadings.get() - before;
        assertThat(readings)
                .isLessThan(5 * Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
    }

    @Test
    void anAnswerThatNamesALeaderWithoutItsAddressEndsNoNode() {
        AtomicBoolean ended = new AtomicBoolean();
        Exit.setHaltProcedure((_, _) -> ended.set(true));
        try {
            FetchResponseData.PartitionData named = new FetchResponseData.PartitionData()
                    .setErrorCode(Errors.FENCED_LEADER_EPOCH.code())
                    .setCurrentLeader(new FetchResponseData.LeaderIdAndEpoch()
                            .setLeaderId(7)
                            .setLeaderEpoch(5));
            FetchResponseData answer = new FetchResponseData()
                    .setResponses(List.of(new FetchResponseData.FetchableTopicResponse()
                            .setTopic(log.topicPartition().topic())
                            .setTopicId(log.topicId())
                            .setPartitions(List.of(named))));
            NetworkChannel stock = (NetworkChannel) Fields.get(raft, "channel");
            AtomicLong asked = new AtomicLong();
            Fields.set(raft, "channel", Reflection.newProxy(NetworkChannel.class, (_, method, arguments) -> {
                if (method.getName().equals("send") && arguments[0] instanceof RaftRequest.Outbound fetch) {
                    asked.incrementAndGet();
                    return CompletableFuture.completedFuture(
                            new RaftResponse.Inbound(fetch.correlationId(), answer.duplicate(), fetch.destination()));
                }
                return method.invoke(stock, arguments);
            }));

            await().atMost(Duration.ofSeconds(30)).until(() -> ended.get() || asked.get() > 1);
            assertThat(ended).as("the node ended").isFalse();
        } finally {
            Exit.resetHaltProcedure();
        }
    }

    @Test
    void aMetadataLogThatOpensShorterThanItWasEndsTheStart() {
        log.appendAsFollower(setting(0, 10), 1);
        server.stopForBroker();
        open(1);
        server.stopForBroker();

        assertThatThrownBy(() -> open(2)).hasMessageContaining("up to offset 1, and it reached 2");
    }

    /** A link to itself makes {@code stat} fail, as an I/O error does. */
    @Test
    void aBallotThatCantBeLookedAtEndsTheStartAndIsNotReplaced() throws IOException {
        server.stopForBroker();
        Path ballot = metadata.dir().resolve(FileQuorumStateStore.DEFAULT_FILE_NAME);
        Files.delete(ballot);
        Files.createSymbolicLink(ballot, ballot);

        assertThatThrownBy(() -> open(0)).hasMessageContaining("I/O error as it looked for");
        assertThat(ballot).isSymbolicLink();
    }

    @Test
    void norDoesADiskWithSuchABallotCountAsWhole() throws IOException {
        log.appendAsFollower(setting(0, 10), 1);
        server.stopForBroker();
        assertThat(metadata.holds(1)).isTrue();
        Path ballot = metadata.dir().resolve(FileQuorumStateStore.DEFAULT_FILE_NAME);
        Files.delete(ballot);
        Files.createSymbolicLink(ballot, ballot);

        assertThat(metadata.holds(1)).isFalse();
    }

    private static MemoryRecords setting(long offset, int bytes) {
        var record = new ApiMessageAndVersion(new ConfigRecord().setValue("x".repeat(bytes)), (short) 0);
        ObjectSerializationCache sizes = new ObjectSerializationCache();
        byte[] value = new byte[MetadataRecordSerde.INSTANCE.recordSize(record, sizes)];
        MetadataRecordSerde.INSTANCE.write(record, sizes, new ByteBufferAccessor(ByteBuffer.wrap(value)));
        return MemoryRecords.withRecords(offset, Compression.NONE, 1, new SimpleRecord(value));
    }
}
