package dev.tarn.broker;

import static dev.tarn.broker.LogCluster.eventually;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import dev.tarn.broker.copy.BatchReader;
import dev.tarn.broker.copy.Inventory;
import dev.tarn.broker.copy.Inventory.Held;
import dev.tarn.broker.copy.KafkaSegment;
import dev.tarn.log.KafkaLog;
import dev.tarn.log.KafkaLogAdmin;
import dev.tarn.log.Log;
import dev.tarn.log.LogAdmin;
import dev.tarn.log.LogRecord;
import dev.tarn.proto.DiskStamp;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.log.LogFileUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Lost and damaged files under a running producer, with two log nodes a region. Nodes 3 to 5 have no vote. */
@Timeout(300)
@Tag("long")
class DamageIT {
    private static final int[] ALL = {0, 1, 2, 3, 4, 5};
    private static final int[] IDENTITIES = new int[ALL.length];

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private static Path root;

    private static LogCluster cluster;
    private static Writer writer;

    @BeforeAll
    static void start() throws Exception {
        cluster = new LogCluster(root, ALL.length);
        cluster.start(ALL);
        cluster.awaitReady(ALL);
        for (int node : ALL) {
            IDENTITIES[node] = cluster.stamp(node).getIdentityChecksum();
        }
        writer = new Writer(cluster.config);
    }

    @AfterEach
    void nothingElseWasHarmed() throws Exception {
        cluster.awaitReady(ALL);
        cluster.awaitInSync(Writer.TOPIC, 3);
        writer.awaitProgress();
        assertThat(writer.lostAsSeenFrom("east")).isZero();
        writer.awaitFollowedWithoutGaps();
        for (int node : ALL) {
            assertThat(cluster.health(node).getDamagedMap()).isEmpty();
            assertThat(cluster.health(node).getRefusingMap()).isEmpty();
            assertThat(cluster.stamp(node).getIdentityChecksum())
                    .as("not rebuilt")
                    .isEqualTo(IDENTITIES[node]);
        }
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
        writer.close();
    }

    /** As after a power loss that takes all that was never synced. */
    @Test
    void nodesWithoutAVoteReturnWithOldMetadataOrNone() throws Exception {
        Sample older = new Sample(cluster, 3, 4, 5);
        long size = Files.size(metadataLog(3));
        // More than one fetch takes.
        cluster.writeMetadata(older.topic, 2_500_000);
        Sample newer = new Sample(cluster, 3, 4, 5);
        byte[] saved = newer.bytes(3);
        cluster.kill(ALL);
        cut(metadataLog(3), size);
        cut(metadataLog(4), size);
        cut(metadataLog(5), 0);
        for (int node : new int[] {3, 5}) {
            // As the first release left it.
            cluster.editStamp(
                    node,
                    stamp -> stamp.clearMetadataEnd()
                            .clearMetadataEpoch()
                            .clearInventory()
                            .clearIdentityChecksum());
        }
        cluster.start(ALL);
        cluster.awaitReady(ALL);
        newer.awaitCopiesEqual(saved);
        newer.assertReadable("west", 0);
    }

    /** Kafka's checksum leaves the epoch out, and no batch follows that a reader could compare it with. */
    @Test
    void aFlippedEpochInTheLastBatchReachesNoReader() throws Exception {
        Sample sample = new Sample(cluster, 3, 4, 5);
        Path last = sample.copy(3).segments().getLast().file();
        Sample.flip(last, Files.size(last) - sample.bytes(3).length / Sample.RECORDS + 15, 6);

        try (Log log = new KafkaLog(cluster.config, "east")) {
            Log.Cursor cursor = log.open(sample.topic, 0, Sample.RECORDS - 1, 0);
            assertThat(KafkaLogIT.read(cursor, 1).getFirst().epoch()).isZero();
            log.append(sample.topic, 0, new byte[1]).get();
            assertThat(KafkaLogIT.read(cursor, 1).getFirst().offset()).isEqualTo(Sample.RECORDS);
        }
        sample.awaitCopiesEqual(sample.bytes(4));
    }

