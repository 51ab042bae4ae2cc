package dev.tarn.records;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.function.Function;

/** Remembers a function's results. A hit takes no lock, and a refusal reaches the caller unwrapped. */
final class Memo<K, V> {
    private static final int MAX_ENTRIES = 1024;

    private final Cache<K, V> cache;
    private final Function<K, V> function;

    private Memo(Cache<K, V> cache, Function<K, V> function) {
        this.cache = cache;
        this.function = function;
    }

    static <K, V> Memo<K, V> byValue(Function<K, V> function) {
        return new Memo<>(CacheBuilder.newBuilder().maximumSize(MAX_ENTRIES).build(), function);
    }

    /** For schemas, which are slow to compare. */
    static <K, V> Memo<K, V> byIdentity(Function<K, V> function) {
        return new Memo<>(CacheBuilder.newBuilder().weakKeys().build(), function);
    }

    V get(K key) {
        V known = cache.getIfPresent(key);
        return known != null ? known : cache.asMap().computeIfAbsent(key, function);
    }
}
