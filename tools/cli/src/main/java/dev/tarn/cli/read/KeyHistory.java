package dev.tarn.cli.read;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.protobuf.ByteString;
import dev.tarn.log.LogRecord;
import dev.tarn.log.StreamMarks;
import dev.tarn.proto.Delta;
import dev.tarn.proto.KeyOrigin;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.AppendWindows;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.StreamRecords;
import dev.tarn.records.ValueCodec;
import dev.tarn.store.ids.RecentIds;
import dev.tarn.store.stream.LogClock;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What became of each of a key's streamed writes in one version. Replicas keep only the outcome, so this replays the
 * log by their rules. It holds the last few writes, and counts the rest.
 */
final class KeyHistory {
    enum Effect {
        APPLIED,
        /** By a later put or delete. */
        REPLACED,
        EXPIRED,
        /** Its id came shortly before, or its feed's mark kept it out. */
        REPEAT,
        /** By the order column, or the one that settles its ties. */
        LATE,
        /** Its event was before the push's as-of time. */
        IN_PUSH,
        /** It is for versions with another label. */
        OTHER_LABEL,
        /** The log took it outside the window that its writer gave. */
        FENCED
    }

    static final class Entry {
        final StreamRecord write;
        final long offset;
        final long savedMs;
        Effect effect;

        private Entry(StreamRecord write, long offset, long savedMs, Effect effect) {
            this.write = write;
            this.offset = offset;
            this.savedMs = savedMs;
            this.effect = effect;
        }
    }

    /** @param eventsFromMs an add or an append of an earlier event is in the push already */
    record Rules(
            DatasetCodec codec,
            String orderBy,
            long ttlMs,
            long cut,
            long eventsFromMs,
            String label,
            RangeSet<Long> discarded) {}

    private final Rules rules;
    private final int listed;
    private final long summedBelow;
    private final Deque<Entry> last = new ArrayDeque<>();
    private final Map<Effect, Long> counts = new EnumMap<>(Effect.class);
    /** When each came last, oldest first. */
    private final SequencedMap<ByteString, Sent> ids = new LinkedHashMap<>();

    /** Those that the last restore has kept. */
    private final Set<ByteString> keptIds = new HashSet<>();

    /** Those of writes that the rows have, though the stream lacks them. */
    private final Map<ByteString, Sent> carriedIds = new HashMap<>();

    private LogClock idClock = LogClock.at(0);

    /** The last put or delete that counted. */
    private @Nullable Entry whole;

    private LogClock clock = LogClock.at(0).afterGap();
    private boolean hidesPush;
    private final @Nullable ByteBuffer pushedRow;
    /** The last put's that counts, for ties. */
    private @Nullable ByteBuffer putRow;

    private final long pushedOrder;
    private long order;
    private long deletedOrder;
    private long expiresMs = Long.MAX_VALUE;

    KeyHistory(Rules rules, KeyOrigin origin, int listed) {
        this.rules = rules;
        this.listed = listed;
        summedBelow = origin.getCheckpointed().getOffset();
        pushedRow = origin.hasPushedRow() ? origin.getPushedRow().asReadOnlyByteBuffer() : null;
        pushedOrder = origin.hasPushedRow() ? orderOf(origin.getPushedRow().toByteArray()) : Long.MIN_VALUE;
        startFrom(origin.getCheckpointed());
    }

    private void startFrom(Delta earlier) {
        hidesPush = earlier.getHidesBase();
        byte[] row = earlier.getRow().hasInline()
                ? PackedValues.unpack(earlier.getRow().getInline().toByteArray())
                : null;
        putRow = row == null ? null : ByteBuffer.wrap(row);
        if (earlier.hasExpiresAtMs()) {
            expiresMs = earlier.getExpiresAtMs();
        }
        deletedOrder = earlier.hasDeletedOrder() ? earlier.getDeletedOrder() : Long.MIN_VALUE;
        if (earlier.hasOrder()) {
            order = earlier.getOrder();
        } else if (row != null) {
            order = orderOf(row);
        } else {
            order = orderBeneath();
        }
    }

    private long orderOf(byte[] row) {
        return rules.orderBy.isEmpty()
                ? Long.MIN_VALUE
                : rules.codec.orderColumn().ofValue(ByteBuffer.wrap(row)).orElse(Long.MIN_VALUE);
    }

    /** Once all that was streamed has expired. */
    private long orderBeneath() {
        return hidesPush ? deletedOrder : pushedOrder;
    }

    /** For each record of the partition, whichever its key. */
    void pass(StreamRecord record, LogRecord logged) {
        clock = clock.then(logged.offset(), logged.appendTimeMs(), record, logged.epoch());
        if (clock.expiry().latestMs() >= expiresMs) {
            expiresMs = Long.MAX_VALUE;
            order = orderBeneath();
            putRow = null;
            undoApplied(Effect.EXPIRED);
        }
    }

