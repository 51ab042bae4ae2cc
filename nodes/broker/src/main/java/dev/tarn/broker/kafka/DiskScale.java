package dev.tarn.broker.kafka;

import java.io.File;
import java.time.Duration;

/** The rates and sizes that grow with a log node's disk, so that a dense node is as soon whole and checked as a small one. */
public record DiskScale(long diskBytes) {
    private static final Duration REFILL_TIME = Duration.ofHours(16);

    /** A daily push trims the stream after about 56 hours, so each record is checked at least once. */
    private static final Duration SCRUB_TIME = Duration.ofDays(2);

    /** Linux's usual limit on memory mappings allows 30,000. */
    private static final int SEGMENTS = 12_000;

    public static DiskScale of(String dir) {
        return new DiskScale(new File(dir).getTotalSpace());
    }

    public long refillBytesPerSecond(int cores) {
        return Math.clamp(diskBytes / REFILL_TIME.toSeconds(), (8L << 20) * Math.max(2, cores), (64L << 20) * cores);
    }

    public int scrubBytesPerSecond() {
        return Math.clamp(diskBytes / SCRUB_TIME.toSeconds(), 16 << 20, 256 << 20);
    }

    int segmentBytes(int usual) {
        return Math.clamp(diskBytes / SEGMENTS, usual, 1 << 30);
    }
}
