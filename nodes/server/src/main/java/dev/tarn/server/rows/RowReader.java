package dev.tarn.server.rows;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tarn.proto.Delta;
import dev.tarn.proto.Part;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.Coding;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.RowEditor;
import dev.tarn.server.delta.Deltas;
import dev.tarn.server.delta.FieldChanges;
import dev.tarn.server.layer.CarriedDeletes;
import dev.tarn.store.base.Base;
import dev.tarn.store.base.Checkpoint;
import dev.tarn.store.erasure.StreamErasures;
import dev.tarn.store.lookup.Lookup;
import dev.tarn.store.lookup.Lookup.ColdPagePolicy;
import dev.tarn.store.stream.StoredWrites;
import dev.tarn.store.stream.StreamEntry;
import dev.tarn.store.stream.StreamEntry.Kind;
import dev.tarn.store.stream.StreamState;
import dev.tarn.store.stream.StreamStore;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Works out what keys read as in one version, on one thread. It throws what a {@link Lookup} does. */
public final class RowReader {
    /** A try fails only if the key is put again meanwhile, or updated in two more chunks. */
    private static final int MAX_TRIES = 20;

    private final Layers version;
    private final DatasetCodec codec;
    private final Lookup lookup;
    private final StreamErasures erasures;
    private final @Nullable Function<RowEditor, byte[]> ifUnfinished;

    /** The steps for one key all ask for its owner. */
    private byte @Nullable [] lastKey;

    private Layers lastOwner;

    /** That of the call which is under way. */
    private RowRoom room = RowRoom.UNBOUNDED;

    /**
     * What a key reads as.
     *
     * @param stored the value in its {@linkplain PackedValues stream form}, or null for an absent key
     * @param position what a replica must have reached to give this answer or a later one
     * @param lastsUntilMs from this time of the log's clock on, the same writes may give another answer
     */
    public record Resolved(byte @Nullable [] stored, long position, long lastsUntilMs) {
        static Resolved of(byte @Nullable [] value, long position, long lastsUntilMs) {
            return new Resolved(value == null ? null : PackedValues.escape(value), position, lastsUntilMs);
        }

        public byte @Nullable [] value() {
            return stored == null ? null : PackedValues.unpack(stored);
        }
    }

    /** A later write has taken the place of the part that a delta names. */
    public static final class Overwritten extends RuntimeException {
        private static final long serialVersionUID = 1;

        Overwritten() {
            super(null, null, false, false);
        }
    }

    public RowReader(Layers layers, DatasetCodec codec, ColdPagePolicy coldPages) {
        this(layers, codec, coldPages, null);
    }

    /** @param ifUnfinished gives what a row that lacks a required field reads as, in place of absent */
    public RowReader(
            Layers layers,
            DatasetCodec codec,
            ColdPagePolicy coldPages,
            @Nullable Function<RowEditor, byte[]> ifUnfinished) {
        this.ifUnfinished = ifUnfinished;
        version = layers;
        lastOwner = layers;
        this.codec = codec;
        lookup = new Lookup(coldPages, bytes -> room.beforeCopying(bytes));
        erasures = new StreamErasures(layers.stream(), codec.placement());
    }

    /** Only {@link #read} checks this by itself. */
    public boolean isErased(byte[] key) {
        return erasures.contains(key);
    }

    /** The newest patch that names the key, or else the version itself. */
    public Layers owner(byte[] key) {
        if (!version.patches().isEmpty() && !Arrays.equals(key, lastKey)) {
            long hash = KeyHash.of(key);
            lastOwner = version.patches().stream()
                    .filter(patch ->
                            requireNonNull(patch.beneath().base()).filter().mayHave(hash) && stored(patch, key) != null)
                    .findFirst()
                    .orElse(version);
            lastKey = key;
        }
        return lastOwner;
    }

    /** An add or an append of an earlier event is in the key's pushed row already. */
    public long eventsFromMs(byte[] key) {
        Layers layers = owner(key);
        byte[] note = EventNotes.mayBeIn(layers.beneath())
                ? stored(layers, EventNotes.key(layers.beneath().pushId(), key))
                : null;
        return note == null ? layers.beneath().eventsFromMs() : EventNotes.eventsFromMs(note);
    }

    /** For a reader of one patch alone. */
    public boolean isNamed(byte[] key) {
        return requireNonNull(version.beneath().base()).filter().mayHave(KeyHash.of(key))
                && stored(version, key) != null;
    }

    /** Runs calls of this reader, which then ask for room before each entry that they read, unpack or merge. */
    public <T> T within(RowRoom given, Supplier<T> calls) {
        RowRoom before = room;
        room = given;
        try {
            return calls.get();
        } finally {
            room = before;
        }
    }

