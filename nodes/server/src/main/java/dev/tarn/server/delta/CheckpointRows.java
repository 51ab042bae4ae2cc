package dev.tarn.server.delta;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.Delta;
import dev.tarn.proto.FieldChange;
import dev.tarn.proto.FieldValue;
import dev.tarn.proto.Part;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.DatasetCodec;
import dev.tarn.server.work.Resources.Sizes;
import dev.tarn.store.Checkpoint;
import dev.tarn.store.Lookup.ColdPagePolicy;
import dev.tarn.store.StoredWrites;
import dev.tarn.store.StreamEntry;
import dev.tarn.store.StreamEntry.Kind;
import dev.tarn.store.StreamState;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;

/**
 * Makes one partition's {@link Checkpoint}: what a version's writes below a later cut come to. It folds them anew from
 * the replica's segments, into a scratch store, while the stream goes on. So each write counts once, either here or
 * after the cut.
 *
 * <p>A key that has been put or deleted since the cut may be left out, and a field that has been set again. A replica
 * must therefore have reached the position at which the writing ended. It blocks, and is for one thread at a time.
 */
public final class CheckpointRows implements AutoCloseable {
    private final Layers live;
    private final Dataset dataset;
    private final long mark;
    private final long cut;
    private final int inlineBytes;
    private final DeltaStore scratch;
    private final RowReader reader;
    private final StreamedKeys keys;
    private final ClockAtCut clockAtCut;
    private final Queue<StreamEntry> entries = new ArrayDeque<>();
    private final Queue<PendingPart> parts = new ArrayDeque<>();
    private boolean folded;
    private long addedKeys;

    private record PendingPart(byte[] key, int number, Part source) {}

    /** @param directory for the scratch store, which closing deletes */
    public CheckpointRows(Layers live, Dataset dataset, long pushId, long cut, Path directory, Sizes sizes) {
        this.live = live;
        this.dataset = dataset;
        this.cut = cut;
        mark = pushId;
        inlineBytes = DeltaStore.inlineBytes(sizes);
        clockAtCut = new ClockAtCut(live.stream(), cut);
        scratch = DeltaStore.open(directory, live.stream(), live.beneath(), sizes);
        reader = new RowReader(scratch.layers(), DatasetCodec.of(dataset), ColdPagePolicy.MAP);
        keys = new StreamedKeys(scratch.layers(), cut, sizes.bulkChunk());
    }

    /** Does a bounded piece of the work, which gives at most one key and value. False if all was done. */
    public boolean step(BiConsumer<byte[], byte[]> output) {
        if (!folded) {
            folded = !scratch.store().compact() && !scratch.catchUp(cut, dataset);
        } else if (!parts.isEmpty()) {
            PendingPart part = parts.remove();
            output.accept(
                    Checkpoint.partKey(mark, part.key(), part.number()),
                    reader.load(part.key(), part.source()).toByteArray());
        } else if (!entries.isEmpty()) {
            write(entries.remove(), output);
        } else {
            return keys.step(entries::add);
        }
        return true;
    }

    /** Whether the next step reads a chunk, which takes much longer than the others. */
    public boolean readsNext() {
        return parts.isEmpty() && entries.isEmpty();
    }

    public long scratchBytes() {
        return scratch.store().diskBytes();
    }

    /** How many more keys there are with the checkpoint than without. */
    public long addedKeys() {
        return addedKeys;
    }

    private void write(StreamEntry entry, BiConsumer<byte[], byte[]> output) {
        byte[] key = entry.key();
        boolean pushed = reader.seemsPushed(key);
        if (entry.kind() == Kind.PUT) {
            addedKeys += pushed ? 0 : 1;
            output.accept(
                    key,
                    entry.offset() < 0 ? entry.value() : live.beneath().coding().encodeStreamed(entry.value()));
            return;
        }
        Delta delta = withoutExpired(key, reader.delta(entry));
        if (delta.getRow().hasPut()) {
            try {
                delta = delta.toBuilder()
                        .setRow(StoredWrites.inline(reader.load(key, delta.getRow())))
                        .build();
            } catch (RowReader.Overwritten _) {
                if (live.stream().offsetOf(key) < cut) {
                    throw new TarnException(ErrorCode.CORRUPT, "A delta names a put that its stream store lacks");
                }
                return;
            }
        }
        boolean holdsData = delta.hasRow() || delta.getChangesCount() > 0;
        boolean hidesRow = pushed && delta.getHidesBase();
        addedKeys += holdsData ? (pushed ? 0 : 1) : (hidesRow ? -1 : 0);
        if (holdsData || hidesRow || delta.hasOrder()) {
            output.accept(
                    key,
                    Checkpoint.deltaValue(
                            mark, renumber(key, withPlainRuns(key, delta)).toByteString()));
        }
    }

    /**
     * What had expired at the cut must go, since a replica that starts there never sees the record that expired it. So
     * may what has expired by now with no update since the cut, unless its order may have kept one out.
     */
    private Delta withoutExpired(byte[] key, Delta delta) {
        StreamState now = live.stream().state();
        boolean expired = Deltas.hasExpired(delta, clockAtCut.of(key))
                || (!delta.hasOrder() && Deltas.hasExpired(delta, now.clock()) && live.deltaOffset(key) < cut);
        return expired ? Deltas.expired(delta) : delta;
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
        return Deltas.mapParts(delta, part -> {
            if (part.hasInline() && room.take(part)) {
                return part;
            }
            int number = parts.size();
            parts.add(new PendingPart(key, number, part));
            return part.toBuilder()
                    .setNumber(number)
                    .setOffset(delta.getOffset())
                    .build();
        });
    }

    @Override
    public void close() {
        scratch.store().delete();
    }
}
