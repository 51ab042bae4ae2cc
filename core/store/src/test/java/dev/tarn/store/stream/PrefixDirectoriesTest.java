package dev.tarn.store.stream;

import static dev.tarn.store.Fixtures.assertFails;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.batch.BlockBuilder;
import dev.tarn.protocol.get.ListedKeys;
import dev.tarn.store.Fixtures;
import dev.tarn.store.base.Base;
import dev.tarn.store.base.DamagedBaseException;
import dev.tarn.store.base.PrefixDirectory;
import dev.tarn.store.base.SpareBase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrefixDirectoriesTest {
    private static final KeyPlacement PLACEMENT = new KeyPlacement(1, 1);

    private final SplittableRandom random = new SplittableRandom(1);

    @TempDir
    Path dir;

    @Test
    void aBaseListsEachPrefixesKeysAfterReopening() {
        // Sizes from one key to more than the buffer, and prefixes that begin with each other.
        List<String> keys = IntStream.range(0, 300)
                .boxed()
                .flatMap(prefix -> keys(prefix + "", prefix == 1 ? 9_000 : prefix % 20).stream())
                .toList();
        sealed(keys).close();

        try (Base base = Base.open(dir)) {
            for (int prefix = 0; prefix < 310; prefix++) {
                String start = prefix + ",";
                assertThat(list(base, prefix + "").stream().sorted().toList())
                        .isEqualTo(keys.stream()
                                .filter(key -> key.startsWith(start))
                                .sorted()
                                .toList());
            }
        }
        var _ = new SpareBase(dir).wipe(0);
        assertThat(dir.resolve("prefixes"))
                .as("keys, which may have been erased since")
                .doesNotExist();
    }

    @Test
    void noFlippedBitMakesAListShorter() throws IOException {
        sealed(IntStream.range(0, 8)
                        .boxed()
                        .flatMap(prefix -> keys(prefix + "", 3).stream())
                        .toList())
                .close();
        Path file = dir.resolve("prefixes");
        for (long at = 0; at < Files.size(file); at++) {
            Fixtures.flip(file, at);
            try (Base base = Base.open(dir)) {
                for (int prefix = 0; prefix < 8 && base.prefixes() != null; prefix++) {
                    assertThat(list(base, prefix + "")).hasSize(3);
                }
            } catch (DamagedBaseException _) {
                // The base is then copied again.
            }
            Fixtures.flip(file, at);
        }
    }

    @Test
    void aStreamListsTheKeysFromACutOnThroughReopeningAndTrims() {
        Map<String, Long> last = new HashMap<>();
        for (int life = 0; life < 3; life++) {
            try (StreamStore store = StreamStore.open(dir, 1 << 16);
                    StreamedPrefixes prefixes = new StreamedPrefixes(store, PLACEMENT, 1)) {
                assertThat(prefixes.isCaughtUp()).isEqualTo(life == 0);
                for (int write = 0; write < 3_000; write++) {
                    String key = random.nextInt(100) + "," + random.nextInt(40);
                    last.put(key, put(store, List.of(key)));
                }
                Fixtures.compactFully(store);
                while (!prefixes.isCaughtUp()) {
                    prefixes.catchUp();
                }
                store.trim(1_000L * life);
                prefixes.sweep();
                long cut = 2_000L * life;
                for (int prefix = 0; prefix < 100; prefix++) {
                    String start = prefix + ",";
                    assertThat(list(prefix + "", keys -> prefixes.addTo(keys, cut, Long.MAX_VALUE)))
                            .containsExactlyInAnyOrderElementsOf(last.keySet().stream()
                                    .filter(key -> key.startsWith(start) && last.get(key) >= cut)
                                    .toList());
                }
            }
        }
    }

    @Test
    void aReaderMissesNoKeyWhileTheTableGrows() {
        try (StreamStore store = StreamStore.open(dir, 1 << 20);
                StreamedPrefixes prefixes = new StreamedPrefixes(store, PLACEMENT, 1)) {
            var writer = CompletableFuture.runAsync(() ->
                    IntStream.range(0, 20_000).forEach(prefix -> put(store, keys(prefix + "", 2))));
            do {
                long written = store.state().position() / 2;
                if (written > 0) {
                    assertThat(list(random.nextLong(written) + "", keys -> prefixes.addTo(keys, 0, Long.MAX_VALUE)))
                            .hasSize(2);
                }
            } while (!writer.isDone());
            writer.join();
        }
    }

    /** H1921. */
    @Test
    void theLargestDatasetGivesWayAndFitsAgainOnceTheOtherHasGone() {
        PrefixHeap heap = new PrefixHeap(1 << 20);
        try (StreamStore loudStore = StreamStore.open(dir.resolve("loud"), 1 << 20);
                StreamStore quietStore = StreamStore.open(dir.resolve("quiet"), 1 << 20);
                StreamedPrefixes loud = new StreamedPrefixes(loudStore, PLACEMENT, 1, heap)) {
            for (int prefix = 0; loud.sizeBytes() < 900_000; prefix++) {
                put(loudStore, keys(prefix + "", 100));
            }
            try (StreamedPrefixes quiet = new StreamedPrefixes(quietStore, PLACEMENT, 2, heap)) {
                IntStream.range(0, 100).forEach(prefix -> put(quietStore, keys(prefix + "", 100)));

                assertThat(list("7", keys -> quiet.addTo(keys, 0, Long.MAX_VALUE)))
                        .hasSize(100);
                assertThat(loud.isDropped()).isTrue();
                assertThat(loud.wouldFitAgain()).isFalse();
            }
            assertThat(loud.wouldFitAgain()).isTrue();
        }
    }

    @Test
    void aHugePrefixIsRefusedAndTakesLittleMemory() {
        PrefixHeap heap = new PrefixHeap(1 << 20);
        try (StreamStore store = StreamStore.open(dir, 1 << 20);
                StreamedPrefixes prefixes = new StreamedPrefixes(store, PLACEMENT, 1, heap)) {
            put(store, keys("small", 5));
            long end = put(store, keys("huge", 200_000)) + 1;

            assertThat(list("small", keys -> prefixes.addTo(keys, 0, Long.MAX_VALUE)))
                    .hasSize(5);
            assertThat(list("huge", keys -> prefixes.addTo(keys, end - Limits.KEYS_PER_REQUEST, Long.MAX_VALUE)))
                    .hasSize(Limits.KEYS_PER_REQUEST);
            assertFails(
                    ErrorCode.TOO_LARGE,
                    () -> list(
                            "huge", keys -> prefixes.addTo(keys, end - Limits.KEYS_PER_REQUEST - 1, Long.MAX_VALUE)));

            IntStream.range(0, 20).forEach(prefix -> put(store, keys(prefix + "", 5_000)));
            assertFails(ErrorCode.TOO_LARGE, () -> list("small", keys -> prefixes.addTo(keys, 0, Long.MAX_VALUE)));
            assertThat(heap.takenBytes()).isZero();
        }
    }

    private static List<String> keys(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(item -> prefix + "," + item).toList();
    }

    /** Returns the last write's offset. */
    private static long put(StreamStore store, List<String> keys) {
        long offset = store.state().position();
        StreamChunkBuilder chunk = new StreamChunkBuilder(offset);
        for (String key : keys) {
            chunk.add(new StreamEntry(key.getBytes(UTF_8), offset++, StreamEntry.Kind.PUT, new byte[1]));
        }
        store.apply(chunk.finish(offset, 1, LogClock.at(offset)));
        return offset - 1;
    }

    private Base sealed(List<String> keys) {
        BlockBuilder builder = new BlockBuilder(Fixtures.ATTEMPT);
        keys.forEach(key -> builder.add(key.getBytes(UTF_8), new byte[1]));
        byte[] block = builder.finish();
        Base base = Base.open(dir);
        Fixtures.append(base, block);
        base.seal(Fixtures.manifest(1, block), 0);
        base.indexPrefixes(PLACEMENT, _ -> {});
        return base;
    }

    private static List<String> list(Base base, String prefix) {
        return list(
                prefix,
                keys -> base.prefixes()
                        .addTo(keys, (_, _, _) -> false, new byte[PrefixDirectory.BUFFER_BYTES], Long.MAX_VALUE));
    }

    private static List<String> list(String prefix, Consumer<ListedKeys> directory) {
        ListedKeys keys = new ListedKeys();
        keys.begin(prefix.getBytes(UTF_8), 0, prefix.length());
        directory.accept(keys);
        return IntStream.range(0, keys.count())
                .mapToObj(key -> new String(keys.copyOf(key), UTF_8))
                .toList();
    }
}
