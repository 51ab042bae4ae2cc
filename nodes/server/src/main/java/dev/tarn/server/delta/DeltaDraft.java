package dev.tarn.server.delta;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Delta;
import dev.tarn.proto.FieldChange;
import dev.tarn.proto.FieldValue;
import dev.tarn.proto.Part;
import dev.tarn.proto.StoredWrite;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.OrderColumn;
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
    private final Rules rules;
    private final RowReader reader;
    private final DiscardedIds discarded;
    /** By rising offset. */
    private final Map<ByteString, DeltaBuilder> changed = new LinkedHashMap<>();

    private long bytes;
    private long completeAt;

    /**
     * What folding needs to know of the dataset.
     *
     * @param inlineBytes a larger part lies apart from its delta
     */
    public record Rules(DatasetCodec codec, @Nullable OrderColumn order, int inlineBytes) {
        public static Rules of(Dataset dataset, int inlineBytes) {
            DatasetCodec codec = DatasetCodec.of(dataset);
            String orderBy = dataset.getSpec().getOrderBy();
            return new Rules(codec, orderBy.isEmpty() ? null : codec.orderColumn(orderBy), inlineBytes);
        }
    }

    public DeltaDraft(Layers layers, Rules rules, DiscardedIds discarded) {
        this.discarded = discarded;
        this.layers = layers;
        this.rules = rules;
        reader = new RowReader(layers, rules.codec(), ColdPagePolicy.MAP);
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
        StoredWrite write = forThisVersion(StoredWrites.write(entry));
        if (write.hasRepeat()) {
            if (!discarded.counts(entry, write.getRepeat())) {
                return;
            }
            write = write.toBuilder().clearRestoredBy().build();
        }
        if (!write.getLabel().isEmpty()
                && !write.getLabel().equals(layers.beneath().label())) {
            return;
        }
        if (write.hasEventMs()
                && write.getEventMs()
                        < Math.max(
                                layers.beneath().eventsFromMs(),
                                layers.beneath().notedBeforeMs())
                && write.getEventMs() < reader.eventsFromMs(entry.key())) {
            return;
        }
        if (write.hasRestoredBy() && write.getRestoredBy() != layers.beneath().pushId()) {
            return;
        }
        ByteString key = ByteString.copyFrom(entry.key());
        long lastPut = layers.stream().offsetOf(entry.key());
        DeltaBuilder delta = changed.get(key);
        if (lastPut < entry.offset() && (delta == null || delta.offset() < lastPut)) {
            delta = builder(key, before(entry.key()));
        }
        // The stream store may be ahead of this write.
        long latest = Math.max(lastPut, delta == null ? -1 : delta.offset());
        if (delta == null || latest > entry.offset()) {
            completeAt = Math.max(completeAt, latest + 1);
        } else if (delta.apply(write)) {
            changed.remove(key);
            changed.put(key, delta);
            bytes += entry.value().length;
        }
    }

    /** Takes a put or a delete that the stream store doesn't hold. */
    public void replace(StreamEntry entry) {
        ByteString key = ByteString.copyFrom(entry.key());
        changed.put(key, builder(key, StoredWrites.delta(entry)));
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

    private DeltaBuilder builder(ByteString key, Delta start) {
        return new DeltaBuilder(
                start,
                () -> reader.isPushed(key.toByteArray()),
                Suppliers.memoize(() -> pushedOrder(key.toByteArray())),
                (put, before) -> losesTie(key.toByteArray(), put, before));
    }

    @SuppressWarnings("ReferenceEquality")
    private StoredWrite forThisVersion(StoredWrite write) {
        Delta delta = withLastingNames(write.getDelta());
        if (delta.hasExpiresAtMs() && delta.getOffset() < layers.beneath().copiedBelow()) {
            delta = delta.toBuilder().setBaseExpires(true).build();
        }
        return delta == write.getDelta()
                ? write
                : write.toBuilder().setDelta(delta).build();
    }

    /** The upgrade from format 1 has no schemas, and files a set under the name that it was written with. */
    private Delta withLastingNames(Delta delta) {
        Delta.Builder renamed = null;
        for (int i = 0; i < delta.getChangesCount(); i++) {
            FieldValue set = delta.getChanges(i).getSet();
            if (set.getSchemaId() > 1 && isKnown(set.getSchemaId())) {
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
            return rules.codec().updates().column(set.getSchemaId(), set.getName());
        } catch (TarnException _) {
            // A schema of format 1 that no longer parses fails reads of this key, and must not stop the others.
            return set.getName();
        }
    }

    private Delta before(byte[] key) {
        StreamEntry entry = reader.findOrCarried(key);
        if (entry == null) {
            return Delta.newBuilder().setOffset(-1).build();
        }
        Delta found = reader.delta(entry);
        Delta.Builder delta = (entry.offset() < 0 ? withLastingNames(found) : found).toBuilder();
        if (entry.kind() != Kind.DELTA && delta.hasRow()) {
            if (rules.order() != null) {
                orderOf(unpacked(delta.getRow())).ifPresent(delta::setOrder);
            }
            // An ordered or labelled put is among the deltas, where this one will take its place.
            boolean stays = entry.offset() < 0
                    || (rules.order() == null
                            && entry.offset() == layers.stream().offsetOf(key));
            if (stays && delta.getRow().getSize() > rules.inlineBytes()) {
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

    private OptionalLong pushedOrder(byte[] key) {
        byte[] pushed = rules.order() == null ? null : reader.pushedRow(key);
        return pushed == null ? OptionalLong.empty() : orderOf(ByteBuffer.wrap(pushed));
    }

    private boolean losesTie(byte[] key, StoredWrite put, Delta before) {
        OrderColumn order = rules.order();
        ByteBuffer row = unpacked(put.getDelta().getRow());
        int schemaId = Math.max(put.getTiesSchemaId(), ValueCodec.schemaId(row));
        if (order == null || !order.breaksTies(FieldChanges.known(schemaId, rules.codec()))) {
            return false;
        }
        byte[] other = before.hasRow()
                ? PackedValues.unpack(reader.load(key, before.getRow()).toByteArray())
                : before.getHidesBase() ? null : reader.pushedRow(key);
        return other != null && order.losesTie(schemaId, row, known(ByteBuffer.wrap(other)));
    }

    private ByteBuffer known(ByteBuffer row) {
        FieldChanges.known(ValueCodec.schemaId(row), rules.codec());
        return row;
    }

    private OptionalLong orderOf(ByteBuffer row) {
        OrderColumn order = rules.order();
        return order == null ? OptionalLong.empty() : order.ofValue(known(row));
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
            return rules.order() == null && !layers.beneath().label().isEmpty();
        }
        ByteBuffer row = unpacked(delta.getRow());
        return isKnown(ValueCodec.schemaId(row)) && orderOf(row).equals(OptionalLong.of(delta.getOrder()));
    }

    private static ByteBuffer unpacked(Part row) {
        return ByteBuffer.wrap(PackedValues.unpack(row.getInline().toByteArray()));
    }

    private boolean isKnown(int schemaId) {
        return schemaId <= rules.codec().schemas().newestId();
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
        InlineRoom room = new InlineRoom(rules.inlineBytes());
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
                        rules.codec());
            }
            joined.add(last);
        }
        change.clearItems().addAllItems(joined);
    }

    private boolean shouldJoin(FieldValue earlier, FieldValue later, boolean crowded) {
        int size = earlier.getValue().getSize() + later.getValue().getSize();
        boolean alike = earlier.getValue().getSize() <= 2 * later.getValue().getSize();
        return size <= rules.inlineBytes() || ((alike || crowded) && size <= JOINED_BYTES);
    }
}
