package dev.tarn.input.kafka;

import com.google.common.collect.ImmutableSortedMap;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Feed;
import dev.tarn.proto.Push;
import dev.tarn.proto.Version;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.push.write.WriteRules;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Judges whether a hole in a topic's offsets can hide a message that the dataset needs. Times are 0 if they are unknown.
 */
final class Compaction {
    private static final Logger LOG = LoggerFactory.getLogger(Ingest.class);

    /**
     * How long compaction surely keeps tombstones.
     *
     * @param assumed whether the topic's settings are hidden from this user
     */
    record Keeps(boolean compacted, long tombstonesMs, boolean assumed) {
        static final Keeps ALL = new Keeps(false, Long.MAX_VALUE, false);

        /** As {@link Feed.Compacted#getLatestMs}. */
        long setting() {
            return compacted ? tombstonesMs : -1;
        }
    }

    /** The topic. */
    interface Source {
        Keeps keeps();

        /** Whether each offset in {@code [from, to)} has its record, be that a transaction's marker or an aborted message. */
        boolean hasAll(TopicPartition source, long from, long to);

        /** The timestamp of the last message below the offset. */
        long timeBefore(TopicPartition source, long offset);
    }

    private final Source topic;
    private final Supplier<Dataset> dataset;
    private final LongSupplier clock;
    private final Incidents incidents;
    private final boolean updates;
    /** Compaction keeps a tombstone in place of the row that deletes its key, so any hole can then hide a delete. */
    private final boolean skipsTombstones;

    private final long unstreamedUntilMs;
    private final Set<Check> warned = EnumSet.noneOf(Check.class);
    private Feed feed = Feed.getDefaultInstance();

    Compaction(
            Source topic,
            Supplier<Dataset> dataset,
            LongSupplier clock,
            WriteRules rules,
            boolean skipsTombstones,
            Incidents incidents) {
        this.skipsTombstones = skipsTombstones;
        this.topic = topic;
        this.dataset = dataset;
        this.clock = clock;
        this.incidents = incidents;
        updates = rules.mode() == WriteRules.Mode.MERGE;
        unstreamedUntilMs = dataset.get().getStreamed() ? 0 : clock.getAsLong();
    }

    /** Records the topic's settings in a feed that is starting. */
    void note(Feed.Builder starting, Map<TopicPartition, Long> ends) {
        Keeps keeps = topic.keeps();
        if (!starting.hasCompacted() && keeps.compacted()) {
            starting.getCompactedBuilder().setShortestMs(Long.MAX_VALUE).setLatestMs(Long.MAX_VALUE);
            if (starting.getRounds() == 0 && !starting.getRestored() && starting.getReplayFromCount() == 0) {
                ImmutableSortedMap.copyOf(ends, Comparator.comparingInt(TopicPartition::partition))
                        .values()
                        .forEach(starting.getCompactedBuilder()::addFirstEnds);
            }
        }
        if (starting.hasCompacted()
                && !keeps.assumed()
                && keeps.setting() != starting.getCompacted().getLatestMs()) {
            Feed.Compacted.Builder seen = starting.getCompactedBuilder();
            seen.setShortestMs(Math.min(seen.getShortestMs(), keeps.tombstonesMs()))
                    .setLatestMs(keeps.setting())
                    .setChangedMs(clock.getAsLong());
        }
    }

    /** Goes by what {@link #note} has recorded, as well as by the present settings. */
    void recall(Feed noted) {
        feed = noted;
    }

    /**
     * For a start whose note doesn't say when it was caught up: the dataset needs nothing that was compacted away before this time.
     *
     * @param chosen whether somebody chose the offset, which says that the rows lack everything from there on
     */
    long coveredUntilMs(boolean chosen) {
        OptionalLong pushedMs = pushedAsOfMs(dataset.get());
        return pushedMs.isEmpty() ? unstreamedUntilMs : chosen ? 0 : pushedMs.getAsLong();
    }

    private static OptionalLong pushedAsOfMs(Dataset dataset) {
        Version version = States.currentVersion(dataset);
        return Stream.concat(
                        States.pushBeneath(dataset, version.getPushId()).stream(),
                        version.getPatchesList().stream().flatMap(patch -> States.push(dataset, patch).stream()))
                .mapToLong(Compaction::rowsAsOfMs)
                .min();
    }

    /** A restore is dated when it runs, and its rows are older. */
    private static long rowsAsOfMs(Push push) {
        return push.hasRestoredWrites()
                ? Math.clamp(push.getRestoredWrites().getBeforeMs(), 0, Math.max(0, push.getAsOfMs()))
                : Math.max(0, push.getAsOfMs());
    }

