package dev.tarn.client;

import dev.tarn.proto.Dataset;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Finds out which stream positions of a dataset are old, so that a large session token can name one offset of the control
 * log in their place. It notes the highest positions that this client's sessions have seen, and then waits for a control
 * record that was saved later. An answer whose lag shows that it has all that was saved before that record has them all.
 *
 * <p>A horizon is used only once it is older than a healthy replica's lag can be, so it makes no such replica refuse a
 * session. Thread-safe.
 */
final class Horizons {
    /** Outlasts a failover of the log, and the 10 s within which a saved write must be readable. */
    static final long MARGIN_MS = 15_000;

    private static final long NOTE_MS = 4_000;
    private static final long REVIEW_MS = 500;
    private static final int MAX_PENDING = 8;

    /** All writes below these positions, by partition, were saved before the control record at this offset. */
    record Horizon(long datasetId, long controlOffset, long[] positions) {}

    private static final class Pending {
        final long notedMs;
        final long[] positions;
        OptionalLong controlOffset = OptionalLong.empty();

        Pending(long notedMs, long[] positions) {
            this.notedMs = notedMs;
            this.positions = positions;
        }
    }

    private final ControlTimes times;
    private final long datasetId;
    private final long[] highest;
    private final Deque<Pending> pending = new ArrayDeque<>();
    private long nextReviewMs = Long.MIN_VALUE;
    private @Nullable Horizon latest;

    Horizons(ControlTimes times, Dataset dataset) {
        datasetId = dataset.getId();
        this.times = times;
        highest = new long[dataset.getSpec().getPartitions()];
    }

    /** Takes note of a read's answers, and returns the latest horizon that may be used. */
    synchronized @Nullable Horizon observe(int[] partitions, Answers answers, long nowMs) {
        for (int key = 0; key < partitions.length; key++) {
            if (answers.positions[key] > 0) {
                highest[partitions[key]] = Math.max(highest[partitions[key]], answers.positions[key]);
            }
        }
        if (nowMs >= nextReviewMs) {
            nextReviewMs = nowMs + REVIEW_MS;
            review(answers.freshAsOfMs, nowMs);
        }
        return latest;
    }

    private void review(long freshAsOfMs, long nowMs) {
        for (Pending note : pending) {
            if (note.controlOffset.isEmpty()) {
                note.controlOffset = times.offsetAfter(note.notedMs);
            }
        }
        while (!pending.isEmpty() && isOld(pending.getFirst(), freshAsOfMs)) {
            Pending note = pending.removeFirst();
            latest = new Horizon(datasetId, note.controlOffset.orElseThrow(), note.positions);
        }
        if (pending.isEmpty() || (pending.size() < MAX_PENDING && nowMs - pending.getLast().notedMs >= NOTE_MS)) {
            pending.addLast(new Pending(nowMs, highest.clone()));
        }
    }

    /** By the replicas' freshness and not by the time, so that horizons stand still while streams do. */
    private boolean isOld(Pending note, long freshAsOfMs) {
        return note.controlOffset.stream()
                .flatMap(offset -> times.savedByMs(offset).stream())
                .anyMatch(savedByMs -> savedByMs + MARGIN_MS <= freshAsOfMs);
    }
}
