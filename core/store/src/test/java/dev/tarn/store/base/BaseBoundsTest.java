package dev.tarn.store.base;

import static dev.tarn.store.Fixtures.ATTEMPT;
import static dev.tarn.store.Fixtures.append;
import static dev.tarn.store.Fixtures.block;
import static dev.tarn.store.Fixtures.manifest;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import dev.tarn.proto.Manifest;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.batch.Block;
import dev.tarn.protocol.batch.BlockBuilder;
import dev.tarn.protocol.batch.BlockTotals;
import dev.tarn.store.Fixtures;
import dev.tarn.store.lookup.LookupBatch;
import dev.tarn.store.stream.StreamStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither the number of a base's keys nor their hashes can run a server out of memory or time. */
class BaseBoundsTest {
    private static final int MANY_KEYS = 4_000_000;
    private static final int KEYS_PER_BLOCK = 10_000;

    @TempDir
    Path dir;

    /** XXH3 multiplies the second word by the first xor its secret, so with that as the first the second is lost. */
    private static byte[] colliding(int number) {
        return ByteBuffer.allocate(32)
                .putLong(0xb8fe6c3923a44bbeL)
                .putLong(number)
                .array();
    }

    private static void seal(Base base, IntStream numbers) {
        BlockBuilder builder = new BlockBuilder(ATTEMPT);
        byte[][] blocks = Lists.partition(numbers.boxed().toList(), 1_000).stream()
                .map(some -> {
                    some.forEach(
                            i -> builder.add(colliding(i), Fixtures.baseValue(i).getBytes(UTF_8)));
                    return builder.finish();
                })
                .toArray(byte[][]::new);
        append(base, blocks);
        base.seal(manifest(blocks.length, blocks), 0);
    }

    private static String read(StreamStore stream, Base base, byte[] key) {
        LookupBatch batch = new LookupBatch();
        batch.add(key, 0, key.length, KeyHash.of(key), stream, base, 0);
        batch.run();
        return Fixtures.answer(batch, 0);
    }

    @Test
    void fiveThousandKeysWithOneHashEachHaveTheirValue() {
        assertThat(KeyHash.of(colliding(1))).isEqualTo(KeyHash.of(colliding(2)));
        try (Base base = Base.open(dir.resolve("base"));
                StreamStore stream = StreamStore.open(dir.resolve("stream"), 4096)) {
            seal(base, IntStream.range(0, 5_000));
            for (int i = 0; i < 5_000; i += 49) {
                assertThat(read(stream, base, colliding(i))).isEqualTo(Fixtures.baseValue(i));
            }
            assertThat(read(stream, base, colliding(5_000))).isEqualTo(Fixtures.ABSENT);
        }
    }

    @Test
    void aDuplicateAmongThemIsFound() {
        try (Base base = Base.open(dir)) {
            assertThatThrownBy(() -> seal(base, IntStream.concat(IntStream.range(0, 1_000), IntStream.of(500))))
                    .isInstanceOfSatisfying(
                            BadPushException.class,
                            bad -> assertThat(bad.failure().getDuplicateKey().toByteArray())
                                    .isEqualTo(colliding(500)));
        }
    }

    @Test
    void farMoreOfThemAreRefused() {
        try (Base base = Base.open(dir)) {
            assertThatThrownBy(() -> seal(base, IntStream.range(0, 200_000)))
                    .isInstanceOf(BadPushException.class)
                    .hasMessageContaining("share a hash");
        }
    }

