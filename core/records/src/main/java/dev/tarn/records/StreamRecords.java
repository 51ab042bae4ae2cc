package dev.tarn.records;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Delta;
import dev.tarn.proto.ExpiryLimit;
import dev.tarn.proto.FieldUpdates;
import dev.tarn.proto.Restored;
import dev.tarn.proto.StreamRecord;
import dev.tarn.proto.StreamRecordOrBuilder;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.batch.PackedValues;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** What makes a record of the stream log sound. A writer refuses all that a replica would skip. */
public final class StreamRecords {
    /** The newest. */
    public static final int FORMAT = 5;

    /** Changes no key. */
    public static final StreamRecord HEARTBEAT =
            StreamRecord.newBuilder().setFormat(1).setHeartbeat(true).build();

    private StreamRecords() {}

    /** The lowest that can say what the record does, which is the one that it must state. */
    public static int formatOf(StreamRecordOrBuilder record) {
        if (record.getLostMarksCount() > 0 || record.getCarriedIdsCount() > 0) {
            return 5;
        }
        if (record.hasDeletesUpTo() || !record.getLabelBytes().isEmpty()) {
            return 4;
        }
        if (record.getMarksCount() > 0 || record.hasNotedMarks() || record.getIdScope() != 0) {
            return 4;
        }
        if (record.getSkippedMs() != 0 || record.hasErased()) {
            return 4;
        }
        if (record.getIfPresent() || record.hasRestored() || record.getTiesSchemaId() != 0) {
            return 3;
        }
        boolean merges = record.hasAdd() || record.hasAppend() || record.hasEventMs() || record.hasOrder();
        return merges || record.getPacked() || !record.getIdBytes().isEmpty() ? 2 : 1;
    }

    /** The highest schema that a write names, if any. */
    public static OptionalInt schemaId(StreamRecord record, DatasetCodec codec) {
        if (codec.isBytes() || record.hasDelete()) {
            return OptionalInt.empty();
        }
        if (record.hasRestored()) {
            return RestoredDeltas.highestSchemaId(record.getRestored().getDelta(), codec);
        }
        if (record.getTiesSchemaId() != 0) {
            return OptionalInt.of(record.getTiesSchemaId());
        }
        int headAt = record.getPacked()
                ? Math.min(PackedValues.HEAD_AT, record.getPut().size())
                : 0;
        return OptionalInt.of(
                record.hasPut()
                        ? ValueCodec.schemaId(record.getPut().substring(headAt).asReadOnlyByteBuffer())
                        : fields(record).getSchemaId());
    }

    /** A sound write, which if it is a put settles its ties as the newest schema says, whichever it is encoded under. */
    public static StreamRecord withNewestTies(StreamRecord record, DatasetCodec codec) {
        if (!record.hasPut() || !codec.isOrdered() || !codec.orderColumn().hasOutdatedTies(row(record))) {
            return record;
        }
        StreamRecord.Builder marked =
                record.toBuilder().setTiesSchemaId(codec.schemas().currentId());
        return marked.setFormat(formatOf(marked)).build();
    }

    /** The record for a piece of what a backup has of a key. Throws if replicas would skip it. */
    public static StreamRecord restoring(ByteString key, Delta piece, long pushId, Dataset dataset) {
        StreamRecord.Builder record = StreamRecord.newBuilder()
                .setKey(key)
                .setRestored(Restored.newBuilder().setPushId(pushId).setDelta(piece))
                .setExpiry(ExpiryLimit.getDefaultInstance());
        DatasetCodec codec = DatasetCodec.of(dataset);
        validate(record.build(), codec, Origin.SAVED);
        schemaId(record.build(), codec)
                .ifPresent(id -> record.setSchemaFingerprint(codec.schemas().fingerprint(id)));
        return record.setFormat(formatOf(record)).build();
    }

    /** A write for the row and for each change of what a backup has of a key. */
    public static List<StreamRecord> asWrites(Delta delta) {
        return RestoredDeltas.asWrites(delta);
    }

    /** A put's value. Throws if it is packed wrongly. */
    public static ByteBuffer row(StreamRecord record) {
        if (!record.getPacked()) {
            return record.getPut().asReadOnlyByteBuffer();
        }
        byte[] packed = record.getPut().toByteArray();
        if (!PackedValues.isPacked(packed, 0, packed.length)) {
            throw new Misfit("A write says that it is a packed put, and is not");
        }
        Limits.check("A value's size in bytes", PackedValues.unpackedBytes(packed), Limits.VALUE_BYTES);
        return ByteBuffer.wrap(PackedValues.unpack(packed));
    }

