package dev.tarn.server.layer;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import dev.tarn.proto.Delta;
import dev.tarn.proto.FieldChange;
import dev.tarn.proto.FieldTotal;
import dev.tarn.proto.FieldValue;
import dev.tarn.proto.KeptKey;
import dev.tarn.proto.KeyPrint;
import dev.tarn.proto.Part;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.records.DatasetCodec;
import dev.tarn.server.delta.Deltas;
import dev.tarn.server.delta.FieldChanges;
import dev.tarn.server.delta.ItemRuns;
import dev.tarn.server.rows.EventNotes;
import dev.tarn.server.rows.LargeMerges;
import dev.tarn.server.rows.Layers;
import dev.tarn.server.rows.RowReader;
import dev.tarn.store.erasure.StreamErasures;
import dev.tarn.store.stream.StoredWrites;
import dev.tarn.store.stream.StreamEntry;
import dev.tarn.store.stream.StreamEntry.Kind;
import dev.tarn.store.stream.StreamState;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot's keys as a backup keeps them. A key is one row if that says all of it. Any other is its pushed row and its
 * delta, in pieces that each fit a record of the log, so it holds one part at a time however large a row has grown.
 */
public final class KeptKeys {
    private static final int PIECE_BYTES = 1 << 20;

    private final Layers snapshot;
    private final RowReader reader;
    private final DatasetCodec codec;
    private final KeptIds ids;
    private final Supplier<@Nullable StreamEntry> entries;
    /** What is left of the key's changes, with one set, total or part of a list in each. */
    private final Queue<FieldChange> rest = new ArrayDeque<>();

    private final Queue<KeyPrint> erased = new ArrayDeque<>();
    private long erasuresFrom;
    private byte[] key = new byte[0];

    public KeptKeys(
            Layers snapshot,
            RowReader reader,
            DatasetCodec codec,
            Supplier<@Nullable StreamEntry> entries,
            KeptIds ids) {
        this.ids = ids;
        this.snapshot = snapshot;
        this.reader = reader;
        this.codec = codec;
        this.entries = entries;
    }

    /** Null at the end. */
    public @Nullable KeptKey next() {
        if (!rest.isEmpty()) {
            return withChanges(kept().setContinues(true));
        }
        for (StreamEntry entry = entries.get(); entry != null; entry = entries.get()) {
            key = entry.key();
            KeptKey first = first(entry);
            if (first != null) {
                return first;
            }
        }
        KeptKey erasure = nextErasure();
        return erasure == null ? ids.next() : erasure;
    }

    private @Nullable KeptKey nextErasure() {
        while (erased.isEmpty() && erasuresFrom < snapshot.stream().state().position()) {
            erasuresFrom = new StreamErasures(snapshot.stream(), codec.placement())
                    .scan(erasuresFrom, PIECE_BYTES, erased::add);
        }
        return erased.isEmpty()
                ? null
                : KeptKey.newBuilder().setErased(erased.remove()).build();
    }

    private @Nullable KeptKey first(StreamEntry entry) {
        if (entry.kind() == Kind.ID) {
            return kept().setContinues(true)
                    .setEventsFromMs(EventNotes.eventsFromMs(entry.value()))
                    .build();
        }
        if (entry.kind() == Kind.PUT) {
            byte[] value =
                    entry.offset() < 0 ? snapshot.beneath().decode(entry.value()) : PackedValues.unpack(entry.value());
            return isUnfinished(value) ? inPieces(Delta.getDefaultInstance()) : row(value);
        }
        StreamState state = snapshot.stream().state();
        Delta found = reader.delta(entry);
        Delta delta = Deltas.hasExpired(found, state.clock()) ? Deltas.expired(found) : found;
        // A tie of orders goes by the last put, which a merged row no longer shows.
        boolean mayTie = delta.hasOrder() && delta.getChangesCount() > 0;
        // Additions that start a row give it no order, and as a pushed row it would have its default's.
        boolean lacksOrder = codec.isOrdered()
                && !delta.hasOrder()
                && delta.getChangesCount() > 0
                && (delta.getHidesBase() || reader.inBase(key) == null);
        // A row shows a float's sum rounded, and later additions count on the exact one.
        boolean hasFloatSum = delta.getChangesList().stream()
                .flatMap(change -> change.getTotalsList().stream())
                .anyMatch(FieldTotal::hasReal);
        if (!mayTie
                && !lacksOrder
                && !hasFloatSum
                && !delta.hasExpiresAtMs()
                && RowReader.size(delta) <= Limits.VALUE_BYTES) {
            byte[] value = LargeMerges.inTurn(Long.MAX_VALUE, turn -> reader.resolve(entry, state, null, turn))
                    .value();
            if (value != null && value.length <= Limits.VALUE_BYTES && Deltas.showsOrder(delta, value, codec)) {
                return row(value);
            }
            if (value == null && delta.getHidesBase() && delta.getChangesCount() == 0 && !delta.hasOrder()) {
                return null;
            }
        }
        return inPieces(delta);
    }

