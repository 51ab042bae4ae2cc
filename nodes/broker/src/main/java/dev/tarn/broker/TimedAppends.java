package dev.tarn.broker;

import dev.tarn.log.AppendDeadlines;
import dev.tarn.log.ClockSteps;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.protocol.Limits;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.server.storage.log.FetchIsolation;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * A leader's appends, as far as they depend on the log's time. It refuses a batch whose {@linkplain AppendDeadlines
 * deadline} has passed. And before a stream's first record after a step of the time, it records how much was stepped
 * over, which replicas then leave out of the age of write ids. Any thread may call.
 */
final class TimedAppends {
    /** Nodes take the same step a round or two apart, so that it ends at slightly different times. */
    private static final long STEP_SLACK_MS = 3_000;

    /** Half of the 12 s that a writer waits at least, and the 2 s by which its figure runs ahead between two readings. */
    private static final long HALF_SPEED_EARLY_MS = 8_000;

    private final KafkaLayout layout;
    private final Supplier<SteeredTime> time;
    private final Supplier<ClockSteps> steps;

    /** @param steps has each of this node's steps before the time shows it */
    TimedAppends(KafkaLayout layout, Supplier<SteeredTime> time, Supplier<ClockSteps> steps) {
        this.layout = layout;
        this.time = time;
        this.steps = steps;
    }

    /** Why the records may not be appended, if there is a reason. A producer gives up a batch by its first record. */
    Optional<ApiException> objection(MemoryRecords records) {
        long nowMs = time.get().milliseconds();
        long earlyMs = time.get().runsAtHalfSpeed() ? HALF_SPEED_EARLY_MS : 0;
        return records.firstBatch() instanceof DefaultRecordBatch batch
                        && AppendDeadlines.hasPassed(batch.baseTimestamp(), nowMs + earlyMs)
                ? Optional.of(new PolicyViolationException(AppendDeadlines.refusal(nowMs)))
                : Optional.empty();
    }

    /** Judges and stamps the records at one instant, with no other append between, however long the thread is paused. */
    <T> T append(UnifiedLog log, MemoryRecords records, Function<MemoryRecords, T> append) {
        synchronized (log) {
            return time.get().standingStill(() -> {
                objection(records).ifPresent(late -> {
                    throw late;
                });
                long skippedMs = skippedMs(log);
                if (skippedMs >= Timekeeping.TOLERANCE_MS) {
                    var _ = append.apply(
                            MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(StreamMarks.step(skippedMs))));
                }
                return append.apply(records);
            });
        }
    }

    /** Since the partition's last record, whichever leader stamped that. */
    private long skippedMs(UnifiedLog log) {
        long nowMs = time.get().milliseconds();
        ClockSteps known = steps.get();
        if (!known.anyEndsAfter(nowMs - Limits.ID_WINDOW_MS - STEP_SLACK_MS)
                || log.logEndOffset() <= log.logStartOffset()
                || layout.parse(log.topicPartition().topic())
                        .filter(topic -> topic.kind() == Topic.Kind.STREAM)
                        .isEmpty()) {
            return 0;
        }
        try {
            long lastMs = log.read(log.logEndOffset() - 1, 1, FetchIsolation.LOG_END, true)
                    .records
                    .batches()
                    .iterator()
                    .next()
                    .maxTimestamp();
            return known.skippedMs(lastMs, nowMs, nowMs + STEP_SLACK_MS);
        } catch (IOException failure) {
            throw new KafkaStorageException(failure);
        }
    }
}