    /** Kafka can't write its note of the producers, since a folder has that name. */
    @Test
    void anErrorAsKafkaOpensEveryCopyEndsTheNodesAndDropsNothing() throws Exception {
        int[] holders = {3, 4, 5};
        Sample sample = new Sample(cluster, holders);
        byte[] saved = sample.bytes(3);
        cluster.kill(holders);
        List<Path> obstacles = IntStream.of(holders)
                .mapToObj(node -> LogFileUtils.producerSnapshotFile(
                                sample.copy(node).dir().toFile(), Sample.RECORDS)
                        .toPath())
                .toList();
        for (Path obstacle : obstacles) {
            Files.createDirectory(obstacle);
        }

        cluster.start(holders);
        // Once one has ended, the others may wait for it.
        eventually(
                "one ends or serves",
                () -> IntStream.of(holders).anyMatch(node -> !cluster.isAlive(node) || cluster.ready(node)));
        cluster.kill(holders);
        StringBuilder said = new StringBuilder();
        for (int node : holders) {
            assertThat(ByteBuffer.wrap(sample.bytes(node))).isEqualTo(ByteBuffer.wrap(saved));
            said.append(cluster.output(node));
        }
        assertThat(said).contains("Kafka met an I/O error as it opened " + sample.partition);

        for (Path obstacle : obstacles) {
            Files.delete(obstacle);
        }
        cluster.start(holders);
        cluster.awaitReady(holders);
        sample.assertReadable("east", 0);
    }

    @Test
    void anErrorAsKafkaOpensAVotersMetadataEndsTheNodeAndDropsNothing() throws Exception {
        cluster.kill(0);
        List<KafkaSegment> segments =
                KafkaSegment.list(cluster.files(0).metadata().dir());
        byte[] saved = Files.readAllBytes(metadataLog(0));
        Path obstacle;
        try (BatchReader reader = segments.getLast().read().skipRest()) {
            obstacle = LogFileUtils.producerSnapshotFile(
                            cluster.files(0).metadata().dir().toFile(), reader.nextOffset())
                    .toPath();
        }
        Files.createDirectory(obstacle);

        cluster.start(0);
        eventually("it ends or serves", () -> !cluster.isAlive(0) || cluster.ready(0));
        cluster.kill(0);
        Files.delete(obstacle);
        assertThat(cluster.output(0)).contains("Kafka met an I/O error as it opened __cluster_metadata-0");
        assertThat(metadataLog(0)).hasBinaryContent(saved);
        cluster.start(0);
    }

    private static Path metadataLog(int node) throws IOException {
        return KafkaSegment.list(cluster.files(node).metadata().dir()).getLast().file();
    }

    /** West is down, so Kafka counts on both other copies, and would elect either. */
    @Test
    void aLeaderAndItsFollowerEachReturnWithoutSomeFiles() throws Exception {
        Sample folder = new Sample(cluster, 3, 4, 5);
        Sample oldest = new Sample(cluster, 3, 4, 5);
        Sample middle = new Sample(cluster, 4, 3, 5);
        Sample newest = new Sample(cluster, 4, 3, 5);
        Sample tail = new Sample(cluster, 0, 1, 2);
        Sample flipped = new Sample(cluster, 1, 0, 2);
        List<Sample> samples = List.of(folder, oldest, middle, newest, tail, flipped);
        cluster.kill(2, 5);
        for (Sample sample : samples) {
            cluster.awaitInSync(sample.topic, 2);
        }
        cluster.kill(0, 1, 3, 4);
        Utils.delete(folder.copy(3).dir().toFile());
        Files.delete(oldest.segment(3, 0));
        Files.delete(middle.segment(4, 1));
        Files.delete(newest.segment(4, 2));
        cut(tail.segment(0, 2), 50_000);
        Sample.flip(flipped.segment(0, 2), 20_000, 3);
        Sample.flip(flipped.segment(1, 2), 900_000 % Files.size(flipped.segment(1, 2)), 3);

        cluster.start(0, 1, 3, 4);
        cluster.awaitReady(0, 1, 3, 4);
        for (Sample sample : samples) {
            sample.awaitCopiesEqual(sample.bytes(sample == tail || sample == flipped ? 2 : 5));
            sample.assertReadable("east", 0);
        }
        assertThat(cluster.health(3).getRepairedMap())
                .containsEntry(folder.partition.toString(), "its files are missing")
                .containsEntry(oldest.partition.toString(), "its oldest segment is missing");
        cluster.start(2, 5);
    }

