package dev.tarn.log;

/**
 * A saved record.
 *
 * @param epoch the term of the broker that appended it, by which a reader notices a truncated log
 * @param appendTimeMs the log's time on that broker. It can go backward when the leader changes
 */
public record LogRecord(long offset, int epoch, long appendTimeMs, byte[] value) {
    public static final int NO_EPOCH = -1;
}
