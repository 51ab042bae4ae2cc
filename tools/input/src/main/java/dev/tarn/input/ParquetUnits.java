package dev.tarn.input;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.SchemaNode.PrimitiveNode;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.Json;
import java.nio.ByteBuffer;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Type;
import org.jspecify.annotations.Nullable;

/**
 * The units of a Parquet file's durations. Parquet stores those as bare integers, and only the writer's own schema in
 * the file's metadata tells what they count. That schema has the same leaves as the file, in the same order.
 */
final class ParquetUnits {
    private static final String ARROW_SCHEMA = "ARROW:schema";
    private static final String SPARK_SCHEMA = "org.apache.spark.sql.parquet.row.metadata";
    private static final String PANDAS_SCHEMA = "pandas";
    private static final int ARROW_CONTINUATION = -1;

    private final List<@Nullable ChronoUnit> leaves = new ArrayList<>();
    private final int columns;

    private ParquetUnits(int columns) {
        this.columns = columns;
    }

    static ParquetUnits of(ParquetFileReader file) {
        Map<String, String> metadata = file.getFileMetaData().keyValueMetadata();
        ParquetUnits units = new ParquetUnits(file.getFileSchema().getColumnCount());
        String arrow = metadata.get(ARROW_SCHEMA);
        String spark = metadata.get(SPARK_SCHEMA);
        if (arrow != null) {
            units.addArrow(ByteBuffer.wrap(Base64.getDecoder().decode(arrow)));
        } else if (spark != null && spark.contains("\"interval ")) {
            units.addSpark(Json.parse(spark));
        } else if (metadata.containsKey(PANDAS_SCHEMA)) {
            JsonNode pandas = Json.parse(metadata.get(PANDAS_SCHEMA));
            for (ColumnSchema column : file.getFileSchema().getColumns()) {
                refuseMisscaledTimes(pandas, column);
                units.leaves.add(pandasUnit(pandas, column));
            }
        }
        if (units.leaves.size() != units.columns && units.leaves.stream().anyMatch(unit -> unit != null)) {
            throw new TarnException(
                    ErrorCode.INVALID, "it has durations, but the schema that gives their unit is of other columns");
        }
        return units;
    }

    /** Null unless the column holds durations. */
    @Nullable
    ChronoUnit of(PrimitiveNode leaf) {
        return leaf.columnIndex() < leaves.size() ? leaves.get(leaf.columnIndex()) : null;
    }

    private void addArrow(ByteBuffer framed) {
        // The message's length comes first, in newer writers after a marker.
        if (framed.getInt() == ARROW_CONTINUATION) {
            framed.getInt();
        }
        Schema schema = (Schema) Message.getRootAsMessage(framed.slice()).header(new Schema());
        for (int i = 0; i < schema.fieldsLength() && leaves.size() <= columns; i++) {
            addArrow(schema.fields(i), 0);
        }
    }

    private void addArrow(Field field, int depth) {
        for (int i = 0; i < field.customMetadataLength(); i++) {
            if ("pandas.period".equals(field.customMetadata(i).value())) {
                throw new TarnException(
                        ErrorCode.INVALID,
                        "the column " + field.name() + " holds pandas periods, which are stored as bare counts."
                                + " Convert it with to_timestamp()");
            }
        }
        if (field.childrenLength() == 0 || depth > 2 * Limits.NESTING_DEPTH) {
            leaves.add(field.typeType() == Type.Duration ? unit((Duration) field.type(new Duration())) : null);
            return;
        }
        // A damaged schema may have cycles.
        for (int i = 0; i < field.childrenLength() && leaves.size() <= columns; i++) {
            addArrow(field.children(i), depth + 1);
        }
    }

    private static ChronoUnit unit(Duration type) {
        return switch (type.unit()) {
            case TimeUnit.SECOND -> ChronoUnit.SECONDS;
            case TimeUnit.MILLISECOND -> ChronoUnit.MILLIS;
            case TimeUnit.MICROSECOND -> ChronoUnit.MICROS;
            default -> ChronoUnit.NANOS;
        };
    }

    private void addSpark(JsonNode type) {
        switch (type.path("type").asText()) {
            case "struct" -> type.path("fields").forEach(field -> addSpark(field.path("type")));
            case "array" -> addSpark(type.path("elementType"));
            case "map" -> List.of("keyType", "valueType").forEach(part -> addSpark(type.path(part)));
            case "udt" -> addSpark(type.path("sqlType"));
            default -> leaves.add(sparkUnit(type.asText()));
        }
    }

    /**
     * fastparquet divides seconds where it should multiply them, and takes any unit for nanoseconds in INT96. Such times
     * land in 1970. A category doesn't say which unit it had.
     */
    private static void refuseMisscaledTimes(JsonNode pandas, ColumnSchema column) {
        boolean int96 = column.type() == PhysicalType.INT96;
        boolean millis = column.logicalType() instanceof LogicalType.TimestampType time
                && time.unit() == LogicalType.TimeUnit.MILLIS;
        if (!isFastparquet(pandas) || !(int96 || millis)) {
            return;
        }
        for (JsonNode described : pandas.path("columns")) {
            if (described.path("field_name").asText().equals(column.name())
                    && !described.path("numpy_type").asText().startsWith(int96 ? "datetime64[ns" : "datetime64[ms")) {
                throw new TarnException(
                        ErrorCode.INVALID,
                        "the column " + column.name() + " has times that fastparquet can store in the wrong unit: in"
                                + " seconds, as INT96 or as a category. Make it a plain column of datetime64[ns], or"
                                + " write the file with PyArrow");
            }
        }
    }

    private static boolean isFastparquet(JsonNode pandas) {
        return pandas.path("creator").path("library").asText().equals("fastparquet");
    }

    /** fastparquet marks durations as times of day in microseconds, and scales only those in nanoseconds to that. */
    private static @Nullable ChronoUnit pandasUnit(JsonNode pandas, ColumnSchema column) {
        for (JsonNode described : pandas.path("columns")) {
            String type = described.path("numpy_type").asText();
            if (!described.path("field_name").asText().equals(column.name())
                    || !(column.logicalType() instanceof LogicalType.TimeType)) {
                continue;
            }
            if (described.path("pandas_type").asText().equals("categorical") && isFastparquet(pandas)) {
                throw new TarnException(
                        ErrorCode.INVALID,
                        "the column " + column.name() + " holds durations as a category or a level of a MultiIndex,"
                                + " whose unit fastparquet doesn't record. Make it a plain column of timedelta64[us]");
            }
            if (type.startsWith("timedelta64")) {
                if (type.endsWith("[ms]") || type.endsWith("[s]")) {
                    throw new TarnException(
                            ErrorCode.INVALID,
                            "the column " + column.name() + " was " + type
                                    + ", which fastparquet stores in the wrong unit."
                                    + " Convert it to timedelta64[us]");
                }
                return ChronoUnit.MICROS;
            }
        }
        return null;
    }

    private static @Nullable ChronoUnit sparkUnit(String type) {
        if (!type.startsWith("interval ")) {
            return null;
        }
        return type.contains("year") || type.contains("month") ? ChronoUnit.MONTHS : ChronoUnit.MICROS;
    }
}
