package dev.tarn.server.delta;

import com.google.protobuf.ByteString;
import dev.tarn.proto.Delta;
import dev.tarn.proto.FieldChange;
import dev.tarn.proto.FieldValue;
import dev.tarn.proto.Part;
import dev.tarn.proto.StoredWrite;
import dev.tarn.protocol.Limits;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.ValueCodec;
import dev.tarn.server.rows.Layers;
import dev.tarn.server.rows.RowReader;
import dev.tarn.store.ids.DiscardedIds;
import dev.tarn.store.lookup.Lookup.ColdPagePolicy;
import dev.tarn.store.stream.StoredWrites;
import dev.tarn.store.stream.StreamChunkBuilder;
import dev.tarn.store.stream.StreamEntry;
import dev.tarn.store.stream.StreamEntry.Kind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The deltas that some writes change, on their way into one chunk. Each is written once, however many writes it took. */
public final class DeltaDraft {
    /** Appended items are joined into parts of up to this size, each about twice the next, as runs are in an LSM tree. */
    private static final int JOINED_BYTES = 1 << 20;

    /** Each of those parts repeats its list's name. Past this, they are joined whatever their sizes, so that the delta fits an entry. */
    private static final int CROWDED_BYTES = 4 << 20;

    /** What naming a part takes beside the name. */
    private static final int PART_BYTES = 32;

    /** A larger delta is kept in pieces of this size, so that none outgrows an entry. */
    private static final int PIECE_BYTES = 32 << 20;

    private final Layers layers;
    private final DatasetCodec codec;
    private final int inlineBytes;
    private final LayerRules rules;
    private final RowReader reader;
    /** By rising offset. */
    private final Map<ByteString, DeltaBuilder> changed = new LinkedHashMap<>();

    private long bytes;
    private long completeAt;

    /** @param inlineBytes a larger part lies apart from its delta */
    public DeltaDraft(Layers layers, DatasetCodec codec, int inlineBytes, DiscardedIds discarded) {
        this.layers = layers;
        this.codec = codec;
        this.inlineBytes = inlineBytes;
        rules = new LayerRules(layers.beneath(), codec, discarded);
        reader = new RowReader(layers, codec, ColdPagePolicy.MAP);
    }

    boolean isEmpty() {
        return changed.isEmpty();
    }

    boolean holds(byte[] key) {
        return changed.containsKey(ByteString.copyFrom(key));
    }

    /** About what it holds in memory. */
    long bytes() {
        return bytes;
    }

    /** The position by which the puts and deletes have arrived for whose sake it left writes out. */
    long completeAt() {
        return completeAt;
    }

    public void add(StreamEntry entry) {
        if (layers.beneath().patch() && !reader.isNamed(entry.key())) {
            return;
        }
        StoredWrite write = rules.read(entry);
        StoredKey stored = new StoredKey(reader, entry.key());
        if (rules.screen(entry, write, stored) != Effect.APPLIED) {
            return;
        }
        ByteString key = ByteString.copyFrom(entry.key());
        long lastPut = layers.stream().offsetOf(entry.key());
        DeltaBuilder delta = changed.get(key);
        if (lastPut < entry.offset() && (delta == null || delta.offset() < lastPut)) {
            delta = rules.builder(before(entry.key()), stored);
        }
        // The stream store may be ahead of this write.
        long latest = Math.max(lastPut, delta == null ? -1 : delta.offset());
        if (delta == null || latest > entry.offset()) {
            completeAt = Math.max(completeAt, latest + 1);
        } else if (delta.apply(write) == Effect.APPLIED) {
            changed.remove(key);
            changed.put(key, delta);
            bytes += entry.value().length;
        }
    }

    /** Takes a put or a delete that the stream store doesn't hold. */
    public void replace(StreamEntry entry) {
        ByteString key = ByteString.copyFrom(entry.key());
        changed.put(key, rules.builder(StoredWrites.delta(entry), new StoredKey(reader, entry.key())));
    }

    /** In place of {@link #writeTo}: each key's delta, with its new parts inline. */
    public Map<ByteString, StreamEntry> entries() {
        Map<ByteString, StreamEntry> entries = new LinkedHashMap<>();
        changed.forEach((key, delta) -> entries.put(
                key,
                new StreamEntry(
                        key.toByteArray(),
                        delta.offset(),
                        Kind.DELTA,
                        delta.build().toByteArray())));
        return entries;
    }

    private record StoredKey(RowReader reader, byte[] key) implements LayerRules.Key {
        @Override
        public boolean isPushed() {
            return reader.isPushed(key);
        }

        @Override
        public byte @Nullable [] pushedRow() {
            return reader.pushedRow(key);
        }

        @Override
        public long eventsFromMs() {
            return reader.eventsFromMs(key);
        }

        @Override
        public ByteString load(Part part) {
            return reader.load(key, part);
        }
    }

