package dev.tarn.client.overload;

import dev.tarn.protocol.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Bounds the replies that one lane awaits for a {@link Tenant}. Servers can't see that the client's own thread or link is the limit,
 * and replies that queued there would all come too late. Its size is fixed, so it mistakes no delay for overload. Only the lane
 * may use it.
 */
public final class FlowWindow {
    private static final long BYTES = 32 << 20;
    private static final long REVIEW_MS = 4;

    /** A read that waits for room. It gets one of the two calls, once. */
    public interface Applicant {
        void admit(long nowMs);

        void refuse(long nowMs);
    }

    private record Waiting(Applicant applicant, long bytes, long sinceMs, long patienceMs) {}

    private final Loop lane;
    private final Patience patience;
    private final Deque<Waiting> queue = new ArrayDeque<>();
    private long awaitedBytes;
    private boolean reviewScheduled;
    private boolean admissionScheduled;

    FlowWindow(Loop lane, Patience patience) {
        this.lane = lane;
        this.patience = patience;
    }

    /** Once admitted, the applicant must {@link #release} the bytes. */
    public void enter(Applicant applicant, long bytes, long sinceMs, long patienceMs, long nowMs) {
        patience.onStarted(nowMs);
        if (queue.isEmpty() && awaitedBytes < BYTES) {
            awaitedBytes += bytes;
            applicant.admit(nowMs);
        } else {
            queue.add(new Waiting(applicant, bytes, sinceMs, patienceMs));
            patience.count(1);
            scheduleReview();
        }
    }

    public void release(long bytes) {
        awaitedBytes -= bytes;
        if (!queue.isEmpty() && !admissionScheduled) {
            admissionScheduled = true;
            lane.execute(this::admitWaiting);
        }
    }

    /** After a shortage of heap, which may have taken its tasks. */
    public void mend() {
        reviewScheduled = false;
        admissionScheduled = false;
        release(0);
        scheduleReview();
    }

    private void admitWaiting() {
        admissionScheduled = false;
        long nowMs = lane.nowMs();
        while (!queue.isEmpty() && awaitedBytes < BYTES) {
            Waiting first = queue.remove();
            patience.count(-1);
            awaitedBytes += first.bytes;
            first.applicant.admit(nowMs);
        }
    }

    private void scheduleReview() {
        if (!reviewScheduled && !queue.isEmpty()) {
            reviewScheduled = true;
            lane.schedule(REVIEW_MS, this::review);
        }
    }

    private void review() {
        long nowMs = lane.nowMs();
        List<Applicant> refused = new ArrayList<>();
        queue.removeIf(waiting -> nowMs - waiting.sinceMs >= patience.limitMs(waiting.patienceMs, nowMs)
                && refused.add(waiting.applicant));
        patience.count(-refused.size());
        reviewScheduled = false;
        scheduleReview();
        refused.forEach(applicant -> applicant.refuse(nowMs));
    }
}