    private boolean isUnfinished(byte[] row) {
        return codec.updates().isUnfinished(row, 0, row.length);
    }

    private @Nullable KeptKey inPieces(Delta streamed) {
        KeptKey.Builder first = kept();
        Delta delta = streamed;
        byte[] pushed = delta.getHidesBase() ? null : reader.inBase(key);
        if (pushed != null && isUnfinished(pushed)) {
            delta = streamed.toBuilder()
                    .clearChanges()
                    .clearSchemaIds()
                    .mergeFrom(FieldChanges.afterUnfinished(pushed, streamed))
                    .build();
        } else if (pushed != null) {
            first.setRow(unsafeWrap(pushed));
        }
        if (!delta.getHidesBase() && delta.getChangesCount() == 0) {
            return pushed == null ? null : first.build();
        }
        Delta.Builder head = delta.toBuilder().clearOffset().clearChanges();
        first.setDelta(delta.hasRow() ? head.setRow(inline(delta.getRow())) : head);
        for (FieldChange change : delta.getChangesList()) {
            if (change.hasSet()) {
                rest.add(FieldChange.newBuilder().setSet(change.getSet()).build());
            }
            change.getTotalsList()
                    .forEach(total ->
                            rest.add(FieldChange.newBuilder().addTotals(total).build()));
            change.getItemsList().forEach(items -> rest.add(appending(items, change.getKeep())));
        }
        return withChanges(first);
    }

    private KeptKey withChanges(KeptKey.Builder piece) {
        long bytes = (long) piece.getRow().size() + piece.getDelta().getSerializedSize();
        while (!rest.isEmpty() && (bytes == 0 || bytes + size(rest.element()) <= PIECE_BYTES)) {
            FieldChange change = rest.remove();
            bytes += size(change);
            if (change.getItemsCount() > 0) {
                ItemRuns.expand(change.getItemsList(), part -> reader.load(key, part))
                        .forEach(run -> piece.getDeltaBuilder().addChanges(appending(inline(run), change.getKeep())));
            } else {
                piece.getDeltaBuilder()
                        .addChanges(
                                change.hasSet()
                                        ? change.toBuilder()
                                                .setSet(inline(change.getSet()))
                                                .build()
                                        : change);
            }
        }
        return piece.build();
    }

    private static long size(FieldChange change) {
        FieldValue value = change.getItemsCount() > 0 ? change.getItems(0) : change.getSet();
        return change.getSerializedSize()
                + (value.getValue().hasInline() ? 0L : value.getValue().getSize());
    }

    private static FieldChange appending(FieldValue items, int keep) {
        return FieldChange.newBuilder().addItems(items).setKeep(keep).build();
    }

    private FieldValue inline(FieldValue value) {
        return value.toBuilder().setValue(inline(value.getValue())).build();
    }

    private Part inline(Part part) {
        return StoredWrites.inline(reader.load(key, part));
    }

    private KeptKey row(byte[] value) {
        return kept().setRow(unsafeWrap(value)).build();
    }

    private KeptKey.Builder kept() {
        return KeptKey.newBuilder().setKey(unsafeWrap(key));
    }
}
