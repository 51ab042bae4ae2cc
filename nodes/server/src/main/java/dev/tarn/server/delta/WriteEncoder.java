package dev.tarn.server.delta;

import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Delta;
import dev.tarn.proto.FieldChange;
import dev.tarn.proto.FieldTotal;
import dev.tarn.proto.FieldUpdates;
import dev.tarn.proto.FieldValue;
import dev.tarn.proto.Repeat;
import dev.tarn.proto.Restored;
import dev.tarn.proto.StoredWrite;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.FieldPart;
import dev.tarn.records.StreamRecords;
import dev.tarn.store.stream.LogClock;
import dev.tarn.store.stream.StoredWrites;
import dev.tarn.store.stream.StreamChunkBuilder;
import dev.tarn.store.stream.StreamEntry.Kind;
import java.nio.ByteBuffer;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Turns sound records of the stream log into entries of about their own size. What an entry does depends on its record and
 * the log's clock alone. All that needs a schema is done here, so that a follower never waits for one.
 */
public final class WriteEncoder {
    private final DatasetCodec codec;
    private final long ttlMs;
    private final String orderBy;

    public WriteEncoder(Dataset dataset) {
        codec = DatasetCodec.of(dataset);
        ttlMs = dataset.getSpec().getTtlMs();
        orderBy = dataset.getSpec().getOrderBy();
    }

    /**
     * Adds the entry for a record, which the clock has just seen.
     *
     * @param run see {@link StoredWrites#add}
     * @param repeat null unless its id came shortly before
     */
    public void add(
            StreamChunkBuilder chunk,
            StreamRecord record,
            long offset,
            LogClock clock,
            long run,
            @Nullable Repeat repeat) {
        long expiresAtMs = LongMath.saturatedAdd(clock.latestMs(), ttlMs);
        ByteString key = record.getKey();
        boolean ordered = !orderBy.isEmpty();
        if (record.hasRestored()) {
            if (repeat == null) {
                chunk.add(
                        key,
                        offset,
                        Kind.UPDATE,
                        restoring(record.getRestored(), offset).toByteString());
            }
        } else if (ordered
                || repeat != null
                || !record.getLabelBytes().isEmpty()
                || !(record.hasPut() || record.hasDelete())) {
            StoredWrite.Builder write = StoredWrite.newBuilder()
                    .setMerges(record.hasAdd() || record.hasAppend())
                    .setIfPresent(record.getIfPresent())
                    .setLabel(record.getLabel())
                    .setTiesSchemaId(record.getTiesSchemaId());
            Delta.Builder delta = delta(record).setOffset(offset);
            if (ordered) {
                // A write without one is applied, and leaves the row's as it is.
                StreamRecords.order(record, orderBy, codec).ifPresent(delta::setOrder);
            }
            if (record.hasDeletesUpTo()) {
                write.setDeletesUpTo(record.getDeletesUpTo());
            }
            if (record.hasEventMs()) {
                write.setEventMs(record.getEventMs());
            }
            if (ttlMs > 0) {
                delta.setExpiresAtMs(expiresAtMs);
                StoredWrites.setClock(write, clock.expiry());
            }
            if (repeat == null) {
                StoredWrites.add(chunk, key, write.setDelta(delta).build(), ordered, run);
            } else {
                StoredWrites.addRepeat(chunk, key, write.setDelta(delta), repeat);
            }
        } else if (record.hasDelete()) {
            chunk.add(key, offset, Kind.DELETE, ByteString.EMPTY);
        } else if (ttlMs > 0) {
            chunk.add(key, offset, Kind.EXPIRING_PUT, StoredWrites.numbered(expiresAtMs, row(record)));
        } else {
            chunk.add(key, offset, Kind.PUT, row(record));
        }
    }

    /** Whether it would leave another row if compaction dropped the set that started the record before it. */
    public boolean needsEarlierSets(StreamRecord record) {
        return record.getIfPresent() && !codec.updates().setsDefaults(record.getSet());
    }

    /** In its stream form. */
    private static ByteString row(StreamRecord put) {
        return put.getPacked() ? put.getPut() : PackedValues.escape(put.getPut());
    }

    private Delta.Builder delta(StreamRecord record) {
        return switch (record.getChangeCase()) {
            case PUT -> Delta.newBuilder().setHidesBase(true).setRow(StoredWrites.inline(row(record)));
            case DELETE -> Delta.newBuilder().setHidesBase(true);
            case SET -> StoredWrites.setting(record.getSet(), name -> column(record.getSet(), name));
            case ADD -> adding(record.getAdd());
            case APPEND -> appending(record.getAppend(), record.getKeepLast());
            case RESTORED, HEARTBEAT, ERASED, CHANGE_NOT_SET -> throw new IllegalArgumentException("Not a write");
        };
    }

    /** It has no clock, so that the key can't expire between its pieces. What a schema tells isn't taken on trust. */
    public StoredWrite restoring(Restored restored, long offset) {
        Delta.Builder delta = restored.getDelta().toBuilder().setOffset(offset);
        for (FieldChange.Builder change : delta.getChangesBuilderList()) {
            if (change.getTotalsCount() > 0) {
                FieldTotal total = change.getTotals(0);
                change.setColumn(codec.updates().column(total.getSchemaId(), total.getName()));
                continue;
            }
            FieldValue value = change.hasSet() ? change.getSet() : change.getItems(0);
            change.setColumn(codec.updates().column(value.getSchemaId(), value.getName()));
            if (!change.hasSet()) {
                ByteBuffer items = value.getValue().getInline().asReadOnlyByteBuffer();
                change.getItemsBuilder(0)
                        .setCount(codec.updates().count(new FieldPart(value.getSchemaId(), value.getName(), items)));
            }
        }
        return StoredWrite.newBuilder()
                .setRestoredBy(restored.getPushId())
                .setDelta(delta)
                .build();
    }

    private Delta.Builder adding(FieldUpdates amounts) {
        Delta.Builder delta = Delta.newBuilder();
        new TreeMap<>(amounts.getFieldsMap())
                .forEach((name, bytes) -> delta.addChanges(FieldChange.newBuilder()
                        .setColumn(column(amounts, name))
                        .addTotals(codec.updates()
                                .total(new FieldPart(amounts.getSchemaId(), name, bytes.asReadOnlyByteBuffer())))));
        return delta;
    }

    private Delta.Builder appending(FieldUpdates lists, int keepLast) {
        Delta.Builder delta = Delta.newBuilder();
        int schemaId = lists.getSchemaId();
        new TreeMap<>(lists.getFieldsMap())
                .forEach((name, items) -> delta.addChanges(FieldChange.newBuilder()
                        .setColumn(column(lists, name))
                        .setKeep(keepLast)
                        .addItems(FieldValue.newBuilder()
                                .setSchemaId(schemaId)
                                .setName(name)
                                .setValue(StoredWrites.inline(items))
                                .setCount(codec.updates()
                                        .count(new FieldPart(schemaId, name, items.asReadOnlyByteBuffer()))))));
        return delta;
    }

    private String column(FieldUpdates fields, String name) {
        return codec.updates().column(fields.getSchemaId(), name);
    }
}
