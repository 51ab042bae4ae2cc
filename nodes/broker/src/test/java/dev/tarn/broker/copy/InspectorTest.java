package dev.tarn.broker.copy;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.broker.copy.Inventory.Held;
import dev.tarn.proto.CopyPart;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.server.storage.log.FetchIsolation;
import org.apache.kafka.server.util.KafkaScheduler;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.LogOffsetsListener;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.ProducerStateManagerConfig;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.apache.kafka.storage.log.metrics.BrokerTopicStats;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that Kafka wrote, and what is made of them once they are damaged. */
class InspectorTest {
    private static final TopicPartition PARTITION = new TopicPartition("topic", 0);
    private static final int BATCHES = 40;
    private static final int END = 2 * BATCHES;
    private static final Held HELD = new Held(Uuid.randomUuid(), 0, END);

    @TempDir
    private Path root;

    private final KafkaScheduler scheduler = new KafkaScheduler(1);
    private CopyFolder good;
    private int copies;

    @BeforeEach
    void write() throws Exception {
        scheduler.startup();
        good = new CopyFolder(root.resolve("good"), PARTITION);
        try (UnifiedLog log = open(good, 0)) {
            for (int i = 0; i < BATCHES; i++) {
                SimpleRecord record = new SimpleRecord(1000 + 10L * i, new byte[20]);
                log.appendAsLeader(MemoryRecords.withRecords(Compression.NONE, record, record), 2 * (i / 15) + 1);
                if (i % 10 == 9 && i < BATCHES - 1) {
                    log.roll();
                }
            }
            log.flush(true);
        }
    }

    @AfterEach
    void stop() throws InterruptedException {
        scheduler.shutdown();
    }

    /** It starts the copy as a node would, scrubs it once, and then asks Kafka. */
    @Test
    void noFlippedBitInAnyFileChangesAnAnswer() throws Exception {
        List<Object> expected;
        try (UnifiedLog log = open(copy(), 0)) {
            expected = answers(log);
        }
        Random random = new Random(1);
        int lacking = 0;
        for (int round = 0; round < 300; round++) {
            CopyFolder copy = copy();
            List<Path> files = files(copy);
            Path file = files.get(round % files.size());
            byte[] bytes = Files.readAllBytes(file);
            int position = random.nextInt(Math.min(bytes.length, 1500));
            bytes[position] ^= (byte) (1 << random.nextInt(8));
            Files.write(file, bytes);

            Condition condition = Inspector.inspect(copy, Optional.of(HELD));
            if (condition instanceof Condition.Damaged(Damage damage)
                    && damage.patch(part(damage), END, OptionalInt.empty())) {
                condition = Inspector.inspect(copy, Optional.of(HELD));
            }
            if (!(condition instanceof Condition.Whole)) {
                lacking++;
                continue;
            }
            try (UnifiedLog log = open(copy, copy.segments().getLast().base())) {
                scrub(log);
                assertThat(answers(log)).as("byte %d of %s", position, file).isEqualTo(expected);
            }
        }
        assertThat(lacking).as("copies that must be replaced").isLessThan(30);
    }

    private void scrub(UnifiedLog log) throws IOException {
        List<LogSegment> segments = log.logSegments();
        for (LogSegment segment : segments) {
            boolean finished = !segment.equals(segments.getLast());
            long end = finished ? segments.get(segments.indexOf(segment) + 1).baseOffset() : END;
            SegmentScrub found = SegmentScrub.of(segment, 0, end, finished, _ -> {});
            for (SegmentScrub.IndexFix fix : found.fixes()) {
                fix.apply();
            }
            if (found.damage().isPresent()) {
                assertThat(found.damage().get().patch(part(found.damage().get()), END, OptionalInt.of(segment.size())))
                        .isTrue();
            }
        }
    }

    private static List<Object> answers(UnifiedLog log) throws IOException {
        List<Object> answers = new ArrayList<>();
        for (int i = 0; i < BATCHES; i++) {
            answers.add(log.fetchOffsetByTimestamp(995 + 10L * i, Optional.empty())
                    .timestampAndOffsetOpt()
                    .orElseThrow()
                    .offset);
            answers.add(log.read(2L * i, 1, FetchIsolation.LOG_END, true)
                    .records
                    .batches()
                    .iterator()
                    .next()
                    .checksum());
        }
        for (int epoch = 1; epoch <= 5; epoch++) {
            answers.add(log.endOffsetForEpoch(epoch));
        }
        return answers;
    }

