package dev.tarn.bench.peers;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A Valkey client's cache. It answers without asking, until a server says that a key has changed. */
final class TrackedValues {
    private final Cache<ByteBuffer, byte[]> values;

    TrackedValues(long maxBytes) {
        values = Caffeine.newBuilder()
                .maximumWeight(maxBytes)
                .<ByteBuffer, byte[]>weigher((key, value) -> key.capacity() + value.length)
                .executor(Runnable::run)
                .build();
    }

    /** Fetches only the keys that it lacks. */
    CompletableFuture<byte[][]> read(List<byte[]> keys, Function<List<byte[]>, CompletableFuture<byte[][]>> fetch) {
        byte[][] found = new byte[keys.size()][];
        List<byte[]> missing = new ArrayList<>();
        for (int i = 0; i < found.length; i++) {
            found[i] = values.getIfPresent(ByteBuffer.wrap(keys.get(i)));
            if (found[i] == null) {
                missing.add(keys.get(i));
            }
        }
        if (missing.isEmpty()) {
            return CompletableFuture.completedFuture(found);
        }
        return fetch.apply(missing).thenApply(fetched -> {
            int next = 0;
            for (int i = 0; i < found.length; i++) {
                found[i] = found[i] == null ? fetched[next++] : found[i];
            }
            return found;
        });
    }

    void put(byte[] key, byte[] value) {
        values.put(ByteBuffer.wrap(key), value);
    }

    void invalidate(byte[] key) {
        values.invalidate(ByteBuffer.wrap(key));
    }
}
