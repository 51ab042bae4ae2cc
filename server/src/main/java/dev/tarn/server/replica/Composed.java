package dev.tarn.server.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.proto.ComposedValue;
import dev.tarn.proto.FieldUpdates;
import dev.tarn.proto.OffsetUpdates;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Formats;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.ValueCodec;
import dev.tarn.store.StreamEntry;
import dev.tarn.store.StreamState;
import java.nio.ByteBuffer;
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

    /** Adds an update that the log took when its clock read {@code clockMs}. Fields that had expired stay gone. */
    public Composed update(long offset, FieldUpdates set, long clockMs) {
        ComposedValue.Builder next = parts.toBuilder().clearUpdates();
        if (expired(clockMs)) {
            next.setDelete(true).setWholeOffset(lastOffset());
        } else {
            for (OffsetUpdates earlier : parts.getUpdatesList()) {
                FieldUpdates.Builder left = earlier.getUpdates().toBuilder();
                set.getFieldsMap().keySet().forEach(left::removeFields);
                if (left.getFieldsCount() > 0) {
                    next.addUpdates(earlier.toBuilder().setUpdates(left));
                }
            }
        }
        next.addUpdates(OffsetUpdates.newBuilder().setOffset(offset).setUpdates(set));
        return new Composed(next.build());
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
     * @param stream the store's state, for the log's clock
     */
    public Resolved resolve(long cut, byte @Nullable [] baseValue, StreamState stream, DatasetCodec codec) {
        if (expired(stream.clockMs())) {
            // Only a replica that has come this far is sure to have seen the clock pass.
            return new Resolved(null, Math.max(stream.position(), lastOffset() + 1));
        }
        byte[] whole =
                needsBase(cut) ? baseValue : parts.hasPut() ? parts.getPut().toByteArray() : null;
        List<FieldUpdates> updates = parts.getUpdatesList().stream()
                .filter(update -> update.getOffset() >= cut)
                .map(OffsetUpdates::getUpdates)
                .toList();
        for (FieldUpdates update : updates) {
            requireSchema(update.getSchemaId(), codec);
        }
        if (whole != null && !updates.isEmpty()) {
            requireSchema(ValueCodec.schemaId(ByteBuffer.wrap(whole)), codec);
        }
        return new Resolved(codec.updates().merge(whole, updates), lastOffset() + 1);
    }

    private static void requireSchema(int id, DatasetCodec codec) {
        if (id > codec.schemas().newestId()) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "This server doesn't know schema " + id + " yet");
        }
    }

    private boolean expired(long clockMs) {
        return parts.hasExpiresAtMs() && clockMs >= parts.getExpiresAtMs();
    }

    private long lastOffset() {
        return parts.getUpdatesCount() == 0
                ? parts.getWholeOffset()
                : parts.getUpdatesList().getLast().getOffset();
    }
}
