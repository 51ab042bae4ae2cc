package dev.tarn.store.stream;

import static dev.tarn.store.Fixtures.applyPut;
import static dev.tarn.store.Fixtures.assertFails;
import static dev.tarn.store.Fixtures.compactFully;
import static dev.tarn.store.Fixtures.flip;
import static dev.tarn.store.Fixtures.key;
import static dev.tarn.store.Fixtures.put;
import static dev.tarn.store.Fixtures.read;
import static dev.tarn.store.Fixtures.truncate;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.batch.LittleEndian;
import dev.tarn.store.Fixtures;
import dev.tarn.store.file.StoreFiles;
import dev.tarn.store.stream.StreamEntry.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a stream store costs, and what it keeps through power losses, trims, snapshots and restarts. */
class StreamBoundsTest {
    @TempDir
    Path dir;

    @Test
    void aPowerLossAfterCompactionLeavesACompleteStore() throws IOException {
        Random random = new Random(1);
        // Over all rounds: what was synced stays so, though a reopened store assumes that it isn't.
        Map<Path, Long> synced = new TreeMap<>();
        for (int round = 0; round < 30; round++) {
            try (StreamStore store = StreamStore.open(dir, 1024)) {
                for (int i = 0; i < 200; i++) {
                    applyPut(store, random.nextInt(20), "v" + i);
                    if (random.nextInt(40) == 0) {
                        store.compact();
                    }
                }
                store.table()
                        .segments()
                        .forEach(segment -> synced.merge(segment.file.path(), segment.syncedBytes, Math::max));
            }
            synced.keySet().retainAll(files(".seg"));
            for (Map.Entry<Path, Long> file : synced.entrySet()) {
                truncate(file.getKey(), random.nextLong(file.getValue(), Files.size(file.getKey()) + 1));
            }
            try (StreamStore store = StreamStore.open(dir, 1024)) {
                assertThat(store.state().complete()).isTrue();
            }
        }
    }

    @Test
    void trimmedValuesLeaveTheDiskEvenFromTheOpenSegment() throws IOException {
        try (StreamStore store = StreamStore.open(dir, 1 << 20)) {
            applyPut(store, 0, "a secret");
            applyPut(store, 1, "kept");
            store.trim(1);
            assertThat(store.needsCompaction()).isTrue();
            compactFully(store);
            applyPut(store, 2, "later");
            assertThat(read(store, null, 1, 3)).containsExactly(Fixtures.ABSENT, "kept", "later");
        }
        for (Path file : StoreFiles.openDirectory(dir)) {
            assertThat(Files.readString(file, ISO_8859_1)).doesNotContain("secret");
        }
    }

    /** A server gives its cache all the memory that its stores don't report. */
    @Test
    void aSnapshotsMemoryIsCounted() {
        try (StreamStore store = StreamStore.open(dir, 1 << 20)) {
            IntStream.range(0, 3000).forEach(i -> applyPut(store, i, "old"));
            long alone = store.memoryBytes();
            try (StreamStore snapshot = store.snapshot()) {
                // So that the two can share no part of an index.
                IntStream.range(0, 3000).forEach(i -> applyPut(store, i, "new"));
                assertThat(snapshot.memoryBytes()).isGreaterThanOrEqualTo(3000L * IndexTable.SLOT_BYTES);
                assertThat(store.memoryBytes())
                        .as("the memory that the store reports")
                        .isGreaterThanOrEqualTo(alone + snapshot.memoryBytes());
            }
        }
    }

    @Test
    void aSnapshotStaysAsItWasAndKeepsItsFilesUntilItIsClosed() {
        try (StreamStore store = StreamStore.open(dir, 512)) {
            IntStream.range(0, 30).forEach(i -> applyPut(store, i, "old"));
            try (StreamStore snapshot = store.snapshot()) {
                IntStream.range(0, 3000).forEach(i -> applyPut(store, i, "new"));
                store.trim(30);
                compactFully(store);
                assertThat(read(snapshot, null, 0, 30)).containsOnly("old");
                assertThat(Fixtures.lastEntries(snapshot)).hasSize(30);
                assertThat(bytesOnDisk()).isGreaterThan(store.diskBytes());
            }
            compactFully(store);
            assertThat(bytesOnDisk()).isEqualTo(store.diskBytes());
        }
    }

    @Test
    void aSnapshotKeepsNoFileFromAfterIt() {
        try (StreamStore store = StreamStore.open(dir, 512)) {
            IntStream.range(0, 30).forEach(i -> applyPut(store, i, "old"));
            long pinned = store.diskBytes();
            try (StreamStore snapshot = store.snapshot()) {
                IntStream.range(0, 1000).forEach(i -> applyPut(store, i % 30, "new"));
                compactFully(store);
                assertThat(read(snapshot, null, 0, 30)).containsOnly("old");
                assertThat(bytesOnDisk() - store.diskBytes()).isLessThan(2 * pinned);
            }
        }
    }

    @Test
    void onlyAFewSnapshotsAreOpenAtOnce() {
        try (StreamStore store = StreamStore.open(dir, 512)) {
            List<StreamStore> open = Stream.generate(store::snapshot).limit(4).toList();
            assertFails(ErrorCode.OVERLOADED, store::snapshot);
            open.forEach(StreamStore::close);
            store.snapshot().close();
        }
    }

    @Test
    void aDiskThatIsNearlyFullHasEvenALittleGarbageCompacted() {
        try (StreamStore store = StreamStore.open(dir, 8192)) {
            IntStream.range(0, 130).forEach(i -> applyPut(store, i % 100, "v".repeat(2000)));
            CompactionPolicy policy = new CompactionPolicy(8192);
            assertThat(policy.choose(store.table(), () -> false)).isEmpty();
            List<Segment> run = policy.choose(store.table(), () -> true);
            assertThat(run).isNotEmpty();
            assertThat(run.stream().mapToLong(Segment::liveBytes).sum()).isLessThanOrEqualTo(8192);
        }
    }

