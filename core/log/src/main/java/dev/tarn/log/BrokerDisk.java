package dev.tarn.log;

import java.util.Map;

/**
 * The space on one broker.
 *
 * @param name for people
 * @param topicBytes what each topic's files take there
 */
public record BrokerDisk(String name, String region, long freeBytes, long totalBytes, Map<Topic, Long> topicBytes) {
    /** Pushes leave so much of a disk free. */
    public static long pushReserveBytes(long totalBytes) {
        return Math.min(1L << 30, totalBytes / 10);
    }

    /** A disk with less free is nearly full. */
    public static long writeReserveBytes(long totalBytes) {
        return pushReserveBytes(totalBytes) / 2;
    }
}
