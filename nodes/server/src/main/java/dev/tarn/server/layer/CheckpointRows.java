package dev.tarn.server.layer;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.Delta;
import dev.tarn.proto.Push;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyShare;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.Coding;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.protocol.control.States;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.OrderColumn;
import dev.tarn.server.delta.DeltaStore;
import dev.tarn.server.delta.Deltas;
import dev.tarn.server.rows.Layers;
import dev.tarn.server.rows.RowReader;
import dev.tarn.server.rows.StreamedKeys;
import dev.tarn.server.work.Resources.Sizes;
import dev.tarn.store.base.Checkpoint;
import dev.tarn.store.lookup.Lookup.ColdPagePolicy;
import dev.tarn.store.stream.StoredWrites;
import dev.tarn.store.stream.StreamEntry;
import dev.tarn.store.stream.StreamEntry.Kind;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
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

    private final Layers snapshot;

    private final long cut;
    private final boolean withoutDictionary;

    private final CheckpointDeltas deltas;
    private final @Nullable OrderColumn order;
    private final RowReader reader;
    private final StreamedKeys keys;
    private final Queue<StreamEntry> entries = new ArrayDeque<>();

    private long addedKeys;
    private KeyShare share = KeyShare.ALL;

    /** Nothing may be applied to the version's stores during this call. Throws UNAVAILABLE unless they have it whole. */
    public CheckpointRows(Layers live, Dataset dataset, long pushId, long cut, Sizes sizes) {
        this.cut = cut;
        withoutDictionary =
                States.push(dataset, pushId).filter(Push::getWithoutDictionary).isPresent();

        DatasetCodec codec = DatasetCodec.of(dataset);
        order = dataset.getSpec().getOrderBy().isEmpty() ? null : codec.orderColumn();
        snapshot = live.snapshot();
        reader = new RowReader(snapshot, codec, ColdPagePolicy.MAP);
        deltas = new CheckpointDeltas(pushId, DeltaStore.inlineBytes(sizes), reader::load);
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
        if (deltas.hasParts()) {
            deltas.writePart(output);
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
        return !deltas.hasParts() && entries.isEmpty();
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
        // So must one that hides a carried delete, which a pushed backup's row has ended.
        if (holdsData || hidesRow || found.hasOrder() || found.getOffset() >= cut || reader.carried(key) != null) {
            output.accept(key, deltas.value(key, stamped.build()));
        }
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
