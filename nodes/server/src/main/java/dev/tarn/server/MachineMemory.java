package dev.tarn.server;

import com.google.common.base.CharMatcher;
import dev.tarn.server.space.MemoryKeeper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The memory of a server's machine or container, less the JVM's own and the kernel's. */
record MachineMemory(long totalBytes) implements MemoryKeeper.Memory {
    private static final int RESERVE_DIVISOR = 16;

    /** For compiled code, thread stacks and network buffers. */
    private static final long JVM_BYTES = 256 << 20;

    @Override
    public long forFiles() {
        return beside(Runtime.getRuntime().totalMemory());
    }

    /** On a shared machine the cache also leaves alone what other processes have taken. */
    @Override
    public long forFilesAndCache(long cacheBytes) {
        return Math.min(
                beside(Runtime.getRuntime().maxMemory()),
                availableBytes() + cacheBytes - 2 * totalBytes / RESERVE_DIVISOR);
    }

    private long beside(long heapBytes) {
        return Math.max(
                totalBytes / RESERVE_DIVISOR, totalBytes - totalBytes / RESERVE_DIVISOR - JVM_BYTES - heapBytes);
    }

    /** Free, or in the page cache. Only Linux tells. */
    private long availableBytes() {
        try (Stream<String> lines = Files.lines(Path.of("/proc/meminfo"))) {
            return lines.filter(line -> line.startsWith("MemAvailable:"))
                    .mapToLong(
                            line -> Long.parseLong(CharMatcher.inRange('0', '9').retainFrom(line)) << 10)
                    .findFirst()
                    .orElse(totalBytes);
        } catch (IOException _) {
            return totalBytes;
        }
    }
}
