package dev.tarn.input;

import dev.tarn.proto.Dataset;
import dev.tarn.records.AvroTypes;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Names;
import dev.tarn.records.Row;
import dev.tarn.records.Schemas;
import dev.tarn.records.Types;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * What is known of the columns before a file is read.
 *
 * @param keys those that a file must have
 * @param row the dataset's newest schema; before it has one, its key columns without types
 * @param needSchema whether the types of text must be inferred
 */
record Columns(List<String> keys, Schema row, boolean needSchema) {
    static final Schema UNTYPED = Schema.create(Schema.Type.NULL);

    static Columns of(Dataset dataset) {
        DatasetCodec codec = DatasetCodec.of(dataset);
        if (codec.isBytes()) {
            Schema text = Schema.create(Schema.Type.STRING);
            Schema row = AvroTypes.record(AvroTypes.ROW, List.of(Row.KEY, Row.VALUE), List.of(text, text));
            return new Columns(List.of(Row.KEY), row, false);
        }
        Schemas schemas = codec.schemas();
        boolean needSchema = schemas.currentId() == 0;
        List<String> keys = schemas.keyColumns();
        return new Columns(keys, needSchema ? untyped(keys) : schemas.newestRow(), needSchema);
    }

    /** A record of just some names. */
    static Schema untyped(List<String> names) {
        return AvroTypes.record(AvroTypes.ROW, names, Collections.nCopies(names.size(), UNTYPED));
    }

    boolean has(String name) {
        return Names.find(row, name) != null;
    }

    /** Null if the column is new, or has had only nulls. */
    @Nullable
    Schema type(String name) {
        Schema.Field field = Names.find(row, name);
        return field == null || Types.nonNull(field.schema()).equals(UNTYPED) ? null : field.schema();
    }

    /** The dataset's name for a column, or else the one given. */
    String spelling(String name) {
        Schema.Field field = Names.find(row, name);
        return field == null ? name : field.name();
    }

    /** A file's names in the dataset's spelling, except where the file has that spelling too. */
    List<String> respell(List<String> names) {
        Set<String> given = Set.copyOf(names);
        return names.stream()
                .map(name -> given.contains(spelling(name)) ? name : spelling(name))
                .toList();
    }
}
