package dev.tarn.log.memory;

import dev.tarn.log.LogRecord;
import dev.tarn.log.span.SpanStart;
import dev.tarn.log.span.SpanTag;
import dev.tarn.log.span.SpanWriter;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The records of one partition, from its start offset on. */
final class MemoryPartition {
    boolean stalled;
    long shrunkPuts;
    long deposedEnd = Long.MAX_VALUE;
    private static final int RECORDS_PER_READ = 64;

    private final List<LogRecord> records = new ArrayList<>();
    private List<LogRecord> beforeLoss = List.of();
    private long start;
    private int epoch;
    private @Nullable SpanWriter spans;

    long start() {
        return start;
    }

    long end() {
        return start + records.size();
    }

    long append(byte[] value, long timeMs, @Nullable SpanWriter spans) {
        this.spans = spans;
        byte[] tagged = spans == null ? null : spans.next(this, epoch, end(), ByteBuffer.wrap(value));
        SpanTag tag = tagged == null ? null : SpanTag.of(ByteBuffer.wrap(tagged));
        shrunkPuts += tag != null && tag.isShrunk() ? 1 : 0;
        records.add(new LogRecord(end(), epoch, timeMs, tagged == null ? value : tagged));
        return end() - 1;
    }

    List<LogRecord> read(long from, int lastEpoch) {
        if (from < start) {
            throw new TarnException(ErrorCode.NOT_FOUND, "Offset " + from + " has been trimmed from the log");
        }
        if (lastEpoch != LogRecord.NO_EPOCH
                && from > start
                && (from > end() || records.get(index(from - 1)).epoch() != lastEpoch)) {
            throw new TarnException(ErrorCode.CORRUPT, "The log was truncated below offset " + from);
        }
        return List.copyOf(records.subList(index(from), index(from + RECORDS_PER_READ)));
    }

    long offsetAt(long timeMs) {
        return records.stream()
                .filter(record -> record.appendTimeMs() >= timeMs)
                .mapToLong(LogRecord::offset)
                .findFirst()
                .orElse(end());
    }

    long timeFrom(long timeMs) {
        return records.stream()
                .mapToLong(LogRecord::appendTimeMs)
                .filter(appendedMs -> appendedMs >= timeMs)
                .findFirst()
                .orElse(-1);
    }

    void trim(long offset) {
        if (offset > end()) {
            throw new TarnException(ErrorCode.INVALID, "Offset " + offset + " is past the log's end");
        }
        SpanStart kept = new SpanStart(offset);
        if (spans != null) {
            spans.end(this);
            for (LogRecord record : records.subList(index(offset), records.size())) {
                if (!kept.add(record.offset(), ByteBuffer.wrap(record.value()))) {
                    break;
                }
            }
        }
        records.subList(0, index(kept.offset())).clear();
        start = Math.max(start, kept.offset());
    }

    void truncate(long end) {
        beforeLoss = List.copyOf(records);
        records.subList(index(end), records.size()).clear();
        epoch++;
    }

    void undoTruncation(long end) {
        records.clear();
        beforeLoss.stream()
                .filter(record -> record.offset() >= start && record.offset() < end)
                .forEach(records::add);
        epoch++;
    }

    long bytes() {
        return records.stream().mapToLong(record -> record.value().length).sum();
    }

    private int index(long offset) {
        return (int) Math.max(0, Math.min(offset - start, records.size()));
    }

    long reportedEnd() {
        return Math.min(end(), deposedEnd);
    }

    long currentEnd() {
        if (deposedEnd != Long.MAX_VALUE) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "The partition's leader doesn't answer");
        }
        return end();
    }
}
