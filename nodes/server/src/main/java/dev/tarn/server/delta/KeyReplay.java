package dev.tarn.server.delta;

import com.google.protobuf.ByteString;
import dev.tarn.proto.Delta;
import dev.tarn.proto.KeyOrigin;
import dev.tarn.proto.Part;
import dev.tarn.proto.StoredWrite;
import dev.tarn.proto.WriteCount;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.HiddenRows;
import dev.tarn.server.rows.Layers;
import dev.tarn.server.rows.Layers.Beneath;
import dev.tarn.server.rows.RowReader;
import dev.tarn.store.ids.DiscardedIds;
import dev.tarn.store.lookup.Lookup.ColdPagePolicy;
import dev.tarn.store.stream.LogClock;
import dev.tarn.store.stream.StoredWrites;
import dev.tarn.store.stream.StreamEntry;
import dev.tarn.store.stream.StreamStore;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Takes one key's stored writes through the {@link LayerRules} one by one, and tells what each found and did. A replica's own fold
 * keeps only the outcome. The replay has a hollow copy of the row, which is small and outlasts the files that it came from.
 * It throws UNAVAILABLE, and changes nothing, if the codec lacks a schema. For one thread at a time.
 */
public final class KeyReplay {
    private static final int MAX_TRIES = 20;

    /**
     * One write's turn.
     *
     * @param before the key's delta as the write found it
     * @param expired whether the earlier writes had just expired
     */
    public record Step(Delta before, boolean expired, Effect effect) {}

    private final StreamStore stream;
    private final Beneath layer;
    private final Known key;
    private final long from;
    private Delta delta;

    /** @param inBase hollow, or null if the key has no pushed row or its delta hides that for good */
    private record Known(byte @Nullable [] inBase, byte @Nullable [] pushedRow, long eventsFromMs)
            implements LayerRules.Key {
        @Override
        public boolean isPushed() {
            return inBase != null;
        }

        @Override
        public ByteString load(Part part) {
            return part.getInline();
        }
    }

    /** The start must be hollow. It has the writes below {@code from}. */
    private KeyReplay(
            StreamStore stream,
            Beneath layer,
            byte @Nullable [] inBase,
            long eventsFromMs,
            Delta start,
            long from,
            DatasetCodec codec) {
        this.stream = stream;
        this.layer = layer;
        this.from = Math.max(from, start.getOffset());
        byte[] pushed = inBase == null ? null : FieldChanges.hollow(inBase, codec);
        key = new Known(
                pushed,
                FieldChanges.apply(pushed, Delta.getDefaultInstance(), Part::getInline, codec, null),
                eventsFromMs);
        try (DiscardedIds discarded = discardedIds()) {
            LayerRules rules = new LayerRules(layer, codec, discarded);
            Delta.Builder whole = rules.withLastingNames(start).toBuilder();
            if (start.hasRow() && !start.hasOrder()) {
                rules.orderOf(LayerRules.unpacked(start.getRow())).ifPresent(whole::setOrder);
            }
            delta = whole.build();
        }
    }

    /** Begins with what the key has now. It may wait for the disk. */
    public static KeyReplay fromNow(Layers version, DatasetCodec codec, byte[] key) {
        RowReader reader = new RowReader(version, codec, ColdPagePolicy.LOAD);
        for (int tries = 0; tries < MAX_TRIES; tries++) {
            try {
                StreamEntry last = reader.findOrCarried(key);
                Delta start =
                        last == null ? Delta.newBuilder().setOffset(-1).build() : hollowDelta(reader, last, key, codec);
                return new KeyReplay(
                        version.stream(),
                        reader.owner(key).beneath(),
                        start.getHidesBase() ? null : reader.inBase(key),
                        reader.eventsFromMs(key),
                        start,
                        last == null ? 0 : last.offset() + 1,
                        codec);
            } catch (RowReader.Overwritten _) {
                // The next look finds the later write.
            }
        }
        throw new TarnException(ErrorCode.UNAVAILABLE, "The key's row keeps changing while it is read");
    }

