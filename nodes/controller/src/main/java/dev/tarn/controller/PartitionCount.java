package dev.tarn.controller;

import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.control.States;

/** How many partitions a dataset gets unless it says. Each costs the log, so the cluster's size alone adds none. */
final class PartitionCount {
    private static final int FEWEST = 12;
    private static final long BYTES = 4_000_000_000L;

    /** A tenth of what one client can append to a partition across regions. */
    private static final long STREAM_BYTES_PER_SECOND = 1_000_000;

    /** So that a server can hold many busy replicas. */
    private static final long KEYS_PER_SECOND_AND_REPLICA = 5_000;

    private PartitionCount() {}

    static int of(DatasetSpec spec) {
        long byBytes = Math.ceilDiv(spec.getExpectedBytes(), BYTES);
        long byStream = Math.ceilDiv(spec.getExpectedStreamBytesPerSecond(), STREAM_BYTES_PER_SECOND);
        long byReads =
                Math.ceilDiv(spec.getExpectedKeysPerSecond(), KEYS_PER_SECOND_AND_REPLICA * States.replicas(spec));
        return Math.clamp(Math.max(byBytes, Math.max(byStream, byReads)), FEWEST, Limits.PARTITIONS);
    }
}
