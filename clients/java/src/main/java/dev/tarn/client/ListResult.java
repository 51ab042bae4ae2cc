package dev.tarn.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A prefix's rows, in order. Version, lags and label are as in {@link ReadResult}.
 *
 * @param keys each row's whole key, which a get takes as it is. A column is a Long, a Boolean, or else its text
 * @param values one for each key
 */
public record ListResult<V>(
        List<List<Object>> keys,
        List<V> values,
        long version,
        long lagMs,
        long streamLagMs,
        @Nullable String label) {}