    /** Each stamp and each follower's mark is a moment older than the last append, as a crash under load leaves them. */
    @Test
    void aLeaderThatLostItsLastMomentUnseenTakesItBack() throws Exception {
        Sample cutShort = new Sample(cluster, 3, 4, 5);
        Sample gone = new Sample(cluster, 3, 4, 5);
        Sample parted = new Sample(cluster, 4, 3, 5);
        Path older = Files.copy(parted.segment(3, 2), root.resolve("older"));
        cluster.stopCleanly(4);
        try (Log log = new KafkaLog(cluster.config, "east")) {
            log.append(parted.topic, 0, Sample.value(Sample.RECORDS)).get();
        }
        cluster.start(4);
        cluster.awaitReady(4);
        List<Sample> samples = List.of(cutShort, gone, parted);
        List<byte[]> saved = List.of(cutShort.bytes(3), gone.bytes(3), parted.bytes(3));
        stopWithNodeThreeAsTheLastLeader(cutShort);

        long batch = saved.getFirst().length / Sample.RECORDS;
        cut(cutShort.segment(3, 2), Files.size(cutShort.segment(3, 2)) - 3 * batch);
        Utils.delete(gone.copy(3).dir().toFile());
        // As it was before it dropped the old leader's unsaved record for the new leader's.
        byte[] unsaved = Arrays.copyOfRange(Files.readAllBytes(older), 0, (int) batch);
        ByteBuffer.wrap(unsaved).putLong(0, Sample.RECORDS);
        Files.write(parted.segment(3, 2), Bytes.concat(Files.readAllBytes(older), unsaved));
        for (int node : new int[] {3, 4, 5}) {
            forgetFrom(node, cutShort, Sample.RECORDS - 3);
            forgetFrom(node, gone, 0);
            forgetFrom(node, parted, Sample.RECORDS);
        }

        cluster.start(3);
        eventually("it waits", () -> cluster.health(3).getWaiting().contains("[log4]: they may hold a later part"));
        cluster.start(4);
        cluster.awaitReady(3, 4);
        cluster.start(5);
        cluster.awaitReady(5);
        for (int i = 0; i < samples.size(); i++) {
            samples.get(i).awaitCopiesEqual(saved.get(i));
            samples.get(i).assertReadable("east", 0);
        }
    }

    /**
     * Node 3 drops an unsaved record of a later epoch for node 4's last one, which is thereby saved. All crash before their
     * stamps say so, and node 3 is rolled back to before the drop.
     */
    @Test
    void ofTwoHoldersThatHavePartedTheOneWithTheSavedRecordWins() throws Exception {
        Sample sample = new Sample(cluster, 4, 3, 5);
        byte[] saved = sample.bytes(4);
        int last = Sample.RECORDS - 1;
        cluster.stopCleanly(3);
        cluster.stopCleanly(5);
        cluster.awaitInSync(sample.topic, 1);
        cluster.stopCleanly(4);
        Path file = sample.segment(3, 2);
        cut(file, Files.size(file) - saved.length / Sample.RECORDS);
        int epoch = sample.copy(4).epochAt(last) + 1;
        MemoryRecords unsaved = MemoryRecords.withRecords(last, Compression.NONE, epoch, new SimpleRecord(new byte[1]));
        Files.write(file, Utils.toArray(unsaved.buffer()), StandardOpenOption.APPEND);
        byte[] beforeTheDrop = Files.readAllBytes(file);
        for (int node : new int[] {3, 4, 5}) {
            forgetFrom(node, sample, last);
        }
        cluster.startWithoutOtherHolders(4);
        cluster.start(3, 5);
        cluster.awaitReady(3, 4, 5);
        sample.awaitCopiesEqual(saved);

        cluster.kill(ALL);
        Files.write(file, beforeTheDrop);
        cluster.editStamp(3, DiskStamp.Builder::clearConfirmedEpochs);
        for (int node : new int[] {3, 4, 5}) {
            forgetFrom(node, sample, last);
        }
        assertThat(cluster.stamp(4).getConfirmedEpochsOrThrow(sample.partition.toString()))
                .as("the leader could tell too")
                .isGreaterThan(epoch);
        cluster.start(0, 1, 2, 3, 5);
        cluster.awaitReady(3, 5);
        cluster.start(4);
        assertThat(Arrays.equals(sample.bytes(5), saved))
                .as("the saved record is kept")
                .isTrue();
        sample.awaitCopiesEqual(saved);
    }

