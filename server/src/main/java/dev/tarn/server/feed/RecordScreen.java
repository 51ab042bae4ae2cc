package dev.tarn.server.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Formats;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.ValueCodec;
import java.io.IOException;
import java.util.Optional;

/**
 * Tells a stream log's sound records from those to skip. The verdict is the same on every replica, whenever it is
 * reached: a writer can know a schema's fingerprint only once that schema is in the control log.
 */
final class RecordScreen {
    private static final int FORMAT = 1;
    static final StreamRecord HEARTBEAT =
            StreamRecord.newBuilder().setFormat(FORMAT).setHeartbeat(true).build();

    private final Dataset dataset;
    private final DatasetCodec codec;
    private final int partition;
    private final long[] fingerprints;

    RecordScreen(Dataset dataset, int partition) {
        this.dataset = dataset;
        this.partition = partition;
        codec = DatasetCodec.of(dataset);
        fingerprints = dataset.getSchemasList().stream()
                .mapToLong(schema -> KeyHash.of(schema.getBytes(UTF_8)))
                .toArray();
    }

    boolean takesUpdates() {
        return !codec.isBytes();
    }

    Dataset dataset() {
        return dataset;
    }

    /**
     * Throws a TarnException for a record to skip, and is empty if the verdict must wait for the control state.
     *
     * @param schemasCurrent whether the dataset has every schema that existed when the record was saved
     */
    Optional<StreamRecord> check(byte[] bytes, boolean schemasCurrent) {
        StreamRecord record = parse(bytes);
        // A new format is announced in the control log first, which stops an older release's state for good.
        if (Formats.newer(record.getFormat(), FORMAT) && !schemasCurrent) {
            return Optional.empty();
        }
        require(record.getFormat() == FORMAT, "is in a format that the cluster doesn't use");
        require(record.getChangeCase() != StreamRecord.ChangeCase.CHANGE_NOT_SET, "has no change");
        if (record.hasHeartbeat()) {
            return Optional.of(record);
        }
        byte[] key = record.getKey().toByteArray();
        Limits.checkKey(key);
        Limits.check("A value's size in bytes", record.getPut().size(), Limits.VALUE_BYTES);
        require(KeyHash.partition(KeyHash.of(key), dataset.getSpec().getPartitions()) == partition, "is misplaced");
        if (record.hasDelete() || (record.hasPut() && codec.isBytes())) {
            return Optional.of(record);
        }
        require(!codec.isBytes(), "sets fields in a dataset of bytes");
        int schema = record.hasPut()
                ? ValueCodec.schemaId(record.getPut().asReadOnlyByteBuffer())
                : record.getSet().getSchemaId();
        if (schema > fingerprints.length && !schemasCurrent) {
            return Optional.empty();
        }
        require(
                schema >= 1
                        && schema <= fingerprints.length
                        && fingerprints[schema - 1] == record.getSchemaFingerprint(),
                "names a schema that the dataset doesn't have");
        if (record.hasPut()) {
            codec.values().validate(record.getPut().asReadOnlyByteBuffer());
        } else {
            codec.updates().validate(record.getSet());
        }
        return Optional.of(record);
    }

    /** The record's key and value stay in the array. */
    private static StreamRecord parse(byte[] bytes) {
        CodedInputStream in = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
        in.enableAliasing(true);
        try {
            StreamRecord record = StreamRecord.parseFrom(in);
            in.checkLastTagWas(0);
            return record;
        } catch (IOException e) {
            throw new TarnException(ErrorCode.INVALID, "The record is malformed", e);
        }
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new TarnException(ErrorCode.INVALID, "The record " + otherwise);
        }
    }
}
