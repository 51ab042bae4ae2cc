package dev.tarn.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.proto.ChangePage;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.KeyPrint;
import dev.tarn.protocol.ErasedKeys;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.ValueCodec;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;

/** What a key reads as after a change. Each call for its key or its value decodes that anew. */
public final class ChangedRow {
    private final Dataset dataset;
    private final ChangePage.Row row;
    private final String id;

    ChangedRow(Dataset dataset, ChangePage.Row row) {
        this.dataset = dataset;
        this.row = row;
        KeyPrint print = row.hasErased()
                ? row.getErased()
                : ErasedKeys.print(
                        KeyPlacement.of(dataset.getSpec()), row.getKey().toByteArray());
        id = HexFormat.of().toHexDigits(print.getScreen()) + HexFormat.of().toHexDigits(print.getDigest());
    }

    /** The same for every change of one key: 32 hexadecimal digits of its hashes. */
    public String id() {
        return id;
    }

    /** Whether the key is absent now. */
    public boolean isGone() {
        return !row.hasValue() && !row.getTooLarge();
    }

    /** Whether the row has outgrown any read. Asking for its value then throws TOO_LARGE, as a get does. */
    public boolean isTooLarge() {
        return row.getTooLarge();
    }

    /** As a {@link RawDataset} takes it; null if the key was erased. */
    public byte @Nullable [] keyBytes() {
        return row.hasErased() ? null : row.getKey().toByteArray();
    }

    /** As a {@link RawDataset} gives it; null if the row is gone. */
    public byte @Nullable [] valueBytes() {
        if (row.getTooLarge()) {
            throw new TarnException(
                    ErrorCode.TOO_LARGE, "The row is too large to be read whole. Get some of its fields");
        }
        return row.hasValue() ? PackedValues.unpack(row.getValue().toByteArray()) : null;
    }

    /** The key column's value, or an array of them for a composite key; null if the key was erased. */
    public @Nullable JsonNode key() {
        byte[] key = keyBytes();
        return key == null ? null : DatasetCodec.of(dataset).keys().toJson(key);
    }

    /** For a dataset of records: the row without its key columns, or null if it is gone. */
    public @Nullable GenericRecord record() {
        byte[] value = valueBytes();
        return value == null ? null : codecOf(value).toRecord(value);
    }

    /** For the row's {@link #valueBytes}. */
    @Internal
    public ValueCodec codecOf(byte[] value) {
        DatasetCodec codec = DatasetCodec.of(dataset);
        return codec.showing(codec.isBytes() ? 0 : ValueCodec.schemaId(ByteBuffer.wrap(value)))
                .values();
    }
}