    @Test
    void theIndexTakesAtMost32BytesAKeyAndComesBackWithoutReadingValues() throws IOException {
        int keys = 600_000;
        try (StreamStore store = StreamStore.open(dir, 1 << 20)) {
            for (int from = 0; from < keys; from += 100) {
                StreamChunkBuilder chunk = new StreamChunkBuilder(from);
                IntStream.range(from, from + 100).forEach(i -> chunk.add(put(i, i, "v")));
                store.apply(chunk.finish(from + 100, 1, LogClock.at(from)));
                assertThat(store.memoryBytes()).isLessThanOrEqualTo(32 * Math.max(store.keys(), 40_000));
            }
            compactFully(store);
        }
        Path first = files(".seg").getFirst();
        flip(first, Files.size(first) - 30);
        try (StreamStore store = StreamStore.open(dir, 1 << 20)) {
            assertThat(store.keys())
                    .as("reading the segment would have met the damage")
                    .isEqualTo(keys);
            assertThat(store.memoryBytes()).isLessThanOrEqualTo(32L * keys);
            assertThat(store.offsetOf(key(keys / 2))).isEqualTo(keys / 2);
            assertFails(ErrorCode.CORRUPT, () -> Fixtures.lastEntries(store));
        }
    }

    @Test
    void damagedHintsCostNothingButTime() throws IOException {
        try (StreamStore store = StreamStore.open(dir, 1024)) {
            IntStream.range(0, 40).forEach(i -> applyPut(store, i, Fixtures.baseValue(i)));
            compactFully(store);
        }
        Path hints = files(".idx").get(1);
        byte[] whole = Files.readAllBytes(hints);
        for (int at = 0; at < 2 * whole.length; at += 3) {
            Files.write(hints, whole);
            if (at < whole.length) {
                flip(hints, at);
            } else {
                truncate(hints, at - whole.length);
            }
            try (StreamStore store = StreamStore.open(dir, 1024)) {
                assertThat(read(store, null, 0, 50)).isEqualTo(Fixtures.baseAnswers(40, 50));
            }
        }
    }

    @Test
    void keysWithOneHashAreSpreadOverTheIndex() {
        // XXH3 multiplies each 16 bytes' halves after an xor with its secret, so this first half hides the second.
        List<byte[]> keys = IntStream.range(0, 50_000)
                .mapToObj(i -> {
                    byte[] key = new byte[32];
                    LittleEndian.putLong(key, 0, 0xbe4ba423396cfeb8L);
                    LittleEndian.putInt(key, 8, i);
                    return key;
                })
                .toList();
        assertThat(keys.stream().map(KeyHash::of).distinct()).hasSize(1);
        try (StreamStore store = StreamStore.open(dir, 1 << 20)) {
            StreamChunkBuilder chunk = new StreamChunkBuilder(0);
            IntStream.range(0, keys.size()).forEach(i -> chunk.add(new StreamEntry(keys.get(i), i, Kind.PUT, key(i))));
            store.apply(chunk.finish(keys.size(), 1, LogClock.at(1)));

            StreamTable table = store.table();
            long skippedBytes = 0;
            for (int i = 0; i < keys.size(); i++) {
                byte[] key = keys.get(i);
                assertThat(store.offsetOf(key)).isEqualTo(i);
                long hash = table.hasher.ofKey(key, 0, key.length);
                int check = (int) KeyHash.of(key);
                skippedBytes += Math.max(
                        0,
                        table.index().tableOf(hash).findAddress(hash, check)
                                - table.index().tableOf(hash).candidateAddress(hash, check));
            }
            assertThat(skippedBytes / IndexTable.SLOT_BYTES / keys.size()).isLessThan(16);
        }
    }

    @Test
    void aFeedOfAnotherHistoryIsRefusedWhereverItsChunksEnd() {
        try (StreamStore leader = StreamStore.open(dir.resolve("leader"), 4096);
                StreamStore same = StreamStore.open(dir.resolve("same"), 4096);
                StreamStore other = StreamStore.open(dir.resolve("other"), 4096)) {
            applyRecords(leader, 11, 12, 13, 14);
            applyRecords(leader, 15);
            applyRecords(same, 11, 12);
            applyRecords(other, 11, 99);

            assertThat(same.apply(leader.readChunk(2, 1))).isTrue();
            assertThat(same.apply(leader.readChunk(4, 1))).isTrue();
            assertThat(same.state()).isEqualTo(leader.state());
            assertFails(ErrorCode.CONFLICT, () -> other.apply(leader.readChunk(2, 1)));
            applyRecords(other, 98, 97);
            assertFails(ErrorCode.CONFLICT, () -> other.apply(same.readChunk(4, 1)));
        }
    }

    private static void applyRecords(StreamStore store, int... fingerprints) {
        long offset = store.state().position();
        StreamChunkBuilder chunk = new StreamChunkBuilder(store.state());
        for (int fingerprint : fingerprints) {
            chunk.addFingerprint(offset++, fingerprint);
        }
        store.apply(chunk.finish(offset, 1, LogClock.at(offset)));
    }

    private long bytesOnDisk() {
        return StoreFiles.openDirectory(dir).stream()
                .mapToLong(StoreFiles::size)
                .sum();
    }

    private List<Path> files(String suffix) {
        return StoreFiles.openDirectory(dir).stream()
                .filter(file -> file.toString().endsWith(suffix))
                .toList();
    }
}
