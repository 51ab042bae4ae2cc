package dev.tarn.verify.check;

import dev.tarn.client.WriteResult.Outcome;
import dev.tarn.verify.history.Cell;
import dev.tarn.verify.history.Change;
import dev.tarn.verify.history.Event.Write;
import dev.tarn.verify.history.History;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** All writes to one key, which come from one recorder, and where each can lie in the stream. */
final class KeyWrites {
    static final long END = Long.MAX_VALUE;

    /** Null for a key that nobody wrote. */
    final @Nullable History writer;

    private final Map<Long, Write> byId = new HashMap<>();
    private final NavigableMap<Long, Write> savedByOffset = new TreeMap<>();
    private final List<Write> deletes = new ArrayList<>();
    /** For writes of unknown outcome: when their recorder first read them back. */
    private final Map<Long, Long> firstSeenMs = new HashMap<>();

    private final Map<Long, Long> lowestOffsets = new HashMap<>();
    private long firstUnknownMs = Long.MAX_VALUE;
    private boolean unknownWhole;

    KeyWrites(@Nullable History writer) {
        this.writer = writer;
    }

    /** In the order in which they were sent. */
    void add(Write write) {
        byId.put(write.id(), write);
        if (write.outcome() == Outcome.SAVED) {
            savedByOffset.put(write.offset(), write);
        } else if (write.outcome() == Outcome.UNKNOWN) {
            long after = savedByOffset.descendingMap().values().stream()
                    .filter(saved -> saved.endMs() < write.startMs())
                    .mapToLong(Write::offset)
                    .findFirst()
                    .orElse(-1);
            lowestOffsets.put(write.id(), after + 1);
            firstUnknownMs = Math.min(firstUnknownMs, write.startMs());
            unknownWhole |= write.change().touches(Cell.WHOLE);
        }
        if (write.change() == Change.DELETE && write.outcome() != Outcome.REFUSED) {
            deletes.add(write);
        }
    }

    void noteSeen(long stamp, long atMs) {
        if (lowestOffsets.containsKey(stamp)) {
            firstSeenMs.merge(stamp, atMs, Math::min);
        }
    }

    @Nullable
    Write byId(long id) {
        return byId.get(id);
    }

    /** The first saved write at or after the offset. */
    @Nullable
    Write savedFrom(long offset) {
        Map.Entry<Long, Write> entry = savedByOffset.ceilingEntry(offset);
        return entry == null ? null : entry.getValue();
    }

    /** The last saved write below the offset. */
    @Nullable
    Write savedBelow(long offset) {
        Map.Entry<Long, Write> entry = savedByOffset.lowerEntry(offset);
        return entry == null ? null : entry.getValue();
    }

    List<Write> unrefused() {
        return byId.values().stream()
                .filter(write -> write.outcome() != Outcome.REFUSED)
                .toList();
    }

    /** When the first write of unknown outcome was sent, or Long.MAX_VALUE. */
    long firstUnknownMs() {
        return firstUnknownMs;
    }

    /** Whether some put or delete has an unknown outcome. */
    boolean hasUnknownWhole() {
        return unknownWhole;
    }

    /** Those that were or may have been saved. */
    List<Write> deletes() {
        return deletes;
    }

    long lowestOffset(Write write) {
        return lowestOffsets.getOrDefault(write.id(), write.offset());
    }

    /** The offset of the first saved write to the cell that is sure to come after this write, or END. */
    long overwrittenAt(Write write, Cell cell) {
        if (write.outcome() == Outcome.SAVED) {
            return firstTouch(write.offset() + 1, cell, Long.MIN_VALUE);
        }
        // It may land at any time, until a read shows that it has.
        Long seenMs = firstSeenMs.get(write.id());
        return seenMs == null ? END : firstTouch(lowestOffset(write), cell, seenMs);
    }

    /** The offset of the first saved write to the cell from this offset on that was sent after the time, or END. */
    long firstTouch(long from, Cell cell, long sentAfterMs) {
        for (Write write : savedByOffset.tailMap(from, true).values()) {
            if (write.change().touches(cell) && write.startMs() > sentAfterMs) {
                return write.offset();
            }
        }
        return END;
    }
}
