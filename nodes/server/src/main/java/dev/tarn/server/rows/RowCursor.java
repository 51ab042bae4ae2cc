package dev.tarn.server.rows;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Delta;
import dev.tarn.proto.Marks;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyShare;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.MarkTable;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.records.DatasetCodec;
import dev.tarn.server.delta.DeltaDraft;
import dev.tarn.server.delta.Deltas;
import dev.tarn.server.layer.CarriedDeletes;
import dev.tarn.server.layer.KeptIds;
import dev.tarn.server.layer.KeptKeys;
import dev.tarn.store.base.Base;
import dev.tarn.store.base.BaseScan;
import dev.tarn.store.ids.DiscardedIds;
import dev.tarn.store.ids.StoredId;
import dev.tarn.store.lookup.Lookup.ColdPagePolicy;
import dev.tarn.store.stream.StoredMarks;
import dev.tarn.store.stream.StoredWrites;
import dev.tarn.store.stream.StreamChunk;
import dev.tarn.store.stream.StreamEntry;
import dev.tarn.store.stream.StreamEntry.Kind;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one version of a replica at one position, in no order, while the replica goes on. It reads a snapshot, and
 * holds about a chunk on the heap. It blocks, is for one thread at a time, and must be closed. Once the version is gone
 * it throws UNAVAILABLE.
 */
public final class RowCursor implements AutoCloseable {
    private static final int STEP_BYTES = 256 << 10;

    private final Layers snapshot;
    private final DatasetCodec codec;
    private final RowReader reader;
    private final StreamedKeys streamed;
    private final PatchRows patched;
    private final Queue<StreamEntry> next = new ArrayDeque<>();
    private final MarkTable laterMarks = new MarkTable();
    private Map<ByteString, StreamEntry> later = Map.of();
    private List<StoredId> laterIds = List.of();
    private @Nullable BaseScan pushed;
    private KeyShare share = KeyShare.ALL;
    /** Whether each key with an event time of its own also gives an {@link Kind#ID} entry, with a note of that. */
    private boolean givesEventTimes;

    private long unfinished;
    private long orderedDeletes;
    private long hiddenTies;

    /** A key and its value. If {@code coded}, that is as a base stores it, perhaps compressed. */
    public record Row(byte[] key, byte[] stored, boolean coded) {}

    /** TOO_LARGE, for a row that no reply could hold, or that this heap can't merge. */
    public static final class Oversized extends TarnException {
        private static final long serialVersionUID = 1;

        private final byte[] key;
        private final long offset;
        private final boolean onlyForThisHeap;

        Oversized(StreamEntry delta, boolean onlyForThisHeap, TarnException cause) {
            super(ErrorCode.TOO_LARGE, cause.getMessage(), cause);
            this.onlyForThisHeap = onlyForThisHeap;
            key = delta.key();
            offset = StoredWrites.delta(delta).getOffset();
        }

        public byte[] key() {
            return key;
        }

        public boolean onlyForThisHeap() {
            return onlyForThisHeap;
        }

        /** Of the key's last write. */
        public long offset() {
            return offset;
        }
    }

    /** Nothing may be applied to the version's stores during this call. */
    public RowCursor(Layers live, DatasetCodec codec) {
        this.codec = codec;
        snapshot = live.snapshot();
        reader = new RowReader(snapshot, codec, ColdPagePolicy.MAP);
        streamed = new StreamedKeys(snapshot, reader, STEP_BYTES);
        patched = new PatchRows(snapshot, reader);
        Base base = live.beneath().base();
        pushed = base == null ? null : new BaseScan(base);
    }

    /** Before the first row: has it show the writes of a chunk that would continue the snapshot, and is stored nowhere. */
    public void continueWith(StreamChunk chunk, Dataset dataset) {
        try (DiscardedIds discarded = snapshot.discardedIds()) {
            DeltaDraft draft = new DeltaDraft(snapshot, DatasetCodec.of(dataset), Integer.MAX_VALUE, discarded);
            for (StreamEntry entry : chunk.entries()) {
                if (StoredWrites.FOLDED.contains(entry.kind())) {
                    draft.add(entry);
                } else if (entry.kind() != Kind.ID && entry.kind() != Kind.ERASURE) {
                    draft.replace(entry);
                }
            }
            later = draft.entries();
            laterIds = StoredId.in(chunk);
            StoredMarks.COUNTED.read(chunk, chunk.to(), laterMarks::add);
        }
        later.values().stream().filter(entry -> !reader.isErased(entry.key())).forEach(next::add);
    }

    /** The marks that explain its rows, given the stream's below its position. Empty if its layers have different ones. */
    public Optional<Marks> marks(Marks below) {
        Marks stream = laterMarks.add(below).toMarks(position());
        Marks ofBase = MarkTable.ofLayer(stream, snapshot.beneath().origins());
        return Optional.of(ofBase)
                .filter(_ -> snapshot.patches().stream()
                        .allMatch(patch -> MarkTable.ofLayer(
                                        stream, patch.beneath().origins())
                                .equals(ofBase)));
    }

    /** Call it before the first row. */
    public RowCursor limitTo(KeyShare keys) {
        share = keys;
        next.removeIf(entry -> !keys.has(entry.key()));
        return this;
    }

    public long position() {
        return snapshot.stream().state().position();
    }

