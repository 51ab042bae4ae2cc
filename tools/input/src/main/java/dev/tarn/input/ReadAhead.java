package dev.tarn.input;

import dev.hardwood.InputFile;
import dev.tarn.client.TarnClient;
import java.nio.ByteBuffer;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.function.Uncheck;

/** Fetches a stretch of a remote file in windows, a few ahead of a reader that never goes back. */
final class ReadAhead {
    static final int WINDOWS = 4;

    private final InputFile content;
    private final long start;
    private final long end;
    private final int windowBytes;
    private final NavigableMap<Long, CompletableFuture<ByteBuffer>> windows = new TreeMap<>();

    ReadAhead(InputFile content, long start, long end, int windowBytes) {
        this.content = content;
        this.start = start;
        this.end = end;
        this.windowBytes = windowBytes;
    }

    ByteBuffer read(long position, int length) {
        windows.headMap(windowOf(position)).clear();
        ByteBuffer part = withinOneWindow(position, length);
        if (part.remaining() == length) {
            return part;
        }
        ByteBuffer bytes = ByteBuffer.allocate(length).put(part);
        while (bytes.hasRemaining()) {
            bytes.put(withinOneWindow(position + bytes.position(), bytes.remaining()));
        }
        return bytes.flip();
    }

    private ByteBuffer withinOneWindow(long position, int mostBytes) {
        long first = windowOf(position);
        for (long next = first; next < Math.min(end, first + (long) WINDOWS * windowBytes); next += windowBytes) {
            var _ = fetch(next);
        }
        ByteBuffer window = TarnClient.await(fetch(first));
        int offset = (int) (position - first);
        return window.slice(offset, Math.min(mostBytes, window.limit() - offset));
    }

    private long windowOf(long position) {
        return position - (position - start) % windowBytes;
    }

    private CompletableFuture<ByteBuffer> fetch(long from) {
        int length = (int) Math.min(windowBytes, end - from);
        return windows.computeIfAbsent(
                from,
                _ -> CompletableFuture.supplyAsync(
                        () -> Uncheck.get(() -> content.readRange(from, length)), Thread::startVirtualThread));
    }
}
