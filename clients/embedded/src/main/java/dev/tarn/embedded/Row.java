package dev.tarn.embedded;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.ValueCodec;
import java.nio.ByteBuffer;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;

/** A key and what it reads as. For a row that has outgrown any read, asking for the value throws TOO_LARGE, as a get does. */
public final class Row {
    private final DatasetCodec codec;
    private final byte[] key;
    private final byte @Nullable [] value;
    private final boolean tooLarge;

    static Row tooLarge(Dataset dataset, byte[] key) {
        return new Row(dataset, key, null, true);
    }

    Row(Dataset dataset, byte[] key, byte @Nullable [] value) {
        this(dataset, key, value, false);
    }

    private Row(Dataset dataset, byte[] key, byte @Nullable [] value, boolean tooLarge) {
        this.tooLarge = tooLarge;
        this.key = key;
        this.value = value;
        DatasetCodec known = DatasetCodec.of(dataset);
        int schemaId = value == null || known.isBytes() ? 0 : ValueCodec.schemaId(ByteBuffer.wrap(value));
        codec = known.showing(schemaId);
        if (schemaId > dataset.getSchemasCount()) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "A row has a schema that this process doesn't know yet");
        }
    }

    /** As a {@code RawDataset} takes it. */
    public byte[] keyBytes() {
        return key;
    }

    /** As a {@code RawDataset} gives it; null if the key is absent. */
    public byte @Nullable [] valueBytes() {
        if (tooLarge) {
            throw new TarnException(
                    ErrorCode.TOO_LARGE, "The row is too large to be read whole. Select some of its fields");
        }
        return value;
    }

    /** For a dataset of records: the key column's value, or an array of them for a composite key. */
    public JsonNode key() {
        return codec.keys().toJson(key);
    }

    /** For a dataset of records: the row without its key columns, or null if the key is absent. */
    public @Nullable GenericRecord record() {
        byte[] bytes = valueBytes();
        return bytes == null ? null : codec.values().reader().toRecord(bytes);
    }
}
