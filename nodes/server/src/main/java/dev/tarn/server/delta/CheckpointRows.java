package dev.tarn.server.delta;

import com.google.protobuf.ByteString;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Delta;
import dev.tarn.proto.FieldChange;
import dev.tarn.proto.FieldValue;
import dev.tarn.proto.Part;
import dev.tarn.proto.Push;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyShare;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.Coding;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.protocol.control.States;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.OrderColumn;
import dev.tarn.server.work.Resources.Sizes;
import dev.tarn.store.Checkpoint;
import dev.tarn.store.Lookup.ColdPagePolicy;
import dev.tarn.store.StoredWrites;
import dev.tarn.store.StreamEntry;
import dev.tarn.store.StreamEntry.Kind;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes one partition's {@link Checkpoint} from a snapshot of a version, while the stream goes on. Compaction leaves no
 * way to tell what the rows were at the cut, and the log may yet lose what came after it. So each key has all its writes
 * below the snapshot's position, and its delta bears that position, which keeps them from being folded in again.
 *
 * <p>A replica must have passed that position to serve it. It blocks, and is for one thread at a time.
 */
public final class CheckpointRows implements LayerRows {
    private static final int PIECE_BYTES = Limits.VALUE_BYTES / 2;

    private final Layers snapshot;
    private final long mark;
    private final long cut;
    private final boolean withoutDictionary;
    private final int inlineBytes;
    private final @Nullable OrderColumn order;
    private final RowReader reader;
    private final StreamedKeys keys;
    private final Queue<StreamEntry> entries = new ArrayDeque<>();
    private final Queue<PendingPart> parts = new ArrayDeque<>();
    private long addedKeys;
    private KeyShare share = KeyShare.ALL;

    private record PendingPart(byte[] key, int number, Part source) {}

    /** Nothing may be applied to the version's stores during this call. Throws UNAVAILABLE unless they have it whole. */
    public CheckpointRows(Layers live, Dataset dataset, long pushId, long cut, Sizes sizes) {
        this.cut = cut;
        withoutDictionary =
                States.push(dataset, pushId).filter(Push::getWithoutDictionary).isPresent();
        mark = pushId;
        inlineBytes = DeltaStore.inlineBytes(sizes);
        DatasetCodec codec = DatasetCodec.of(dataset);
        order = dataset.getSpec().getOrderBy().isEmpty() ? null : codec.orderColumn();
        snapshot = live.snapshot();
        reader = new RowReader(snapshot, codec, ColdPagePolicy.MAP);
        keys = new StreamedKeys(snapshot, reader, sizes.bulkChunk());
    }

    @Override
    public void limitTo(KeyShare keys) {
        share = keys;
    }

    @Override
    public long position() {
        return snapshot.stream().state().position();
    }

    @Override
    public boolean step(BiConsumer<byte[], byte[]> output) {
        if (!parts.isEmpty()) {
            PendingPart part = parts.remove();
            output.accept(
                    Checkpoint.partKey(mark, part.key(), part.number()),
                    reader.load(part.key(), part.source()).toByteArray());
        } else if (!entries.isEmpty()) {
            StreamEntry entry = entries.remove();
            if (share.has(entry.key())) {
                write(entry, output);
            }
        } else {
            return keys.step(entries::add);
        }
        return true;
    }

    @Override
    public boolean readsNext() {
        return parts.isEmpty() && entries.isEmpty();
    }

    @Override
    public long addedKeys() {
        return addedKeys;
    }

    private void write(StreamEntry entry, BiConsumer<byte[], byte[]> output) {
        byte[] key = entry.key();
        if (reader.isErased(key)) {
            return;
        }
        boolean pushed = reader.seemsPushed(key);
        // A patch's deltas are folded without the full push's dictionary, and its rows are read with it.
        Layers.Beneath owner = reader.owner(key).beneath();
        if (entry.kind() == Kind.PUT
                && entry.offset() < cut
                && !(owner.patch() && Coding.mayBeCompressed(entry.value()))) {
            addedKeys += pushed || owner.patch() ? 0 : 1;
            output.accept(key, coded(entry, owner));
            return;
        }
        Delta found = reader.delta(entry);
        // What has expired must go, since its stamp puts the record that expired it out of sight.
        Delta delta = Deltas.hasExpired(found, snapshot.stream().state().clock()) ? Deltas.expired(found) : found;
        Delta.Builder stamped = delta.toBuilder().setOffset(position());
        if (order != null && entry.kind() == Kind.PUT) {
            order.ofValue(ByteBuffer.wrap(PackedValues.unpack(entry.value()))).ifPresent(stamped::setOrder);
        }
        if (delta.getRow().hasPut()) {
            try {
                stamped.setRow(StoredWrites.inline(reader.load(key, delta.getRow())));
            } catch (RowReader.Overwritten _) {
                throw new TarnException(ErrorCode.CORRUPT, "A delta names a put that its stream store lacks");
            }
        }
        boolean holdsData = delta.hasRow() || delta.getChangesCount() > 0;
        boolean hidesRow = pushed && delta.getHidesBase();
        addedKeys += owner.patch() ? 0 : holdsData ? (pushed ? 0 : 1) : (hidesRow ? -1 : 0);
        // Even an empty delta must stay if the stream has writes of the key from the cut on, be they only late ones.
        if (holdsData || hidesRow || found.hasOrder() || found.getOffset() >= cut) {
            output.accept(
                    key,
                    Checkpoint.deltaValue(mark, fitted(key, stamped.build()).toByteString()));
        }
    }

    private Delta fitted(byte[] key, Delta delta) {
        Delta plain = renumber(key, withPlainRuns(key, delta));
        if (plain.getSerializedSize() <= Limits.VALUE_BYTES - Long.BYTES) {
            return plain;
        }
        // The runs stay joined, or the key's next update might not fit an entry of the deltas.
        parts.clear();
        ByteString whole = renumber(key, delta).toByteString();
        // Readers of release 0.2.0 know no pieces. For this row they refuse the key as too large, until it is replaced.
        Delta.Builder standIn =
                delta.toBuilder().clearChanges().setRow(Part.newBuilder().setSize(Integer.MAX_VALUE));
        for (int from = 0; from < whole.size(); from += PIECE_BYTES) {
            ByteString piece = whole.substring(from, Math.min(whole.size(), from + PIECE_BYTES));
            standIn.addPieces(setApart(key, StoredWrites.inline(piece)));
        }
        return standIn.build();
    }

    /** Readers of release 0.2.0 know no part of several runs. */
    private Delta withPlainRuns(byte[] key, Delta delta) {
        Delta.Builder plain = delta.toBuilder();
        for (FieldChange.Builder change : plain.getChangesBuilderList()) {
            List<FieldValue> runs = ItemRuns.expand(change.getItemsList(), part -> reader.load(key, part));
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

    private byte[] coded(StreamEntry put, Layers.Beneath owner) {
        Coding from = (put.offset() < 0 ? snapshot.beneath() : owner).coding();
        Coding to = withoutDictionary ? from.withoutDictionary() : from;
        return put.offset() < 0 ? from.recode(put.value(), to) : to.encodeStreamed(put.value());
    }

    @Override
    public void close() {
        snapshot.close();
    }
}
