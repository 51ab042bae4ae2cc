package dev.tarn.server.rows;

import dev.tarn.proto.Delta;
import dev.tarn.proto.StoredWrite;
import dev.tarn.server.delta.Deltas;
import dev.tarn.store.base.BaseScan;
import dev.tarn.store.base.Checkpoint;
import dev.tarn.store.stream.LogClock;
import dev.tarn.store.stream.StoredWrites;
import dev.tarn.store.stream.StreamChunk;
import dev.tarn.store.stream.StreamEntry;
import dev.tarn.store.stream.StreamEntry.Kind;
import dev.tarn.store.stream.StreamStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;

/** Follows a stream store a time to live behind its end, and names the keys of the writes that expire. */
public final class Expiries {
    private static final Set<Kind> EXPIRING = EnumSet.of(Kind.EXPIRING_PUT, Kind.UPDATE);
    private static final int CHUNK_BYTES = 256 << 10;
    private static final int MOST_KEYS = 1_000;

    /** The delta has only the write's offset and its time. */
    private record Due(byte[] key, Delta delta) {}

    private final Queue<Due> next = new ArrayDeque<>();
    /** Stamped by a clock that has since gone back, or restored in no order. They would hold up the later writes, which expire first. */
    private final Queue<Due> postdated =
            new PriorityQueue<>(Comparator.comparingLong(due -> due.delta.getExpiresAtMs()));

    private final List<byte[]> expired = new ArrayList<>();
    private final long ttlMs;
    private long position;

    public Expiries(long from, long ttlMs) {
        position = from;
        this.ttlMs = ttlMs;
    }

    /** Adds the checkpoint's values that have yet to expire. It has some if it is a backup's, or expiry was late. */
    public void addCheckpoint(Layers layers, RowReader reader) {
        Checkpoint over = Objects.requireNonNull(layers.beneath().checkpoint());
        BaseScan scan = new BaseScan(over.rows());
        BiConsumer<byte[], byte[]> add = (key, stored) -> {
            Delta delta = Checkpoint.isPartKey(over.mark(), key)
                    ? Delta.getDefaultInstance()
                    : reader.delta(over.entry(key, stored));
            if (delta.hasExpiresAtMs()) {
                postdated.add(new Due(
                        key,
                        Delta.newBuilder()
                                .setOffset(delta.getOffset())
                                .setExpiresAtMs(delta.getExpiresAtMs())
                                .build()));
            }
        };
        for (boolean more = true; more; ) {
            more = scan.step(CHUNK_BYTES, add);
        }
    }

    /** The keys of the next writes that have expired, if any. Later writes may have renewed them. */
    public List<byte[]> peek(StreamStore stream) {
        while (expired.size() < MOST_KEYS
                && !postdated.isEmpty()
                && Deltas.hasExpired(postdated.element().delta, stream.state().clock())) {
            expired.add(postdated.remove().key);
        }
        while (expired.size() < MOST_KEYS && hasNext(stream)) {
            LogClock clock = stream.state().clock();
            Delta write = next.element().delta;
            if (Deltas.hasExpired(write, clock)) {
                expired.add(next.remove().key);
            } else if (write.getExpiresAtMs() - ttlMs > clock.latestMs()) {
                postdated.add(next.remove());
            } else {
                break;
            }
        }
        return List.copyOf(expired);
    }

    /** It has yet to read the stream from here on. */
    public long position() {
        return position;
    }

    /** Moves past those. */
    public void drop() {
        expired.clear();
    }

    private boolean hasNext(StreamStore stream) {
        while (next.isEmpty()) {
            StreamChunk chunk = stream.readChunk(stream.nextWith(EXPIRING, position), CHUNK_BYTES);
            if (chunk == null) {
                return false;
            }
            chunk.entries(EXPIRING).forEach(this::add);
            position = chunk.to();
        }
        return true;
    }

    private void add(StreamEntry entry) {
        StoredWrite update = entry.kind() == Kind.UPDATE ? StoredWrites.write(entry) : null;
        Delta delta = update != null ? update.getDelta() : StoredWrites.delta(entry);
        if (delta.hasExpiresAtMs()) {
            (update != null && update.hasRestoredBy() && !update.hasRepeat() ? postdated : next)
                    .add(new Due(
                            entry.key(),
                            Delta.newBuilder()
                                    .setOffset(entry.offset())
                                    .setExpiresAtMs(delta.getExpiresAtMs())
                                    .build()));
        }
    }
}
