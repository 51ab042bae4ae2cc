package dev.tarn.client;

import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import dev.tarn.proto.AppendWindow;
import dev.tarn.proto.FieldUpdates;
import dev.tarn.proto.Mark;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.OrderColumn;
import dev.tarn.records.StreamRecords;
import dev.tarn.records.UpdateCodec;
import java.time.Instant;

/** One change to one key, in stored form. */
public final class Write {
    /** Refuses a batch as soon as it is too large. Defaults can make rows thousands of times the size of their input. */
    public static final class Room {
        private final long maxBytes;
        private long bytes;

        public Room(long maxBytes) {
            this.maxBytes = maxBytes;
        }

        public Write take(Write write) {
            bytes += write.record.getSerializedSize();
            Limits.check("The size in bytes of a request's writes so far", bytes, maxBytes);
            return write;
        }

        public long bytes() {
            return bytes;
        }
    }

    private final StreamRecord record;

    private Write(byte[] key, StreamRecord.Builder change) {
        this(change.setKey(ByteString.copyFrom(key)));
    }

    private Write(StreamRecord.Builder record) {
        this.record = record.setFormat(StreamRecords.formatOf(record)).build();
    }

    public static Write put(byte[] key, byte[] value) {
        return new Write(key, StreamRecord.newBuilder().setPut(ByteString.copyFrom(value)));
    }

    public static Write delete(byte[] key) {
        return new Write(key, StreamRecord.newBuilder().setDelete(true));
    }

    /** For a dataset with an order column. The order is {@link OrderColumn#of} a value there. */
    public static Write delete(byte[] key, long order) {
        return new Write(key, StreamRecord.newBuilder().setDelete(true).setOrder(order));
    }

    /** A delete whose order is only known to be at most this. It spares a newer row, and takes the order of any other. */
    public static Write tombstone(byte[] key, long highestOrder) {
        return new Write(key, StreamRecord.newBuilder().setDelete(true).setDeletesUpTo(highestOrder));
    }

    /** Replaces some fields of a record. */
    public static Write set(byte[] key, FieldUpdates fields) {
        return new Write(key, StreamRecord.newBuilder().setSet(fields));
    }

    /** The same, but it changes nothing unless the key has a row where the log puts it, be that an unfinished one. */
    public static Write setIfPresent(byte[] key, FieldUpdates fields) {
        return new Write(key, StreamRecord.newBuilder().setSet(fields).setIfPresent(true));
    }

    /** Adds {@link UpdateCodec#amounts} to some fields. */
    public static Write add(byte[] key, FieldUpdates amounts) {
        return new Write(key, StreamRecord.newBuilder().setAdd(amounts));
    }

    /** Appends {@link UpdateCodec#items} to some lists, each of which then keeps its last so many. */
    public static Write append(byte[] key, FieldUpdates items, int keepLast) {
        return new Write(key, StreamRecord.newBuilder().setAppend(items).setKeepLast(keepLast));
    }

    /** The same add or append, which doesn't count in a version that was pushed as of a later time than its event. */
    public Write at(Instant event) {
        try {
            return new Write(record.toBuilder().setEventMs(event.toEpochMilli()));
        } catch (ArithmeticException e) {
            throw new TarnException(ErrorCode.INVALID, "The event time " + event + " is out of range", e);
        }
    }

    /** The same write, which changes nothing if its key has had one with this id within {@link Limits#ID_WINDOW_MS}. */
    public Write withId(String id) {
        return new Write(record.toBuilder().setId(checked("id", id)));
    }

    /** The same write, which counts only in versions that were pushed with this label, later ones included. */
    public Write withLabel(String label) {
        return new Write(record.toBuilder().setLabel(checked("label", label)));
    }

    /** UTF-8 has a question mark for each unpaired surrogate, so different texts would be stored alike. */
    private static String checked(String what, String text) {
        if (text.isEmpty()) {
            throw new TarnException(ErrorCode.INVALID, "A write's " + what + " can't be empty");
        }
        try {
            int unused = Utf8.encodedLength(text);
        } catch (IllegalArgumentException e) {
            throw new TarnException(
                    ErrorCode.INVALID, "A write's " + what + " must be valid Unicode. " + e.getMessage(), e);
        }
        return text;
    }

    /**
     * The same write, which is refused unless the log takes it from one time up to another, by its brokers' clocks. So
     * a writer that takes over from a frozen one can wait until nothing of that one's can count.
     */
    public Write within(long fromMs, long untilMs) {
        return new Write(record.toBuilder()
                .setWindow(AppendWindow.newBuilder().setFromMs(fromMs).setUntilMs(untilMs)));
    }

    /** The same write, as one of a feed. */
    @Internal
    public Write withMark(Mark mark) {
        return new Write(record.toBuilder().clearMarks().addMarks(mark));
    }

    /** The same write, whose id matches only those of this scope. */
    @Internal
    public Write withIdScope(long scope) {
        return new Write(record.toBuilder().setIdScope(scope));
    }

    @Internal
    public StreamRecord record() {
        return record;
    }
}