    private static void forgetFrom(int node, Sample sample, long offset) throws IOException {
        cluster.editStamp(node, stamp -> {
            Inventory inventory = Inventory.parse(stamp.getInventory());
            Optional<Held> earlier = inventory
                    .get(sample.partition)
                    .filter(_ -> offset > 0)
                    .map(held -> new Held(held.topicId(), held.start(), offset));
            return stamp.setInventory(inventory.with(sample.partition, earlier).toMessage());
        });
    }

    @Test
    void aNodeWaitsForAWholeCopyOfWhatItLostAndNamesIt() throws Exception {
        Sample sample = new Sample(cluster, 3, 4, 5);
        byte[] saved = sample.bytes(3);
        stopWithNodeThreeAsTheLastLeader(sample);
        Files.delete(sample.segment(3, 0));
        cluster.start(3, 5);
        eventually(
                "it says what for",
                () -> cluster.health(3)
                        .getWaiting()
                        .contains(sample.partition + " is damaged, and needs the whole one of any of [log4]"));
        cluster.start(4);
        cluster.awaitReady(3, 4, 5);
        sample.awaitCopiesEqual(saved);
    }

    @Test
    void kafkasNotesWithoutChecksumsAreNotBelieved() throws Exception {
        Sample sample = new Sample(cluster, 3, 4, 5);
        trim(sample, 10);
        stopWithNodeThreeAsTheLastLeader(sample);
        Path starts = cluster.files(3).dir().resolve("log-start-offset-checkpoint");
        String line = sample.partition.topic() + " 0 10";
        assertThat(Files.readString(starts)).contains(line);
        Sample.flip(starts, Files.readString(starts).indexOf(line) + line.length() - 2, 3);
        Files.writeString(sample.copy(3).dir().resolve("leader-epoch-checkpoint"), "0\n1\n9 10\n");
        Files.writeString(cluster.files(3).dir().resolve("replication-offset-checkpoint"), "0\nx");
        cluster.startWithoutOtherHolders(3);
        eventually("it leads", () -> cluster.describe(sample.topic).getFirst().leader() != null);
        cluster.start(4, 5);
        cluster.awaitReady(3, 4, 5);
        try (LogAdmin admin = new KafkaLogAdmin(cluster.config)) {
            assertThat(admin.startOffsets(sample.topic, 1).get()).containsExactly(10L);
        }
        sample.assertReadable("central", 10);
    }

    private static void stopWithNodeThreeAsTheLastLeader(Sample sample) {
        cluster.stopCleanly(5);
        cluster.awaitInSync(sample.topic, 2);
        cluster.stopCleanly(4);
        cluster.awaitInSync(sample.topic, 1);
        cluster.stopCleanly(3);
    }

    @Test
    void flippedBitsAreReadAroundAndThenRepairedAndNamed() throws Exception {
        Sample sample = new Sample(cluster, 3, 4, 5);
        byte[] saved = sample.bytes(3);
        long batch = saved.length / Sample.RECORDS;
        // A record, an offset, a length and an epoch, of which Kafka's checksum covers only the first.
        Sample.flip(sample.segment(3, 0), 5 * batch + 500, 0);
        Sample.flip(sample.segment(3, 2), 20 * batch + 7, 0);
        Sample.flip(sample.segment(4, 1), 30 * batch + 9, 2);
        Sample.flip(sample.segment(5, 0), 60 * batch + 15, 1);
        for (String region : LogCluster.REGIONS) {
            sample.assertReadable(region, 0);
        }
        sample.awaitCopiesEqual(saved);
        for (int node : new int[] {3, 4, 5}) {
            eventually("it is named", () -> cluster.health(node).containsRepaired(sample.partition.toString()));
        }
    }

