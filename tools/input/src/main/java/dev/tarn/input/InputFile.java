package dev.tarn.input;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tarn.proto.Exported;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.AvroTypes;
import dev.tarn.records.Untyped;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;

/**
 * One file of an input, fitted to the dataset's columns.
 *
 * @param folders what the folders above the file say of all its rows
 * @param pipe the content, if it can be read only once and so has no path
 */
record InputFile(
        String name,
        Path path,
        Format format,
        Map<String, @Nullable String> folders,
        InputOptions options,
        @Nullable TextStream pipe) {

    /** A text file's rows, with what {@code typing} makes of each cell of CSV and each folder's value. */
    InputSource<JsonNode> textRows(
            Columns columns, Function<@Nullable String, JsonNode> typing, Consumer<Exported> exports) {
        InputSource<ObjectNode> plain = new InputSource<>(
                name, () -> format == Format.CSV ? csv(columns) : new JsonLines(name, text(), exports));
        Map<String, @Nullable String> fromFolders = folderColumns(columns);
        return plain.map(row -> {
            if (format == Format.CSV) {
                row.properties()
                        .forEach(cell ->
                                cell.setValue(typing.apply(cell.getValue().textValue())));
            }
            fromFolders.forEach((column, text) -> row.putIfAbsent(column, typing.apply(text)));
            return row;
        });
    }

    /** The names that a CSV file and its folders give; none if it has no header. */
    List<String> csvColumns(Columns columns) {
        try (CsvRows rows = csv(columns)) {
            return rows.columns().isEmpty()
                    ? List.of()
                    : Stream.concat(rows.columns().stream(), folderColumns(columns).keySet().stream())
                            .distinct()
                            .toList();
        } catch (IOException e) {
            throw InputSource.unreadable(name, e);
        }
    }

    /** In the dataset's spelling. */
    Map<String, @Nullable String> folderColumns(Columns columns) {
        Map<String, @Nullable String> respelt = new LinkedHashMap<>();
        folders.forEach((column, text) -> respelt.put(columns.spelling(column), text));
        return respelt;
    }

    /** A Parquet or Avro file's schema, and then the folders' columns. */
    Schema schema(Columns columns, Function<String, Schema> folderTypes) {
        try {
            Schema stored = format == Format.PARQUET
                    ? AvroTypes.withVectors(ParquetRows.schema(path, columns), column -> options.nullItems())
                    : AvroFileRows.schema(path);
            List<String> own =
                    stored.getFields().stream().map(Schema.Field::name).toList();
            List<Schema> types = new ArrayList<>(
                    stored.getFields().stream().map(Schema.Field::schema).toList());
            List<String> names =
                    new ArrayList<>(columns.respell(own, all -> AvroTypes.record(stored.getFullName(), all, types)));
            for (String column : folderColumns(columns).keySet()) {
                if (!names.contains(column)) {
                    names.add(column);
                    types.add(folderTypes.apply(column));
                }
            }
            return names.equals(own) ? stored : AvroTypes.record(stored.getFullName(), names, types);
        } catch (TarnException e) {
            throw new TarnException(ErrorCode.INVALID, name + ": " + e.getMessage(), e);
        } catch (IOException | RuntimeException e) {
            throw InputSource.unreadable(name, e);
        }
    }

    /** A Parquet or Avro file's rows under its {@link #schema}. */
    InputSource<GenericRecord> records(Schema schema, Columns columns) {
        InputSource<GenericRecord> stored = new InputSource<>(
                name,
                () -> format == Format.PARQUET ? new ParquetRows(name, path, columns) : new AvroFileRows(name, path));
        Map<String, @Nullable String> fromFolders = folderColumns(columns);
        return stored.map(row -> {
            GenericRecord fitted = new GenericData.Record(schema);
            int own = row.getSchema().getFields().size();
            for (Schema.Field field : schema.getFields()) {
                fitted.put(
                        field.pos(), field.pos() < own ? row.get(field.pos()) : untyped(fromFolders.get(field.name())));
            }
            return fitted;
        });
    }

    /** For the codec to read as its column's type. */
    static JsonNode untyped(@Nullable String text) {
        return text == null ? NullNode.getInstance() : Untyped.of(text);
    }

    private CsvRows csv(Columns columns) throws IOException {
        Set<String> fromFolders = folderColumns(columns).keySet();
        List<String> keys = columns.keys().stream()
                .filter(key -> !fromFolders.contains(key))
                .toList();
        return new CsvRows(
                name, text(), new Columns(keys, columns.row(), columns.needSchema(), columns.fit()), options);
    }

    private TextStream text() throws IOException {
        return pipe == null ? TextStream.of(path) : pipe;
    }
}
