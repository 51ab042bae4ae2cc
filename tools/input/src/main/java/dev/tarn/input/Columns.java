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
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * What is known of the columns before a file is read.
 *
 * @param keys those that a file must have
 * @param row the dataset's newest schema; before it has one, its key columns without types
 * @param needSchema whether the types of text must be inferred
 * @param fit whether one of the dataset's schemas has all of a record's columns
 */
record Columns(List<String> keys, Schema row, boolean needSchema, Predicate<Schema> fit) {
    static final Schema UNTYPED = Schema.create(Schema.Type.NULL);

    static Columns of(Dataset dataset) {
        DatasetCodec codec = DatasetCodec.of(dataset);
        if (codec.isBytes()) {
            Schema text = Schema.create(Schema.Type.STRING);
            Schema row = AvroTypes.record(AvroTypes.ROW, List.of(Row.KEY, Row.VALUE), List.of(text, text));
            return new Columns(List.of(Row.KEY), row, false, _ -> true);
        }
        Schemas schemas = codec.schemas();
        boolean needSchema = schemas.currentId() == 0;
        List<String> keys = schemas.keyColumns();
        return new Columns(
                keys, needSchema ? untyped(keys) : schemas.newestRow(), needSchema, input -> fit(schemas, input));
    }

    /** A column that no schema has may only steer the write, as an id does. */
    private static boolean fit(Schemas schemas, Schema input) {
        List<Schema.Field> known = input.getFields().stream()
                .filter(column -> schemas.fieldType(column.name()).isPresent())
                .toList();
        return schemas.hasColumns(AvroTypes.record(
                input.getFullName(),
                known.stream().map(Schema.Field::name).toList(),
                known.stream().map(Schema.Field::schema).toList()));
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

    /**
     * A file's names in the dataset's spelling, except where the file has that spelling too. A file with a removed column
     * keeps its names if only a schema from before a rename has them all.
     *
     * @param asRecord the file's columns under some names
     */
    List<String> respell(List<String> names, Function<List<String>, Schema> asRecord) {
        Set<String> given = Set.copyOf(names);
        List<String> newest = names.stream()
                .map(name -> given.contains(spelling(name)) ? name : spelling(name))
                .toList();
        List<String> kept = IntStream.range(0, names.size())
                .mapToObj(i -> (keys.contains(newest.get(i)) ? newest : names).get(i))
                .toList();
        return !kept.equals(newest) && !fit.test(asRecord.apply(newest)) && fit.test(asRecord.apply(kept))
                ? kept
                : newest;
    }
}