    @Test
    void anyMissingOrShortSegmentIsNoticed() throws Exception {
        for (int index = 0; index < good.segments().size(); index++) {
            CopyFolder missing = copy();
            Files.delete(missing.segments().get(index).file());
            assertThat(Inspector.inspect(missing, Optional.of(HELD)))
                    .isInstanceOfAny(Condition.Lacking.class, Condition.EndMissing.class);

            CopyFolder cut = copy();
            Path file = cut.segments().get(index).file();
            Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 500));
            Condition.Damaged damaged = (Condition.Damaged) Inspector.inspect(cut, Optional.of(HELD));
            assertThat(damaged.damage().patch(part(damaged.damage()), END, OptionalInt.empty()))
                    .as("a lost end can't be patched")
                    .isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 6, 5 + 256})
    void theLastSavedBatchMustHaveTheEpochThatItWasSavedWith(int wrongEpoch) throws Exception {
        CopyFolder copy = copy();
        Optional<Held> held;
        try (UnifiedLog log = open(copy, 0)) {
            log.truncateTo(62);
            log.updateHighWatermark(62);
            Inventory taken = new Inventory(Map.of()).updated(List.of(log), _ -> 0);
            held = Inventory.parse(taken.toMessage()).get(PARTITION);
        }
        Files.delete(copy.dir().resolve("leader-epoch-checkpoint"));
        assertThat(Inspector.inspect(copy, held)).isInstanceOf(Condition.Whole.class);
        setLastEpoch(copy, 62, wrongEpoch);
        assertThat(Inspector.inspect(copy, held)).isInstanceOf(Condition.Lacking.class);
    }

    @Test
    void anUnsavedLastBatchOfAnEpochThatKafkaNeverListedIsDropped() throws Exception {
        CopyFolder copy = copy();
        setLastEpoch(copy, END, 5 + 256);
        assertThat(Inspector.inspect(copy, Optional.of(new Held(HELD.topicId(), 0, END - 4, 5))))
                .isEqualTo(new Condition.Whole(HELD.topicId(), 0, END - 2));
    }

    @Test
    void aLastBatchOfANewEpochThatWasTakenFromAnotherCopyStays() throws Exception {
        CopyFolder copy = copy();
        setLastEpoch(good, END, 7);
        try (UnifiedLog log = open(copy, 0)) {
            log.truncateTo(END - 2);
        }
        // Kafka rewrites its list of epochs in the background, and a node copies only once Kafka has stopped.
        scheduler.scheduleOnce("after the list", () -> {}).get();
        assertThat(new CopyWriter(copy, new Tail(5, END - 2))
                        .append(good.read(END - 2).build()))
                .isTrue();
        assertThat(Inspector.inspect(copy, Optional.of(new Held(HELD.topicId(), 0, END - 2, 5))))
                .isEqualTo(new Condition.Whole(HELD.topicId(), 0, END));
    }

    private static void setLastEpoch(CopyFolder copy, long end, int epoch) throws IOException {
        KafkaSegment last = copy.segments().getLast();
        byte[] bytes = Files.readAllBytes(last.file());
        int position = bytes.length - last.batchAt(end - 1).sizeInBytes();
        ByteBuffer.wrap(bytes).putInt(position + Records.LOG_OVERHEAD, epoch);
        Files.write(last.file(), bytes);
    }

    @Test
    void aTornWriteIsNoDamage() throws Exception {
        CopyFolder copy = copy();
        Files.write(copy.segments().getLast().file(), new byte[100], APPEND);
        assertThat(Inspector.inspect(copy, Optional.of(HELD)))
                .isEqualTo(new Condition.Whole(HELD.topicId(), HELD.start(), END));
    }

    @Test
    void aTrimThatTheInventoryLacksIsNotBelieved() throws Exception {
        CopyFolder copy = copy();
        Path oldest = copy.segments().getFirst().file();
        Files.move(oldest, Path.of(oldest + ".deleted"));
        assertThat(Inspector.inspect(copy, Optional.of(HELD))).isInstanceOf(Condition.Lacking.class);
    }

    @Test
    void aCrashWhileErasingIsNoDamage() throws Exception {
        CopyFolder copy = copy();
        KafkaSegment last = copy.segments().getLast();
        byte[] before = Files.readAllBytes(last.file());
        TrimEraser.erase(last, 70, _ -> {});
        byte[] torn = Files.readAllBytes(last.file());
        System.arraycopy(before, 70, torn, 70, 200);
        Files.write(last.file(), torn);
        assertThat(Inspector.inspect(copy, Optional.of(new Held(HELD.topicId(), 70, END))))
                .isEqualTo(new Condition.Whole(HELD.topicId(), 70, END));
        try (UnifiedLog log = open(copy, last.base())) {
            assertThat(log.logEndOffset()).isEqualTo(END);
        }
    }

    /** As an earlier release left a follower that truncated to a trim inside a batch. */
    @ParameterizedTest
    @CsvSource({"60, 0, 0", "60, 3, 0", "70, 0, 0", "70, 3, 0", "70, 3, 3", "70, 3, 6"})
    void aGapBelowTheTrimIsNoDamage(long truncatedBatch, int laterBatches, int laterTrim) throws Exception {
        CopyFolder copy = copy();
        long gapEnd = truncatedBatch + 1;
        try (UnifiedLog log = open(copy, 0)) {
            log.truncateTo(gapEnd);
            for (int i = 0; i < laterBatches; i++) {
                SimpleRecord record = new SimpleRecord(2000, new byte[20]);
                log.appendAsLeader(MemoryRecords.withRecords(Compression.NONE, record, record), 9);
            }
        }
        Held held = new Held(HELD.topicId(), gapEnd + laterTrim, gapEnd + 2L * laterBatches);
        assertThat(Inspector.inspect(copy, Optional.of(held)))
                .isEqualTo(new Condition.Whole(held.topicId(), held.start(), held.end()));
        try (UnifiedLog log = open(copy, copy.segments().getLast().base())) {
            assertThat(log.logEndOffset()).isEqualTo(held.end());
            assertThat(SegmentScrub.of(log.activeSegment(), held.start(), held.end(), false, _ -> {})
                            .damage())
                    .isEmpty();
        }
    }

    @Test
    void aScrubSeesThatASegmentEndsTooSoon() throws Exception {
        try (UnifiedLog log = open(copy(), 0)) {
            log.truncateTo(END - 2);
            Damage hole = SegmentScrub.of(log.activeSegment(), 0, END, false, _ -> {})
                    .damage()
                    .orElseThrow();
            assertThat(hole.offset()).isEqualTo(END - 2);
            assertThat(hole.patch(
                            part(hole), END, OptionalInt.of(log.activeSegment().size())))
                    .as("Kafka would never read the patch")
                    .isFalse();
        }
    }

    @Test
    void aNewCopyTakesOnlyPartsOfOneHistory() throws Exception {
        CopyPart all = good.read(0).build();
        CopyPart head = all.toBuilder()
                .setBatches(all.getBatches().substring(0, all.getBatches().size() / 2))
                .build();
        CopyFolder fresh = new CopyFolder(root.resolve("fresh"), PARTITION);
        CopyWriter writer = new CopyWriter(fresh, HELD.topicId(), head);
        assertThat(writer.append(head)).isTrue();
        assertThat(writer.append(good.read(writer.end()).setPreviousEpoch(2).build()))
                .isFalse();
        assertThat(writer.append(good.read(writer.end()).build())).isTrue();
        assertThat(Inspector.inspect(fresh, Optional.of(HELD))).isEqualTo(new Condition.Whole(HELD.topicId(), 0, END));
        assertThat(ByteBuffer.wrap(
                        Files.readAllBytes(fresh.segments().getFirst().file())))
                .isEqualTo(all.getBatches().asReadOnlyByteBuffer());
    }

    private CopyPart part(Damage damage) throws IOException {
        return good.read(damage.offset()).setSavedEnd(END).build();
    }

    private CopyFolder copy() throws IOException {
        CopyFolder copy = new CopyFolder(root.resolve("copy" + copies++), PARTITION);
        Files.createDirectories(copy.dir());
        for (Path file : files(good)) {
            Files.copy(file, copy.dir().resolve(file.getFileName()));
        }
        return copy;
    }

    private static List<Path> files(CopyFolder copy) throws IOException {
        try (Stream<Path> files = Files.list(copy.dir())) {
            return files.sorted().toList();
        }
    }

    /** Each batch has two records, and the last segment begins at offset 60. */
    @ParameterizedTest
    @ValueSource(bytes = {0, 0x7f})
    void aTruncationGoesThroughWhateverLiesAtItsPlace(byte garbage) throws IOException {
        CopyFolder copy = copy();
        try (UnifiedLog log = open(copy, 0)) {
            LogSegment live = log.activeSegment();
            int position = live.translateOffset(70).position;
            Path file = copy.segments().getLast().file();
            byte[] bytes = Files.readAllBytes(file);
            Arrays.fill(bytes, position + 9, position + 64, garbage);
            Files.write(file, bytes);

            assertThat(SegmentTruncation.prepare(live, 0, 74))
                    .map(Damage::offset)
                    .contains(70L);
            assertThat(file).hasBinaryContent(bytes);
            assertThat(SegmentTruncation.prepare(live, 0, 70)).isEmpty();
            log.truncateTo(70);

            assertThat(log.logEndOffset()).isEqualTo(70);
            assertThat(file).hasBinaryContent(Arrays.copyOf(bytes, position));
        }
    }

    private UnifiedLog open(CopyFolder copy, long recoveryPoint) throws IOException {
        return UnifiedLog.create(
                copy.dir().toFile(),
                new LogConfig(Map.of("index.interval.bytes", 100, "segment.index.bytes", 240)),
                0,
                recoveryPoint,
                scheduler,
                new BrokerTopicStats(),
                Time.SYSTEM,
                60_000,
                new ProducerStateManagerConfig(60_000, false),
                60_000,
                new LogDirFailureChannel(1),
                false,
                Optional.of(HELD.topicId()),
                new ConcurrentHashMap<>(),
                false,
                LogOffsetsListener.NO_OP_OFFSETS_LISTENER);
    }
}
