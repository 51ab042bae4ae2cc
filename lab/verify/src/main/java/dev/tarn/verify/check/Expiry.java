package dev.tarn.verify.check;

import dev.tarn.client.WriteResult.Outcome;
import dev.tarn.verify.history.Event.TimeToLive;
import dev.tarn.verify.history.Event.Write;
import java.util.List;

/**
 * When what was streamed to one key can have expired, and when it must have. Each write renews the key, and is stamped
 * between being sent and being acknowledged. Times are on the writer's clock.
 */
record Expiry(TimeToLive life, KeyWrites writes) {
    static final long NEVER = Long.MAX_VALUE;

    /** The writes after which the key can have expired by that time, before the next renewed it. */
    List<Write> possibleBy(long atMs) {
        if (life.ttlMs() == 0) {
            return List.of();
        }
        return writes.unrefused().stream()
                .filter(write -> {
                    Write next = write.outcome() == Outcome.SAVED ? writes.savedFrom(write.offset() + 1) : null;
                    long earliestMs = write.startMs() + life.ttlMs() - life.slackMs();
                    return earliestMs <= atMs && (next == null || earliestMs <= next.endMs());
                })
                .toList();
    }

    /** The time by which the key is sure to have expired after this saved write, or NEVER. */
    long certainAtMs(Write write) {
        long latestMs = Math.max(write.endMs() + life.ttlMs() + life.slackMs(), life.lateUntilMs());
        Write next = writes.savedFrom(write.offset() + 1);
        boolean renewed = (next != null && next.startMs() <= latestMs) || writes.firstUnknownMs() <= latestMs;
        return life.ttlMs() == 0 || renewed ? NEVER : latestMs;
    }

    /** The last position, up to the limit, that can still show the saved write. */
    long lastPositionOf(Write write, long limit) {
        Write last = write;
        while (life.ttlMs() > 0) {
            Write next = writes.savedFrom(last.offset() + 1);
            if (next == null || next.offset() >= limit) {
                break;
            }
            if (certainAtMs(last) < next.startMs() - life.heartbeatMs()) {
                return next.offset();
            }
            last = next;
        }
        return limit;
    }
}
