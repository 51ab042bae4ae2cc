package dev.tarn.server.replication;

import dev.tarn.protocol.runtime.Loop;
import dev.tarn.store.stream.StreamChunk;
import dev.tarn.store.stream.StreamState;
import dev.tarn.store.stream.StreamStore;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The chunks that a server has just made from the log, kept until their followers have taken them, so that a follower which
 * keeps up costs no read of a file. Thread-safe.
 */
public final class RecentChunks {
    /** A follower that is down never comes, and each collection would copy what is kept for it. */
    private static final long KEEP_MS = 1_000;

    private final Loop loop;
    private final long limitBytes;
    private final SequencedMap<Start, Kept> kept = new LinkedHashMap<>();
    private long bytes;

    /** By the store itself, since one that is opened again may have another history. */
    private record Start(StreamStore store, long from) {}

    private record Kept(StreamChunk chunk, long sinceMs, int takers) {}

    public RecentChunks(Loop loop, long heapBytes) {
        this.loop = loop;
        limitBytes = Math.min(heapBytes / 32, 32 << 20);
    }

    synchronized void add(StreamStore store, StreamChunk chunk, int followers) {
        long nowMs = loop.nowMs();
        if (followers > 0) {
            kept.put(new Start(store, chunk.from()), new Kept(chunk, nowMs, followers));
            bytes += chunk.size();
        }
        while (!kept.isEmpty()
                && (bytes > limitBytes || nowMs - kept.firstEntry().getValue().sinceMs() > KEEP_MS)) {
            bytes -= kept.pollFirstEntry().getValue().chunk().size();
        }
    }

    /** Null if it isn't here, or if the follower is behind and the files would give it much more at once. */
    synchronized @Nullable StreamChunk take(StreamStore store, long from, int wantedBytes) {
        Start start = new Start(store, from);
        Kept found = kept.get(start);
        if (found == null) {
            return null;
        }
        StreamChunk chunk = found.chunk();
        if (found.takers() > 1) {
            kept.put(start, new Kept(chunk, found.sinceMs(), found.takers() - 1));
        } else {
            kept.remove(start);
            bytes -= chunk.size();
        }
        StreamState state = store.state();
        boolean enough = chunk.to() == state.position() || chunk.size() >= wantedBytes / 2;
        return enough && from >= state.trim() ? chunk : null;
    }
}
