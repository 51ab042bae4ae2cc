package dev.tarn.server.delta;

import dev.tarn.proto.Delta;
import dev.tarn.store.FeedChunk;
import dev.tarn.store.LogClock;
import dev.tarn.store.StoredWrites;
import dev.tarn.store.StreamEntry;
import dev.tarn.store.StreamEntry.Kind;
import dev.tarn.store.StreamStore;
import java.util.ArrayDeque;
import java.util.EnumSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/** Follows a stream store a time to live behind its end, and names the keys of the writes that expire. */
public final class Expiries {
    private static final Set<Kind> EXPIRING = EnumSet.of(Kind.EXPIRING_PUT, Kind.UPDATE);
    private static final int CHUNK_BYTES = 256 << 10;

    /** The delta has only the write's offset and its time. */
    private record Due(byte[] key, Delta delta) {}

    private final Queue<Due> next = new ArrayDeque<>();
    private long position;

    public Expiries(long from) {
        position = from;
    }

    /** The keys of the next writes that have expired, if any. Later writes may have renewed them. */
    public List<byte[]> peek(StreamStore stream) {
        while (next.isEmpty()) {
            FeedChunk chunk = stream.readFeed(stream.nextWith(EXPIRING, position), CHUNK_BYTES);
            if (chunk == null) {
                return List.of();
            }
            chunk.entries(EXPIRING).forEach(this::add);
            position = chunk.to();
        }
        LogClock clock = stream.state().clock();
        return next.stream()
                .takeWhile(due -> Deltas.hasExpired(due.delta, clock))
                .map(Due::key)
                .toList();
    }

    /** Moves past so many of those. */
    public void drop(int count) {
        for (int i = 0; i < count; i++) {
            next.remove();
        }
    }

    private void add(StreamEntry entry) {
        Delta delta = entry.kind() == Kind.UPDATE ? StoredWrites.write(entry).getDelta() : StoredWrites.delta(entry);
        if (delta.hasExpiresAtMs()) {
            next.add(new Due(
                    entry.key(),
                    Delta.newBuilder()
                            .setOffset(entry.offset())
                            .setExpiresAtMs(delta.getExpiresAtMs())
                            .build()));
        }
    }
}
