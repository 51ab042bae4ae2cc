package dev.tarn.log;

import dev.tarn.log.span.SpanParts;
import dev.tarn.protocol.runtime.Recycler;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A saved record.
 *
 * @param epoch the term of the broker that appended it, by which a reader notices a truncated log
 * @param appendTimeMs the log's time on that broker. It can go backward when the leader changes
 * @param array begins with the value, which has this length
 * @param dictionary set if the record is a put that the log has stored against earlier ones
 */
public record LogRecord(
        long offset,
        int epoch,
        long appendTimeMs,
        byte[] array,
        int length,
        @Nullable SpanParts dictionary) {
    public static final int NO_EPOCH = -1;

    public LogRecord(long offset, int epoch, long appendTimeMs, byte[] value) {
        this(offset, epoch, appendTimeMs, value, value.length, null);
    }

    /** With a copy of the value, in an array that may have been {@linkplain #recycle recycled}. */
    static LogRecord recyclable(long offset, int epoch, long appendTimeMs, ByteBuffer value) {
        int length = value.remaining();
        byte[] array = Recycler.ARRAYS.take(length);
        value.get(value.position(), array, 0, length);
        return new LogRecord(offset, epoch, appendTimeMs, array, length, null);
    }

    public LogRecord with(SpanParts parts) {
        return new LogRecord(offset, epoch, appendTimeMs, array, length, parts);
    }

    LogRecord at(long position) {
        return new LogRecord(position, epoch, appendTimeMs, array, length, dictionary);
    }

    /** A stream's record as its writer made it. Whatever reads a put's value needs this, and {@link #value} has all else for less. */
    public byte[] asWritten() {
        return restore().record();
    }

    /** The record as its writer made it, for a caller that would go on to unpack its put. */
    public SpanParts.Written restore() {
        return SpanParts.asWritten(value(), dictionary);
    }

    /** It may cost a copy for a record of a batch log. */
    public byte[] value() {
        return length == array.length ? array : Arrays.copyOf(array, length);
    }

    /** Lets a later record have the array. Call it at most once, when nothing refers to that any more. */
    public void recycle() {
        // An array that fits exactly may be the caller's own.
        if (length < array.length) {
            Recycler.ARRAYS.giveBack(array, array.length);
        }
    }

    /**
     * Whether the log took it after a loss, given the last epoch and the highest time that a replica read before that. Epochs go back with
     * the log's disks, and a clock can too, so either may show it.
     */
    public boolean followsLoss(int lastEpoch, long highestMs) {
        return epoch > lastEpoch || appendTimeMs > highestMs;
    }
}
