package dev.tarn.client;

import dev.tarn.proto.Dataset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a batch-get.
 *
 * @param values in the order of the keys, with null for an absent key
 * @param version the one version that all values come from
 * @param lagMs no saved change older than this is missing; {@code GetReply.UNKNOWN_LAG_MS} if there is no bound
 * @param dataset the dataset that was read; it has every schema that the values name
 */
public record ReadResult<V>(List<@Nullable V> values, long version, long lagMs, Dataset dataset) {
    <T> ReadResult<T> withValues(List<@Nullable T> replacement) {
        return new ReadResult<>(replacement, version, lagMs, dataset);
    }

    ValueResult<V> only() {
        return new ValueResult<>(values.get(0), version, lagMs);
    }
}