    public Resolved read(byte[] key, RowRoom given) {
        return within(given, () -> read(key));
    }

    public Resolved read(byte[] key) {
        StreamState state = version.stream().state();
        long erasedAt = erasures.offsetOf(key);
        if (erasedAt >= 0) {
            return new Resolved(null, erasedAt + 1, Long.MAX_VALUE);
        }
        StreamEntry entry = find(key);
        return entry == null ? Resolved.of(pushedRow(key), 0, Long.MAX_VALUE) : resolve(entry, state, null, room);
    }

    /**
     * Throws UNAVAILABLE if the codec lacks a schema that it takes, and TOO_LARGE for a row that no reply could hold.
     *
     * @param found the key's delta, put or delete
     * @param state the stream's from before that was looked up. A later one may have passed a write that renewed the key
     * @param fields if the caller wants only these, the others of a row that is too large may come back empty
     */
    public Resolved resolve(StreamEntry found, StreamState state, @Nullable List<String> fields, RowRoom given) {
        return within(given, () -> resolve(found, state, fields));
    }

    private Resolved resolve(StreamEntry found, StreamState state, @Nullable List<String> fields) {
        StreamEntry entry = found;
        for (int tries = 0; tries < MAX_TRIES && entry != null; tries++) {
            try {
                // A delta that was folded over a gap may have later additions without the sets before them.
                Lookup.requireNoGapsSince(version.stream(), state);
                return resolve(entry.key(), delta(entry), state, fields);
            } catch (Overwritten _) {
                entry = find(found.key());
            }
        }
        throw new TarnException(ErrorCode.UNAVAILABLE, "The key's row keeps changing while it is read");
    }

    private Resolved resolve(byte[] key, Delta found, StreamState state, @Nullable List<String> fields) {
        boolean expired = found.getOffset() < state.position() && Deltas.hasExpired(found, state.clock());
        Delta delta = expired ? Deltas.expired(found) : found;
        // Only a replica that has come this far is sure to have seen the clock pass.
        long position = expired ? state.position() : Math.max(1, delta.getOffset() + 1);
        long lastsUntilMs = expired ? Long.MIN_VALUE : found.hasExpiresAtMs() ? found.getExpiresAtMs() : Long.MAX_VALUE;
        if (fields != null && size(delta) > Limits.VALUE_BYTES) {
            delta = FieldChanges.only(fields, delta, codec);
        }
        long bytes = size(delta);
        Limits.check("The size in bytes of a key's row", bytes, Limits.REQUEST_BYTES);
        room.beforeMerging(bytes);
        byte[] row = delta.getHidesBase()
                ? delta.hasRow() ? load(key, delta.getRow()).toByteArray() : null
                : inBase(key);
        if (row != null && delta.getHidesBase() && PackedValues.isPacked(row, 0, row.length)) {
            if (delta.getChangesCount() == 0) {
                return new Resolved(row, position, lastsUntilMs);
            }
            room.beforeMerging(bytes - row.length + PackedValues.unpackedBytes(row));
            row = PackedValues.unpack(row);
        } else if (row != null && !delta.getHidesBase()) {
            room.beforeMerging(bytes + row.length);
        }
        return Resolved.of(
                FieldChanges.apply(row, delta, part -> load(key, part), codec, ifUnfinished), position, lastsUntilMs);
    }

    public static long size(Delta delta) {
        return Deltas.parts(delta).stream().mapToLong(Part::getSize).sum();
    }

    /** The key's last delta, put or delete from the cut on, else what the checkpoint has of it. */
    public @Nullable StreamEntry find(byte[] key) {
        Layers layers = owner(key);
        StreamStore deltas = layers.deltas();
        StreamEntry entry =
                deltas != null && deltas.offsetOf(key) > layers.stream().offsetOf(key)
                        ? lookup.last(deltas, key, 0)
                        : lookup.last(layers.stream(), key, layers.cut());
        Checkpoint checkpoint = layers.beneath().checkpoint();
        if (entry != null || checkpoint == null || Checkpoint.isPartKey(checkpoint.mark(), key)) {
            return entry;
        }
        byte[] stored = lookup.inBase(layers.stream(), checkpoint.rows(), key);
        return stored == null ? null : checkpoint.entry(key, stored);
    }

    /** The same, or else the delete that the push carries for a key that it lacks. That shows in no read. */
    public @Nullable StreamEntry findOrCarried(byte[] key) {
        StreamEntry entry = find(key);
        Layers layers = owner(key);
        if (entry == null && layers.beneath().patch()) {
            byte[] stored = stored(layers, key);
            return stored != null && isDelete(layers, stored) ? CarriedDeletes.entry(stored) : null;
        }
        return entry != null ? entry : carried(key);
    }

