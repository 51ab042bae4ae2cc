package dev.tarn.input;

import dev.tarn.records.MapEntries;
import java.util.HashSet;
import java.util.Set;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;

/** Leaves to the encoder what Avro's own reader would hide: a key that a map has twice, and text that isn't UTF-8. */
public final class ExactAvroReader extends GenericDatumReader<GenericRecord> {
    public ExactAvroReader(Schema schema) {
        // The fast reader can't be told how to make maps and strings.
        super(schema, schema, new GenericData().setFastReaderEnabled(!canHide(schema, new HashSet<>())));
    }

    private static boolean canHide(Schema type, Set<String> records) {
        return switch (type.getType()) {
            case MAP -> true;
            case STRING -> type.getProp(GenericData.STRING_PROP) != null;
            case ARRAY -> canHide(type.getElementType(), records);
            case UNION -> type.getTypes().stream().anyMatch(branch -> canHide(branch, records));
            case RECORD ->
                records.add(type.getFullName())
                        && type.getFields().stream().anyMatch(field -> canHide(field.schema(), records));
            default -> false;
        };
    }

    @Override
    protected Object newMap(@Nullable Object old, int size) {
        return new MapEntries();
    }

    @Override
    protected Class<?> findStringClass(Schema schema) {
        return CharSequence.class;
    }
}
