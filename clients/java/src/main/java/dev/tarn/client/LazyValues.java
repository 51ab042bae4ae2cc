package dev.tarn.client;

import java.util.AbstractList;
import java.util.RandomAccess;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Decodes each value when it is first asked for, so on the caller's thread rather than a network thread. */
final class LazyValues<V> extends AbstractList<@Nullable V> implements RandomAccess {
    private final IntFunction<@Nullable V> decoder;
    private final AtomicReferenceArray<@Nullable V> decoded;

    LazyValues(int size, IntFunction<@Nullable V> decoder) {
        this.decoder = decoder;
        decoded = new AtomicReferenceArray<>(size);
    }

    @Override
    public @Nullable V get(int index) {
        if (decoded.get(index) == null) {
            decoded.compareAndSet(index, null, decoder.apply(index));
        }
        return decoded.get(index);
    }

    @Override
    public int size() {
        return decoded.length();
    }
}
