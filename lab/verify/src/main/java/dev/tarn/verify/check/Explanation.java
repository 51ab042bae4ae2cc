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
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The stream positions at which a correct replica gives an answer. A replica at position p has applied the offsets
 * below p. Each cell that shows a write allows one range of positions. The other cells show what lies beneath the writes,
 * and allow one range for each thing that can have left them so: the cut, a delete or an expiry. Whatever is in doubt
 * counts in the system's favour.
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
    private final Expiry expiry;
    private final Footing footing;
    private final long answeredMs;
    private final List<Range> ranges = new ArrayList<>();
    private final List<Write> shown = new ArrayList<>();
    private @Nullable Flaw flaw;

    /** @param answeredMs on the writer's clock, or Long.MAX_VALUE if another recorder read the key */
    Explanation(Answer answer, Expiry expiry, Footing footing, Versions versions, long answeredMs) {
        this.writes = expiry.writes();
        this.expiry = expiry;
        this.footing = footing;
        this.answeredMs = answeredMs;
        Range allowed = new Range(0, KeyWrites.END);
        List<Cell> beneath = new ArrayList<>();
        for (Cell cell : Cell.values()) {
            long stamp = answer.stamp(cell);
            if (stamp > 0) {
                allowed = allowed.and(ofWrite(stamp, cell));
            } else {
                beneath.add(cell);
                checkBase(stamp, versions);
            }
        }
        if (beneath.isEmpty()) {
            keep(allowed);
        } else if (beneath.stream().map(answer::stamp).distinct().count() == 1) {
            keepWhereBeneath(allowed, beneath, answer.stamp(beneath.getFirst()));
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

    /** The time by which the writes that the answer shows are sure to have expired, or {@link Expiry#NEVER}. */
    long expiredAtMs() {
        Write last = writes.savedBelow(lastPosition());
        return last == null || shown.isEmpty() || shown.stream().anyMatch(write -> write.outcome() != Outcome.SAVED)
                ? Expiry.NEVER
                : expiry.certainAtMs(last);
    }

    private long lastPosition() {
        long last = -1;
        for (Range range : ranges) {
            last = Math.max(last, range.last);
        }
        return last;
    }

    private void checkBase(long stamp, Versions versions) {
        if (stamp == EMPTY || stamp == footing.baseStamp()) {
            return;
        }
        if (versions.isBase(stamp)) {
            flawed(ONE_VERSION, "that is not the version's base, or the base lacks the key");
        } else {
            flawed(WRITTEN, "that push never became a version");
        }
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
        shown.add(write);
        Range range = after(write, cell);
        return write.outcome() == Outcome.SAVED
                ? new Range(range.first, expiry.lastPositionOf(write, range.last))
                : range;
    }

    private boolean beforeCut(Write write) {
        return write.outcome() == Outcome.SAVED && write.offset() < footing.cut();
    }

    private Range after(Write write, Cell cell) {
        return new Range(writes.lowestOffset(write) + 1, writes.overwrittenAt(write, cell));
    }

    private void keepWhereBeneath(Range allowed, List<Cell> cells, long stamp) {
        boolean pushed = stamp == footing.baseStamp();
        if (pushed) {
            keep(allowed, cells, cell -> new Range(0, writes.firstTouch(footing.cut(), cell, Long.MIN_VALUE)));
        }
        for (Write delete : stamp == EMPTY ? writes.deletes() : List.<Write>of()) {
            if (delete.startMs() <= answeredMs && !beforeCut(delete)) {
                keep(allowed, cells, cell -> after(delete, cell));
            }
        }
        // Only what was streamed expires. After a put or a delete the key is absent, and otherwise it is the pushed
        // row.
        long firstWhole = writes.firstTouch(footing.cut(), Cell.WHOLE, Long.MIN_VALUE);
        for (Write last : expiry.possibleBy(answeredMs)) {
            boolean surelyHidden = last.change().touches(Cell.WHOLE) || firstWhole < writes.lowestOffset(last);
            boolean perhapsHidden = surelyHidden || last.outcome() != Outcome.SAVED || writes.hasUnknownWhole();
            if (!beforeCut(last) && ((pushed && !surelyHidden) || (stamp == EMPTY && perhapsHidden))) {
                keep(allowed, cells, cell -> after(last, cell));
            }
        }
    }

    private void keep(Range allowed, List<Cell> cells, Function<Cell, Range> rangeOf) {
        keep(cells.stream().map(rangeOf).reduce(allowed, Range::and));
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