    public @Nullable StreamEntry carried(byte[] key) {
        Layers.Beneath push = owner(key).beneath();
        byte[] carried = push.deletesFrom() < 0 ? null : inBase(CarriedDeletes.keyFor(push.pushId(), key));
        return carried == null || inBase(key) != null ? null : CarriedDeletes.entry(carried);
    }

    public Delta delta(StreamEntry entry) {
        boolean coded = entry.kind() == Kind.PUT && entry.offset() < 0;
        Delta delta = StoredWrites.delta(
                coded ? new StreamEntry(entry.key(), -1, Kind.PUT, streamForm(entry.value())) : entry);
        if (delta.getPiecesCount() > 0) {
            delta = StoredWrites.parse(
                    Delta.parser(),
                    ByteString.copyFrom(delta.getPiecesList().stream()
                            .map(piece -> load(entry.key(), piece))
                            .toList()));
        }
        return entry.offset() < 0 ? Deltas.completed(withLaterDelete(entry.key(), delta)) : delta;
    }

    /**
     * A pushed backup may have a delete of a key whose later delete it also carries. Only a backup's deltas end below the cut, and a
     * checkpoint's have been through here already.
     */
    private Delta withLaterDelete(byte[] key, Delta delta) {
        StreamEntry carried =
                Deltas.isOrderedDelete(delta) && delta.getOffset() < owner(key).cut() ? carried(key) : null;
        return carried == null
                ? delta
                : delta.toBuilder()
                        .setOrder(Math.max(
                                delta.getOrder(), StoredWrites.delta(carried).getOrder()))
                        .build();
    }

    /** Of a put in a checkpoint, which is coded as the base is. */
    private byte[] streamForm(byte[] coded) {
        return Coding.mayBeCompressed(coded)
                ? PackedValues.escape(version.beneath().decode(coded, room))
                : coded;
    }

    /** Throws {@link Overwritten}. */
    public ByteString load(byte[] key, Part part) {
        if (part.hasInline()) {
            return part.getInline();
        }
        Layers layers = owner(key);
        if (part.getOffset() < layers.cut()) {
            return loadFromCheckpoint(key, part);
        }
        StreamStore deltas = layers.deltas();
        StreamEntry entry = part.hasPut() || deltas == null
                ? lookup.last(layers.stream(), key, layers.cut())
                : lookup.part(deltas, key, part.getNumber());
        if (entry == null || entry.offset() != part.getOffset()) {
            throw new Overwritten();
        }
        return entry.kind() == Kind.PUT ? unsafeWrap(entry.value()) : StoredWrites.afterNumber(entry);
    }

    private ByteString loadFromCheckpoint(byte[] key, Part part) {
        Layers layers = owner(key);
        Checkpoint checkpoint = layers.beneath().checkpoint();
        byte[] stored = checkpoint == null
                ? null
                : lookup.inBase(
                        layers.stream(),
                        checkpoint.rows(),
                        part.hasPut() ? key : Checkpoint.partKey(checkpoint.mark(), key, part.getNumber()));
        if (stored == null) {
            throw new TarnException(ErrorCode.CORRUPT, "A delta names a part that its checkpoint lacks");
        }
        return unsafeWrap(part.hasPut() ? streamForm(stored) : stored);
    }

    public byte @Nullable [] pushedRow(byte[] key) {
        return FieldChanges.apply(inBase(key), Delta.getDefaultInstance(), Part::getInline, codec, ifUnfinished);
    }

    /** An unfinished row counts. */
    public boolean isPushed(byte[] key) {
        Layers layers = owner(key);
        byte[] stored = stored(layers, key);
        return stored != null && !isDelete(layers, stored);
    }

    public boolean seemsPushed(byte[] key) {
        Layers layers = owner(key);
        if (layers.beneath().patch()) {
            return isPushed(key);
        }
        Base base = layers.beneath().base();
        return base != null && lookup.seemsInBase(layers.stream(), base, key);
    }

    boolean isInCheckpoint(byte[] key) {
        Layers layers = owner(key);
        Checkpoint checkpoint = layers.beneath().checkpoint();
        return checkpoint != null && lookup.inBase(layers.stream(), checkpoint.rows(), key) != null;
    }

    public byte @Nullable [] inBase(byte[] key) {
        Layers layers = owner(key);
        byte[] stored = stored(layers, key);
        return stored == null || isDelete(layers, stored)
                ? null
                : layers.beneath().decode(stored, room);
    }

    boolean isDelete(Layers layers, byte[] stored) {
        return layers.beneath().patch() && codec.updates().isUnfinished(stored, 0, stored.length);
    }

    private byte @Nullable [] stored(Layers layers, byte[] key) {
        Base base = layers.beneath().base();
        return base == null ? null : lookup.inBase(layers.stream(), base, key);
    }
}
