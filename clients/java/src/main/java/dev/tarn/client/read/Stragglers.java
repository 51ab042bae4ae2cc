package dev.tarn.client.read;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The parts that a read waits for, and when each is overdue. One rule serves reads of one call and of a hundred. A part is overdue
 * once it has taken the usual time, and the read has then had no answer for 0.4 ms plus a margin. The margin is twice the usual time while
 * half of the calls are open, and falls to nothing with the rest, since each answer shows that the way is clear. See
 * journal/hedging.md. Not thread-safe.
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
        return Math.max(part.expectedNanos, heardNanos)
                + QUIET_NANOS
                + 2 * part.usualNanos * Math.min(sent, 2 * openCalls) / sent;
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
