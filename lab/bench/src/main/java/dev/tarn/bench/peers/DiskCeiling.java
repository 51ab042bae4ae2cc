package dev.tarn.bench.peers;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.bench.Cpu;
import dev.tarn.store.io.DirectFile;
import dev.tarn.store.io.DiskRead;
import dev.tarn.store.io.DiskReader;
import dev.tarn.store.io.NativeMemory;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** How many random direct reads of one value a disk gives with nothing else to do, and what each costs this process. */
public record DiskCeiling(long readsPerSecond, long cpuNanosPerRead) {
    private static final int READ_BYTES = 16 << 10;
    private static final int IN_FLIGHT = 64;
    private static final Duration TIME = Duration.ofSeconds(3);

    private record Sized(DirectFile file, long blocks) {}

    /** Reads the bases under a directory. */
    static DiskCeiling measure(Path dir) throws IOException {
        List<Sized> files;
        try (Stream<Path> paths = Files.walk(dir)) {
            files = paths.filter(path -> path.endsWith("blocks"))
                    .map(path -> new Sized(new DirectFile(path), path.toFile().length() / READ_BYTES))
                    .toList();
        }
        LongAdder reads = new LongAdder();
        CountDownLatch ended = new CountDownLatch(IN_FLIGHT);
        long cpuBefore = Cpu.nanosOf(ProcessHandle.current());
        long endNanos = System.nanoTime() + TIME.toNanos();
        try (Arena arena = Arena.ofShared()) {
            for (int i = 0; i < IN_FLIGHT; i++) {
                readUntil(endNanos, files, NativeMemory.allocate(READ_BYTES, arena), reads, ended);
            }
            Uninterruptibles.awaitUninterruptibly(ended);
        }
        files.forEach(sized -> sized.file().close());
        return new DiskCeiling(
                reads.sum() / TIME.toSeconds(), (Cpu.nanosOf(ProcessHandle.current()) - cpuBefore) / reads.sum());
    }

    private static void readUntil(
            long endNanos, List<Sized> files, MemorySegment buffer, LongAdder reads, CountDownLatch ended) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        Sized from = files.get(random.nextInt(files.size()));
        long position = random.nextLong(from.blocks()) * READ_BYTES;
        DiskReader.shared().submit(List.of(new DiskRead(from.file(), position, buffer, _ -> {
            reads.increment();
            if (System.nanoTime() < endNanos) {
                readUntil(endNanos, files, buffer, reads, ended);
            } else {
                ended.countDown();
            }
        })));
    }

    String line() {
        return String.format(
                Locale.ROOT,
                "The disk alone gives %,d reads of 16 KiB a second, at %,d ns each",
                readsPerSecond,
                cpuNanosPerRead);
    }
}
