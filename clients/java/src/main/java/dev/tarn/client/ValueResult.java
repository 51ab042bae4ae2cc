package dev.tarn.client;

import org.jspecify.annotations.Nullable;

/** The answer to a get of one key: its value, or null if it is absent. Version, lag and label are as in {@link ReadResult}. */
public record ValueResult<V>(
        @Nullable V value,
        long version,
        long lagMs,
        @Nullable String label) {
    public ValueResult(@Nullable V value, long version, long lagMs) {
        this(value, version, lagMs, null);
    }
}
