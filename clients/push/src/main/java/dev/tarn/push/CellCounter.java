package dev.tarn.push;

import dev.tarn.proto.Dataset;
import dev.tarn.protocol.KeyHash;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.FilledCells;
import java.io.Serializable;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts the cells of a task's rows that aren't null, for {@link NullShares}. It counts the first rows exactly, and then a sample
 * by the key's hash, so that a large push hardly pays for it. Thread-safe.
 */
public final class CellCounter {
    private static final int EXACT_ROWS = 4096;
    private static final int SAMPLE_ONE_IN = 64;

    /** The rows of a task, and how many fill each field, by its position in the push's newest schema. */
    public record Counts(long rows, List<Long> filled) implements Serializable {
        static final Counts NONE = new Counts(0, List.of());
    }

    private final @Nullable FilledCells cells;
    private volatile boolean sampling;
    private long rows;

    /** @param planned the dataset with the schemas that the push adds, or null to count nothing */
    CellCounter(@Nullable Dataset planned) {
        cells = planned == null
                ? null
                : new FilledCells(DatasetCodec.of(planned).schemas());
    }

    void add(byte[] key, byte[] value) {
        if (cells == null) {
            return;
        }
        int weight = sampling ? SAMPLE_ONE_IN : 1;
        // A task of Spark has the keys of a few partitions, so the hash is mixed again.
        if (weight == 1 || ((KeyHash.of(key) * 0x9E3779B97F4A7C15L) >>> 32) % weight == 0) {
            synchronized (this) {
                cells.add(value, weight);
                rows += weight;
                if (rows == EXACT_ROWS) {
                    sampling = true;
                }
            }
        }
    }

    synchronized Counts counts() {
        return cells == null
                ? Counts.NONE
                : new Counts(rows, Arrays.stream(cells.counts()).boxed().toList());
    }
}
