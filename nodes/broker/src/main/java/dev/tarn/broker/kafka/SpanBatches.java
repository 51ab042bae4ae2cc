package dev.tarn.broker.kafka;

import com.google.common.base.Ticker;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.tarn.log.span.SpanStart;
import dev.tarn.log.span.SpanTag;
import dev.tarn.log.span.SpanWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.server.storage.log.FetchIsolation;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/** Applies {@linkplain dev.tarn.log.span spans} to Kafka's batches and trims, for one node's streams. Any thread may call. */
public final class SpanBatches {
    private static final int READ_BYTES = 64 << 10;

    private final SpanWriter spans = new SpanWriter(SpanWriter.Sizes.DEFAULT, Ticker.systemTicker());
    private final BooleanSupplier isAllowed;

    /** @param isAllowed whether all nodes know of spans */
    SpanBatches(BooleanSupplier isAllowed) {
        this.isAllowed = isAllowed;
    }

    /** Whether a record has what only a leader may add. One that was forged could stop every reader. */
    public static boolean isTagged(Record record) {
        return record.hasValue() && SpanTag.of(record.value()) != null;
    }

    /** What to append in place of the records. Hold the log's monitor until they are appended. */
    MemoryRecords shrink(UnifiedLog log, int epoch, MemoryRecords records) {
        List<Record> written = isAllowed.getAsBoolean() ? plainRecords(records) : List.of();
        if (written.isEmpty()) {
            spans.end(log);
            return records;
        }
        byte[] @Nullable [] tagged = new byte[written.size()][];
        boolean isChanged = false;
        for (int i = 0; i < tagged.length; i++) {
            tagged[i] = spans.next(
                    log, epoch, log.logEndOffset() + i, written.get(i).value());
            isChanged |= tagged[i] != null;
        }
        RecordBatch batch = records.firstBatch();
        if (!isChanged) {
            return records;
        }
        if (!batch.isValid()) {
            // Kafka refuses it, and a new checksum would hide the damage.
            spans.end(log);
            return records;
        }
        MemoryRecordsBuilder rebuilt = MemoryRecords.builder(
                ByteBuffer.allocate(records.sizeInBytes()),
                batch.magic(),
                Compression.NONE,
                TimestampType.CREATE_TIME,
                0,
                RecordBatch.NO_TIMESTAMP,
                batch.producerId(),
                batch.producerEpoch(),
                batch.baseSequence(),
                false,
                RecordBatch.NO_PARTITION_LEADER_EPOCH);
        for (int i = 0; i < tagged.length; i++) {
            Record record = written.get(i);
            rebuilt.append(
                    record.timestamp(),
                    record.key(),
                    tagged[i] == null ? record.value() : ByteBuffer.wrap(tagged[i]),
                    record.headers());
        }
        return rebuilt.build();
    }

    /** Empty for anything but one batch as Tarn's writers send it. */
    private static List<Record> plainRecords(MemoryRecords records) {
        try {
            if (!(records.firstBatch() instanceof DefaultRecordBatch batch)
                    || batch.sizeInBytes() != records.sizeInBytes()
                    || batch.isCompressed()
                    || batch.isTransactional()
                    || batch.isControlBatch()) {
                return List.of();
            }
            List<Record> all = Lists.newArrayList(batch);
            boolean isPlain = all.size() == batch.lastOffset() - batch.baseOffset() + 1
                    && Iterables.all(all, record -> record.hasValue() && record.timestamp() >= 0);
            return isPlain ? all : List.of();
        } catch (KafkaException refusedByKafka) {
            return List.of();
        }
    }

    /** Where the log may start if all from this offset on is needed. */
    long trimTo(UnifiedLog log, long offset) {
        synchronized (log) {
            spans.end(log);
        }
        return startFor(log, offset);
    }

    /** The start of the span that reaches across the offset, or else the offset. It reads up to a megabyte. */
    public static long startFor(UnifiedLog log, long offset) {
        SpanStart start = new SpanStart(offset);
        long end = log.logEndOffset();
        try {
            for (long next = offset; next >= log.logStartOffset() && next < end; ) {
                long before = next;
                for (RecordBatch batch : log.read(next, READ_BYTES, FetchIsolation.LOG_END, true)
                        .records
                        .batches()) {
                    batch.ensureValid();
                    for (Record record : batch) {
                        if (record.offset() >= offset && !start.add(record.offset(), record.value())) {
                            return start.offset();
                        }
                    }
                    next = batch.nextOffset();
                }
                if (next == before) {
                    throw new KafkaStorageException(
                            "No record of " + log.topicPartition() + " at " + next + " can be read");
                }
            }
        } catch (IOException failure) {
            throw new KafkaStorageException(failure);
        }
        return start.offset();
    }
}
