package dev.tarn.verify.check;

import static dev.tarn.verify.history.Answer.EMPTY;
import static dev.tarn.verify.history.Promise.ONE_VERSION;
import static dev.tarn.verify.history.Promise.WRITTEN;

import dev.tarn.client.WriteResult.Outcome;
import dev.tarn.verify.check.Versions.Footing;
import dev.tarn.verify.history.Answer;
import dev.tarn.verify.history.Cell;
import dev.tarn.verify.history.Change;
import dev.tarn.verify.history.Event.Write;
import dev.tarn.verify.history.Promise;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stream positions at which a correct replica gives an answer. A replica at position p has applied the offsets
 * below p. Each stamped cell allows one range of positions. The empty cells allow one range for each delete, and one
 * more if the base lacks the key. Whatever is in doubt counts in the system's favour.
 */
final class Explanation {
    /** Both ends are included. */
    private record Range(long first, long last) {
        Range and(Range other) {
            return new Range(Math.max(first, other.first), Math.min(last, other.last));
        }
    }

    record Flaw(Promise promise, String reason) {}

    private final KeyWrites writes;
    private final Footing footing;
    private final long answeredMs;
    private final List<Range> ranges = new ArrayList<>();
    private @Nullable Flaw flaw;

    /** @param answeredMs on the writer's clock, or Long.MAX_VALUE if another recorder read the key */
    Explanation(Answer answer, KeyWrites writes, Footing footing, Versions versions, long answeredMs) {
        this.writes = writes;
        this.footing = footing;
        this.answeredMs = answeredMs;
        Range allowed = new Range(0, KeyWrites.END);
        List<Cell> empty = new ArrayList<>();
        for (Cell cell : Cell.values()) {
            long stamp = answer.stamp(cell);
            if (stamp == EMPTY) {
                empty.add(cell);
            } else {
                allowed = allowed.and(stamp < 0 ? ofBase(stamp, cell, versions) : ofWrite(stamp, cell));
            }
        }
        if (empty.isEmpty()) {
            keep(allowed);
        } else {
            keepWhereEmpty(allowed, empty);
        }
        if (ranges.isEmpty()) {
            flawed(WRITTEN, "the key never read so at any position of the stream");
        } else if (lastPosition() < footing.minPosition()) {
            flawed(ONE_VERSION, "it lacks a write from before the cut of an earlier version");
        }
    }

    /** Null if some position explains the answer. */
    @Nullable
    Flaw flaw() {
        return flaw;
    }

    /** The lowest position from the floor on that explains the answer, or -1. */
    long firstPositionFrom(long floor) {
        long first = -1;
        for (Range range : ranges) {
            long position = Math.max(range.first, floor);
            if (position <= range.last && (first < 0 || position < first)) {
                first = position;
            }
        }
        return first;
    }

    /** The first saved write that the answer is sure to lack. */
    @Nullable
    Write firstMissing() {
        return writes.savedFrom(lastPosition());
    }

    private long lastPosition() {
        long last = -1;
        for (Range range : ranges) {
            last = Math.max(last, range.last);
        }
        return last;
    }

    private Range ofBase(long stamp, Cell cell, Versions versions) {
        if (stamp != footing.baseStamp()) {
            return versions.isBase(stamp)
                    ? flawed(ONE_VERSION, "that is not the version's base, or the base lacks the key")
                    : flawed(WRITTEN, "that push never became a version");
        }
        return untouched(cell);
    }

    private Range untouched(Cell cell) {
        return new Range(0, writes.firstTouch(footing.cut(), cell, Long.MIN_VALUE));
    }

    private Range ofWrite(long stamp, Cell cell) {
        Write write = writes.byId(stamp);
        if (write == null || write.change() == Change.DELETE || !write.change().touches(cell)) {
            return flawed(WRITTEN, "no write to the key left that in " + cell);
        }
        if (write.outcome() == Outcome.REFUSED || write.startMs() > answeredMs) {
            return flawed(WRITTEN, "the write was refused, or not sent yet: " + write);
        }
        if (beforeCut(write)) {
            return flawed(ONE_VERSION, "the write is from before the cut at " + footing.cut() + ": " + write);
        }
        return after(write, cell);
    }

    private boolean beforeCut(Write write) {
        return write.outcome() == Outcome.SAVED && write.offset() < footing.cut();
    }

    private Range after(Write write, Cell cell) {
        return new Range(writes.lowestOffset(write) + 1, writes.overwrittenAt(write, cell));
    }

    private void keepWhereEmpty(Range allowed, List<Cell> empty) {
        if (footing.baseStamp() == EMPTY) {
            keep(empty.stream().map(this::untouched).reduce(allowed, Range::and));
        }
        for (Write delete : writes.deletes()) {
            if (delete.startMs() <= answeredMs && !beforeCut(delete)) {
                keep(empty.stream().map(cell -> after(delete, cell)).reduce(allowed, Range::and));
            }
        }
    }

    private void keep(Range range) {
        if (range.first <= range.last) {
            ranges.add(range);
        }
    }

    private Range flawed(Promise promise, String reason) {
        if (flaw == null) {
            flaw = new Flaw(promise, reason);
        }
        return new Range(0, -1);
    }
}
