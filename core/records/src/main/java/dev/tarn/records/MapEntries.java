package dev.tarn.records;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A map as a file has it. It keeps each entry that is put, so that the encoder sees a key that is there twice. */
public final class MapEntries extends AbstractMap<Object, @Nullable Object> {
    private final List<Entry<Object, @Nullable Object>> entries = new ArrayList<>();

    @Override
    public @Nullable Object put(Object key, @Nullable Object value) {
        entries.add(new SimpleImmutableEntry<>(key, value));
        return null;
    }

    @Override
    public Set<Entry<Object, @Nullable Object>> entrySet() {
        return new AbstractSet<>() {
            @Override
            public Iterator<Entry<Object, @Nullable Object>> iterator() {
                return entries.iterator();
            }

            @Override
            public int size() {
                return entries.size();
            }
        };
    }
}