    @Test
    void aFollowerIsRebuiltFromALeaderWhoseCopyIsDamaged() throws Exception {
        Sample sample = new Sample(cluster, 3, 4, 5);
        byte[] saved = sample.bytes(3);
        cluster.kill(5);
        Utils.delete(sample.copy(5).dir().toFile());
        cluster.start(5);
        Sample.flip(sample.segment(3, 1), 500, 0);
        cluster.awaitReady(5);
        sample.awaitCopiesEqual(saved);
        eventually("it is named", () -> cluster.health(3).containsRepaired(sample.partition.toString()));
    }

    @Test
    void aWrongTimeIndexIsRepaired() throws Exception {
        Sample sample = new Sample(cluster, 3, 4, 5);
        List<LogRecord> records;
        try (Log log = new KafkaLog(cluster.config, "east")) {
            records = KafkaLogIT.read(log.open(sample.topic, 0, 0, LogRecord.NO_EPOCH), Sample.RECORDS);
        }
        for (int segment : new int[] {0, 2}) {
            Path index = Path.of(sample.segment(3, segment).toString().replace(".log", ".timeindex"));
            Sample.flip(index, 3 * 12 + 11, 6);
        }
        eventually(
                "it is named",
                () -> cluster.health(3)
                        .getRepairedOrDefault(sample.partition.toString(), "")
                        .contains("timeindex"));
        try (LogAdmin admin = new KafkaLogAdmin(cluster.config)) {
            for (LogRecord record : records) {
                long first = records.stream()
                        .filter(other -> other.appendTimeMs() >= record.appendTimeMs())
                        .findFirst()
                        .orElseThrow()
                        .offset();
                assertThat(admin.offsetsAt(sample.topic, 1, record.appendTimeMs())
                                .get())
                        .containsExactly(first);
            }
        }
    }

    @Test
    void trimmedRecordsLeaveEveryDisk() throws Exception {
        Sample sample = new Sample(cluster, 3, 4, 5);
        cluster.kill(5);
        cluster.awaitInSync(sample.topic, 2);
        trim(sample, 150);
        cluster.start(5);
        for (int node : new int[] {3, 4, 5}) {
            eventually("they are gone", () -> !holds(node, sample, 0) && !holds(node, sample, 149));
            assertThat(holds(node, sample, 150)).isTrue();
        }
        cluster.kill(3);
        cluster.start(3);
        cluster.awaitReady(3);
        assertThat(cluster.health(3).getRepairedMap()).isEmpty();
        sample.assertReadable("east", 150);
        try (LogAdmin admin = new KafkaLogAdmin(cluster.config)) {
            assertThat(admin.offsetsAt(sample.topic, 1, 0).get()).containsExactly(150L);
        }
    }

    private static boolean holds(int node, Sample sample, int offset) throws IOException {
        try (Stream<Path> files = Files.list(sample.copy(node).dir())) {
            for (Path file : files.toList()) {
                if (Files.readString(file, ISO_8859_1).contains("<%08d>".formatted(offset))) {
                    return true;
                }
            }
        } catch (NoSuchFileException deletedMeanwhile) {
            if (Files.exists(sample.copy(node).dir())) {
                return holds(node, sample, offset);
            }
            throw deletedMeanwhile;
        }
        return false;
    }

    @Test
    void aTopicThatWasDeletedWhileANodeWasDownLeavesItsDisk() throws Exception {
        Sample sample = new Sample(cluster, 3, 4, 5);
        cluster.kill(5);
        try (LogAdmin admin = new KafkaLogAdmin(cluster.config)) {
            admin.delete(sample.topic).get();
        }
        cluster.start(5);
        cluster.awaitReady(5);
        try (Stream<Path> files = Files.walk(cluster.dir(5))) {
            assertThat(files).noneMatch(file -> file.toString().contains(sample.partition.topic()));
        }
    }

    private static void trim(Sample sample, long offset) throws Exception {
        try (LogAdmin admin = new KafkaLogAdmin(cluster.config)) {
            admin.trim(sample.topic, List.of(offset)).get();
        }
    }

    private static void cut(Path file, long size) throws IOException {
        try (FileChannel channel = FileChannel.open(file, WRITE)) {
            channel.truncate(size);
        }
    }
}
