package dev.tarn.broker;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tarn.log.KafkaClients;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.KafkaLog;
import dev.tarn.log.KafkaLogAdmin;
import dev.tarn.log.Log;
import dev.tarn.log.LogAdmin;
import dev.tarn.log.LogRecord;
import dev.tarn.log.Topic;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The contracts of Log and LogAdmin, on real brokers. One region has a second broker, which doesn't vote. */
@Timeout(120)
class KafkaLogIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private static Path root;

    private static LogCluster cluster;
    private static Log log;
    private static LogAdmin admin;

    @BeforeAll
    static void start() throws Exception {
        cluster = new LogCluster(root, 4);
        cluster.start(0, 1, 2, 3);
        cluster.awaitReady(0, 1, 2, 3);
        log = new KafkaLog(cluster.config, "east");
        admin = new KafkaLogAdmin(cluster.config);
    }

    @AfterAll
    static void stop() throws Exception {
        cluster.close();
        log.close();
        admin.close();
    }

    @Test
    void cursorsThatOpenBesideAnIdleFetchMissNoRecordNorRepeatOne() throws Exception {
        Topic topic = create(Topic.stream(-77), 4);
        List<Log.Cursor> cursors = new ArrayList<>();
        for (int round = 0; round < 4; round++) {
            cursors.add(log.open(topic, round, 0, LogRecord.NO_EPOCH));
            for (int partition = 0; partition <= round; partition++) {
                long offset = log.append(topic, partition, new byte[1]).get();
                assertThat(cursors.get(partition).next().get())
                        .extracting(LogRecord::offset)
                        .containsExactly(offset);
            }
            Thread.sleep(600);
        }
        cursors.forEach(Log.Cursor::close);
    }

    @Test
    void cursorsOnALargeTopicOutlastAChangeOfItsLeaders() throws Exception {
        Topic topic = create(Topic.stream(-78), 520);
        try (Log own = new KafkaLog(cluster.config, "east")) {
            List<Log.Cursor> cursors = IntStream.range(0, 12)
                    .mapToObj(partition -> own.open(topic, partition, 0, LogRecord.NO_EPOCH))
                    .toList();

            boolean moved = false;
            while (!moved) {
                moved = admin.describe(topic)
                        .handle((found, failure) -> failure == null
                                && found.orElseThrow().leadingRegions().equals(Set.of("west")))
                        .get();
                for (int partition = 0; partition < cursors.size(); partition++) {
                    long offset = own.append(topic, partition, new byte[1]).get();
                    assertThat(cursors.get(partition).next().get())
                            .extracting(LogRecord::offset)
                            .containsExactly(offset);
                }
                admin.leadFrom(topic, "west").get();
            }
        } finally {
            admin.delete(topic).get();
        }
    }

    @Test
    void appendsAreSavedAndReadInTheOrderOfTheCalls() throws Exception {
        Topic topic = create(Topic.stream(-1), 2);
        List<CompletableFuture<Long>> offsets = new ArrayList<>();
        for (int i = 0; i < 5000; i++) {
            offsets.add(log.append(topic, 1, new byte[] {(byte) i}));
        }
        assertThat(offsets.stream().map(CompletableFuture::join))
                .isEqualTo(LongStream.range(0, 5000).boxed().toList());
        try (Log.Cursor first = log.open(topic, 1, 0, LogRecord.NO_EPOCH);
                Log.Cursor second = log.open(topic, 1, 4000, LogRecord.NO_EPOCH)) {
            assertThat(read(first, 5000)).allMatch(record -> record.value()[0] == (byte) record.offset());
            assertThat(read(second, 1000).getFirst().offset()).isEqualTo(4000);
        }
        assertThat(admin.endOffsets(topic, 2).get()).containsExactly(0L, 5000L);
    }

    /** Only the syncs that run side by side can be stalled. Kafka's own would hold up all of a node's partitions. */
    @Test
    void aNewEpochIsSyncedAsideAndBeforeItsFirstRecord() throws Exception {
        Sample sample = new Sample(cluster, 0, 1, 2);
        int before = sample.bytes(1).length;
        List<Integer> order = Stream.of(1, 0, 2)
                .map(cluster.config.nodes()::get)
                .map(KafkaLayout::brokerId)
                .toList();
        Path leaderStall = Files.createFile(root.resolve("log1.stalled"));
        Path followerStall = Files.createFile(root.resolve("log2.stalled"));
        CompletableFuture<Long> append;
        try (Admin kafka = new KafkaClients(cluster.config).admin()) {
            kafka.alterPartitionReassignments(
                            Map.of(sample.partition, Optional.of(new NewPartitionReassignment(order))))
                    .all()
                    .get();
            kafka.electLeaders(ElectionType.PREFERRED, Set.of(sample.partition))
                    .partitions()
                    .get();
            Thread.sleep(1_000);
            append = log.append(sample.topic, 0, new byte[1]);
            Thread.sleep(500);
            assertThat(sample.bytes(1).length).isEqualTo(before);
            Files.delete(leaderStall);
            LogCluster.eventually("the new leader has it", () -> sample.bytes(1).length > before);
            Thread.sleep(500);
            assertThat(sample.bytes(2).length).isEqualTo(before);
        } finally {
            Files.deleteIfExists(leaderStall);
            Files.delete(followerStall);
        }
        assertThat(append.get()).isEqualTo(Sample.RECORDS);
        sample.awaitCopiesEqual(sample.bytes(1));
        for (int node = 0; node < 3; node++) {
            assertThat(sample.segment(node, 0).resolveSibling("leader-epoch-checkpoint"))
                    .content()
                    .endsWith(sample.copy(node).epochAt(Sample.RECORDS) + " " + Sample.RECORDS + "\n");
        }
    }

    /** To the log, a writer that is wrong about the time looks the same as a write that was held up. */
    @Test
    void aWriteThatComesPastItsDeadlineIsRefusedAndTheWriterLearnsTheTime() throws Exception {
        Topic topic = create(Topic.stream(-18), 1);
        assertThat(log.append(topic, 0, new byte[] {0}).get()).isZero();
        try (Log late = new KafkaLog(cluster.config, "east")) {
            late.tellTime(System.currentTimeMillis() - 60_000, 0);
            assertThat(late.append(topic, 0, new byte[] {1}))
                    .failsWithin(60, SECONDS)
                    .withThrowableThat()
                    .withMessageContaining("too late");
            assertThat(late.append(topic, 0, new byte[] {2}).get()).isOne();
        }
    }

    @Test
    void theLargestRecordFitsAndALargerOneIsRefused() throws Exception {
        byte[] largest = new byte[Limits.LOG_RECORD_BYTES];
        new Random(1).nextBytes(largest);
        for (Topic topic : List.of(create(Topic.stream(2), 1), create(Topic.batch(2, -2), 1))) {
            assertThat(failure(log.append(topic, 0, new byte[largest.length + 1])))
                    .isEqualTo(ErrorCode.TOO_LARGE);
            assertThat(log.append(topic, 0, largest).get()).isZero();
            try (Log.Cursor cursor = log.open(topic, 0, 0, LogRecord.NO_EPOCH)) {
                assertThat(read(cursor, 1).getFirst().value()).isEqualTo(largest);
            }
        }
    }

    /** A partition moves one batch for each save, so small batches would starve a writer that is far from its leader. */
    @Test
    void aStreamsBacklogIsSavedSeveralMegabytesAtATime() {
        Topic topic = Topic.stream(9);
        List<CompletableFuture<Long>> appendTimes = Stream.generate(
                        () -> log.appendTimed(topic, 0, new byte[512 << 10]).thenApply(saved -> saved.appendTimeMs()))
                .limit(64)
                .toList();
        create(topic, 1);
        Map<Long, Long> recordsByBatch = appendTimes.stream().collect(groupingBy(CompletableFuture::join, counting()));
        assertThat(recordsByBatch.values()).anyMatch(records -> records >= 4);
    }

    @Test
    void aMissingTopicHoldsUpNoOtherAndWorksOnceCreated() throws Exception {
        CompletableFuture<Long> early = log.append(Topic.stream(3), 0, new byte[1]);
        try (Log.Cursor cursor = log.open(Topic.stream(3), 0, 0, LogRecord.NO_EPOCH)) {
            log.append(create(Topic.stream(4), 1), 0, new byte[1]).get();
            assertThat(early).isNotDone();
            create(Topic.stream(3), 1);
            assertThat(early.get()).isZero();
            assertThat(read(cursor, 1)).hasSize(1);
        }
    }

    @Test
    void aCursorTellsATrimmedPositionFromALostOne() throws Exception {
        Topic topic = create(Topic.stream(5), 2);
        for (int i = 0; i < 10; i++) {
            log.append(topic, 0, new byte[1]).get();
        }
        admin.trim(topic, List.of(4L, 0L)).get();
        assertThat(admin.startOffsets(topic, 2).get()).containsExactly(4L, 0L);
        try (Log.Cursor trimmed = log.open(topic, 0, 3, LogRecord.NO_EPOCH);
                Log.Cursor kept = log.open(topic, 0, 4, LogRecord.NO_EPOCH)) {
            assertThat(failure(trimmed.next())).isEqualTo(ErrorCode.NOT_FOUND);
            try (Log.Cursor lost =
                    log.open(topic, 0, 11, read(kept, 6).getLast().epoch())) {
                assertThat(failure(lost.next())).isEqualTo(ErrorCode.CORRUPT);
            }
        }
        assertThat(admin.offsetsAt(topic, 2, 0).get()).containsExactly(4L, 0L);
        assertThat(admin.offsetsAt(topic, 2, Long.MAX_VALUE).get()).containsExactly(10L, 0L);
    }

    @Test
    void aLeaderOfAnOlderEpochProvesNoLoss() throws Exception {
        Topic topic = create(Topic.stream(55), 1);
        log.append(topic, 0, new byte[1]).get();
        try (Log.Cursor ahead = log.open(topic, 0, 100, 50)) {
            assertThatThrownBy(() -> ahead.next().get(4, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
        }
    }

    @Test
    void aCursorThatIsNotReadHoldsUpNoOther() throws Exception {
        Topic topic = create(Topic.batch(6, 6), 2);
        CompletableFuture<Long> last = null;
        for (int i = 0; i < 80; i++) {
            last = log.append(topic, i % 2, new byte[512 << 10]);
        }
        last.get();
        try (Log.Cursor idle = log.open(topic, 0, 0, LogRecord.NO_EPOCH);
                Log.Cursor busy = log.open(topic, 1, 0, LogRecord.NO_EPOCH)) {
            assertThat(read(busy, 40)).hasSize(40);
            assertThat(idle.next().get()).hasSizeLessThan(20);
        }
    }

    @Test
    void aPushIsLedFromItsOwnRegion() throws Exception {
        Topic topic = Topic.batch(8, 8);
        admin.create(topic, 6, "west").get();
        for (int partition = 0; partition < 6; partition++) {
            log.append(topic, partition, new byte[1]).get();
        }
        String name = new KafkaLayout(cluster.config).name(topic);
        try (Admin kafka = new KafkaClients(cluster.config).admin()) {
            LogCluster.eventually(
                    "west leads",
                    () -> kafka.describeTopics(List.of(name)).allTopicNames().get().get(name).partitions().stream()
                            .allMatch(partition ->
                                    "west".equals(partition.leader().rack())));
        }
    }

    @Test
    void anExistingStreamCanBeGivenAHomeRegion() throws Exception {
        Topic topic = Topic.stream(3131);
        admin.create(topic, 6).get();
        LogCluster.eventually("central leads it", () -> {
            admin.leadFrom(topic, "central").get();
            return cluster.describe(topic).stream()
                    .allMatch(partition -> "central".equals(partition.leader().rack()));
        });
        LogCluster.eventually(
                "it is found so",
                () -> admin.describe(topic).get().orElseThrow().leadingRegions().equals(Set.of("central")));
        assertThat(log.append(topic, 0, new byte[] {7}).get()).isZero();
        admin.delete(topic).get();
    }

    /** No move can leave it so any more, but one could on an earlier release. A controller makes these two calls. */
    @Test
    void aPartitionWithOneCopyIsGivenOneInEachRegion() throws Exception {
        Topic topic = Topic.stream(31);
        int east = KafkaLayout.brokerId(cluster.config.nodes().getFirst());
        try (Admin kafka = new KafkaClients(cluster.config).admin()) {
            NewTopic alone = new NewTopic(new KafkaLayout(cluster.config).name(topic), Map.of(0, List.of(east)));
            kafka.createTopics(List.of(alone)).all().get();
        }
        log.append(topic, 0, new byte[] {7}).get();
        LogCluster.eventually(
                "it is found misplaced",
                () -> admin.describe(topic).get().orElseThrow().misplaced());

        LogCluster.eventually("it needs no more repair", () -> {
            admin.repair(topic).get();
            return !admin.describe(topic).get().orElseThrow().needsRepair();
        });
        cluster.awaitInSync(topic, 3);
        assertThat(cluster.describe(topic).getFirst().replicas())
                .extracting(Node::rack)
                .containsExactlyInAnyOrderElementsOf(LogCluster.REGIONS);
        for (int node : List.of(1, 2)) {
            Path segment = cluster.files(node)
                    .dir()
                    .resolve(new KafkaLayout(cluster.config).name(topic) + "-0", "0".repeat(20) + ".log");
            assertThat(segment).isNotEmptyFile();
        }
    }

    @Test
    void createAndDeleteMayBeRepeated() throws Exception {
        Topic topic = create(create(Topic.batch(7, 7), 3), 3);
        LogCluster.eventually("it is listed", () -> admin.topics().get().contains(topic));
        admin.delete(topic).get();
        admin.delete(topic).get();
        LogCluster.eventually("it is gone", () -> !admin.topics().get().contains(topic));
    }

    private static Topic create(Topic topic, int partitions) {
        LogCluster.create(admin, topic, partitions);
        return topic;
    }

    static List<LogRecord> read(Log.Cursor cursor, long count) throws Exception {
        List<LogRecord> records = new ArrayList<>();
        while (records.size() < count) {
            records.addAll(cursor.next().get(60, SECONDS));
        }
        return records;
    }

    private static ErrorCode failure(CompletableFuture<?> call) {
        return TarnException.from(catchThrowable(() -> call.get(60, SECONDS))).code();
    }
}
