package dev.tarn.verify.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tarn.client.WriteResult.Outcome;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Something that a client sent or got back. Times are on the recorder's own monotonic clock. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface Event {
    long NO_SESSION = 0;
    long NO_OFFSET = -1;

    /**
     * A write is recorded as UNKNOWN when it is sent, and again under the same id when its outcome is in.
     *
     * @param id positive, and unique among all recorders. It is the stamp that the write leaves.
     * @param client tells the recorder's clients apart. Only one client's writes are saved in the order of its calls.
     * @param offset in the partition's stream, if it was saved
     * @param session a session that it was made in
     */
    record Write(
            long id,
            String region,
            long client,
            long key,
            Change change,
            long startMs,
            long endMs,
            Outcome outcome,
            long offset,
            long session)
            implements Event {
        public Write ended(long atMs, Outcome result, long savedOffset) {
            return new Write(id, region, client, key, change, startMs, atMs, result, savedOffset, session);
        }
    }

    /**
     * A batch-get that was answered. A session makes one call at a time, and stays with one recorder.
     *
     * @param settled whether it was sent after all faults had ended and all writers had stopped
     */
    record Read(
            String region,
            long session,
            long startMs,
            long endMs,
            long version,
            long lagMs,
            List<Answer> answers,
            boolean settled)
            implements Event {}

    record FailedRead(String region, long startMs, long endMs, String error) implements Event {}

    /** A push of the keys below {@code keys}, whose cut was taken between the two times. */
    record PushBegun(long pushId, long keys, long startMs, long endMs) implements Event {}

    /** Recorded before the seal is sent. A push without this is dead. */
    record PushSealed(long pushId) implements Event {}

    /** The control state showed this version. Its push is 0 if it has no base. */
    record VersionSeen(long number, long pushId, List<Long> cut, long atMs) implements Event {}

    /**
     * How long the dataset's streamed writes live; 0 is for ever, as it is without this event.
     *
     * @param slackMs how far the log's clock may gain or lose on the recorder's
     * @param heartbeatMs how long a partition may go without the heartbeat that expires a value
     * @param lateUntilMs until when values may expire late, because the log's time was in doubt
     */
    record TimeToLive(long ttlMs, long slackMs, long heartbeatMs, long lateUntilMs) implements Event {}

    /** The control state showed this version on trial in one region. Others needn't serve it. */
    record CanarySeen(VersionSeen version) implements Event {}

    /**
     * A write to one of the {@link Tallies}. It is recorded when it is sent, and again once it is saved.
     * Its first copy in the log lies between the two offsets. Until it is saved, its time and its highest offset are
     * Long.MAX_VALUE.
     *
     * @param time its event time, or for a register its value in the order column; 0 for none
     */
    record Merge(long id, long key, long startMs, long savedMs, long lowestOffset, long highestOffset, long time)
            implements Event {}

    /** The push named this as-of time, which is also the order of its registers. */
    record PushTimed(long pushId, long time) implements Event {}

    /** One of the {@link Tallies}, as the one session that reads them saw it. */
    record TallyRead(
            long key, long startMs, long endMs, long version, long lagMs, long count, List<Long> items, boolean settled)
            implements Event {}

    /** The outcome of comparing all replicas. */
    record Compared(int replicas, List<String> findings) implements Event {}

    /**
     * A time in which the faults go beyond what Served or Fresh cover. No other promise can be excused.
     *
     * @param region whose clients are excused, or null for all
     */
    record Excuse(Promise promise, @Nullable String region, long startMs, long endMs) implements Event {
        public Excuse {
            if (promise != Promise.SERVED && promise != Promise.FRESH) {
                throw new IllegalArgumentException(promise + " holds under any fault");
            }
        }
    }
}
