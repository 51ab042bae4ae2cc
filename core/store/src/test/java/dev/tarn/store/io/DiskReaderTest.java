package dev.tarn.store.io;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** With one ring, and with none, as on a system without AIO. */
class DiskReaderTest {
    private static final int READS = 500;
    private static final int READ_BYTES = 4096;

    /** A disk refuses direct reads at a spacing of 100 bytes, as one with larger sectors does at 512. */
    @ParameterizedTest
    @CsvSource({"1, 4096", "0, 4096", "1, 100", "0, 100"})
    void moreReadsThanFitInARingAllArrive(int rings, int spacing, @TempDir Path dir) throws IOException {
        byte[] bytes = new byte[READS * spacing];
        new Random(1).nextBytes(bytes);
        try (DirectFile file = new DirectFile(Files.write(dir.resolve("file"), bytes));
                Arena arena = Arena.ofShared()) {
            List<DiskRead> reads = new ArrayList<>();
            List<CompletableFuture<byte[]>> results = new ArrayList<>();
            for (int i = 0; i < READS; i++) {
                MemorySegment buffer = NativeMemory.allocate(READ_BYTES, arena);
                CompletableFuture<Integer> length = new CompletableFuture<>();
                reads.add(new DiskRead(file, (long) i * spacing, buffer, length::complete));
                results.add(length.thenApply(read -> buffer.asSlice(0, read).toArray(JAVA_BYTE)));
            }
            new DiskReader(rings).submit(reads);
            for (int i = 0; i < READS; i++) {
                assertThat(results.get(i).orTimeout(1, MINUTES).join())
                        .isEqualTo(Arrays.copyOfRange(
                                bytes, i * spacing, Math.min(bytes.length, i * spacing + READ_BYTES)));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aReadOfAMissingFileFails(int rings, @TempDir Path dir) {
        try (DirectFile file = new DirectFile(dir.resolve("missing"));
                Arena arena = Arena.ofShared()) {
            CompletableFuture<Integer> length = new CompletableFuture<>();
            new DiskReader(rings)
                    .submit(List.of(new DiskRead(file, 0, NativeMemory.allocate(READ_BYTES, arena), length::complete)));
            assertThat(length.orTimeout(1, MINUTES).join()).isNegative();
        }
    }
}
