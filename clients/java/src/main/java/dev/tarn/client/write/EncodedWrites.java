package dev.tarn.client.write;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.tarn.client.Write;
import dev.tarn.proto.AppendWindow;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.ExpiryLimit;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Origin;
import dev.tarn.records.StreamRecords;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A batch of writes as log records. Making one checks them all. It lets go of each record as that is sent, since the collector
 * copies whatever lives until a save. See journal/writer-garbage.md.
 */
final class EncodedWrites {
    /** So that tiny writes, which cost nearly as much as small ones, can't queue in millions. */
    static final int OVERHEAD_BYTES = 128;

    private static final byte[] TAKEN = {};

    final Dataset dataset;

    final int[] partitions;

    private final byte[][] records;
    private final long[] keyHashes;
    /** Empty for joined writes. */
    private final ByteString[] keys;

    /** Null unless some write has one. */
    private @Nullable AppendWindow @Nullable [] windows;

    /** Writes that wait stay in memory as they came, so they count at that size. */
    private final int[] plainBytes;

    private final boolean hasIds;
    private int format = 1;
    private int newestSchemaId;
    private boolean ofFeeds = true;
    private @Nullable Long earliestEventMs;

    EncodedWrites(Dataset dataset, List<Write> writes, UnaryOperator<StreamRecord> packer) {
        Limits.check("The number of writes in a request", writes.size(), Limits.KEYS_PER_REQUEST);
        this.dataset = dataset;
        keyHashes = new long[writes.size()];
        keys = new ByteString[writes.size()];
        DatasetCodec codec = DatasetCodec.of(dataset);
        records = new byte[writes.size()][];
        partitions = new int[writes.size()];
        plainBytes = new int[writes.size()];
        KeyPlacement placement = KeyPlacement.of(dataset.getSpec());
        long bytes = 0;
        int index = 0;
        boolean anyId = false;
        for (Write write : writes) {
            anyId |= !write.record().getIdBytes().isEmpty();
            note(index, write.record());
            byte[] key = write.record().getKey().toByteArray();
            Limits.checkKey(key);
            keyHashes[index] = KeyHash.of(key);
            partitions[index] = placement.partition(key);
            StreamRecord record = checked(write.record(), codec);
            plainBytes[index] = record.getSerializedSize();
            records[index++] = packer.apply(record).toByteArray();
            bytes += key.length + StreamRecords.valueBytes(write.record());
            Limits.check("The size in bytes of a request's writes", bytes, Limits.REQUEST_BYTES);
        }
        hasIds = anyId;
    }

    /** Joins writes that {@link #canBeJoined}, and were encoded for one state of their dataset. */
    EncodedWrites(List<EncodedWrites> singles) {
        dataset = singles.get(0).dataset;
        keyHashes = new long[singles.size()];
        keys = new ByteString[0];
        records = new byte[singles.size()][];
        partitions = new int[singles.size()];
        plainBytes = new int[singles.size()];
        boolean anyId = false;
        for (int index = 0; index < records.length; index++) {
            EncodedWrites single = singles.get(index);
            keyHashes[index] = single.keyHashes[0];
            records[index] = single.takeRecord(0);
            partitions[index] = single.partitions[0];
            plainBytes[index] = single.plainBytes[0];
            anyId |= single.hasIds;
            ofFeeds &= single.ofFeeds;
            format = Math.max(format, single.format);
        }
        hasIds = anyId;
    }

    /** An event time can have its whole batch refused. */
    boolean canBeJoined() {
        return size() == 1 && !hasWindows() && earliestEventMs == null;
    }

    @SuppressWarnings("ReferenceEquality") // Comparing the contents would cost more than another batch.
    boolean hasStateOf(EncodedWrites other) {
        return dataset == other.dataset;
    }

    boolean hasWindows() {
        return windows != null;
    }

    private void note(int index, StreamRecord record) {
        keys[index] = record.getKey();
        ofFeeds &= record.getMarksCount() > 0;
        format = Math.max(format, record.getFormat());
        if (record.hasEventMs() && (earliestEventMs == null || record.getEventMs() < earliestEventMs)) {
            earliestEventMs = record.getEventMs();
        }
        if (record.hasWindow()) {
            if (windows == null) {
                windows = new @Nullable AppendWindow[size()];
            }
            windows[index] = record.getWindow();
        }
    }

