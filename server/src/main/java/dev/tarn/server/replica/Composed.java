package dev.tarn.server.replica;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.proto.ComposedValue;
import dev.tarn.proto.FieldUpdates;
import dev.tarn.proto.OffsetUpdates;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Formats;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.UpdateCodec;
import dev.tarn.records.ValueCodec;
import dev.tarn.store.LogClock;
import dev.tarn.store.StreamEntry;
import dev.tarn.store.StreamState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The value of a COMPOSED stream entry: a key's last put or delete, the fields set since, and when it all expires.
 * It is built from the log alone, and meets a version's cut and base only when it is read.
 */
public final class Composed {
    private static final int FORMAT = 1;

    private final ComposedValue parts;

    /**
     * What a key reads as.
     *
     * @param value null for an absent key
     * @param position what a replica must have reached to give this answer or a later one
     */
    public record Resolved(byte @Nullable [] value, long position) {}

    /** What counts in one version: a row or none, and the updates after it. */
    private record Inputs(byte @Nullable [] whole, List<OffsetUpdates> updates) {}

    private Composed(ComposedValue parts) {
        this.parts = parts;
    }

    public static Composed parse(byte[] buffer, int start, int length) {
        try {
            ComposedValue parts = ComposedValue.parser().parseFrom(buffer, start, length);
            Formats.refuseNewer("A stream entry", parts.getFormat(), FORMAT);
            return new Composed(parts);
        } catch (InvalidProtocolBufferException e) {
            throw new TarnException(ErrorCode.CORRUPT, "A stream entry is malformed", e);
        }
    }

    /** An entry of any kind in this form. Null is a key that the stream hasn't written. */
    public static Composed of(@Nullable StreamEntry entry) {
        ComposedValue.Builder parts = ComposedValue.newBuilder().setFormat(FORMAT);
        if (entry == null) {
            return new Composed(parts.build());
        }
        parts.setWholeOffset(entry.offset());
        return switch (entry.kind()) {
            case PUT ->
                new Composed(parts.setPut(ByteString.copyFrom(entry.value())).build());
            case DELETE -> new Composed(parts.setDelete(true).build());
            case COMPOSED -> parse(entry.value(), 0, entry.value().length);
        };
    }

    /** Adds an update, which the clock has seen. Fields that had expired stay gone. */
    public Composed update(long offset, FieldUpdates set, LogClock clock) {
        ComposedValue.Builder next = parts.toBuilder();
        if (expired(clock)) {
            next.clearUpdates().setDelete(true).setWholeOffset(lastOffset());
        }
        addUpdate(
                next,
                OffsetUpdates.newBuilder().setOffset(offset).setUpdates(set).build());
        return new Composed(next.build());
    }

    private static void addUpdate(ComposedValue.Builder parts, OffsetUpdates update) {
        List<OffsetUpdates> before = List.copyOf(parts.getUpdatesList());
        parts.clearUpdates();
        for (OffsetUpdates earlier : before) {
            FieldUpdates.Builder left = earlier.getUpdates().toBuilder();
            update.getUpdates().getFieldsMap().keySet().forEach(left::removeFields);
            if (left.getFieldsCount() > 0) {
                parts.addUpdates(earlier.toBuilder().setUpdates(left));
            }
        }
        parts.addUpdates(update);
    }

    public Composed expiringAt(long clockMs) {
        return new Composed(parts.toBuilder().setExpiresAtMs(clockMs).build());
    }

    public byte[] toBytes() {
        return parts.toByteArray();
    }

    /** Whether {@link #resolve} uses the key's value in the base. */
    public boolean needsBase(long cut) {
        return parts.getWholeCase() == ComposedValue.WholeCase.WHOLE_NOT_SET || parts.getWholeOffset() < cut;
    }

    /**
     * What the key reads as in a version whose cut is at or below the entry's offset. Throws UNAVAILABLE if the codec
     * lacks a schema that it takes.
     *
     * @param baseValue null if the base lacks the key; ignored unless {@link #needsBase}
     * @param stream the store's state from before the entry was looked up. A later one may have passed a write that
     *     renewed the key
     */
    public Resolved resolve(long cut, byte @Nullable [] baseValue, StreamState stream, DatasetCodec codec) {
        if (expired(stream)) {
            // Only a replica that has come this far is sure to have seen the clock pass.
            return new Resolved(null, stream.position());
        }
        return new Resolved(merge(inputs(cut, baseValue, codec), codec), lastOffset() + 1);
    }

    /**
     * What a checkpoint keeps of the key, with the arguments of {@link #resolve}. Fields that don't make a whole row
     * yet are kept {@linkplain UpdateCodec#isUnfinished unfinished}, as a later update may add the rest.
     */
    public byte @Nullable [] toBaseValue(
            long cut, byte @Nullable [] baseValue, StreamState stream, DatasetCodec codec) {
        if (expired(stream)) {
            return null;
        }
        Inputs inputs = inputs(cut, baseValue, codec);
        byte[] row = merge(inputs, codec);
        if (row != null || inputs.updates().isEmpty()) {
            return row;
        }
        ComposedValue.Builder unfinished = ComposedValue.newBuilder().setFormat(FORMAT);
        inputs.updates().forEach(update -> addUpdate(unfinished, update));
        return Bytes.concat(
                new byte[] {UpdateCodec.UNFINISHED}, unfinished.build().toByteArray());
    }

    private Inputs inputs(long cut, byte @Nullable [] baseValue, DatasetCodec codec) {
        byte[] whole =
                needsBase(cut) ? baseValue : parts.hasPut() ? parts.getPut().toByteArray() : null;
        List<OffsetUpdates> updates = new ArrayList<>();
        if (whole != null && codec.updates().isUnfinished(whole, 0, whole.length)) {
            updates.addAll(parse(whole, 1, whole.length - 1).parts.getUpdatesList());
            whole = null;
        }
        parts.getUpdatesList().stream()
                .filter(update -> update.getOffset() >= cut)
                .forEach(updates::add);
        return new Inputs(whole, updates);
    }

    private static byte @Nullable [] merge(Inputs inputs, DatasetCodec codec) {
        byte[] whole = inputs.whole();
        List<FieldUpdates> updates =
                inputs.updates().stream().map(OffsetUpdates::getUpdates).toList();
        for (FieldUpdates update : updates) {
            requireSchema(update.getSchemaId(), codec);
        }
        if (whole != null && !updates.isEmpty()) {
            requireSchema(ValueCodec.schemaId(ByteBuffer.wrap(whole)), codec);
        }
        return codec.updates().merge(whole, updates);
    }

    private static void requireSchema(int id, DatasetCodec codec) {
        if (id > codec.schemas().newestId()) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "This server doesn't know schema " + id + " yet");
        }
    }

    private boolean expired(StreamState stream) {
        return lastOffset() < stream.position() && expired(stream.clock());
    }

    private boolean expired(LogClock clock) {
        return parts.hasExpiresAtMs() && clock.highestMsSince(lastOffset()) >= parts.getExpiresAtMs();
    }

    private long lastOffset() {
        return parts.getUpdatesCount() == 0
                ? parts.getWholeOffset()
                : parts.getUpdatesList().getLast().getOffset();
    }
}
