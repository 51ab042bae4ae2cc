package dev.tarn.log;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import dev.tarn.log.AttemptStamps.PutOff;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ProduceResponse;
import org.jspecify.annotations.Nullable;

/**
 * Prepares each attempt that a producer makes to send a batch, and hears how it went. An attempt leaves out the writes that
 * are no longer wanted, and carries a {@linkplain AttemptStamps stamp} from just before that check. So a leader can tell
 * whether a caller may have given up, and written the key again, while the attempt was on its way.
 *
 * <p>On keys that others keep changing, every attempt is overtaken until those others are made to wait. So a writer that has met
 * such keys asks for a grace, unless a caller of the batch can give up while the writer lives. Thread-safe.
 */
final class Attempts {
    /** Two machines' monotonic clocks differ by less than one part in so many. */
    private static final long DRIFT = 1_000;

    /** A writer that is put off twice within this time at one node is not just wrong about that node's clock. */
    private static final long AGAIN_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long SHARING_NANOS = TimeUnit.MINUTES.toNanos(10);

    /** How much longer than an earlier attempt the next may take, and still count as prompt. */
    private static final long SLACK_MS = 250;

    record Place(Uuid topic, int partition) {}

    /** An attempt that was put off, and how long its answer took. */
    private record Setback(long heardNanos, long tookMs) {}

    private record Reading(long nodeMs, long heardNanos) {
        long earliestNowMs() {
            long sinceMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - heardNanos);
            return nodeMs + sinceMs - sinceMs / DRIFT;
        }
    }

    private final Map<String, Reading> clocks = new HashMap<>();
    private final Map<String, Setback> setbacks = new HashMap<>();
    private final Map<String, Long> lastTookMs = new HashMap<>();
    private final AtomicLong inDoubt = new AtomicLong();
    private long sharesKeysUntilNanos = System.nanoTime();

    /** How many may have been saved though they failed. Kafka reports only a record's last failure. */
    long inDoubt() {
        return inDoubt.get();
    }

    /** For a batch with these callers. Ask for it before they are asked whether they still wait. */
    int stamp(String node, List<Log.@Nullable Ends> callers) {
        return stamp(node, callers.stream().anyMatch(caller -> caller != null && caller.mayBeGivenUp()));
    }

    private synchronized int stamp(String node, boolean mayBeGivenUp) {
        Reading clock = clocks.get(node);
        Setback last = setbacks.get(node);
        if (clock == null || last == null) {
            return AttemptStamps.UNTIMED;
        }
        boolean hasGrace = !mayBeGivenUp && System.nanoTime() - sharesKeysUntilNanos < 0;
        return AttemptStamps.of(clock.earliestNowMs(), hasGrace ? last.tookMs + SLACK_MS : 0);
    }

    /** A node that answers just in time gets up to half as long again, since a batch that misses an answer misses its turn. */
    synchronized int timeoutMs(String node, int usualMs) {
        long neededMs = lastTookMs.getOrDefault(node, 0L) + 2 * SLACK_MS;
        return (int) Longs.constrainToRange(neededMs, usualMs, usualMs * 3L / 2);
    }

    /**
     * Returns the batches that were overtaken, which gain nothing by waiting.
     *
     * @param answer null if none came
     */
    synchronized Set<Place> ended(String node, @Nullable ProduceResponse answer, long tookMs) {
        if (answer == null) {
            inDoubt.incrementAndGet();
            return Set.of();
        }
        lastTookMs.put(node, tookMs);
        Map<Place, PutOff> putOff = new HashMap<>();
        for (TopicProduceResponse topic : answer.data().responses()) {
            for (PartitionProduceResponse partition : topic.partitionResponses()) {
                if (Errors.forCode(partition.errorCode()).exception() instanceof RetriableException) {
                    PutOff.in(partition.errorMessage())
                            .ifPresentOrElse(
                                    why -> putOff.put(new Place(topic.topicId(), partition.index()), why),
                                    inDoubt::incrementAndGet);
                }
            }
        }
        putOff.values().stream().mapToLong(PutOff::nodeMs).max().ifPresent(nodeMs -> {
            heard(node, nodeMs);
            setBack(node, tookMs);
        });
        return Maps.filterValues(putOff, PutOff::overtaken).keySet();
    }

    private void setBack(String node, long tookMs) {
        long nowNanos = System.nanoTime();
        Setback before = setbacks.put(node, new Setback(nowNanos, tookMs));
        if (before != null && nowNanos - before.heardNanos < AGAIN_NANOS) {
            sharesKeysUntilNanos = nowNanos + SHARING_NANOS;
        }
    }

    private void heard(String node, long nodeMs) {
        // An answer waits for all its partitions, so an earlier reading may be the better one.
        Reading known = clocks.get(node);
        long aheadMs = known == null ? -1 : known.earliestNowMs() - nodeMs;
        if (aheadMs < 0 || aheadMs > TrafficClass.LIVE.requestTimeoutMs) {
            clocks.put(node, new Reading(nodeMs, System.nanoTime()));
        }
    }

    /**
     * The batch with a stand-in for each write that is no longer wanted. It keeps its sequence numbers, so that the log saves
     * at most one attempt.
     *
     * @param callers of each record, if it has one
     */
    static MemoryRecords stillWanted(MemoryRecords records, List<Log.@Nullable Ends> callers) {
        Map<Log.Ends, byte[]> standIns = new HashMap<>();
        Log.Ends asked = null;
        for (Log.Ends caller : callers) {
            if (caller != null && !caller.equals(asked)) {
                asked = caller;
                caller.standIn().ifPresent(value -> standIns.put(caller, value));
            }
        }
        if (standIns.isEmpty()) {
            return records;
        }
        RecordBatch batch = records.firstBatch();
        MemoryRecordsBuilder rest = MemoryRecords.builder(
                ByteBuffer.allocate(records.sizeInBytes()), Compression.NONE, TimestampType.CREATE_TIME, 0);
        rest.setProducerState(batch.producerId(), batch.producerEpoch(), batch.baseSequence(), false);
        int index = 0;
        for (Record record : batch) {
            byte[] standIn = standIns.get(callers.get(index++));
            rest.append(record.timestamp(), record.key(), standIn == null ? record.value() : ByteBuffer.wrap(standIn));
        }
        return rest.build();
    }
}
