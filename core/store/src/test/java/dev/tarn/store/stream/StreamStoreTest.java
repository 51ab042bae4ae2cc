package dev.tarn.store.stream;

import static dev.tarn.store.Fixtures.ABSENT;
import static dev.tarn.store.Fixtures.CLOSED;
import static dev.tarn.store.Fixtures.answer;
import static dev.tarn.store.Fixtures.applyPut;
import static dev.tarn.store.Fixtures.batch;
import static dev.tarn.store.Fixtures.compactFully;
import static dev.tarn.store.Fixtures.key;
import static dev.tarn.store.Fixtures.put;
import static dev.tarn.store.Fixtures.read;
import static dev.tarn.store.Fixtures.sealedBase;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.protocol.batch.Crc;
import dev.tarn.store.base.Base;
import dev.tarn.store.file.Frame;
import dev.tarn.store.file.StoreFiles;
import dev.tarn.store.lookup.Lookup;
import dev.tarn.store.lookup.LookupBatch;
import dev.tarn.store.stream.StreamEntry.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StreamStoreTest {
    @TempDir
    Path dir;

    @Test
    void theLastEntryFromTheCutOnWinsOverTheBase() {
        try (Base base = sealedBase(dir.resolve("base"), 4);
                StreamStore stream = StreamStore.open(dir.resolve("stream"), 4096)) {
            stream.apply(new StreamChunkBuilder(0)
                    .add(put(0, 1, "old"))
                    .add(put(1, 5, "new"))
                    .add(new StreamEntry(key(2), 6, Kind.DELETE, new byte[0]))
                    .finish(9, 3, LogClock.at(1000)));
            assertThat(stream.state()).isEqualTo(new StreamState(9, 3, 0, LogClock.at(1000), 0, 0));
            assertThat(read(stream, base, 5, 5)).containsExactly("base-0", "new", ABSENT, "base-3", ABSENT);
            assertThat(read(stream, null, 0, 4)).containsExactly("old", "new", ABSENT, ABSENT);
            assertThat(stream.offsetOf(key(2))).isEqualTo(6);
            stream.trim(5);
            assertThat(read(stream, base, 4, 4)).containsOnly(CLOSED);
            assertThat(new Lookup(Lookup.ColdPagePolicy.MAP).last(stream, key(0), 5))
                    .isNull();
        }
    }

    @Test
    void refusesAChunkThatDoesNotContinueThePosition() {
        try (StreamStore store = StreamStore.open(dir, 4096)) {
            applyPut(store, 0, "first");
            assertThat(store.apply(
                            new StreamChunkBuilder(0).add(put(0, 1, "overlap")).finish(2, 1, LogClock.at(1))))
                    .isFalse();
            assertThat(store.apply(
                            new StreamChunkBuilder(2).add(put(0, 2, "gap")).finish(3, 1, LogClock.at(1))))
                    .isFalse();
            assertThat(read(store, null, 0, 1)).containsExactly("first");
        }
    }

    @Test
    void keepsTheLargestValue() {
        String large = "x".repeat(StreamLayout.ENTRY.maxValueBytes());
        try (StreamStore store = StreamStore.open(dir, 4096)) {
            applyPut(store, 0, large);
            applyPut(store, 1, "small");
            assertThat(StreamChunk.parse(store.readChunk(0, 1).encoded()).entries())
                    .hasSize(1);
        }
        try (StreamStore store = StreamStore.open(dir, 4096)) {
            assertThat(read(store, null, 0, 2)).isEqualTo(List.of(large, "small"));
        }
    }

    @Test
    void overwritesKeepDiskAndWriteAmplificationBounded() {
        Random random = new Random(2);
        long written = 0;
        try (StreamStore store = StreamStore.open(dir, 64 << 10)) {
            for (long from = 0; from < 60_000; from += 20) {
                StreamChunkBuilder builder = new StreamChunkBuilder(from);
                for (int i = 0; i < 20; i++) {
                    builder.add(put(random.nextInt(5000), from + i, "v".repeat(200)));
                }
                written += builder.size();
                store.apply(builder.finish(from + 20, 1, LogClock.at(from)));
                assertThat(store.diskBytes()).isLessThan(store.liveBytes() * 5 / 2);
                compactFully(store);
            }
            assertThat(store.compactedBytes()).isPositive().isLessThan(written * 3);
            assertThat(StoreFiles.openDirectory(dir).stream()
                            .mapToLong(StoreFiles::size)
                            .sum())
                    .isEqualTo(store.diskBytes());

            store.trim(60_000);
            applyPut(store, 0, "v".repeat(64 << 10));
            assertThat(store.needsCompaction()).isTrue();
            compactFully(store);
            assertThat(store.needsCompaction()).isFalse();
            assertThat(store.diskBytes()).isLessThan(70 << 10);
        }
    }

    @Test
    void heartbeatsDoNotFillTheDisk() {
        try (StreamStore store = StreamStore.open(dir, 4096)) {
            applyPut(store, 0, "kept");
            for (long from = 1; from < 5000; from++) {
                store.apply(new StreamChunkBuilder(from).finish(from + 1, 1, LogClock.at(from)));
                compactFully(store);
            }
            assertThat(store.diskBytes()).isLessThan(3 * 4096);
            assertThat(StoreFiles.openDirectory(dir)).hasSizeLessThan(4);
            assertThat(read(store, null, 0, 1)).containsExactly("kept");
        }
    }

    @Test
    void aLocatedEntryIsStillReadAfterCompactionMovesIt() {
        try (StreamStore store = StreamStore.open(dir, 512)) {
            applyPut(store, 0, "kept");
            LookupBatch batch = batch(store, null, 0, 1);
            batch.locate();
            IntStream.range(0, 50).forEach(i -> applyPut(store, 1, "churn " + i));
            compactFully(store);
            assertThat(store.compactedBytes()).isPositive();
            assertThat(answer(batch, 0)).isEqualTo("kept");
        }
    }

    @Test
    void aNewerFormatIsRefusedAndLeftAlone() throws IOException {
        try (StreamStore store = StreamStore.open(dir, 4096)) {
            applyPut(store, 0, "value");
        }
        Path file = StoreFiles.openDirectory(dir).getFirst();
        byte[] bytes = Files.readAllBytes(file);
        bytes[4]++;
        Crc.stamp(bytes, 0, Frame.HEADER_BYTES);
        Files.write(file, bytes);
        assertThatThrownBy(() -> StreamStore.open(dir, 4096)).hasMessageContaining("format 3");
        assertThat(file).hasBinaryContent(bytes);
    }

    @Test
    void readersNeverGoBackWhileTheWriterAndCompactionRun() throws Exception {
        int keys = 500;
        AtomicBoolean done = new AtomicBoolean();
        try (StreamStore store = StreamStore.open(dir, 16 << 10);
                ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Future<?>> tasks = new ArrayList<>();
            for (Runnable step : List.of(reader(store, keys), reader(store, keys), feedReader(store), store::compact)) {
                tasks.add(threads.submit(() -> {
                    while (!done.get()) {
                        step.run();
                    }
                }));
            }
            try {
                for (int offset = 0; offset < 60_000; offset++) {
                    applyPut(store, keyAt(offset, keys), valueAt(offset));
                }
            } finally {
                done.set(true);
            }
            for (Future<?> task : tasks) {
                task.get();
            }
            assertThat(store.compactedBytes()).isPositive();
        }
    }

    /** Even keys seldom change, so that compaction has entries to move. */
    private static int keyAt(long offset, int keys) {
        return (int) (offset < keys || offset / keys % 20 == 0 ? offset % keys : offset % keys | 1);
    }

    private static String valueAt(long offset) {
        return offset + "x".repeat((int) (offset % 97));
    }

    private static Runnable reader(StreamStore store, int keys) {
        long[] seen = new long[keys];
        Arrays.fill(seen, -1);
        return () -> {
            long position = store.state().position();
            for (long offset = Math.max(0, position - keys); offset < position; offset++) {
                seen[keyAt(offset, keys)] = Math.max(seen[keyAt(offset, keys)], offset);
            }
            LookupBatch batch = batch(store, null, 0, keys);
            batch.run();
            for (int key = 0; key < keys; key++) {
                String answer = answer(batch, key);
                assertThat(batch.streamOffset()).isGreaterThanOrEqualTo(seen[key]);
                seen[key] = batch.streamOffset();
                assertThat(answer).isEqualTo(seen[key] < 0 ? ABSENT : valueAt(seen[key]));
            }
        };
    }

    private static Runnable feedReader(StreamStore store) {
        Random random = new Random(3);
        return () -> {
            long from = random.nextLong(store.state().position() + 1);
            StreamChunk chunk = store.readChunk(from, 20_000);
            if (chunk != null) {
                assertThat(StreamChunk.parse(chunk.encoded()).from()).isEqualTo(from);
            }
        };
    }
}