    /** Begins at the layer's cut, with what a replica has said lies beneath that. */
    public static KeyReplay fromCut(StreamStore stream, Beneath layer, KeyOrigin origin, DatasetCodec codec) {
        return new KeyReplay(
                stream,
                layer,
                origin.hasPushedRow() ? origin.getPushedRow().toByteArray() : null,
                origin.getEventsFromMs(),
                FieldChanges.hollow(origin.getCheckpointed(), Part::getInline, codec),
                layer.cut(),
                codec);
    }

    /** Of a key's last entry. */
    public static Delta hollowDelta(RowReader reader, StreamEntry last, byte[] key, DatasetCodec codec) {
        return FieldChanges.hollow(reader.delta(last), part -> reader.load(key, part), codec);
    }

    /** Whether a write at this offset is in what the replay began with, and so must be left out. */
    public boolean beganAfter(long offset) {
        return offset < from;
    }

    /** A plain put or delete has no clock of its own, so it goes by that of its chunk's end. */
    public Step apply(StreamEntry entry, LogClock chunkEnd, DatasetCodec codec) {
        if (!StoredWrites.FOLDED.contains(entry.kind())) {
            Delta whole = FieldChanges.hollow(StoredWrites.delta(entry), Part::getInline, codec);
            return step(isExpiredBy(chunkEnd), Effect.APPLIED, whole);
        }
        try (DiscardedIds discarded = discardedIds()) {
            LayerRules rules = new LayerRules(layer, codec, discarded);
            StoredWrite write = rules.read(entry);
            boolean expired = delta.hasExpiresAtMs() && isExpiredBy(StoredWrites.clock(write));
            Effect effect = rules.screen(entry, write, key);
            DeltaBuilder after = rules.builder(expired ? Deltas.expired(delta) : delta, key);
            if (effect == Effect.APPLIED) {
                effect = after.apply(write.toBuilder()
                        .setDelta(FieldChanges.hollow(write.getDelta(), Part::getInline, codec))
                        .build());
            }
            return step(expired, effect, after.build());
        }
    }

    /** Whether what was streamed has expired by a clock that has seen all the writes so far. */
    public boolean isExpiredBy(LogClock clock) {
        return Deltas.hasExpired(delta, clock);
    }

    public boolean hidesPush() {
        return delta.getHidesBase();
    }

    /** What the key had under a {@link Step#before}, as a read would have shown it. */
    public WriteCount count(Delta before, List<String> names, DatasetCodec codec) {
        List<String> fields = codec.shownFields(names);
        byte[] beneath = !before.getHidesBase()
                ? key.inBase()
                : before.hasRow()
                        ? PackedValues.unpack(before.getRow().getInline().toByteArray())
                        : null;
        byte[] row = FieldChanges.apply(
                beneath,
                before,
                Part::getInline,
                codec,
                unfinished -> HiddenRows.unfinished(unfinished, codec, fields));
        WriteCount.Builder count = WriteCount.newBuilder().setHadRow(row != null);
        if (row == null || fields.isEmpty()) {
            return count.build();
        }
        long filled = codec.updates().isUnfinished(row, 0, row.length)
                ? HiddenRows.filled(row, fields).size()
                : codec.values().reader().cells(row).stream()
                        .map(cell -> cell.field().name())
                        .filter(Set.copyOf(fields)::contains)
                        .count();
        return count.setFilledFields((int) filled).build();
    }

    private Step step(boolean expired, Effect effect, Delta after) {
        Step step = new Step(expired ? Deltas.expired(delta) : delta, expired, effect);
        delta = after;
        return step;
    }

    private DiscardedIds discardedIds() {
        return new DiscardedIds(stream, layer.discarded(), layer.origins());
    }
}