    public static int valueBytes(StreamRecord record) {
        return record.getPut().size() + fields(record).getSerializedSize();
    }

    /** Throws unless a write is within the limits, and fits the schema that it names. */
    public static void validate(StreamRecord record, DatasetCodec codec, Origin origin) {
        validate(record, codec, origin, null);
    }

    /** The same, for a caller that may already know what the record's put unpacks to. */
    public static void validate(StreamRecord record, DatasetCodec codec, Origin origin, byte @Nullable [] unpackedPut) {
        Limits.checkKeyLength(record.getKey().size());
        Limits.check("A write id's size in bytes", record.getIdBytes().size(), Limits.WRITE_ID_BYTES);
        Limits.check("A label's size in bytes", record.getLabelBytes().size(), Limits.LABEL_BYTES);
        Limits.check("A value's size in bytes", record.getPut().size(), Limits.VALUE_BYTES);
        if (!record.getLabelBytes().isEmpty() && codec.isOrdered() && !record.hasAdd() && !record.hasAppend()) {
            // A push takes over the served version's ordered deletes, which is right only if all versions order the
            // same writes.
            throw new Misfit(
                    "In a dataset with --order-by, a put, set or delete can't have a label. Leave the label out, or use a dataset without an order column");
        }
        if (record.hasEventMs() && !record.hasAdd() && !record.hasAppend()) {
            throw new Misfit("Only an add or an append has an event time");
        }
        if ((record.hasOrder() || record.hasDeletesUpTo()) && !record.hasDelete()) {
            throw new Misfit("Only a delete has its order apart from its fields");
        }
        if (record.getIfPresent() && !record.hasSet()) {
            throw new Misfit("Only a set can depend on its key's presence");
        }
        ByteBuffer row = unpackedPut != null && record.getPacked() ? ByteBuffer.wrap(unpackedPut) : row(record);
        Limits.check("A value's size in bytes", row.remaining(), Limits.VALUE_BYTES);
        if (record.getTiesSchemaId() != 0) {
            if (!record.hasPut() || !codec.isOrdered() || record.getTiesSchemaId() <= ValueCodec.schemaId(row)) {
                throw new Misfit("Only an ordered put can settle its ties by a later schema");
            }
            codec.schemas().value(record.getTiesSchemaId());
        }
        switch (record.getChangeCase()) {
            case PUT -> codec.values().validate(row, origin);
            case SET -> codec.updates().validate(record.getSet(), origin);
            case ADD -> codec.updates().validateAmounts(record.getAdd());
            case APPEND -> {
                if (record.getKeepLast() < 1) {
                    throw new Misfit("An append must keep at least one item, not " + record.getKeepLast());
                }
                Limits.check("The number of items that an append keeps", record.getKeepLast(), Limits.KEEP_LAST);
                codec.updates().validateItems(record.getAppend());
            }
            case RESTORED -> RestoredDeltas.validate(record.getRestored().getDelta(), codec);
            case DELETE -> {
                if (origin == Origin.NEW) {
                    codec.requireKeyTypes();
                }
            }
            case HEARTBEAT, ERASED, CHANGE_NOT_SET -> {}
        }
    }

    /** Where a sound put, set or delete ranks by an order column, if it says. */
    public static OptionalLong order(StreamRecord record, String column, DatasetCodec codec) {
        FieldUpdates set = record.getSet();
        if (set.containsFields(column)) {
            return codec.orderColumn(column)
                    .ofField(set.getSchemaId(), set.getFieldsOrThrow(column).asReadOnlyByteBuffer());
        }
        if (record.hasPut()) {
            return codec.orderColumn(column).ofValue(row(record));
        }
        return record.hasOrder() ? OptionalLong.of(record.getOrder()) : OptionalLong.empty();
    }

    /** What tells a repeat of a write that has an id. Ids match only within one label and scope, and no text has the bytes between them. */
    public static ByteString identity(StreamRecord record) {
        ByteString id = record.getLabelBytes().isEmpty()
                ? record.getIdBytes()
                : record.getIdBytes().concat(ByteString.fromHex("ff")).concat(record.getLabelBytes());
        return record.getIdScope() == 0
                ? id
                : id.concat(ByteString.fromHex("fe"))
                        .concat(ByteString.copyFrom(Longs.toByteArray(record.getIdScope())));
    }

    /** Those of a set, an add or an append, else none. */
    public static FieldUpdates fields(StreamRecord record) {
        return record.hasAdd() ? record.getAdd() : record.hasAppend() ? record.getAppend() : record.getSet();
    }
}
