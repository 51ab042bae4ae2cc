package dev.tarn.records;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import dev.tarn.proto.FieldUpdates;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;

/** A row of input. For a dataset of bytes, its columns are {@code key} and {@code value}. */
public sealed interface Row {
    String KEY = "key";
    String VALUE = "value";

    byte[] key(DatasetCodec codec);

    byte[] value(DatasetCodec codec);

    /** A partial update that sets the row's own columns, and keeps the others. */
    default FieldUpdates update(DatasetCodec codec) {
        return codec.updates().fromRow(columns());
    }

    /** In their order. Each is a JSON node or a {@link Typed} cell. */
    Map<String, Object> columns();

    /** From Parquet, Avro or Spark. */
    record Avro(GenericRecord fields) implements Row {
        @Override
        public byte[] key(DatasetCodec codec) {
            return codec.isBytes()
                    ? codec.keys().fromJava(opaqueCell(KEY))
                    : codec.keys().fromRow(fields);
        }

        @Override
        public byte[] value(DatasetCodec codec) {
            if (!codec.isBytes()) {
                return codec.values().fromRecord(fields);
            }
            Object value = opaqueCell(VALUE);
            if (value instanceof CharSequence text) {
                return Scalars.utf8(text);
            }
            if (value instanceof ByteBuffer) {
                return Scalars.binary(value);
            }
            throw new Misfit("must be bytes or text, not " + Misfit.show(value)).in(VALUE);
        }

        @Override
        public Map<String, Object> columns() {
            Map<String, Object> columns = new LinkedHashMap<>();
            for (Schema.Field field : fields.getSchema().getFields()) {
                columns.put(field.name(), new Typed(field.schema(), fields.get(field.pos())));
            }
            return columns;
        }

        /** A decimal's bytes would pass for opaque ones. Parquet's unsigned 64-bit integers are such. */
        private @Nullable Object opaqueCell(String column) {
            Object cell = opaque().get(column);
            Schema type = Types.nonNull(fields.getSchema().getField(column).schema());
            if (cell == null || Kind.of(type) != Kind.DECIMAL) {
                return cell;
            }
            BigDecimal number = Scalars.toDecimal(type, Scalars.binary(cell));
            return number.scale() == 0 ? number.toBigInteger() : number;
        }

        private GenericRecord opaque() {
            checkKeyAndValue(fields.getSchema().getFields().stream()
                    .map(Schema.Field::name)
                    .toList());
            return fields;
        }
    }

    /** From JSON Lines, CSV or TSV. */
    record Json(JsonNode fields) implements Row {
        @Override
        public byte[] key(DatasetCodec codec) {
            return codec.isBytes()
                    ? codec.keys().fromJson(opaque().get(KEY))
                    : codec.keys().fromJsonRow(fields);
        }

        @Override
        public byte[] value(DatasetCodec codec) {
            return codec.isBytes()
                    ? codec.values().fromJson(opaque().get(VALUE))
                    : codec.values().fromJsonRow(fields);
        }

        @Override
        public Map<String, Object> columns() {
            Map<String, Object> columns = new LinkedHashMap<>();
            ValueCodec.fieldNames(fields).forEach(name -> columns.put(name, fields.get(name)));
            return columns;
        }

        private JsonNode opaque() {
            checkKeyAndValue(ImmutableList.copyOf(fields.fieldNames()));
            return fields;
        }
    }

    private static void checkKeyAndValue(List<String> columns) {
        if (columns.size() != 2 || !columns.contains(KEY) || !columns.contains(VALUE)) {
            throw new Misfit("A dataset of bytes takes the columns key and value, not " + columns);
        }
    }
}
