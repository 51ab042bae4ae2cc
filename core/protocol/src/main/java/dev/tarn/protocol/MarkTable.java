package dev.tarn.protocol;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import dev.tarn.proto.Feed;
import dev.tarn.proto.Mark;
import dev.tarn.proto.Marks;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.control.Generations;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** One partition's marks: for each source of each feed, the highest position that has counted. For one thread at a time. */
public final class MarkTable {
    /** Of the mark with which a restore begins an epoch in each partition. */
    public static final int NO_SOURCE = -1;

    /** Of positions. */
    public static final Comparator<Iterable<Long>> ORDER = Comparators.lexicographical(Comparator.<Long>naturalOrder());

    /** So that all of them fit one entry and one record. */
    private static final int MOST_MARKS = 100_000;

    private static final int MOST_MARK_BYTES = 128;

    private record Epoch(long number, Map<Integer, Mark> sources) {}

    private final Map<Integer, Epoch> feeds = new TreeMap<>();
    private boolean partial;
    private int size;

    /** Throws if the record's marks are past the limits. */
    public static void validate(StreamRecord record) {
        Limits.check("The number of a record's marks", record.getMarksCount(), record.hasHeartbeat() ? MOST_MARKS : 1);
        for (int i = 0; i < record.getMarksCount(); i++) {
            Limits.check("A mark's size in bytes", record.getMarks(i).getSerializedSize(), MOST_MARK_BYTES);
        }
        Limits.check(
                "The size in bytes of noted marks", record.getNotedMarks().getSerializedSize(), Limits.VALUE_BYTES);
    }

    /**
     * Whether a record counts, in which case the mark moves to it. It must lie past the mark, and follow no write that
     * is missing. So neither a repeat nor a late write of a replaced sender does harm.
     */
    public boolean admit(Mark write) {
        Epoch epoch = feeds.get(write.getFeed());
        if (epoch != null && epoch.number > write.getEpoch()) {
            return false;
        }
        List<Long> mark = position(write.getFeed(), write.getEpoch(), write.getSource());
        boolean follows = ORDER.compare(write.getPreviousList(), mark) <= 0 || (partial && mark.isEmpty());
        return follows && raise(write);
    }

    /** The same for the record at a position of the stream. */
    public boolean admit(Mark write, long position) {
        return (!write.hasGeneration() || write.getGeneration() >= Generations.of(position)) && admit(write);
    }

    /**
     * How far a source has come in the partition's rows. The position is empty if they have nothing of the source, and
     * there is none if the marks can't tell.
     */
    public Optional<List<Long>> lookUp(int index, Feed feed, int source) {
        List<Long> mark = position(index, feed.getEpoch(), source);
        boolean unknown = feed.getTrust() == Feed.Trust.LOST
                || (feed.getRestored()
                        && position(index, feed.getEpoch(), NO_SOURCE).isEmpty())
                || (partial && mark.isEmpty() && feed.getTrust() != Feed.Trust.WHOLE);
        return unknown ? Optional.empty() : Optional.of(mark);
    }

    /** Those that have a mark in that epoch. */
    public Set<Integer> sources(int feed, long epoch) {
        Epoch known = feeds.get(feed);
        return known == null || known.number != epoch
                ? Set.of()
                : Sets.difference(known.sources.keySet(), Set.of(NO_SOURCE));
    }

    private List<Long> position(int feed, long epoch, int source) {
        Epoch known = feeds.get(feed);
        return known == null || known.number != epoch
                ? List.of()
                : known.sources.getOrDefault(source, Mark.getDefaultInstance()).getPositionList();
    }

    /** Takes marks that have counted, in any order. */
    public MarkTable add(Marks counted) {
        counted.getMarksList().forEach(this::raise);
        partial |= counted.getPartial();
        return this;
    }

    public int size() {
        return size;
    }

    public Marks toMarks(long below) {
        Marks.Builder all = Marks.newBuilder().setBelow(below).setPartial(partial);
        feeds.values()
                .forEach(epoch -> epoch.sources
                        .values()
                        .forEach(mark ->
                                all.addMarks(mark.toBuilder().clearPrevious().clearGeneration())));
        return all.build();
    }

    private boolean raise(Mark mark) {
        Epoch epoch = feeds.get(mark.getFeed());
        if (epoch == null || epoch.number < mark.getEpoch()) {
            size -= epoch == null ? 0 : epoch.sources.size();
            epoch = new Epoch(mark.getEpoch(), new TreeMap<>());
            feeds.put(mark.getFeed(), epoch);
        }
        Mark before = epoch.sources.get(mark.getSource());
        if (epoch.number > mark.getEpoch()
                || (before == null && size == MOST_MARKS)
                || (before != null && ORDER.compare(mark.getPositionList(), before.getPositionList()) <= 0)) {
            return false;
        }
        size += before == null ? 1 : 0;
        epoch.sources.put(mark.getSource(), mark);
        return true;
    }
}