    void check(TopicPartition source, PartitionProgress.Hole hole) {
        Keeps keeps = topic.keeps();
        if (!keeps.compacted() && !feed.hasCompacted()) {
            return;
        }
        long afterMs = hole.afterMs() > 0 ? hole.afterMs() : topic.timeBefore(source, hole.offset());
        long ageMs = afterMs > 0 ? Math.abs(clock.getAsLong() - afterMs) : Long.MAX_VALUE - 1;
        Feed.Compacted past = feed.getCompacted();
        boolean wasTooOld = feed.hasCompacted()
                && (afterMs > 0 && keeps.setting() == past.getLatestMs() ? past.getChangedMs() - afterMs : ageMs)
                        >= past.getShortestMs();
        boolean mayLackDelete =
                (skipsTombstones || wasTooOld || ageMs >= keeps.tombstonesMs()) && hasRows(dataset.get());
        boolean needsAll = updates || (!warned.contains(Check.COMPACTED_UPDATES) && mayHideNewestRow(source, hole));
        boolean matters = (needsAll && !warned.contains(Check.COMPACTED_UPDATES))
                || (mayLackDelete
                        && !(warned.contains(Check.MISSED_DELETES)
                                && incidents.covers(Check.MISSED_DELETES, source.partition(), hole.offset())));
        if (!matters || topic.hasAll(source, hole.offset(), hole.end())) {
            return;
        }
        String gone = "compaction has dropped messages of %s between the offsets %d and %d"
                .formatted(source, hole.offset(), hole.end());
        if (needsAll) {
            doubt(
                    Check.COMPACTED_UPDATES,
                    Optional.of(Check.COMPACTED_UPDATES)
                            .filter(check -> !incidents.confirmed().has(check))
                            .map(Check::flag),
                    "Updates may have been missed: " + gone,
                    (updates
                                    ? "Rows that merge, add or append need every message."
                                    : "It keeps a key's last message, which may be older by the order column.")
                            + " Set min.compaction.lag.ms higher than the feed is"
                            + " ever behind the messages' timestamps, push a new batch, and go on with --replay-from where that"
                            + " ends. If a key's last message always "
                            + (updates ? "says all that its earlier ones did" : "has its newest row") + ", add ");
        }
        if (mayLackDelete && skipsTombstones) {
            doubt(
                    Check.MISSED_DELETES,
                    incidents.stopAt(Check.MISSED_DELETES, source.partition(), hole.offset()),
                    "Deletes may have been missed: " + gone
                            + ". Of a delete it keeps only the tombstone, which the feed skips",
                    "Set min.compaction.lag.ms higher than the feed is ever behind. Unless this is a first load into an empty dataset,"
                            + " during which the topic wasn't compacted, push a new batch, which drops the deleted keys. Then add ");
        } else if (mayLackDelete) {
            doubt(
                    Check.MISSED_DELETES,
                    incidents.stopAt(Check.MISSED_DELETES, source.partition(), hole.offset()),
                    "Deletes may have been missed: %s, %s. %s tombstones for %,d ms (delete.retention.ms)"
                            .formatted(
                                    gone,
                                    afterMs > 0
                                            ? "which may be %,d ms old".formatted(ageMs)
                                            : "and nothing shows their age",
                                    keeps.assumed()
                                            ? "The feed may not describe the topic's configs, and assumes that it keeps"
                                            : "The topic has kept",
                                    wasTooOld ? past.getShortestMs() : keeps.tombstonesMs()),
                    "Push a new batch, which drops the deleted keys, and then add ");
        }
    }

    /** What was gone before the feed first began was never part of its source. */
    private boolean mayHideNewestRow(TopicPartition source, PartitionProgress.Hole hole) {
        List<Long> firstEnds = feed.getCompacted().getFirstEndsList();
        long from =
                Math.max(hole.offset(), source.partition() < firstEnds.size() ? firstEnds.get(source.partition()) : 0);
        return !dataset.get().getSpec().getOrderBy().isEmpty()
                && from < hole.end()
                && !topic.hasAll(source, from, hole.end());
    }

    private static boolean hasRows(Dataset dataset) {
        return dataset.getStreamed() || dataset.getPushesCount() > 0;
    }

    private void doubt(Check check, Optional<String> lacking, String doubt, String advice) {
        if (lacking.isPresent()) {
            throw new TarnException(ErrorCode.CONFLICT, doubt + ". " + advice + lacking.get());
        }
        if (warned.add(check)) {
            LOG.warn(doubt);
        }
    }
}
