package dev.tarn.protocol;

import static java.math.RoundingMode.CEILING;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.control.States;

/** How many partitions a dataset gets unless it says. Each costs the log, so the cluster's size alone adds none. */
public final class PartitionCount {
    private static final int FEWEST = 12;
    private static final long BYTES = 4_000_000_000L;

    /** A tenth of what one client can append to a partition across regions. */
    private static final long STREAM_BYTES_PER_SECOND = 1_000_000;

    /** So that a server can hold many busy replicas. */
    private static final long KEYS_PER_SECOND_AND_REPLICA = 5_000;

    private PartitionCount() {}

    public static int of(DatasetSpec spec) {
        long byBytes = LongMath.divide(spec.getExpectedBytes(), BYTES, CEILING);
        long byStream = LongMath.divide(spec.getExpectedStreamBytesPerSecond(), STREAM_BYTES_PER_SECOND, CEILING);
        long byReads = LongMath.divide(
                spec.getExpectedKeysPerSecond(), KEYS_PER_SECOND_AND_REPLICA * States.replicas(spec), CEILING);
        return (int) Longs.constrainToRange(Math.max(byBytes, Math.max(byStream, byReads)), FEWEST, Limits.PARTITIONS);
    }
}
