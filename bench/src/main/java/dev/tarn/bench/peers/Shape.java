package dev.tarn.bench.peers;

import dev.tarn.bench.Spread;
import dev.tarn.bench.Workload;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.List;

/** One comparison: so many one-core servers, read so many keys at a time. */
public record Shape(String name, int servers, int batchKeys, int valueBytes, int keys) {
    public static final List<Shape> ALL = List.of(
            new Shape("100x256B", 1, 100, 256, 2_000_000),
            new Shape("100x1KB", 1, 100, 1024, 1_000_000),
            new Shape("cluster-100x1KB", 12, 100, 1024, 1_000_000),
            new Shape("1x1KB", 1, 1, 1024, 1_000_000),
            new Shape("10x15KB", 1, 10, 15 * 1024, 100_000),
            new Shape("score-100x15KB", 1, 100, 15 * 1024, 100_000));

    private static final double SKEW = 0.99;
    private static final int SESSION_READS = 100;
    private static final int WRITES_PER_SECOND = 1000;

    public static Shape named(String name) {
        return ALL.stream()
                .filter(shape -> shape.name.equals(name))
                .findFirst()
                .orElseThrow(() -> new TarnException(
                        ErrorCode.INVALID,
                        "There is no shape " + name + "; the shapes are "
                                + ALL.stream().map(Shape::name).toList()));
    }

    /** Whether Tarn's servers score an embedding in each value, while Valkey's return the values. */
    boolean scores() {
        return name.startsWith("score-");
    }

    /** Valkey's best layout for scoring: each embedding under a key of its own. */
    Shape embeddingsAlone() {
        return new Shape("score-100x1KB", servers, batchKeys, ScoreTarget.DIMENSIONS * Float.BYTES, keys);
    }

    Workload workload(long seed) {
        return new Workload(
                seed,
                keys,
                0,
                Spread.exactly(valueBytes),
                Spread.exactly(batchKeys),
                SKEW,
                0,
                SESSION_READS,
                0,
                WRITES_PER_SECOND,
                0,
                1,
                List.of(),
                List.of());
    }
}
