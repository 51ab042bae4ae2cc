package dev.tarn.input;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.tarn.records.AvroTypes;
import dev.tarn.records.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;

/**
 * Gives a Parquet file from pandas the same columns whatever its index's values are. pandas stores an index of evenly
 * spaced integers only as a range in the metadata, and any other as a column, even if it has no name.
 */
final class PandasIndex {
    private static final Pattern UNNAMED = Pattern.compile("__index_level_\\d+__");

    private final Schema schema;
    private final boolean same;
    private final int[] kept;
    private final @Nullable Range range;

    private record Range(String name, long start, long step) {}

    /** An index without a name is left out, unless the dataset has it. */
    PandasIndex(@Nullable String metadata, Schema stored, long rows, Columns known) {
        JsonNode index = metadata == null
                ? MissingNode.getInstance()
                : Json.parse(metadata).path("index_columns").path(0);
        range = range(index, stored, rows);
        List<Schema.Field> fields = stored.getFields().stream()
                .filter(field -> !UNNAMED.matcher(field.name()).matches() || known.has(field.name()))
                .toList();
        kept = fields.stream().mapToInt(Schema.Field::pos).toArray();
        List<String> names =
                new ArrayList<>(fields.stream().map(Schema.Field::name).toList());
        List<Schema> types =
                new ArrayList<>(fields.stream().map(Schema.Field::schema).toList());
        if (range != null) {
            names.add(range.name);
            types.add(AvroTypes.nullable(Schema.create(Schema.Type.LONG)));
        }
        same = range == null && kept.length == stored.getFields().size();
        schema = same ? stored : AvroTypes.record(stored.getFullName(), names, types);
    }

    /** A tool that filters or splits a file may copy its metadata. The range then no longer has the rows' number. */
    private static @Nullable Range range(JsonNode index, Schema stored, long rows) {
        String name = index.path("name").textValue();
        long start = index.path("start").asLong();
        long step = index.path("step").asLong();
        boolean fits = name != null
                && stored.getField(name) == null
                && step != 0
                && Math.max(0, Math.ceilDiv(index.path("stop").asLong() - start, step)) == rows;
        return name != null && fits ? new Range(name, start, step) : null;
    }

    Schema schema() {
        return schema;
    }

    /** @param position of the row in its file, from 0 */
    GenericRecord apply(GenericRecord stored, long position) {
        if (same) {
            return stored;
        }
        GenericRecord row = new GenericData.Record(schema);
        for (int i = 0; i < kept.length; i++) {
            row.put(i, stored.get(kept[i]));
        }
        if (range != null) {
            row.put(kept.length, range.start + position * range.step);
        }
        return row;
    }
}
