package dev.tarn.client;

import dev.tarn.records.ValueReader;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;

/** Decodes each record when it is first asked for, so on the caller's thread rather than a network thread. */
final class LazyRecords extends AbstractList<@Nullable GenericRecord> implements RandomAccess {
    private final List<byte @Nullable []> values;
    private final ValueReader reader;
    private final AtomicReferenceArray<@Nullable GenericRecord> decoded;

    LazyRecords(List<byte @Nullable []> values, ValueReader reader) {
        this.values = values;
        this.reader = reader;
        decoded = new AtomicReferenceArray<>(values.size());
    }

    @Override
    public @Nullable GenericRecord get(int index) {
        byte[] value = values.get(index);
        if (value != null && decoded.get(index) == null) {
            decoded.compareAndSet(index, null, reader.toRecord(value));
        }
        return decoded.get(index);
    }

    @Override
    public int size() {
        return values.size();
    }
}