    /** For each of the partition's records, also those before the cut, before it is added. */
    void ageIds(StreamRecord record, LogRecord logged) {
        idClock = idClock.then(
                logged.offset(),
                logged.appendTimeMs(),
                StreamMarks.isTrueStep(record, logged.value()) ? record : StreamRecord.getDefaultInstance(),
                logged.epoch());
    }

    /** Writes from before the cut, and those that a checkpoint has, only tell repeats. */
    void add(StreamRecord write, long offset, long savedMs, boolean passedOverByMark) {

        boolean admitted = AppendWindows.admit(write, savedMs);
        boolean repeat = passedOverByMark || (admitted && isRepeat(write, new Sent(offset, savedMs)));
        if (offset < Math.max(rules.cut, summedBelow)) {
            return;
        }
        Effect effect = !admitted ? Effect.FENCED : repeat ? Effect.REPEAT : judge(write);
        Entry entry = new Entry(write, offset, savedMs, effect);
        if (write.hasRestored()) {
            // Only a key's first piece has more than changes, and it comes before all other writes.
            if (counts.isEmpty()) {
                startFrom(write.getRestored().getDelta());
            }
        } else if (effect == Effect.APPLIED) {
            expiresMs = rules.ttlMs == 0 ? Long.MAX_VALUE : savedMs + rules.ttlMs;
            if (write.hasPut() || write.hasDelete()) {
                undoApplied(Effect.REPLACED);
                whole = entry;
                putRow = write.hasPut() ? StreamRecords.row(write) : null;
                hidesPush = true;
            }
        }
        counts.merge(effect, 1L, Long::sum);
        last.add(entry);
        if (last.size() > listed) {
            last.remove();
        }
    }

    void carry(ByteString id, long offset, long savedMs) {
        carriedIds.put(id, new Sent(offset, savedMs));
    }

    /** Oldest first. The last put or delete is among them, however many came after it. */
    List<Entry> entries() {
        List<Entry> entries = new ArrayList<>(last);
        if (whole != null && !last.contains(whole)) {
            entries.addFirst(whole);
        }
        return entries;
    }

    Map<Effect, Long> counts() {
        return counts;
    }

    boolean hidesPush() {
        return hidesPush;
    }

    private record Sent(long offset, long savedMs) {
        boolean isRemembered(LogClock clock) {
            return RecentIds.isInWindow(offset, savedMs, clock);
        }
    }

    private boolean isRepeat(StreamRecord write, Sent now) {
        while (!ids.isEmpty() && !ids.firstEntry().getValue().isRemembered(idClock)) {
            ids.pollFirstEntry();
        }
        Sent earlier = write.getId().isEmpty() ? null : ids.putLast(StreamRecords.identity(write), now);
        if (!rules.discarded.contains(now.offset) && rules.discarded.intersects(Range.atLeast(now.offset))) {
            keptIds.add(StreamRecords.identity(write));
        }
        if (carriedIds.computeIfPresent(
                        StreamRecords.identity(write), (_, last) -> last.isRemembered(idClock) ? now : null)
                != null) {
            return true;
        }
        return earlier != null
                && earlier.isRemembered(idClock)
                && (!rules.discarded.contains(earlier.offset) || keptIds.contains(StreamRecords.identity(write)));
    }

    private Effect judge(StreamRecord write) {
        if (!write.getLabel().isEmpty() && !write.getLabel().equals(rules.label)) {
            return Effect.OTHER_LABEL;
        }
        if (write.hasAdd() || write.hasAppend()) {
            return write.hasEventMs() && write.getEventMs() < rules.eventsFromMs ? Effect.IN_PUSH : Effect.APPLIED;
        }
        OptionalLong own =
                rules.orderBy.isEmpty() ? OptionalLong.empty() : StreamRecords.order(write, rules.orderBy, rules.codec);
        long bound = write.hasDeletesUpTo() ? write.getDeletesUpTo() : order;
        if (own.orElse(bound) < order || (own.equals(OptionalLong.of(order)) && losesTie(write))) {
            return Effect.LATE;
        }
        order = own.orElse(order);
        if (write.hasDelete()) {
            deletedOrder = order;
        }
        return Effect.APPLIED;
    }

    private boolean losesTie(StreamRecord write) {
        ByteBuffer other = hidesPush ? putRow : pushedRow;
        if (!write.hasPut() || other == null) {
            return false;
        }
        ByteBuffer row = StreamRecords.row(write);
        int schemaId = Math.max(write.getTiesSchemaId(), ValueCodec.schemaId(row));
        return rules.codec.orderColumn().losesTie(schemaId, row, other);
    }

    private void undoApplied(Effect now) {
        Long applied = counts.remove(Effect.APPLIED);
        if (applied != null) {
            counts.merge(now, applied, Long::sum);
            entries().stream().filter(entry -> entry.effect == Effect.APPLIED).forEach(entry -> entry.effect = now);
        }
    }
}
