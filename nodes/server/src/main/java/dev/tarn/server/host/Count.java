package dev.tarn.server.host;

import com.google.common.collect.ImmutableList;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;

/** The counters of a server's replication. */
public enum Count {
    STREAM_FROM_LOG("stream.bytes", "source", "log"),
    STREAM_FROM_LEADER("stream.bytes", "source", "leader"),
    STREAM_FROM_COPY("stream.bytes", "source", "copy"),
    BASE_FROM_LOG("base.bytes", "source", "log"),
    BASE_FROM_LOG_TURN("base.bytes", "source", "log_turn"),
    BASE_FROM_PEER("base.bytes", "source", "peer"),
    /** From the log, for a push that had ended before the replica began on it. */
    BASE_REREAD("base.reread.bytes"),
    COMPACTED("compacted.bytes"),
    HEARTBEATS_SAVED("heartbeats", "outcome", "saved"),
    /** A log node proved the end of a partition that can save, so none was appended. */
    HEARTBEATS_SPARED("heartbeats", "outcome", "spared"),
    HEARTBEATS_FAILED("heartbeats", "outcome", "failed"),
    SKIPPED_RECORDS("skipped.records"),
    CORRUPT_REPLICAS("corrupt.replicas"),
    HALTED_REPLICAS("halted.replicas");

    private final String meter;
    private final ImmutableList<String> tags;

    Count(String meter, String... tags) {
        this.meter = "tarn.server." + meter;
        this.tags = ImmutableList.copyOf(tags);
    }

    /** Prometheus sees no increase in a counter that first appears at 1. */
    public static void registerAll(MeterRegistry meters) {
        for (Count count : values()) {
            count.in(meters);
        }
    }

    Counter in(MeterRegistry meters) {
        return meters.counter(meter, tags.toArray(String[]::new));
    }
}
