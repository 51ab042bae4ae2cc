package dev.tarn.gateway.datasets;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.Json;
import dev.tarn.records.ValueReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the JSON of popular values that have lists, since printing their numbers costs several times the rest of a read.
 * It goes by a value's stored bytes, so nothing here can be stale. See journal/gateway-rates.md.
 */
public final class RenderedValues {
    public static final RenderedValues SHARED =
            new RenderedValues(Math.min(Runtime.getRuntime().maxMemory() / 32, 128 << 20));

    private static final int MIN_VALUE_BYTES = 128;
    private static final int MAX_VALUE_BYTES = 32 << 10;
    /** JSON repeats the names of fields, so it can be a thousand times its value. */
    private static final int MAX_GROWTH = 8;

    private static final int ENTRY_BYTES = 128;
    private static final byte[] TOO_LONG = {};

    private record Key(Object reader, byte[] value, int hash) {
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Key key && reader.equals(key.reader) && Arrays.equals(value, key.value);
        }

        @Override
        public int hashCode() {
            return hash;
        }
    }

    private final Cache<Key, byte[]> texts;
    /** The hashes of recent values. One that is read only once isn't worth keeping. Threads may overwrite each other. */
    private final int[] seen = new int[1 << 15];

    RenderedValues(long maxBytes) {
        texts = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(maxBytes)
                .weigher((Key key, byte[] text) -> key.value.length + text.length + ENTRY_BYTES)
                .build();
    }

    /** Null if the caller should render it straight into its reply. Neither array may be changed. */
    public byte @Nullable [] jsonOf(ValueReader reader, byte[] value) {
        if (value.length < MIN_VALUE_BYTES || value.length > MAX_VALUE_BYTES || !reader.hasLists()) {
            return null;
        }
        int hash = (int) KeyHash.of(value);
        Key key = new Key(reader.identity(), value, hash);
        byte[] text = texts.getIfPresent(key);
        if (text == null) {
            int slot = hash & (seen.length - 1);
            if (seen[slot] != hash) {
                seen[slot] = hash;
                return null;
            }
            text = render(reader, value);
            texts.put(key, text);
        }
        return text.length == 0 ? null : text;
    }

    private static byte[] render(ValueReader reader, byte[] value) {
        try {
            return Json.write(
                    json -> reader.writeJson(value, json), 3 * value.length, (long) MAX_GROWTH * value.length);
        } catch (TarnException tooLongOrDamaged) {
            return TOO_LONG;
        }
    }
}