    private Delta before(byte[] key) {
        StreamEntry entry = reader.findOrCarried(key);
        if (entry == null) {
            return Delta.newBuilder().setOffset(-1).build();
        }
        Delta found = reader.delta(entry);
        Delta.Builder delta = (entry.offset() < 0 ? rules.withLastingNames(found) : found).toBuilder();
        if (entry.kind() != Kind.DELTA && delta.hasRow()) {
            if (codec.isOrdered()) {
                rules.orderOf(LayerRules.unpacked(delta.getRow())).ifPresent(delta::setOrder);
            }
            // An ordered or labelled put is among the deltas, where this one will take its place.
            boolean stays = entry.offset() < 0
                    || (!codec.isOrdered() && entry.offset() == layers.stream().offsetOf(key));
            if (stays && delta.getRow().getSize() > inlineBytes) {
                delta.getRowBuilder().setPut(true).setOffset(entry.offset());
            }
        }
        Delta before = delta.build();
        // Joining may write a list's last parts again.
        bytes += before.getSerializedSize()
                + before.getChangesList().stream()
                        .flatMap(change -> change.getItemsList().stream())
                        .mapToLong(items -> items.getValue().getSize())
                        .filter(size -> size < JOINED_BYTES)
                        .sum();
        return before;
    }

    void writeTo(StreamChunkBuilder chunk) {
        changed.forEach((key, builder) -> {
            Delta.Builder shortened = builder.build().toBuilder();
            boolean crowded = isCrowded(shortened);
            shortened.getChangesBuilderList().forEach(change -> shortenItems(key, change, crowded));
            Delta delta = shortened.build();
            if (isPlainPut(delta)) {
                chunk.add(key, delta.getOffset(), Kind.PUT, delta.getRow().getInline());
            } else {
                chunk.add(
                        key,
                        delta.getOffset(),
                        Kind.DELTA,
                        setApart(key, delta, builder.start(), chunk).toByteString());
            }
        });
    }

    private static boolean isCrowded(Delta.Builder delta) {
        long bytes = 0;
        for (FieldChange change : delta.getChangesList()) {
            for (FieldValue items : change.getItemsList()) {
                bytes += items.getName().length() + PART_BYTES;
            }
        }
        return bytes > CROWDED_BYTES;
    }

    /** Such a row is served as it is stored, and its order is read from it again when it is needed. */
    private boolean isPlainPut(Delta delta) {
        if (!delta.getRow().hasInline() || delta.getChangesCount() > 0 || delta.hasExpiresAtMs()) {
            return false;
        }
        if (!delta.hasOrder()) {
            return !codec.isOrdered() && !layers.beneath().label().isEmpty();
        }
        ByteBuffer row = LayerRules.unpacked(delta.getRow());
        return ValueCodec.schemaId(row) <= codec.schemas().newestId()
                && rules.orderOf(row).equals(OptionalLong.of(delta.getOrder()));
    }

    /** It takes no number of the delta before, which readers find until this one is indexed. */
    private Delta setApart(ByteString key, Delta delta, Delta before, StreamChunkBuilder chunk) {
        BitSet used = new BitSet();
        Deltas.parts(before).stream().filter(Part::hasNumber).forEach(part -> used.set(part.getNumber()));
        if (before.getSerializedSize() > PIECE_BYTES) {
            Stream.ofNullable(reader.find(key.toByteArray()))
                    .flatMap(entry -> StoredWrites.delta(entry).getPiecesList().stream())
                    .forEach(piece -> used.set(piece.getNumber()));
        }
        UnaryOperator<Part> apart = part -> {
            int number = used.nextClearBit(0);
            used.set(number);
            chunk.add(key, delta.getOffset(), Kind.PART, StoredWrites.numbered(number, part.getInline()));
            return part.toBuilder()
                    .setNumber(number)
                    .setOffset(delta.getOffset())
                    .build();
        };
        InlineRoom room = new InlineRoom(inlineBytes);
        Delta whole = Deltas.mapParts(delta, part -> !part.hasInline() || room.take(part) ? part : apart.apply(part));
        return whole.getSerializedSize() > PIECE_BYTES ? Deltas.inPieces(whole, PIECE_BYTES, apart) : whole;
    }

    /** Drops the appends that the list no longer shows, or that lie further back than any read reaches. */
    private void shortenItems(ByteString key, FieldChange.Builder change, boolean crowded) {
        List<FieldValue> all = List.copyOf(change.getItemsList());
        int first = all.size();
        for (long count = 0, size = 0; first > 0 && count < change.getKeep() && size <= Limits.REQUEST_BYTES; ) {
            count += all.get(--first).getCount();
            size += all.get(first).getValue().getSize();
        }
        List<FieldValue> joined = new ArrayList<>();
        for (FieldValue next : all.subList(first, all.size())) {
            FieldValue last = next;
            while (!joined.isEmpty() && shouldJoin(joined.getLast(), last, crowded)) {
                last = ItemRuns.join(
                        joined.removeLast(),
                        last,
                        change.getKeep(),
                        part -> reader.load(key.toByteArray(), part),
                        codec);
            }
            joined.add(last);
        }
        change.clearItems().addAllItems(joined);
    }

    private boolean shouldJoin(FieldValue earlier, FieldValue later, boolean crowded) {
        int size = earlier.getValue().getSize() + later.getValue().getSize();
        boolean alike = earlier.getValue().getSize() <= 2 * later.getValue().getSize();
        return size <= inlineBytes || ((alike || crowded) && size <= JOINED_BYTES);
    }
}
