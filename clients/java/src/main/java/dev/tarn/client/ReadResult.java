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
 * @param streamLagMs the same for streamed writes alone. It stays small while only the controllers are away, and
 *     nobody can say whether a newer version is current
 * @param dataset the dataset that was read; it has every schema that the values name
 * @param label the one that the version was pushed with, or null
 * @param listedKeys for a raw read of a prefix's rows, their keys as they are stored. Empty for a batch-get
 */
public record ReadResult<V>(
        List<@Nullable V> values,
        long version,
        long lagMs,
        long streamLagMs,
        Dataset dataset,
        @Nullable String label,
        List<byte[]> listedKeys) {
    public ReadResult(
            List<@Nullable V> values,
            long version,
            long lagMs,
            long streamLagMs,
            Dataset dataset,
            @Nullable String label) {
        this(values, version, lagMs, streamLagMs, dataset, label, List.of());
    }

    public ReadResult(List<@Nullable V> values, long version, long lagMs, long streamLagMs, Dataset dataset) {
        this(values, version, lagMs, streamLagMs, dataset, null);
    }

    public ReadResult(List<@Nullable V> values, long version, long lagMs, Dataset dataset) {
        this(values, version, lagMs, lagMs, dataset);
    }

    <T> ReadResult<T> withValues(List<@Nullable T> replacement) {
        return new ReadResult<>(replacement, version, lagMs, streamLagMs, dataset, label, listedKeys);
    }

    ValueResult<V> only() {
        return new ValueResult<>(values.get(0), version, lagMs, label);
    }
}
