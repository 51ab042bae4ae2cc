package dev.tarn.client.read;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The parts that a read waits for, and when each is overdue. One rule serves reads of one call and of a hundred. A part has 0.4 ms
 * plus the usual time, and is overdue once the read has then had no answer for twice the usual time. That holds while half of the
 * calls are open. With the rest the usual time counts ever less, since each answer shows that the way is clear, and in a wide read
 * it is mostly our own thread's. See journal/hedging.md. Not thread-safe.
 */
final class Stragglers {
    static final long NEVER = Long.MAX_VALUE;
    /** Waking a server's thread and ours can take this long. */
    private static final long QUIET_NANOS = 400_000;

    private final List<Part> waiting = new ArrayList<>();
    private int sent;
    private int open;
    private long heardNanos = Long.MIN_VALUE;
    /** The part that was due first when they were last compared. If it has ended since, the next look only comes early. */
    private @Nullable Part first;

    void add(Part part) {
        waiting.add(part);
        sent++;
        open++;
        note(part);
    }

    private void note(Part part) {
        first = first == null || dueNanos(part, open) < dueNanos(first, open) ? part : first;
    }

    /** For a part that was added, and has just been released. */
    void onReleased() {
        open--;
    }

    void onHeard(long nowNanos) {
        heardNanos = nowNanos;
    }

    long firstDueNanos() {
        return open == 0 || first == null ? NEVER : dueNanos(first, open);
    }

    private long dueNanos(Part part, int openCalls) {
        // Answers from home say nothing of the way abroad.
        long ownNanos = part.replica.remote() ? part.usualNanos : usualFor(part, openCalls, part.siblings);
        return Math.max(part.expectedNanos + QUIET_NANOS + ownNanos, heardNanos) + 2 * usualFor(part, openCalls, sent);
    }

    private static long usualFor(Part part, int openCalls, int calls) {
        return part.usualNanos * Math.min(calls, 2 * openCalls) / calls;
    }

    /** The action must release the part, or have it {@link Part#waitOn wait on}. */
    void forEachOverdue(long nowNanos, Consumer<Part> action) {
        first = null;
        waiting.removeIf(part -> part.released);
        for (Part part : waiting) {
            if (nowNanos >= dueNanos(part, waiting.size())) {
                action.accept(part);
            }
            if (!part.released) {
                note(part);
            }
        }
    }
}
