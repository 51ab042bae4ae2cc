package dev.tarn.server;

import com.google.common.base.CharMatcher;
import dev.tarn.server.space.MemoryKeeper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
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

    /**
     * The cache also gives way to whatever else the kernel charges this process with, and on a shared machine to other
     * processes.
     */
    @Override
    public long forFilesAndCache(long cacheBytes, long indexBytes) {
        Runtime jvm = Runtime.getRuntime();
        long otherBytes = kernelFigure("/proc/self/status", "RssAnon:").orElse(0) - cacheBytes - jvm.totalMemory();
        long availableBytes = kernelFigure("/proc/meminfo", "MemAvailable:").orElse(totalBytes);
        return Math.min(
                beside(jvm.maxMemory()) - Math.max(indexBytes, otherBytes - JVM_BYTES),
                availableBytes + cacheBytes - 2 * totalBytes / RESERVE_DIVISOR);
    }

    private long beside(long heapBytes) {
        return Math.max(
                totalBytes / RESERVE_DIVISOR, totalBytes - totalBytes / RESERVE_DIVISOR - JVM_BYTES - heapBytes);
    }

    /** In bytes. Only Linux tells. */
    private static OptionalLong kernelFigure(String file, String name) {
        try (Stream<String> lines = Files.lines(Path.of(file))) {
            return lines.filter(line -> line.startsWith(name))
                    .mapToLong(
                            line -> Long.parseLong(CharMatcher.inRange('0', '9').retainFrom(line)) << 10)
                    .findFirst();
        } catch (IOException _) {
            return OptionalLong.empty();
        }
    }
}
