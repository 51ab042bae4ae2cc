package dev.tarn.server.layer;

import com.google.protobuf.ByteString;
import dev.tarn.proto.Delta;
import dev.tarn.proto.FieldChange;
import dev.tarn.proto.FieldValue;
import dev.tarn.proto.Part;
import dev.tarn.protocol.Limits;
import dev.tarn.server.delta.Deltas;
import dev.tarn.server.delta.InlineRoom;
import dev.tarn.server.delta.ItemRuns;
import dev.tarn.store.base.Checkpoint;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;

/** Lays deltas out as a {@link Checkpoint} keeps them. Each one's large parts must be written before the next one is taken. */
final class CheckpointDeltas {
    private static final int PIECE_BYTES = Limits.VALUE_BYTES / 2;

    private final long mark;
    private final int inlineBytes;
    private final BiFunction<byte[], Part, ByteString> load;
    private final Queue<PendingPart> parts = new ArrayDeque<>();

    private record PendingPart(byte[] key, int number, Part source) {}

    CheckpointDeltas(long mark, int inlineBytes, BiFunction<byte[], Part, ByteString> load) {
        this.mark = mark;
        this.inlineBytes = inlineBytes;
        this.load = load;
    }

    byte[] value(byte[] key, Delta delta) {
        return Checkpoint.deltaValue(mark, fitted(key, delta).toByteString());
    }

    boolean hasParts() {
        return !parts.isEmpty();
    }

    void writePart(BiConsumer<byte[], byte[]> output) {
        PendingPart part = parts.remove();
        output.accept(
                Checkpoint.partKey(mark, part.key(), part.number()),
                load.apply(part.key(), part.source()).toByteArray());
    }

    private Delta fitted(byte[] key, Delta delta) {
        Delta plain = renumber(key, withPlainRuns(key, delta));
        if (plain.getSerializedSize() <= Limits.VALUE_BYTES - Long.BYTES) {
            return plain;
        }
        // The runs stay joined, or the key's next update might not fit an entry of the deltas.
        parts.clear();
        return Deltas.inPieces(renumber(key, delta), PIECE_BYTES, piece -> setApart(key, piece));
    }

    /** Readers of release 0.2.0 know no part of several runs. */
    private Delta withPlainRuns(byte[] key, Delta delta) {
        Delta.Builder plain = delta.toBuilder();
        for (FieldChange.Builder change : plain.getChangesBuilderList()) {
            List<FieldValue> runs = ItemRuns.expand(change.getItemsList(), part -> load.apply(key, part));
            change.clearItems().addAllItems(runs);
        }
        return plain.build();
    }

    private Delta renumber(byte[] key, Delta delta) {
        InlineRoom room = new InlineRoom(inlineBytes);
        return Deltas.mapParts(delta, part -> part.hasInline() && room.take(part) ? part : setApart(key, part));
    }

    private Part setApart(byte[] key, Part part) {
        int number = parts.size();
        parts.add(new PendingPart(key, number, part));
        return part.toBuilder().setNumber(number).setOffset(-1).build();
    }
}
