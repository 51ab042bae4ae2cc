package dev.tarn.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.DatasetCodec;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecord;

/** A row of input. For a dataset of bytes, its columns are {@code key} and {@code value}. */
public sealed interface Row {
    String KEY = "key";
    String VALUE = "value";

    byte[] key(DatasetCodec codec);

    byte[] value(DatasetCodec codec);

    /** From Parquet or Avro. */
    record Avro(GenericRecord fields) implements Row {
        @Override
        public byte[] key(DatasetCodec codec) {
            return codec.isBytes()
                    ? codec.keys().fromJava(opaque().get(KEY))
                    : codec.keys().fromRow(fields);
        }

        @Override
        public byte[] value(DatasetCodec codec) {
            if (!codec.isBytes()) {
                return codec.values().fromRecord(fields);
            }
            return switch (opaque().get(VALUE)) {
                case ByteBuffer buffer -> {
                    byte[] bytes = new byte[buffer.remaining()];
                    buffer.get(buffer.position(), bytes);
                    yield bytes;
                }
                case CharSequence text -> text.toString().getBytes(UTF_8);
                case null, default -> throw new TarnException(ErrorCode.INVALID, "the value must be bytes or text");
            };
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

        private JsonNode opaque() {
            checkKeyAndValue(ImmutableList.copyOf(fields.fieldNames()));
            return fields;
        }
    }

    private static void checkKeyAndValue(List<String> columns) {
        if (columns.size() != 2 || !columns.contains(KEY) || !columns.contains(VALUE)) {
            throw new TarnException(
                    ErrorCode.INVALID, "a dataset of bytes takes the columns key and value, not " + columns);
        }
    }
}
