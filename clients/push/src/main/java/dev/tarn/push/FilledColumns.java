package dev.tarn.push;

import dev.tarn.proto.Delta;
import dev.tarn.proto.FieldUpdates;
import dev.tarn.proto.StreamRecord;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Names;
import dev.tarn.records.StreamRecords;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;

/** Tells which of some columns have had nothing but nulls and defaults in the rows and writes that it is shown. Thread-safe. */
public final class FilledColumns {
    private final DatasetCodec codec;
    private final Set<String> empty = ConcurrentHashMap.newKeySet();

    /** @param paths by the names of the codec's newest schema */
    public FilledColumns(DatasetCodec codec, Collection<String> paths) {
        this.codec = codec;
        empty.addAll(paths);
    }

    /** Those that nothing has filled so far. */
    public List<String> empty() {
        return empty.stream().sorted().toList();
    }

    boolean anyEmpty() {
        return !empty.isEmpty();
    }

    /** Returns the value. */
    public byte[] noteRow(byte[] value) {
        if (anyEmpty()) {
            GenericRecord row = codec.values().toRecord(value);
            empty.removeIf(path -> fills(row, path));
        }
        return value;
    }

    /** For what a backup has of a key beyond its pushed row. */
    public void note(Delta delta) {
        if (anyEmpty()) {
            StreamRecords.asWrites(delta).forEach(this::note);
        }
    }

    void note(StreamRecord write) {
        if (write.hasPut()) {
            ByteBuffer row = StreamRecords.row(write);
            byte[] value = new byte[row.remaining()];
            row.get(value);
            noteRow(value);
        }
        FieldUpdates updates = StreamRecords.fields(write);
        updates.getFieldsMap().forEach((name, bytes) -> {
            FieldUpdates one =
                    updates.toBuilder().clearFields().putFields(name, bytes).build();
            if (!write.hasSet() || !codec.updates().setsDefaults(one)) {
                noteUpdate(name);
            }
        });
    }

    /** It counts for all that is nested in the column. */
    private void noteUpdate(String name) {
        codec.schemas()
                .newestField(name)
                .ifPresent(field -> empty.removeIf(path -> (path + ".").startsWith(field.name() + ".")));
    }

    private static boolean fills(@Nullable Object value, String path) {
        if (value instanceof Collection<?> items) {
            return items.stream().anyMatch(item -> fills(item, path));
        }
        if (value instanceof Map<?, ?> map) {
            return fills(map.values(), path);
        }
        if (!(value instanceof GenericRecord record)) {
            return false;
        }
        // A name may have dots of its own.
        int dot = Names.find(record.getSchema(), path) == null ? path.indexOf('.') : -1;
        Schema.Field field = Names.find(record.getSchema(), dot < 0 ? path : path.substring(0, dot));
        Object cell = field == null ? null : record.get(field.pos());
        if (field == null || cell == null) {
            return false;
        }
        GenericData data = GenericData.get();
        return dot >= 0
                ? fills(cell, path.substring(dot + 1))
                : !field.hasDefaultValue() || !data.toString(cell).equals(data.toString(data.getDefaultValue(field)));
    }
}
