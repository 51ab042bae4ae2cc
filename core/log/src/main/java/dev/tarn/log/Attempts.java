package dev.tarn.log;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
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
 * whether a caller may have given up, and written the key again, while the attempt was on its way. Thread-safe.
 */
final class Attempts {
    /** Two machines' monotonic clocks differ by less than one part in so many. */
    private static final long DRIFT = 1_000;

    private record Reading(long nodeMs, long heardNanos) {
        long earliestNowMs() {
            long sinceMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - heardNanos);
            return nodeMs + sinceMs - sinceMs / DRIFT;
        }
    }

    private final Map<String, Reading> clocks = new HashMap<>();
    private final AtomicLong inDoubt = new AtomicLong();

    /** How many may have been saved though they failed. Kafka reports only a record's last failure. */
    long inDoubt() {
        return inDoubt.get();
    }

    synchronized int stamp(String node) {
        Reading clock = clocks.get(node);
        return clock == null ? AttemptStamps.UNTIMED : AttemptStamps.of(clock.earliestNowMs());
    }

    /** A stamp costs further attempts on busy keys, so only a batch whose callers may give up gets one. */
    static boolean needsStamp(List<Log.@Nullable Ends> callers) {
        return callers.stream().anyMatch(caller -> caller != null && caller.mayBeGivenUp());
    }

    /** @param answer null if none came */
    synchronized void ended(String node, @Nullable ProduceResponse answer) {
        if (answer == null) {
            inDoubt.incrementAndGet();

            return;
        }

        answer.data().responses().stream()
                .flatMap(topic -> topic.partitionResponses().stream())
                .filter(partition -> partition.errorCode() != Errors.NONE.code())
                .flatMapToLong(partition -> failed(partition).stream())
                .max()
                .ifPresent(nodeMs -> heard(node, nodeMs));
    }

    private OptionalLong failed(PartitionProduceResponse answer) {
        OptionalLong putOffMs = AttemptStamps.timeIn(answer.errorMessage());
        if (putOffMs.isEmpty() && Errors.forCode(answer.errorCode()).exception() instanceof RetriableException) {
            inDoubt.incrementAndGet();
        }
        return putOffMs;
    }

    private synchronized void heard(String node, long nodeMs) {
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
