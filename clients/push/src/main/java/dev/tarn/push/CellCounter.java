package dev.tarn.push;

import dev.tarn.proto.Dataset;
import dev.tarn.protocol.KeyHash;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.FilledCells;
import dev.tarn.records.Schemas;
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

    /** The rows of a task, and how many fill each field, by its position in that schema. */
    public record Counts(int schemaId, long rows, List<Long> filled) implements Serializable {
        static final Counts NONE = new Counts(0, 0, List.of());
    }

    private final @Nullable FilledCells cells;
    private final int schemaId;
    private volatile boolean sampling;
    private long rows;

    /** @param planned the dataset with the schemas that the push adds, or null to count nothing */
    CellCounter(@Nullable Dataset planned) {
        Schemas schemas = planned == null ? null : DatasetCodec.of(planned).schemas();
        schemaId = schemas == null ? 0 : schemas.currentId();
        cells = schemas == null || schemaId == 0 ? null : new FilledCells(schemas);
    }

    void add(byte[] key, byte[] value) {
        if (cells == null) {
            return;
        }
        int weight = sampling ? SAMPLE_ONE_IN : 1;
        // A task of Spark has the keys of a few partitions, so the hash is mixed again.
        if (weight == 1 || ((KeyHash.of(key) * 0x9E3779B97F4A7C15L) >>> 32) % weight == 0) {
            synchronized (this) {
                rows += cells.add(value, weight) ? weight : 0;
                if (rows == EXACT_ROWS) {
                    sampling = true;
                }
            }
        }
    }

    synchronized Counts counts() {
        return cells == null
                ? Counts.NONE
                : new Counts(
                        schemaId, rows, Arrays.stream(cells.counts()).boxed().toList());
    }
}
