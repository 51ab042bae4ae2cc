package dev.tarn.input;

import dev.tarn.proto.Dataset;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Row;
import dev.tarn.records.Schemas;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.avro.Schema;

/**
 * What is known of the columns before a file is read.
 *
 * @param types empty if they have to be inferred
 */
record Columns(List<String> keys, Map<String, Schema> types) {
    static Columns of(Dataset dataset) {
        DatasetCodec codec = DatasetCodec.of(dataset);
        if (codec.isBytes()) {
            Schema text = Schema.create(Schema.Type.STRING);
            return new Columns(List.of(Row.KEY), Map.of(Row.KEY, text, Row.VALUE, text));
        }
        Schemas schemas = codec.schemas();
        Columns columns = new Columns(schemas.keyColumns(), Map.of());
        for (int id = 1; id <= schemas.newestId(); id++) {
            columns = columns.with(schemas.row(id));
        }
        return columns;
    }

    Columns with(Schema row) {
        Map<String, Schema> all = new LinkedHashMap<>(types);
        row.getFields().forEach(field -> all.put(field.name(), field.schema()));
        return new Columns(keys, all);
    }

    boolean has(String name) {
        return keys.contains(name) || types.containsKey(name);
    }

    /** A file's column names, with the known spelling for those that differ from it only in letter case. */
    List<String> respell(List<String> names) {
        return names.stream()
                .map(name -> has(name)
                        ? name
                        : Stream.concat(keys.stream(), types.keySet().stream())
                                .filter(known -> known.equalsIgnoreCase(name) && !names.contains(known))
                                .findFirst()
                                .orElse(name))
                .toList();
    }
}
