package dev.tarn.records;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.function.Function;

/** Remembers a function's results. A hit takes no lock, and a refusal reaches the caller unwrapped. */
final class Memo<K, V> {
    private final Cache<K, V> cache;
    private final Function<K, V> function;

    private Memo(CacheBuilder<Object, Object> cache, Function<K, V> function) {
        this.cache = cache.build();
        this.function = function;
    }

    /** Keeps the results that were last used, unless the heap runs short. */
    static <K, V> Memo<K, V> recent(int entries, Function<K, V> function) {
        return new Memo<>(CacheBuilder.newBuilder().maximumSize(entries).softValues(), function);
    }

    /** Keeps a result for as long as something else holds it, so that its users share one copy. */
    static <K, V> Memo<K, V> shared(Function<K, V> function) {
        return new Memo<>(CacheBuilder.newBuilder().weakValues(), function);
    }

    /** Keeps a result for as long as its key lives, for keys that are slow to compare. It may not refer to the key. */
    static <K, V> Memo<K, V> byIdentity(Function<K, V> function) {
        return new Memo<>(CacheBuilder.newBuilder().weakKeys(), function);
    }

    V get(K key) {
        V known = cache.getIfPresent(key);
        return known != null ? known : cache.asMap().computeIfAbsent(key, function);
    }
}
