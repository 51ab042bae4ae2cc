package dev.tarn.protocol;

import com.google.common.collect.Comparators;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Sets;
import dev.tarn.proto.Feed;
import dev.tarn.proto.Mark;
import dev.tarn.proto.Marks;
import dev.tarn.proto.MarksFrom;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.control.Generations;
import dev.tarn.protocol.control.Origins;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** One partition's marks: for each source of each feed, the highest position that has counted. For one thread at a time. */
public final class MarkTable {
    /** Of the mark that says that an epoch has all of its backup's marks. */
    public static final int NO_SOURCE = -1;

    /** Of the mark with which a restore begins an epoch in each partition. */
    public static final int BEGINNING = -2;

    /** Of positions. */
    public static final Comparator<Iterable<Long>> ORDER = Comparators.lexicographical(Comparator.<Long>naturalOrder());

    /** So that all of them fit one entry and one record. */
    private static final int MOST_MARKS = 100_000;

    private static final int MOST_MARK_BYTES = 128;
    private static final int MOST_LOST_BYTES = 2 << 20;

    private record Epoch(long number, Map<Integer, Mark> sources) {}

    private final Map<Integer, Epoch> feeds = new TreeMap<>();
    /** By the position below which they were the marks. */
    private final Map<Long, MarkTable> lost = new TreeMap<>();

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
        Limits.check(
                "The size in bytes of lost marks",
                record.getLostMarksCount() == 0
                        ? 0
                        : Marks.newBuilder()
                                .addAllLost(record.getLostMarksList())
                                .build()
                                .getSerializedSize(),
                MOST_LOST_BYTES);
    }

    /**
     * Whether a record counts, in which case the mark moves to it. It must lie past the mark, and follow no write that
     * is missing. So neither a repeat nor a late write of a replaced sender does harm.
     */
    public boolean admit(Mark write) {
        if (write.hasMarksFrom()) {
            return takeOver(write).getMarksCount() > 0;
        }
        Epoch epoch = feeds.get(write.getFeed());
        if (epoch != null && epoch.number > write.getEpoch()) {
            return false;
        }
        List<Long> mark = position(write.getFeed(), write.getEpoch(), write.getSource());
        boolean follows = ORDER.compare(write.getPreviousList(), mark) <= 0 || (partial && mark.isEmpty());
        return follows && raise(write);
    }

    /**
     * Begins an epoch with the marks that its first one names, and returns all that has moved. Writes of earlier epochs count no more.
     * A second copy changes nothing.
     */
    public Marks takeOver(Mark first) {
        Epoch own = feeds.get(first.getFeed());
        if (own != null && (own.number > first.getEpoch() || hasBegun(first.getFeed(), first.getEpoch()))) {
            return Marks.getDefaultInstance();
        }
        Mark begun = first.toBuilder().clearMarksFrom().build();
        Marks.Builder moved = Marks.newBuilder().addMarks(begun);
        MarksFrom from = first.getMarksFrom();
        if (from.getFeed() != first.getFeed()) {
            // A higher epoch empties the spare index.
            moved.addMarks(begun.toBuilder().setFeed(from.getFeed()).setEpoch(from.getLastEpoch() + 1));
        }
        moved.addAllMarks(takenBy(first));
        lost.forEach((below, then) -> moved.addLostBuilder().setBelow(below).addAllMarks(then.takenBy(first)));
        add(moved.build());
        return moved.build();
    }

    private List<Mark> takenBy(Mark first) {
        MarksFrom from = first.getMarksFrom();
        Epoch epoch = feeds.get(from.getFeed());
        return epoch == null || epoch.number < from.getFirstEpoch() || epoch.number > from.getLastEpoch()
                ? List.of()
                : epoch.sources.values().stream()
                        .filter(mark -> mark.getSource() != BEGINNING)
                        .map(mark -> mark.toBuilder()
                                .setFeed(first.getFeed())
                                .setEpoch(first.getEpoch())
                                .clearPrevious()
                                .clearGeneration()
                                .build())
                        .toList();
    }

    /** Whether the record with which a restore begins that epoch has come. */
    public boolean hasBegun(int feed, long epoch) {
        return !position(feed, epoch, BEGINNING).isEmpty();
    }

    /** The {@link Origins} of the copies of this write that the log has lost. Each generation can have one. */
    public List<Long> lostCopies(Mark write) {
        if (lost.isEmpty()) {
            return List.of();
        }
        Map<Integer, Long> byGeneration = new TreeMap<>();
        lost.forEach((below, then) -> {
            if (ORDER.compare(
                            write.getPositionList(),
                            then.position(write.getFeed(), write.getEpoch(), write.getSource()))
                    <= 0) {
                byGeneration.putIfAbsent(Generations.of(below - 1), below - 1);
            }
        });
        return List.copyOf(byGeneration.values());
    }

    /** The marks of a layer that has these origins, given the stream's. */
    public static Marks ofLayer(Marks stream, RangeSet<Long> origins) {
        MarkTable table = new MarkTable().add(stream.toBuilder().clearLost().build());
        stream.getLostList().stream()
                .filter(then -> origins.contains(then.getBelow() - 1))
                .forEach(table::add);
        return table.toMarks(stream.getBelow());
    }

    /**
     * How far a source has come in the partition's rows. The position is empty if they have nothing of the source, and
     * there is none if the marks can't tell.
     */
    public Optional<List<Long>> lookUp(int index, Feed feed, int source) {
        List<Long> mark = position(index, feed.getEpoch(), source);
        boolean unknown = feed.getTrust() == Feed.Trust.LOST
                || (feed.hasMarksFrom() && !hasBegun(index, feed.getEpoch()))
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
                : Sets.difference(known.sources.keySet(), Set.of(NO_SOURCE, BEGINNING));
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
        for (Marks then : counted.getLostList()) {
            then.getMarksList().forEach(lost.computeIfAbsent(then.getBelow(), unused -> new MarkTable())::raise);
        }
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
        lost.forEach((end, then) -> {
            List<Mark> ahead = then.toMarks(end).getMarksList().stream()
                    .filter(this::isAhead)
                    .toList();
            if (!ahead.isEmpty()) {
                all.addLostBuilder().setBelow(end).addAllMarks(ahead);
            }
        });
        return all.build();
    }

    private boolean isAhead(Mark mark) {
        Epoch epoch = feeds.get(mark.getFeed());
        return (epoch == null || epoch.number <= mark.getEpoch())
                && ORDER.compare(mark.getPositionList(), position(mark.getFeed(), mark.getEpoch(), mark.getSource()))
                        > 0;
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
