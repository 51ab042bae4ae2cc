package dev.tarn.protocol.get;

import com.google.common.math.DoubleMath;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The gets of one tenant that wait for a thread or for the disk. They are answered in the order of {@link Arrivals}, and a {@link Priority}
 * cutoff decides which are not answered at all. Replies carry the cutoff, and clients keep back what is below it, since a refusal
 * costs a server nearly as much as a small read. Not thread-safe. See journal/queue.md.
 *
 * <ol>
 *   <li>The cutoff follows a debt: the backlog, plus the time for which that has been too long, minus the time for which the line
 *       has been empty.
 *   <li>If a long line goes on getting over twice what it can answer, the cutoff jumps to where that load fits.
 *   <li>A get is refused if its time is nearly up, or if it is below the cutoff of a line that is too long. One with time to spare
 *       sits out a burst.
 * </ol>
 */
public final class Line<G extends Line.Get> {
    /** The backlog that an overloaded line aims at, and the window in which it counts its load. */
    public static final long TARGET_NANOS = 10_000_000;

    /** A debt is counted in halvings of the load. So much is a hiccup's, and sets no cutoff. */
    private static final double FREE_DEBT = 0.7;

    private static final double BACKLOG_NANOS_PER_HALVING = 100e6;
    private static final double EMPTY_NANOS_PER_HALVING = 280e6;
    /** A backlog beyond the target counts once more for each such time that it lasts. The pace is measured over half of it. */
    private static final double LASTING_NANOS = 800e6;

    /** Fewer gets wait because the process is starved or paused, which refusing them doesn't help. So a backlog begins here. */
    private static final int FEWEST_QUEUED = 16;
    /** What a get costs beside its keys, counted in keys. */
    private static final int WORK_PER_GET = 10;

    /** What a line knows of a get. */
    public static class Get {
        public final int work;

        final @Nullable Object connection;
        long timeoutNanos;
        int priority;
        long joinedNanos;

        public Get(int keys, int priority, int timeoutMs) {
            this(keys, priority, timeoutMs, null);
        }

        /** @param connection the same object for gets whose replies can leave in one write */
        public Get(int keys, int priority, int timeoutMs, @Nullable Object connection) {
            this.connection = connection;
            work = keys + WORK_PER_GET;
            this.priority = priority;
            timeoutNanos = timeoutMs * 1_000_000L;
        }

        /** Shortens its wait by what its answer will take. That is a guess from other gets, so a quarter is always left. */
        public void leaveTimeToWork(long nanos) {
            timeoutNanos = Math.max(timeoutNanos / 4, timeoutNanos - nanos);
        }

        /** For how long it has been in its line. */
        public long waitedNanos(long nowNanos) {
            return Math.max(0, nowNanos - joinedNanos);
        }
    }

    private final Queue<G> gets = new Arrivals<>();
    private final Consumer<G> refuse;
    private long queuedWork;
    private boolean backlogged;
    /** The debt but for the backlog. */
    private double arrears;

    private long polledNanos;
    private long lastWithoutCutoffNanos;
    private int draws;

    // The pace, and the work that the next poll will have timed.
    private double nanosPerWork;
    private double pacedNanos;
    private long untimedWork;

    private long endsFromNanos;
    private long endedWork;

    // Of the present window, but for the last one's load.
    private long windowNanos;
    private long windowEndNanos;
    private long countedNanos;
    private int windowCutoff;
    private long passedWork;
    private boolean beganLong;
    private double load;

    /** Starts empty. Each get that will not be answered goes to {@code refuse}. */
    public Line(Consumer<G> refuse, long nowNanos) {
        this.refuse = refuse;
        polledNanos = nowNanos;
        lastWithoutCutoffNanos = nowNanos;
        windowNanos = nowNanos;
        windowEndNanos = nowNanos;
        countedNanos = nowNanos;
        endsFromNanos = nowNanos;
    }

    public void add(G get, long nowNanos) {
        if (gets.isEmpty()) {
            arrears = Math.max(0, arrears - (double) Math.max(0, nowNanos - polledNanos) / EMPTY_NANOS_PER_HALVING);
            polledNanos = nowNanos;
            untimedWork = 0;
            backlogged = false;
        }
        lastWithoutCutoffNanos = cutoff() == 0 ? nowNanos : lastWithoutCutoffNanos;
        countLoad(nowNanos);
        // Steps of the golden ratio spread evenly.
        get.priority = get.priority == Priority.NONE ? Priority.draw(++draws * 0x9E3779B9) : get.priority;
        get.joinedNanos = nowNanos;
        passedWork += get.priority >= windowCutoff ? get.work : 0;
        keepOrRefuse(get, cutoff(), backlogNanos(), nowNanos);
    }

    private void keepOrRefuse(G get, int cutoff, double backlogNanos, long nowNanos) {
        if (get.priority < cutoff
                && backlogNanos > TARGET_NANOS
                && 4 * ((double) (nowNanos - lastWithoutCutoffNanos) + backlogNanos) > (double) get.timeoutNanos) {
            refuse.accept(get);
        } else {
            gets.add(get);
            queuedWork += get.work;
            backlogged |= gets.size() >= FEWEST_QUEUED;
        }
    }