    /** A server's sealed bases wait for the same threads, so it serves nothing meanwhile. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void anUnfinishedBaseIsResumedWithoutReadingWhatWasSynced() throws IOException {
        int blocks = 64;
        try (Base base = Base.open(dir)) {
            for (int i = 0; i < blocks; i++) {
                BlockBuilder builder = new BlockBuilder(ATTEMPT);
                builder.add(Fixtures.key(i), new byte[256 << 10]);
                append(base, builder.finish());
            }
            base.sync();
        }
        long before = bytesReadByThisThread();
        try (Base base = Base.open(dir)) {
            long read = bytesReadByThisThread() - before;
            assertThat(base.position()).isEqualTo(blocks);
            assertThat(read).as("the bytes that were read again").isLessThan(base.diskBytes() / 4);
        }
    }

    @ParameterizedTest
    @EnabledOnOs(OS.LINUX)
    @ValueSource(strings = {"", "keys", "resume", "blocks"})
    void aResumedBaseSealsWholeWhicheverFileLostItsEnd(String shortened) throws IOException {
        byte[][] blocks = IntStream.range(0, 200)
                .mapToObj(i -> {
                    BlockBuilder builder = new BlockBuilder(ATTEMPT);
                    builder.add(Fixtures.key(i), Fixtures.baseValue(i).getBytes(UTF_8));
                    builder.add(Fixtures.key(1000 + i), new byte[100_000]);
                    return builder.finish();
                })
                .toArray(byte[][]::new);
        Path path = dir.resolve("base");
        for (int synced : new int[] {50, 120}) {
            try (Base base = Base.open(path)) {
                append(base, Arrays.copyOfRange(blocks, (int) base.position(), synced));
                base.sync();
                append(base, Arrays.copyOfRange(blocks, synced, synced + 70));
            }
        }
        if (!shortened.isEmpty()) {
            Fixtures.truncate(path.resolve(shortened), Files.size(path.resolve(shortened)) / 2);
        }
        try (Base base = Base.open(path);
                StreamStore stream = StreamStore.open(dir.resolve("stream"), 4096)) {
            append(base, Arrays.copyOfRange(blocks, (int) base.position(), blocks.length));
            Manifest manifest = manifest(blocks.length, blocks);
            long before = bytesReadByThisThread();
            base.seal(manifest, 0);
            if (!shortened.equals("keys")) {
                assertThat(bytesReadByThisThread() - before).isLessThan(base.diskBytes() / 10);
            }
            for (int i = 0; i < blocks.length; i++) {
                assertThat(read(stream, base, Fixtures.key(i))).isEqualTo(Fixtures.baseValue(i));
                assertThat(base.read(i, 1).getBlocks(0).getOffset()).isEqualTo(i);
            }
            assertThat(path.toFile().list()).containsOnly("blocks", "index");
        }
    }

    private static long bytesReadByThisThread() throws IOException {
        return Long.parseLong(
                Files.readAllLines(Path.of("/proc/thread-self/io")).getFirst().replace("rchar: ", ""));
    }

    /** Their hashes alone would take 48 MB, and their table takes 128 MB. */
    @Test
    void fourMillionKeysAreIndexedWithAHeapOf24Megabytes() throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-Xmx24m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        BaseBoundsTest.class.getName(),
                        dir.resolve("base").toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();

        try (Base base = Base.open(dir.resolve("base"));
                StreamStore stream = StreamStore.open(dir.resolve("stream"), 4096)) {
            for (int i = 0; i < MANY_KEYS; i += 997) {
                assertThat(read(stream, base, Fixtures.key(i))).isEqualTo(Fixtures.baseValue(i));
            }
            assertThat(read(stream, base, Fixtures.key(MANY_KEYS))).isEqualTo(Fixtures.ABSENT);
        }
    }

    public static void main(String[] args) {
        try (Base base = Base.open(Path.of(args[0]))) {
            BlockTotals totals = BlockTotals.NONE;
            for (int first = 0; first < MANY_KEYS; first += KEYS_PER_BLOCK) {
                byte[] block = block(ATTEMPT, first, first + KEYS_PER_BLOCK);
                totals = totals.plus(Block.parse(block).totals());
                append(base, block);
            }
            base.seal(
                    Manifest.newBuilder()
                            .addAttempts(ATTEMPT)
                            .addPartitions(totals.toManifest(base.position()))
                            .build(),
                    0);
        }
    }
}
