package dev.tarn.client;

import static java.util.Objects.requireNonNull;

import dev.tarn.protocol.get.HeldValue;
import dev.tarn.protocol.get.View;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One key of some {@link Answers}. It shares no array with a caller. */
final class CacheEntry implements HeldValue {
    /** The objects around a key's and a value's bytes, and its slots. */
    private static final int OVERHEAD_BYTES = 160;

    final long datasetId;
    final @Nullable View view;
    /** The key's {@code KeyHash}. */
    final long hash;

    final byte[] key;
    final long version;
    final byte @Nullable [] value;
    /** The replica that answered had come at least this far in its stream. */
    final long reached;

    final long freshAsOfMs;
    private final long position;

    /** How many more passes of the clock's hand it survives. Threads may lose each other's updates. */
    int credit;

    CacheEntry(long datasetId, @Nullable View view, long hash, byte[] key, Answers answers, int index, long reached) {
        byte[] found = answers.values()[index];
        this.datasetId = datasetId;
        this.view = view;
        this.hash = hash;
        this.key = key.clone();
        version = answers.version();
        value = found == null ? null : found.clone();
        position = answers.positions()[index];
        this.reached = Math.max(position, reached);
        freshAsOfMs = answers.freshAsOfMs();
    }

    boolean isOf(long wantedDataset, @Nullable View wantedView, byte[] wantedKey) {
        return datasetId == wantedDataset && Objects.equals(view, wantedView) && Arrays.equals(key, wantedKey);
    }

    @Override
    public long position() {
        return position;
    }

    @Override
    public byte[] copy() {
        return requireNonNull(value).clone();
    }

    int valueBytes() {
        return value == null ? 0 : value.length;
    }

    long bytes() {
        return (long) OVERHEAD_BYTES + key.length + valueBytes();
    }
}
