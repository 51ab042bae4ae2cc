package dev.tarn.store.ids;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import dev.tarn.proto.Repeat;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.control.Generations;
import dev.tarn.protocol.control.Origins;
import dev.tarn.store.stream.LogClock;
import dev.tarn.store.stream.StreamEntry;
import dev.tarn.store.stream.StreamStore;
import org.jspecify.annotations.Nullable;

/**
 * Tells which repeats count in one version, because each earlier copy was discarded by a restore, or is of an origin that it lacks. It indexes the
 * ids that survived only once a repeat of a discarded write comes. For one thread at a time. See journal/bugs/S419-ids-after-a-restore.md.
 */
public final class DiscardedIds implements AutoCloseable {
    private static final LogClock FORGETS_NOTHING = LogClock.at(0);

    private final StreamStore store;
    private final RangeSet<Long> discarded;
    private final RangeSet<Long> origins;
    private @Nullable RecentIds survivors;

    private long indexedAtMs;

    /** The discarded positions must lie below the version's cut, and include all that a replica may have trimmed. */
    public DiscardedIds(StreamStore store, RangeSet<Long> discarded, RangeSet<Long> origins) {
        this.store = store;
        this.origins = origins;
        this.discarded = discarded;
    }

    public boolean counts(StreamEntry entry, Repeat repeat) {
        if (repeat.getMarkOriginsList().stream().anyMatch(origins::contains)
                || repeat.getIdOriginsList().stream()
                        .anyMatch(origin -> origins.contains(origin) && !discarded.contains(origin))) {
            return false;
        }
        if (repeat.getPrevious() < 0
                || (Generations.of(repeat.getPrevious()) < Generations.of(entry.offset())
                        && repeat.getIdOriginsList().stream().anyMatch(origin -> Origins.isHidden(origin, origins)))) {
            return true;
        }
        if (!discarded.contains(repeat.getPrevious())) {
            return false;
        }
        if (survivors == null) {
            survivors = index();
        }
        return survivors.find(entry.key(), repeat.getId(), FORGETS_NOTHING) < 0;
    }

    private RecentIds index() {
        RecentIds ids = new RecentIds(store);

        Range<Long> below = Range.closedOpen(0L, discarded.span().upperEndpoint());
        try {
            for (Range<Long> kept : discarded.complement().subRangeSet(below).asRanges()) {
                ids.read(kept.lowerEndpoint(), kept.upperEndpoint(), FORGETS_NOTHING);
            }
        } catch (RuntimeException e) {
            ids.close();
            throw e;
        }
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
