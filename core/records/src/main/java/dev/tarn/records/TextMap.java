package dev.tarn.records;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A map that compares its keys by their text. Avro reads them as Utf8, which never equals a caller's String. */
final class TextMap extends AbstractMap<CharSequence, @Nullable Object> {
    private final Map<String, Entry<CharSequence, @Nullable Object>> entries = new LinkedHashMap<>();

    @Override
    public boolean containsKey(@Nullable Object key) {
        return key instanceof CharSequence && entries.containsKey(key.toString());
    }

    @Override
    public @Nullable Object get(@Nullable Object key) {
        return key instanceof CharSequence ? valueOf(entries.get(key.toString())) : null;
    }

    @Override
    public @Nullable Object put(CharSequence key, @Nullable Object value) {
        return entries.computeIfAbsent(key.toString(), unused -> new SimpleEntry<>(key, null))
                .setValue(value);
    }

    @Override
    public @Nullable Object remove(@Nullable Object key) {
        return key instanceof CharSequence ? valueOf(entries.remove(key.toString())) : null;
    }

    @Override
    public Set<Entry<CharSequence, @Nullable Object>> entrySet() {
        return new AbstractSet<>() {
            @Override
            public Iterator<Entry<CharSequence, @Nullable Object>> iterator() {
                return entries.values().iterator();
            }

            @Override
            public int size() {
                return entries.size();
            }
        };
    }

    private static @Nullable Object valueOf(@Nullable Entry<CharSequence, @Nullable Object> entry) {
        return entry == null ? null : entry.getValue();
    }
}