    int size() {
        return records.length;
    }

    /** Once for each write. */
    byte[] takeRecord(int index) {
        byte[] record = records[index];
        checkState(record.length > 0, "A write is sent twice");
        records[index] = TAKEN;
        return record;
    }

    @Nullable
    AppendWindow window(int index) {
        return windows == null ? null : windows[index];
    }

    /** What a write counts for in a queue. */
    long bytes(int index) {
        return (long) plainBytes[index] + OVERHEAD_BYTES;
    }

    long bytes() {
        long bytes = 0;
        for (int index = 0; index < size(); index++) {
            bytes += bytes(index);
        }
        return bytes;
    }

    /** Whether all have marks. */
    boolean areOfFeeds() {
        return ofFeeds;
    }

    /** Whether any has an id. */
    boolean hasIds() {
        return hasIds;
    }

    /** The control format before which some server might skip one. */
    int format() {
        return format;
    }

    /** The highest that any names, or 0. Joined writes don't say. */
    int newestSchemaId() {
        return newestSchemaId;
    }

    Optional<Long> earliestEventMs() {
        return Optional.ofNullable(earliestEventMs);
    }

    /** Bytes that would be corrupt in a store are merely invalid as input. */
    private StreamRecord checked(StreamRecord record, DatasetCodec codec) {
        try {
            StreamRecord sound = validated(record, codec);
            return States.limitsExpiry(dataset)
                    ? sound.toBuilder()
                            .setExpiry(ExpiryLimit.getDefaultInstance())
                            .build()
                    : sound;
        } catch (TarnException e) {
            throw e.code() == ErrorCode.CORRUPT ? new TarnException(ErrorCode.INVALID, e.getMessage(), e) : e;
        }
    }

    private StreamRecord validated(StreamRecord record, DatasetCodec codec) {
        Limits.check("A value's size in bytes", StreamRecords.valueBytes(record), Limits.VALUE_BYTES);
        if (codec.isBytes() && !record.hasPut() && !record.hasDelete()) {
            throw invalid("holds opaque bytes, which have no fields to set");
        }
        StreamRecords.validate(record, codec, Origin.NEW);
        checkOrder(record, codec);
        StreamRecord sent = StreamRecords.withNewestTies(record, codec);
        OptionalInt schemaId = StreamRecords.schemaId(sent, codec);
        newestSchemaId = Math.max(newestSchemaId, schemaId.orElse(0));
        return schemaId.isPresent() ? withFingerprint(sent, schemaId.getAsInt(), codec) : sent;
    }

    ByteString key(int index) {
        return keys[index];
    }

    /** Two keys that share one are kept in order as if they were the same. */
    long keyHash(int index) {
        return keyHashes[index];
    }

    /** Replicas apply a write that has no order, which would let an old event overwrite a new one. */
    private void checkOrder(StreamRecord record, DatasetCodec codec) {
        String column = dataset.getSpec().getOrderBy();
        if (column.isEmpty()) {
            if (record.hasOrder() || record.hasDeletesUpTo()) {
                throw invalid("has no order column, so a delete takes no time");
            }
        } else if (record.hasAdd() || record.hasAppend()) {
            if (StreamRecords.fields(record).containsFields(column)) {
                throw invalid("is ordered by " + column + ", which nothing can be added to");
            }
        } else if (!record.hasDeletesUpTo()
                && StreamRecords.order(record, column, codec).isEmpty()) {
            throw invalid("is ordered by " + column + ", so each put, set and delete needs a value there");
        }
    }

    private TarnException invalid(String what) {
        return new TarnException(
                ErrorCode.INVALID, "Dataset " + dataset.getSpec().getName() + " " + what);
    }

    private StreamRecord withFingerprint(StreamRecord record, int schemaId, DatasetCodec codec) {
        long fingerprint = codec.schemas().fingerprint(schemaId);
        return record.toBuilder().setSchemaFingerprint(fingerprint).build();
    }
}
