package dev.tarn.broker.kafka;

import dev.tarn.log.AttemptStamps;
import dev.tarn.log.AttemptStamps.PutOff;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.ProduceResponse.RecordError;
import org.apache.kafka.server.LogAppendResult;
import org.apache.kafka.server.LogAppendResult.LogAppendSummary;

/**
 * Keeps a write whose caller has gone from landing on top of a later one, in one partition that this node leads.
 *
 * <p>An attempt's {@linkplain AttemptStamps stamp} names a time at which its callers still waited, so whatever they write next
 * arrives after that time. If another writer's batch with one of the keys has arrived since then and was appended, the attempt
 * is put off, unless it is within its grace. Its writer then sends again only what is still wanted. Nobody waits for it, unless it has been overtaken
 * often, or for long. It then gets a turn, in which newer batches with its keys are put off. Thread-safe.
 */
final class WriteOrder {
    /** Outlasts an answer and the next attempt, each of which a writer gives 2 s. */
    static final long MEMORY_MS = 6_000;

    /** How long others wait for a batch that has its turn, whose writer may be dead. */
    static final long TURN_MS = 3_000;

    static final int OVERTAKEN_FOR_A_TURN = 3;

    /** A batch that is still overtaken after this long has no time for several more attempts. */
    static final long PATIENCE_MS = 1_000;

    /** So that a stamp for an earlier run of this node is unlikely to look recent. */
    private static final long CLOCK_BASE_MS = new SecureRandom().nextInt(AttemptStamps.PERIOD_MS);

    private static final long NEVER = Long.MIN_VALUE;
    private static final long NO_WRITER = Long.MIN_VALUE;

    /** The same for all attempts of a batch. */
    private record Id(long writer, short epoch, int sequence, long deadline) {
        static Id of(DefaultRecordBatch batch) {
            return new Id(batch.producerId(), batch.producerEpoch(), batch.baseSequence(), batch.baseTimestamp());
        }
    }

    /**
     * @param arrivedMs of the batch's first attempt here
     * @param judgedMs when it was last put off, or was appended
     * @param overtaken how often it was put off for that
     */
    private record Batch(Id id, BatchKeys keys, long arrivedMs, long judgedMs, int overtaken) {
        boolean hasTurn(long nowMs) {
            return nowMs - judgedMs <= TURN_MS
                    && (overtaken >= OVERTAKEN_FOR_A_TURN || (overtaken > 0 && judgedMs - arrivedMs >= PATIENCE_MS));
        }
    }

    private final LongSupplier clockMs;
    private final Deque<Batch> appended = new ArrayDeque<>(0);
    /** By writer, as each has one batch under way. */
    private final Map<Long, Batch> putOff = new HashMap<>();

    private final Map<Long, Id> lastAppended = new HashMap<>();

    /** Up to when batches may have been appended that are not remembered, whose the last was, and the same for all others. */
    private long forgottenMs = NEVER;

    private long forgottenWriter = NO_WRITER;
    private long othersForgottenMs = NEVER;

    WriteOrder() {
        this(WriteOrder::nodeMs);
    }

    WriteOrder(LongSupplier clockMs) {
        this.clockMs = clockMs;
    }

