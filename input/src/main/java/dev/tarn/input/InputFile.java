package dev.tarn.input;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.AvroTypes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;

/**
 * One file of an input, fitted to the dataset's columns.
 *
 * @param folderColumns what the folders above the file say of all its rows
 * @param pipe the content, if it can be read only once and so has no path
 */
record InputFile(
        String name,
        Path path,
        Format format,
        Map<String, @Nullable String> folderColumns,
        InputOptions options,
        @Nullable TextStream pipe) {

    /** A text file's rows, with what {@code typing} makes of the name and text of each cell. */
    Source<JsonNode> textRows(Columns columns, BiFunction<String, @Nullable String, JsonNode> typing) {
        Source<ObjectNode> plain =
                new Source<>(name, () -> format == Format.CSV ? csv(columns) : new JsonLines(name, text()));
        return plain.map(row -> {
            if (format == Format.CSV) {
                row.properties()
                        .forEach(cell -> cell.setValue(
                                typing.apply(cell.getKey(), cell.getValue().textValue())));
            }
            folderColumns.forEach((column, text) -> row.putIfAbsent(column, typing.apply(column, text)));
            return row;
        });
    }

    private CsvRows csv(Columns columns) throws IOException {
        List<String> keys = columns.keys().stream()
                .filter(key -> !folderColumns.containsKey(key))
                .toList();
        return new CsvRows(name, text(), new Columns(keys, columns.types()), options);
    }

    private TextStream text() throws IOException {
        return pipe == null ? TextStream.of(path) : pipe;
    }

    /** A Parquet or Avro file's schema, with the dataset's spelling of names, and then the folders' columns. */
    Schema schema(Columns columns, Map<String, Schema> folderTypes) {
        try {
            Schema stored = format == Format.PARQUET ? ParquetRows.schema(path, columns) : AvroRows.schema(path);
            List<String> own =
                    stored.getFields().stream().map(Schema.Field::name).toList();
            List<String> names = new ArrayList<>(columns.respell(own));
            List<Schema> types = new ArrayList<>(
                    stored.getFields().stream().map(Schema.Field::schema).toList());
            for (String column : folderColumns.keySet()) {
                if (!names.contains(column)) {
                    names.add(column);
                    types.add(folderTypes.get(column));
                }
            }
            return names.equals(own) ? stored : AvroTypes.record(stored.getFullName(), names, types);
        } catch (TarnException e) {
            throw new TarnException(ErrorCode.INVALID, name + ": " + e.getMessage(), e);
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            throw Source.unreadable(name, e);
        }
    }

    /** A Parquet or Avro file's rows under its {@link #schema}. */
    Source<GenericRecord> records(Schema schema, Columns columns) {
        Source<GenericRecord> stored = new Source<>(
                name, () -> format == Format.PARQUET ? new ParquetRows(name, path, columns) : new AvroRows(name, path));
        return stored.map(row -> {
            GenericRecord fitted = new GenericData.Record(schema);
            int own = row.getSchema().getFields().size();
            for (Schema.Field field : schema.getFields()) {
                fitted.put(field.pos(), field.pos() < own ? row.get(field.pos()) : folderValue(field, columns));
            }
            return fitted;
        });
    }

    private JsonNode folderValue(Schema.Field field, Columns columns) {
        return Cells.convert(
                folderColumns.get(field.name()), field.schema(), columns.keys().contains(field.name()));
    }
}