    private void countLoad(long nowNanos) {
        long beforeNanos = countedNanos;
        countedNanos = nowNanos;
        if (nowNanos < windowEndNanos) {
            return;
        }
        load = (double) passedWork * nanosPerWork / (double) Math.max(TARGET_NANOS, beforeNanos - windowNanos);
        double backlogNanos = backlogNanos();
        if (beganLong && load > 2) {
            double halvings = (double) windowCutoff / Priority.HALVING + DoubleMath.log2(load);
            queuedWork = 0;
            List<G> waiting = List.copyOf(gets);
            gets.clear();
            for (G get : waiting) {
                keepOrRefuse(get, Priority.cutoff(halvings), backlogNanos, nowNanos);
            }
            arrears = Math.max(arrears, FREE_DEBT + halvings - backlogsDebt());
        }
        beganLong = backlogNanos > 4 * TARGET_NANOS;
        // After a pause, the gets that come next were sent throughout it.
        windowNanos = beforeNanos;
        windowEndNanos = nowNanos + TARGET_NANOS;
        windowCutoff = cutoff();
        passedWork = 0;
    }

    /** The next get to answer; null if none is left. */
    public @Nullable G poll(long nowNanos) {
        if (gets.isEmpty()) {
            return null;
        }
        // A longer gap was a pause, and says nothing of the load.
        double nanos = (double) Math.max(0, Math.min(TARGET_NANOS, nowNanos - polledNanos));
        polledNanos = nowNanos;
        if (untimedWork > 0 && nanos > 0) {
            notePace((double) untimedWork, nanos);
            untimedWork = 0;
        }
        countLoad(nowNanos);
        // A backlog that is being worked off at half the pace or more needs no higher cutoff.
        if (load > 0.5 && cutoff() < Priority.CLOSED) {
            arrears = Math.max(
                    0, arrears + (backlogsDebt() - TARGET_NANOS / BACKLOG_NANOS_PER_HALVING) * nanos / LASTING_NANOS);
        }
        for (G get; (get = gets.poll()) != null; ) {
            queuedWork -= get.work;
            if (get.waitedNanos(nowNanos) <= get.timeoutNanos / 5 * 4) {
                untimedWork += get.work;
                return get;
            }
            refuse.accept(get);
        }
        return null;
    }

    /**
     * Notes what gets cost while none waited behind them. Without that history, a slow moment would pass for an overload.
     *
     * @param times for how many such turns this one stands
     */
    public void noteCalmTurn(long work, double nanos, double times) {
        double weight = Math.min(times, TARGET_NANOS / Math.max(1, nanos));
        double before = nanosPerWork;
        notePace(weight * (double) work, weight * Math.max(1, nanos));
        if (nanosPerWork < before) {
            // Gets that cost half as much need one halving less. So the cutoff of slow code ends with that code.
            arrears = Math.max(0, arrears - DoubleMath.log2(before / nanosPerWork));
        }
    }

    /**
     * The same for a get that ran beside others, with its share of their time. A stall holds up all of them at once, so a slow one
     * weighs no more than it would have at the known pace.
     */
    public void noteCalmShare(long work, double nanos) {
        double expectedNanos = (double) work * nanosPerWork;
        noteCalmTurn(work, nanos, expectedNanos > 0 && nanos > expectedNanos ? expectedNanos / nanos : 1);
    }

    /** Notes that a get has ended. The pace can't be slower than that at which gets really end, whatever stalls made it seem. */
    public void noteEnd(long work, long nowNanos) {
        endedWork += work;
        double nanos = (double) (nowNanos - endsFromNanos);
        if (nanos >= LASTING_NANOS / 2) {
            nanosPerWork = Math.min(nanosPerWork, nanos / (double) endedWork);
            endsFromNanos = nowNanos;
            endedWork = 0;
        }
    }

    /** A geometric mean, so that neither a hiccup nor a past of far cheaper gets outweighs the rest. */
    private void notePace(double work, double nanos) {
        pacedNanos = Math.min(LASTING_NANOS / 2, pacedNanos + nanos);
        double sample = nanos / work;
        nanosPerWork = nanosPerWork == 0 ? sample : nanosPerWork * Math.pow(sample / nanosPerWork, nanos / pacedNanos);
    }

    public int size() {
        return gets.size();
    }

    /** The lowest priority that clients should send. */
    public int cutoff() {
        return Priority.cutoff(arrears + backlogsDebt() - FREE_DEBT);
    }

    /** Whether it is empty, and has been for so long that its cutoff is gone. */
    public boolean isCalm(long nowNanos) {
        return gets.isEmpty() && nowNanos >= calmAtNanos();
    }

    long calmAtNanos() {
        return polledNanos + (long) (Math.max(0, arrears - FREE_DEBT) * EMPTY_NANOS_PER_HALVING);
    }

    private double backlogsDebt() {
        return Math.min(2, backlogNanos() / BACKLOG_NANOS_PER_HALVING);
    }

    /** How long its gets will take. */
    private double backlogNanos() {
        return backlogged ? (double) queuedWork * nanosPerWork : 0;
    }
}