    static long nodeMs() {
        return CLOCK_BASE_MS + TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    /** Ask before the append, which overwrites the stamp. */
    static boolean isStamped(MemoryRecords records) {
        return records.firstBatch() instanceof DefaultRecordBatch batch
                && AttemptStamps.isStamp(batch.partitionLeaderEpoch());
    }

    /** Adds this node's time as a record's error, which a producer ignores if the batch has none. */
    static LogAppendResult withTime(LogAppendResult result) {
        LogAppendSummary summary = result.logAppendSummary();
        return result.exception().isPresent()
                ? result
                : new LogAppendResult(
                        new LogAppendSummary(
                                summary.firstOffset(),
                                summary.lastOffset(),
                                summary.logAppendTime(),
                                summary.logStartOffset(),
                                summary.recordValidationStats(),
                                List.of(new RecordError(0, AttemptStamps.timeNote(nodeMs()))),
                                summary.leaderHwChange()),
                        Optional.empty(),
                        false);
    }

    /** Another leader may have appended anything until now. */
    synchronized void takeOver() {
        forgottenMs = clockMs.getAsLong();
        forgottenWriter = NO_WRITER;
        appended.clear();
        putOff.clear();
        lastAppended.clear();
    }

    /** Why the attempt must be made again, if it must. The error is one that producers retry without asking who leads. */
    Optional<ApiException> objection(MemoryRecords records) {
        return judge(records, false).map(why -> new NotEnoughReplicasException(why.message(clockMs.getAsLong())));
    }

    /** Call it with no other append between this and the records' own, since one may have come after {@link #objection}. */
    void willAppend(MemoryRecords records) {
        if (judge(records, true).isPresent()) {
            // Kafka would log any other error that a producer retries.
            throw new NotLeaderOrFollowerException("Another writer's batch has just overtaken this one");
        }
    }

    /** Call it if that append has succeeded. */
    synchronized void didAppend(MemoryRecords records) {
        if (!appended.isEmpty()
                && records.firstBatch() instanceof DefaultRecordBatch batch
                && batch.hasProducerId()
                && appended.getLast().id.equals(Id.of(batch))) {
            lastAppended.put(batch.producerId(), Id.of(batch));
        }
    }

    /** The batch was refused for another reason, so nobody should wait for it. */
    synchronized void refused(MemoryRecords records) {
        if (!putOff.isEmpty() && records.firstBatch() instanceof DefaultRecordBatch batch) {
            putOff.remove(batch.producerId());
        }
    }

    private Optional<PutOff> judge(MemoryRecords records, boolean appends) {
        return records.firstBatch() instanceof DefaultRecordBatch batch
                ? judge(batch, BatchKeys.of(batch), appends)
                : Optional.empty();
    }

    private synchronized Optional<PutOff> judge(DefaultRecordBatch attempt, BatchKeys keys, boolean appends) {
        long nowMs = clockMs.getAsLong();
        forgetOld(nowMs);
        Id id = Id.of(attempt);
        if (isRepeat(id)) {
            // Kafka appends nothing, and only answers again.
            return Optional.empty();
        }
        Batch before = putOff.get(id.writer);
        Batch batch = before != null && before.id.equals(id)
                ? new Batch(id, keys, before.arrivedMs, nowMs, before.overtaken)
                : new Batch(id, keys, nowMs, nowMs, 0);
        int stamp = attempt.partitionLeaderEpoch();
        boolean overtaken = !keys.isEmpty()
                && AttemptStamps.isStamp(stamp)
                && !AttemptStamps.isWithinGrace(stamp, nowMs)
                && mayBeOvertaken(batch, AttemptStamps.sentMs(stamp, nowMs));
        if (overtaken || wouldOvertake(batch)) {
            putOff.put(id.writer, new Batch(id, keys, batch.arrivedMs, nowMs, batch.overtaken + (overtaken ? 1 : 0)));
            return Optional.of(overtaken ? PutOff.OVERTAKEN : PutOff.OTHERS_TURN);
        }
        if (appends) {
            putOff.remove(id.writer);
            if (!keys.isEmpty()) {
                appended.add(batch);
            }
        }
        return Optional.empty();
    }

    private boolean isRepeat(Id id) {
        return id.equals(lastAppended.get(id.writer));
    }

    private boolean mayBeOvertaken(Batch batch, long sentMs) {
        if (sentMs <= (batch.id.writer == forgottenWriter ? othersForgottenMs : forgottenMs)) {
            return true;
        }
        return appended.reversed().stream()
                .takeWhile(other -> other.judgedMs >= sentMs)
                .anyMatch(other -> other.arrivedMs >= sentMs && meet(batch, other));
    }

    private boolean wouldOvertake(Batch batch) {
        return putOff.values().stream()
                .anyMatch(other ->
                        other.hasTurn(batch.judgedMs) && batch.arrivedMs >= other.judgedMs && meet(batch, other));
    }

    /** One writer's batches keep their order by their sequence numbers. */
    private static boolean meet(Batch one, Batch other) {
        return one.id.writer != other.id.writer && one.keys.meet(other.keys);
    }

    private void forgetOld(long nowMs) {
        putOff.values().removeIf(batch -> nowMs - batch.judgedMs > MEMORY_MS);
        while (!appended.isEmpty() && nowMs - appended.getFirst().judgedMs > MEMORY_MS) {
            Batch old = appended.removeFirst();
            lastAppended.remove(old.id.writer, old.id);
            if (old.id.writer != forgottenWriter) {
                othersForgottenMs = forgottenMs;
                forgottenWriter = old.id.writer;
            }
            forgottenMs = old.judgedMs;
        }
    }
}
