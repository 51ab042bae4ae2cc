package dev.tarn.store;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import dev.tarn.proto.Repeat;
import dev.tarn.protocol.Limits;
import org.jspecify.annotations.Nullable;

/**
 * Tells which repeats count in one version, because a restore has discarded each earlier copy that is remembered. It indexes the
 * ids that survived only once a repeat of a discarded write comes. For one thread at a time. See journal/bugs/S419-ids-after-a-restore.md.
 */
public final class DiscardedIds implements AutoCloseable {
    private final StreamStore store;
    private final RangeSet<Long> discarded;
    private @Nullable RecentIds survivors;
    private long indexedFor;
    private long indexedAtMs;

    /** @param discarded positions below the version's cut */
    public DiscardedIds(StreamStore store, RangeSet<Long> discarded) {
        this.store = store;
        this.discarded = discarded;
    }

    public boolean counts(StreamEntry entry, Repeat repeat) {
        if (!discarded.contains(repeat.getPrevious())) {
            return false;
        }
        LogClock clock = StoredWrites.clock(repeat);
        // An index lacks the ids that were forgotten by the write that it was made for.
        RecentIds known = survivors == null || entry.offset() < indexedFor ? index(entry.offset(), clock) : survivors;
        return known.find(entry.key(), repeat.getId(), clock) < 0;
    }

    private RecentIds index(long offset, LogClock clock) {
        close();
        RecentIds ids = new RecentIds(store);
        survivors = ids;
        // It stays so if reading fails.
        indexedFor = Long.MAX_VALUE;
        Range<Long> below = Range.closedOpen(0L, discarded.span().upperEndpoint());
        for (Range<Long> kept : discarded.complement().subRangeSet(below).asRanges()) {
            ids.read(kept.lowerEndpoint(), kept.upperEndpoint(), clock);
        }
        indexedFor = offset;
        indexedAtMs = store.state().clock().latestMs();
        return ids;
    }

    /** Frees the index a window after it was made. */
    public void expire() {
        if (survivors != null && Math.abs(store.state().clock().latestMs() - indexedAtMs) > Limits.ID_WINDOW_MS) {
            close();
        }
    }

    @Override
    public void close() {
        if (survivors != null) {
            survivors.close();
            survivors = null;
        }
    }
}
