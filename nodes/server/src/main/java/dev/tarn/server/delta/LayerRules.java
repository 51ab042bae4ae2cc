package dev.tarn.server.delta;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import dev.tarn.proto.Delta;
import dev.tarn.proto.FieldValue;
import dev.tarn.proto.Part;
import dev.tarn.proto.StoredWrite;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.ValueCodec;
import dev.tarn.server.rows.Layers.Beneath;
import dev.tarn.store.ids.DiscardedIds;
import dev.tarn.store.stream.StoredWrites;
import dev.tarn.store.stream.StreamEntry;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a stored write counts in one layer of a version. {@link #screen} has the rules that need only the write, and the
 * {@link #builder} those that need the key's row.
 */
record LayerRules(Beneath layer, DatasetCodec codec, DiscardedIds discarded) {
    /** What one key has apart from its delta. Each part is asked for only if a rule needs it. */
    interface Key {
        /** A row that lacks a required field counts. */
        boolean isPushed();

        byte @Nullable [] pushedRow();

        /** An add or an append of an earlier event is in the pushed row already. */
        long eventsFromMs();

        ByteString load(Part part);
    }

    /** The write of a {@linkplain StoredWrites#FOLDED folded} entry, as it applies to this layer. */
    @SuppressWarnings("ReferenceEquality")
    StoredWrite read(StreamEntry entry) {
        StoredWrite write = StoredWrites.write(entry);
        Delta delta = withLastingNames(write.getDelta());
        if (delta.hasExpiresAtMs() && delta.getOffset() < layer.copiedBelow()) {
            delta = delta.toBuilder().setBaseExpires(true).build();
        }
        if (write.hasRepeat()) {
            return write.toBuilder().setDelta(delta).clearRestoredBy().build();
        }
        return delta == write.getDelta()
                ? write
                : write.toBuilder().setDelta(delta).build();
    }

    /** APPLIED if only the key's row can still keep the write out. */
    Effect screen(StreamEntry entry, StoredWrite write, Key key) {
        if (write.hasRepeat() && !discarded.counts(entry, write.getRepeat())) {
            return Effect.REPEAT;
        }
        if (!write.getLabel().isEmpty() && !write.getLabel().equals(layer.label())) {
            return Effect.OTHER_LABEL;
        }
        if (write.hasEventMs()
                && write.getEventMs() < Math.max(layer.eventsFromMs(), layer.notedBeforeMs())
                && write.getEventMs() < key.eventsFromMs()) {
            return Effect.IN_PUSH;
        }
        return write.hasRestoredBy() && write.getRestoredBy() != layer.pushId() ? Effect.OTHER_PUSH : Effect.APPLIED;
    }

    DeltaBuilder builder(Delta start, Key key) {
        return new DeltaBuilder(
                start,
                key::isPushed,
                Suppliers.memoize(() -> pushedOrder(key)),
                (put, before) -> losesTie(key, put, before));
    }

    OptionalLong orderOf(ByteBuffer row) {
        return codec.isOrdered() ? codec.orderColumn().ofValue(known(row)) : OptionalLong.empty();
    }

    static ByteBuffer unpacked(Part row) {
        return ByteBuffer.wrap(PackedValues.unpack(row.getInline().toByteArray()));
    }

    /** The upgrade from format 1 has no schemas, and files a set under the name that it was written with. */
    Delta withLastingNames(Delta delta) {
        Delta.Builder renamed = null;
        for (int i = 0; i < delta.getChangesCount(); i++) {
            FieldValue set = delta.getChanges(i).getSet();
            if (set.getSchemaId() > 1 && set.getSchemaId() <= codec.schemas().newestId()) {
                String column = column(set);
                if (!column.equals(delta.getChanges(i).getColumn())) {
                    renamed = renamed == null ? delta.toBuilder() : renamed;
                    renamed.getChangesBuilder(i).setColumn(column);
                }
            }
        }
        return renamed == null ? delta : renamed.build();
    }

    private String column(FieldValue set) {
        try {
            return codec.updates().column(set.getSchemaId(), set.getName());
        } catch (TarnException _) {
            // A schema of format 1 that no longer parses fails reads of this key, and must not stop the others.
            return set.getName();
        }
    }

    private OptionalLong pushedOrder(Key key) {
        byte[] pushed = codec.isOrdered() ? key.pushedRow() : null;
        return pushed == null ? OptionalLong.empty() : orderOf(ByteBuffer.wrap(pushed));
    }

    private boolean losesTie(Key key, StoredWrite put, Delta before) {
        ByteBuffer row = unpacked(put.getDelta().getRow());
        int schemaId = Math.max(put.getTiesSchemaId(), ValueCodec.schemaId(row));
        if (!codec.isOrdered() || !codec.orderColumn().breaksTies(FieldChanges.known(schemaId, codec))) {
            return false;
        }
        byte[] other = before.hasRow()
                ? PackedValues.unpack(key.load(before.getRow()).toByteArray())
                : before.getHidesBase() ? null : key.pushedRow();
        return other != null && codec.orderColumn().losesTie(schemaId, row, known(ByteBuffer.wrap(other)));
    }

    private ByteBuffer known(ByteBuffer row) {
        FieldChanges.known(ValueCodec.schemaId(row), codec);
        return row;
    }
}
