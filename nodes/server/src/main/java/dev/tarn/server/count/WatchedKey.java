package dev.tarn.server.count;

import com.google.protobuf.ByteString;
import dev.tarn.proto.Delta;
import dev.tarn.proto.SavedWrite;
import dev.tarn.proto.WriteCount;
import dev.tarn.records.DatasetCodec;
import dev.tarn.server.delta.KeyReplay;
import dev.tarn.server.rows.Layers;
import dev.tarn.store.stream.LogClock;
import dev.tarn.store.stream.StreamEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One key of one version, while any writer watches it. The stream's thread only queues the key's entries, and never waits here.
 * The first writer that asks replays them for all.
 */
final class WatchedKey {
    /** About what the key takes on the heap, and also each of its writes. */
    static final int OVERHEAD_BYTES = 512;

    private record Arrival(StreamEntry entry, LogClock chunkEnd) {}

    final ByteString key;
    final long version;

    final KeyRoom room;

    private final Queue<Arrival> arrivals = new ConcurrentLinkedQueue<>();
    /** The stream's position as each open watch began, lowest first. Only the loop uses it. */
    private final List<Long> watches = new ArrayList<>(1);

    private volatile long neededFrom;

    private @Nullable KeyReplay replay;
    private final NavigableMap<Long, Delta> beforeOffset = new TreeMap<>();

    /** @param serversRoom the bytes that all of the server's watches may still take */
    WatchedKey(ByteString key, long version, AtomicLong serversRoom) {
        this.key = key;
        this.version = version;
        room = new KeyRoom(serversRoom);
        room.reserve(bytesOf(key));
        room.hold(bytesOf(key));
    }

    static long bytesOf(ByteString key) {
        return (long) OVERHEAD_BYTES + key.size();
    }

    /** Of one write, until it has been counted. */
    static long bytesOfWrite(long keyBytes, long valueBytes) {
        return OVERHEAD_BYTES + keyBytes + valueBytes;
    }

    void addWatch(long position) {
        watches.add(position);
        neededFrom = watches.getFirst();
    }

    /** Returns whether that was the last. */
    boolean removeWatch(long position) {
        watches.remove(Long.valueOf(position));
        neededFrom = watches.isEmpty() ? Long.MAX_VALUE : watches.getFirst();
        return watches.isEmpty();
    }

    void add(StreamEntry entry, LogClock chunkEnd) {
        if (room.hold(bytesOfWrite(key.size(), entry.value().length))) {
            arrivals.add(new Arrival(entry, chunkEnd));
        } else {
            drop();
        }
    }

    /** Gives its memory back. It counts nothing from then on. */
    void drop() {
        room.close();
        arrivals.clear();
    }

    boolean isDropped() {
        return room.isClosed();
    }

    /** Reads the row, unless an earlier watch has. Entries must be arriving already, so that none falls in between. */
    synchronized void begin(Layers layers, DatasetCodec codec) {
        if (replay == null) {
            replay = KeyReplay.fromNow(layers, codec, key.toByteArray());
        }
    }

    /** Empty if it began too late for the write, or has missed some entries. */
    synchronized Optional<WriteCount> count(SavedWrite write, DatasetCodec codec) {
        KeyReplay begun = replay;
        if (begun == null) {
            return Optional.empty();
        }
        for (Arrival next = arrivals.peek();
                next != null && next.entry.offset() <= write.getOffset();
                next = arrivals.peek()) {
            if (!begun.beganAfter(next.entry.offset())) {
                beforeOffset.put(
                        next.entry.offset(),
                        begun.apply(next.entry, next.chunkEnd, codec).before());
            }
            arrivals.poll();
            room.hold(-next.entry.value().length
                    - key.size()
                    - (begun.beganAfter(next.entry.offset()) ? OVERHEAD_BYTES : 0));
        }
        Delta before = beforeOffset.get(write.getOffset());
        while (!beforeOffset.isEmpty() && beforeOffset.firstKey() < neededFrom) {
            beforeOffset.pollFirstEntry();
            room.hold(-OVERHEAD_BYTES);
        }
        return before == null || isDropped()
                ? Optional.empty()
                : Optional.of(begun.count(before, write.getFieldsList(), codec));
    }
}
