package dev.tarn.log;

import com.google.common.collect.Maps;
import dev.tarn.log.AttemptStamps.PutOff;
import dev.tarn.protocol.runtime.Drift;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
 * are no longer wanted, and carries a {@linkplain AttemptStamps stamp}: a time at which all its callers still waited. So a leader can tell
 * whether a caller may have given up, and written the key again, while the attempt was on its way.
 *
 * <p>On keys that others keep changing, every attempt is overtaken until those others are made to wait. So a writer that has met
 * such keys asks for a grace, unless a caller of the batch can give up while the writer lives. Thread-safe.
 */
final class Attempts {
    /** A writer that is put off twice within this time at one node is not just wrong about that node's clock. */
    private static final long AGAIN_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** How much longer than an earlier attempt the next may take, and still count as prompt. */
    private static final long SLACK_MS = 250;

    private static final long FAR_MS = 1_200;

    record Place(Uuid topic, int partition) {}

    /** @param tookMs how long the slower of the last answers took */
    private record Reading(long nodeMs, long heardNanos, long tookMs) {
        long earliestNowMs() {
            return nodeMs + Drift.atLeast(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - heardNanos));
        }
    }

    private final Map<String, Reading> clocks = new HashMap<>();
    private final Map<String, Long> putOffNanos = new HashMap<>();
    private final AtomicLong inDoubt = new AtomicLong();
    private final KeySharing sharing;
    private long farTurnUntilNanos = System.nanoTime();

    Attempts(KeySharing sharing) {
        this.sharing = sharing;
    }

    /** How many may have been saved though they failed. Kafka reports only a record's last failure. */
    long inDoubt() {
        return inDoubt.get();
    }

    /** For a batch with these callers. Ask for it before they are asked whether they still wait. */
    int stamp(String node, List<Log.@Nullable Ends> callers) {
        Reading clock = clockOf(node);
        if (clock == null) {
            return AttemptStamps.UNTIMED;
        }
        long nowMs = clock.earliestNowMs();
        long doubtMs = 0;
        boolean mayBeGivenUp = false;
        Log.Ends asked = null;
        for (Log.Ends caller : callers) {
            if (caller != null && !caller.equals(asked)) {
                asked = caller;
                doubtMs = Math.max(doubtMs, caller.doubtMs());
                mayBeGivenUp |= caller.mayBeGivenUp();
            }
        }
        return AttemptStamps.of(nowMs - doubtMs, !mayBeGivenUp && sharing.isRecent() ? clock.tookMs + SLACK_MS : 0);
    }

    private synchronized @Nullable Reading clockOf(String node) {
        return clocks.get(node);
    }

    /** Whether a far node has just put a batch off. Any other request to it could then make that batch miss its turn. */
    synchronized boolean awaitsAFarTurn() {
        return System.nanoTime() - farTurnUntilNanos < 0;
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
        Map<Place, PutOff> putOff = new HashMap<>();
        String told = null;
        for (TopicProduceResponse topic : answer.data().responses()) {
            for (PartitionProduceResponse partition : topic.partitionResponses()) {
                if (Errors.forCode(partition.errorCode()).exception() instanceof RetriableException) {
                    Optional<PutOff> why = PutOff.in(partition.errorMessage());
                    if (why.isPresent()) {
                        putOff.put(new Place(topic.topicId(), partition.index()), why.get());
                        heard(node, partition.errorMessage(), tookMs);
                    } else {
                        inDoubt.incrementAndGet();
                    }
                } else if (!partition.recordErrors().isEmpty()) {
                    told = partition.recordErrors().get(0).batchIndexErrorMessage();
                }
            }
        }
        heard(node, told, tookMs);
        if (!putOff.isEmpty()) {
            wasPutOff(node, tookMs);
        }
        return Maps.filterValues(putOff, PutOff.OVERTAKEN::equals).keySet();
    }

    private void wasPutOff(String node, long tookMs) {
        long nowNanos = System.nanoTime();
        Long beforeNanos = putOffNanos.put(node, nowNanos);
        if (beforeNanos != null && nowNanos - beforeNanos < AGAIN_NANOS) {
            sharing.note();
        }
        if (tookMs >= FAR_MS) {
            farTurnUntilNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(2 * tookMs + SLACK_MS);
        }
    }

    private void heard(String node, @Nullable String text, long tookMs) {
        AttemptStamps.timeIn(text).ifPresent(nodeMs -> {
            // An answer waits for the save, so an earlier reading may be the better one, unless this one disproves it.
            Reading known = clocks.get(node);
            long aheadMs = known == null ? 0 : known.earliestNowMs() - nodeMs;
            long bestMs = aheadMs > 0 && aheadMs <= tookMs ? nodeMs + aheadMs : nodeMs;
            long slowMs = known == null ? tookMs : Math.max(tookMs, known.tookMs * 7 / 8);
            clocks.put(node, new Reading(bestMs, System.nanoTime(), slowMs));
        });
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
