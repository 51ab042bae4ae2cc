package dev.tarn.client.overload;

import dev.tarn.protocol.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Lets a client's reads of one dataset start as fast as the servers can answer them. The excess waits here, and is
 * refused whole before any server has worked on a part of it. Thread-safe.
 *
 * <p>A read may wait for a fifth of its timeout, so a burst or a stall fails nothing. Once one has waited that long the
 * overload is known to last, and reads are refused after a short wait, until that has been needless for a second.
 */
public final class ReadLimit {
    private static final int TIMEOUT_PER_PATIENCE = 5;
    /** A read with a short timeout may spend up to half of it to outlast this. */
    private static final long HICCUP_MS = 50;

    private static final long SHORT_PATIENCE_MS = 20;
    private static final long OVERLOAD_MEMORY_MS = 1_000;
    private static final long REVIEW_MS = 2;
    private static final int MAX_WAITING = 100_000;

    /** Unless it gets a place at once, one of the two is called, once, and outside the lock. */
    public interface Applicant {
        /** It has a place now, which it must give back. */
        void admit();

        void refuse();
    }

    private record Waiting(Applicant applicant, long sinceMs, long patienceMs) {}

    public final RetryBudget retries = new RetryBudget();

    private final Loop loop;
    private final ReadWindow window;
    private final Throttle throttle;
    private final Deque<Waiting> queue = new ArrayDeque<>();
    private int underWay;
    private boolean reviewScheduled;
    private boolean admissionScheduled;
    /** The longest patience that the present overload has outlasted. A hasty read proves nothing to a patient one. */
    private long outlastedMs;

    private long overloadEndMs = Long.MIN_VALUE;

    ReadLimit(Loop loop) {
        this.loop = loop;
        window = new ReadWindow(loop.nowMs());
        throttle = new Throttle(loop.nowMs());
    }

    /** Returns whether the applicant has a place now, which it must give back. */
    public boolean apply(Applicant applicant, long nowMs, long deadlineMs) {
        synchronized (this) {
            if (queue.isEmpty() && takePlace(nowMs)) {
                return true;
            }
            if (queue.size() < MAX_WAITING) {
                queue.add(new Waiting(applicant, nowMs, patienceMs(deadlineMs - nowMs)));
                scheduleReview();
                return false;
            }
        }
        applicant.refuse();
        return false;
    }

    private static long patienceMs(long timeoutMs) {
        return Math.max(timeoutMs / TIMEOUT_PER_PATIENCE, Math.min(timeoutMs / 2, HICCUP_MS));
    }

    public synchronized boolean isCrowded() {
        return !queue.isEmpty();
    }

    /** Gives back the place of a read that was answered. */
    public synchronized void leaveAnswered(long tookMs, long distanceMs, long nowMs) {
        window.record(tookMs, distanceMs, underWay, nowMs);
        throttle.onAnswered();
        leave();
    }

    /** Behind a queue that is longer than their timeout no reads are answered, so only these can tell of it. */
    public synchronized void leaveTimedOut(long tookMs, long nowMs) {
        window.recordTimeout(tookMs, underWay, nowMs);
        leave();
    }

    /** Gives back the place of a read that failed otherwise, or that waits for something other than the servers' time. */
    public synchronized void leave() {
        underWay--;
        if (!queue.isEmpty() && !admissionScheduled) {
            admissionScheduled = true;
            loop.execute(this::admitWaiting);
        }
    }

    /** A read has failed because servers refused it. */
    public synchronized void onRefusedByServers(long nowMs) {
        throttle.onRefused(nowMs);
    }

    private boolean takePlace(long nowMs) {
        if (!window.hasRoom(underWay) || !throttle.tryStart(nowMs)) {
            return false;
        }
        underWay++;
        return true;
    }

    private void admitWaiting() {
        long nowMs = loop.nowMs();
        List<Applicant> admitted = new ArrayList<>();
        synchronized (this) {
            admissionScheduled = false;
            while (!queue.isEmpty() && takePlace(nowMs)) {
                admitted.add(queue.remove().applicant());
            }
        }
        admitted.forEach(Applicant::admit);
    }

    private void scheduleReview() {
        if (!reviewScheduled && !queue.isEmpty()) {
            reviewScheduled = true;
            loop.schedule(REVIEW_MS, this::review);
        }
    }

    private void review() {
        admitWaiting();
        long nowMs = loop.nowMs();
        List<Applicant> refused = new ArrayList<>();
        synchronized (this) {
            if (nowMs >= overloadEndMs) {
                outlastedMs = 0;
            }
            queue.removeIf(waiting -> givesUp(waiting, nowMs) && refused.add(waiting.applicant()));
            reviewScheduled = false;
            scheduleReview();
        }
        refused.forEach(Applicant::refuse);
    }

    private boolean givesUp(Waiting waiting, long nowMs) {
        long waitedMs = nowMs - waiting.sinceMs();
        boolean givesUp = waitedMs >= waiting.patienceMs()
                || (waitedMs >= SHORT_PATIENCE_MS && waiting.patienceMs() <= outlastedMs);
        if (givesUp) {
            // With a margin, since equal timeouts are a tick of the clock apart by the time they get here.
            outlastedMs = Math.max(outlastedMs, waitedMs >= waiting.patienceMs() ? waiting.patienceMs() + 1 : 0);
            overloadEndMs = nowMs + OVERLOAD_MEMORY_MS;
        }
        return givesUp;
    }
}
