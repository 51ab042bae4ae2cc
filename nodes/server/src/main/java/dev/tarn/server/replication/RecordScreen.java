package dev.tarn.server.replication;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.tarn.log.StreamMarks;
import dev.tarn.proto.CarriedId;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Formats;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.MarkTable;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.rules.FeedRules;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Origin;
import dev.tarn.records.StreamRecords;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * Tells a stream log's sound records from those to skip. The verdict is the same on every replica, whenever it is
 * reached: a writer can know a schema's fingerprint only once that schema is in the control log.
 */
public final class RecordScreen {
    private final Dataset dataset;
    private final DatasetCodec codec;
    private final KeyPlacement placement;
    private final int partition;

    public RecordScreen(Dataset dataset, int partition) {
        this.dataset = dataset;
        this.partition = partition;
        placement = KeyPlacement.of(dataset.getSpec());
        codec = DatasetCodec.of(dataset);
    }

    Dataset dataset() {
        return dataset;
    }

    int partition() {
        return partition;
    }

    /** What is left of a record that is skipped. Its feed's later writes would never count if its mark didn't move. */
    static StreamRecord skipped(byte[] bytes) {
        return StreamRecord.newBuilder()
                .addAllMarks(parsedOrEmpty(bytes).getMarksList())
                .build();
    }

    static StreamRecord parsedOrEmpty(byte[] bytes) {
        try {
            StreamRecord record = parse(bytes);
            MarkTable.validate(record);
            return record;
        } catch (TarnException malformed) {
            return StreamRecord.getDefaultInstance();
        }
    }

    /**
     * Throws a TarnException for a record to skip, and is empty if the verdict must wait for the control state.
     *
     * @param schemasCurrent whether the dataset has every schema that existed when the record was saved
     */
    Optional<StreamRecord> check(byte[] bytes, boolean schemasCurrent) {
        return check(bytes, null, schemasCurrent);
    }

    /** @param unpackedPut what the record's put unpacks to, if the caller knows that */
    Optional<StreamRecord> check(byte[] bytes, byte @Nullable [] unpackedPut, boolean schemasCurrent) {
        StreamRecord record = parse(bytes);
        // A new format is announced in the control log first, which stops an older release's state for good.
        if (Formats.newer(record.getFormat(), StreamRecords.FORMAT) && !schemasCurrent) {
            return Optional.empty();
        }
        require(record.getFormat() == StreamRecords.formatOf(record), "is in a format that the cluster doesn't use");
        require(record.getChangeCase() != StreamRecord.ChangeCase.CHANGE_NOT_SET, "has no change");
        require(StreamMarks.isTrueStep(record, bytes) || record.getSkippedMs() == 0, "is no log node's step");
        require(!record.getSteady(), "is of another kind of log");
        MarkTable.validate(record);
        for (int i = 0; i < record.getMarksCount() && !schemasCurrent; i++) {
            if (FeedRules.precedesRestore(dataset, record.getMarks(i))) {
                return Optional.empty();
            }
        }
        require(
                record.hasHeartbeat() || record.getLostMarksCount() + record.getCarriedIdsCount() == 0,
                "carries what only a heartbeat may");
        if (record.hasHeartbeat()) {
            for (CarriedId carried : record.getCarriedIdsList()) {
                Limits.checkKeyLength(carried.getKey().size());
                Limits.check("A carried id's size in bytes", carried.getId().size(), 2L * Limits.WRITE_ID_BYTES);
                require(placement.partition(carried.getKey().toByteArray()) == partition, "is misplaced");
            }
            // What follows an accepted loss must be read under the version that came with it.
            boolean unheard = record.getLossesAccepted() > dataset.getLossesAccepted() && !schemasCurrent;
            return unheard ? Optional.empty() : Optional.of(record);
        }
        if (record.hasErased()) {
            require(StreamMarks.isErasing(ByteBuffer.wrap(bytes)), "is no controller's erasure");
            return Optional.of(record);
        }
        byte[] key = record.getKey().toByteArray();
        require(placement.partition(key) == partition, "is misplaced");
        OptionalInt named = StreamRecords.schemaId(record, codec);
        if (named.isPresent()) {
            int schema = named.getAsInt();
            if (schema > dataset.getSchemasCount() && !schemasCurrent) {
                return Optional.empty();
            }
            require(
                    schema >= 1
                            && schema <= dataset.getSchemasCount()
                            && codec.schemas().fingerprint(schema) == record.getSchemaFingerprint(),
                    "names a schema that the dataset doesn't have");
        }
        StreamRecords.validate(record, codec, Origin.SAVED, unpackedPut);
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