    /** Null at the end. It can go on after it has thrown {@link Oversized}. */
    public @Nullable Row next() {
        for (StreamEntry entry = nextEntry(); entry != null; entry = nextEntry()) {
            Row row = row(entry);
            if (row != null) {
                return row;
            }
        }
        return null;
    }

    /** In place of {@link #next}: all that the version has of each key, for a backup. */
    public KeptKeys keptKeys() {
        givesEventTimes = !codec.isBytes();
        return new KeptKeys(
                snapshot, reader, codec, this::nextEntry, new KeptIds(snapshot.stream(), reader, share, laterIds));
    }

    /** In place of {@link #next}: the ordered deletes, for a push to carry. It passes over the pushed rows. */
    public CarriedDeletes deletesFor(long pushId) {
        Base base = snapshot.beneath().base();
        long from = snapshot.beneath().deletesFrom();
        pushed = base == null || from < 0 ? null : new BaseScan(base, from);
        return new CarriedDeletes(pushId, reader, this::nextEntry);
    }

    private @Nullable StreamEntry nextEntry() {
        while (next.isEmpty()) {
            if (!fetch()) {
                return null;
            }
        }
        return next.remove();
    }

    /** The number of keys that it has passed whose updates still lack a required field. */
    public long unfinished() {
        return unfinished;
    }

    /** The number of keys that it has passed whose deletes keep writes of a lower order out. */
    public long orderedDeletes() {
        return orderedDeletes;
    }

    /** The number of rows that it has passed whose updates may hide the put by which a tie of orders goes. */
    public long hiddenTies() {
        return hiddenTies;
    }

    /** A row's whole value. */
    public byte[] value(Row row) {
        return row.coded() ? snapshot.beneath().decode(row.stored()) : row.stored();
    }

    private boolean fetch() {
        return streamed.step(this::add)
                || patched.step(STEP_BYTES, this::addPatched)
                || (pushed != null && pushed.step(STEP_BYTES, this::addPushed));
    }

    private void addPatched(byte[] key, byte[] stored) {
        addEventTime(key);
        StreamEntry entry = reader.isDelete(reader.owner(key), stored)
                ? CarriedDeletes.entry(stored)
                : new StreamEntry(key, -1, Kind.PUT, stored);
        if (entry != null && !streamed.isStreamed(key) && !reader.isInCheckpoint(key)) {
            add(entry);
        }
    }

    private void addEventTime(byte[] key) {
        if (givesEventTimes && share.has(key) && !reader.isErased(key)) {
            long eventsFromMs = reader.eventsFromMs(key);
            if (eventsFromMs != snapshot.beneath().eventsFromMs()) {
                next.add(new StreamEntry(key, -1, Kind.ID, EventNotes.value(eventsFromMs, key)));
            }
        }
    }

    private void addPushed(byte[] key, byte[] stored) {
        if (EventNotes.mayBeIn(snapshot.beneath())
                && EventNotes.isKey(snapshot.beneath().pushId(), key)) {
            EventNotes.owner(stored)
                    .filter(owner -> !reader.owner(owner).beneath().patch())
                    .ifPresent(this::addEventTime);
            return;
        }
        boolean carried = CarriedDeletes.isKey(snapshot.beneath(), key);
        StreamEntry entry = carried ? CarriedDeletes.entry(stored) : new StreamEntry(key, -1, Kind.PUT, stored);
        if (entry != null
                && !reader.owner(entry.key()).beneath().patch()
                && !streamed.isStreamed(entry.key())
                && !reader.isInCheckpoint(entry.key())
                && !(carried && reader.inBase(entry.key()) != null)) {
            add(entry);
        }
    }

    private void add(StreamEntry entry) {
        if (share.has(entry.key()) && !later.containsKey(unsafeWrap(entry.key())) && !reader.isErased(entry.key())) {
            next.add(entry);
        }
    }

    private @Nullable Row row(StreamEntry entry) {
        if (entry.kind() == Kind.PUT) {
            boolean absent = codec.updates().isUnfinished(entry.value(), 0, entry.value().length);
            boolean coded = entry.offset() < 0;
            unfinished += absent ? 1 : 0;
            return absent
                    ? null
                    : new Row(entry.key(), coded ? entry.value() : PackedValues.unpack(entry.value()), coded);
        }
        try {
            byte[] value = LargeMerges.inTurn(
                            LargeMerges.MOST_BYTES,
                            turn -> reader.resolve(entry, snapshot.stream().state(), null, turn))
                    .value();
            if (value != null && !codec.isOrdered()) {
                return new Row(entry.key(), value, false);
            }
            Delta delta = reader.delta(entry);
            Delta left = Deltas.hasExpired(delta, snapshot.stream().state().clock()) ? Deltas.expired(delta) : delta;
            if (value == null && left.getChangesCount() > 0) {
                unfinished++;
            } else if (!Deltas.showsOrder(left, value, codec)) {
                orderedDeletes++;
            } else if (left.hasOrder()
                    && left.getChangesCount() > 0
                    && codec.orderColumn().breaksTies(codec.schemas().currentId())) {
                hiddenTies++;
            }
            return value == null ? null : new Row(entry.key(), value, false);
        } catch (TarnException e) {
            throw e.code() == ErrorCode.TOO_LARGE
                    ? new Oversized(entry, RowReader.size(reader.delta(entry)) <= Limits.REQUEST_BYTES, e)
                    : e;
        }
    }

    @Override
    public void close() {
        snapshot.close();
    }
}
