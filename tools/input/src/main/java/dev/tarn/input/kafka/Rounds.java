package dev.tarn.input.kafka;

import com.google.common.base.Suppliers;
import dev.tarn.input.kafka.Group.Start;
import dev.tarn.input.kafka.Note.Round;
import dev.tarn.proto.Feed;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.feed.FeedEpoch;
import dev.tarn.push.feed.FeedMarks;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** Decides where each partition goes on, and in which {@link Round}. A group's offset holds for one epoch and generation. */
final class Rounds {
    private static final int ROUND_AT = 0;
    private static final int LEADER_AT = 1;
    private static final int OFFSET_AT = 2;
    private static final int NO_LEADER = -1;
    private static final long UNKNOWN = -1;
    private static final Duration MARKS_LAST = Duration.ofSeconds(5);
    private static final String WAY_ON =
            "Or push rows that have the topic's messages up to known offsets, and give those to --replay-from";

    /** The feed in the cluster. */
    interface Control {
        FeedEpoch epoch();

        /** Throws {@link Outdated} unless the epoch and its generation still hold, by the controllers' word. */
        void requireCurrent();

        /** Higher than any that was used before the call. */
        long newRound();

        FeedMarks marks();
    }

    /** The feed must start over, because it was replayed, or the dataset has lost writes or gained a writer. */
    static final class Outdated extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final Control control;
    private final FeedEpoch epoch;
    private final boolean replayAsked;
    /** Older marks only make it send more again. */
    private final Supplier<FeedMarks> marks;

    private boolean startsOver;

    /** @param replayAsked whether this process was given the epoch's replay */
    Rounds(Control control, boolean replayAsked) {
        this.control = control;
        this.replayAsked = replayAsked;
        epoch = control.epoch();
        marks = Suppliers.memoizeWithExpiration(control::marks, MARKS_LAST);
    }

    /** The group has no offsets, and was told to read the whole topic. */
    void startOver() {
        startsOver = true;
    }

    /** A topic that has lost its end gives an offset to another message, but under a higher leader epoch. */
    static long[] position(Round round, ConsumerRecord<?, ?> message) {
        return new long[] {round.number(), message.leaderEpoch().orElse(0), message.offset()};
    }

    /** What lies after a sender's last mark and all other messages below the offset, and before the rest. */
    static long[] before(Round round, List<Long> lastMark, OffsetAndMetadata saved) {
        // A round's first offset may have come from another program, with any epoch.
        long leader = saved.offset() > round.start() ? saved.leaderEpoch().orElse(NO_LEADER) : NO_LEADER;
        return new long[] {round.number(), lastMark.isEmpty() ? leader : lastMark.get(LEADER_AT), saved.offset()};
    }

    /** Whether a replay or a backup says where a group without offsets starts. */
    boolean needsNoOffsets() {
        return beginsReplay() || (isUnclaimed() && epoch.feed().getBackupEpoch() != 0);
    }

    /** Once a source has taken a round, the replay's offset could be below its marks. */
    private boolean beginsReplay() {
        return replayAsked && !epoch.feed().getRestored() && epoch.feed().getRounds() == 0;
    }

    private boolean isUnclaimed() {
        return epoch.feed().getRestored() && control.epoch().feed().getUnclaimed();
    }

    /**
     * Where a replay or a restore starts the partition, unless the group has got there already.
     *
     * @param committed whether the group has an offset, if only without a note
     */
    Optional<Start> replayed(TopicPartition source, boolean committed, Note note, Note.Ends ends) {
        Note.Origin origin = note.origin();
        Round round = origin != null && origin.ends().equals(ends) ? note.round() : null;
        if (epoch.feed().getRestored()) {
            boolean isForeign = origin != null
                    && !(origin.ends().dataset().equals(ends.dataset())
                            && origin.ends().topicId().equals(ends.topicId()));
            boolean isMoved = committed && note.round() == null;
            boolean hasGoneOn = (round != null && round.isOf(epoch)) || startsOver || (isMoved && !isUnclaimed());
            return isForeign || hasGoneOn ? Optional.empty() : restored(source, note, isMoved);
        }
        List<Long> from = epoch.feed().getReplayFromList();
        boolean replays = round != null
                ? !round.isOf(epoch)
                : beginsReplay() && (origin == null || origin.ends().dataset().equals(ends.dataset()));
        if (!replays || source.partition() >= from.size()) {
            return Optional.empty();
        }
        control.requireCurrent();
        long offset = from.get(source.partition());
        return Optional.of(new Start(
                new OffsetAndMetadata(offset), true, new Note(null, 0, null, new Round(epoch, 0, offset, offset))));
    }

    /** Empty if the backup has nothing of the source, and the group's offset or the topic's beginning holds. */
    private Optional<Start> restored(TopicPartition source, Note note, boolean isMoved) {
        List<List<Long>> positions = marks.get().require(source.partition(), WAY_ON);
        control.requireCurrent();
        long marked = highestRound(positions);
        Round noted = note.round();
        if (noted == null && marked == UNKNOWN && (isMoved || !isUnclaimed() || unmarkedIsUnread())) {
            return Optional.empty();
        }
        if (isMoved) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "The group's offset of " + source
                            + " was set with Kafka's tools, perhaps before the dataset was restored. To go on"
                            + " where the backup ends, delete the group's offsets. To go on elsewhere, use --replay-from");
        }
        long number = Math.max(0, marked);
        long start = UNKNOWN;
        if (noted != null && noted.number() >= marked && isOlderThanBackup(note, noted)) {
            number = noted.number();
            start = noted.start();
        } else if (noted != null
                && noted.start() == 0
                && (marked == UNKNOWN ? unmarkedIsUnread() : continuesBackup(noted, marked))) {
            start = 0;
        }
        long offset = lowestMark(positions, number, start);
        if (offset == UNKNOWN) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "The restored backup doesn't say how far every partition had come in " + source + ". "
                            + (marked == UNKNOWN
                                    ? "With Kafka's tools, set the group's offset there to the first message that the backup lacks"
                                    : "Restore another backup")
                            + ", or choose all offsets with --replay-from");
        }
        Round round = new Round(epoch, number, start == UNKNOWN ? offset : start, offset);
        return Optional.of(new Start(new OffsetAndMetadata(offset), true, new Note(null, 0, null, round)));
    }

    /** Whether the backup says that it has nothing of a source without marks. */
    private boolean unmarkedIsUnread() {
        return epoch.feed().getBackupEpoch() == 0 || epoch.feed().getBackupMarksStarts();
    }

    private boolean isOlderThanBackup(Note note, Round noted) {
        Feed feed = epoch.feed();
        Note.Origin origin = note.origin();
        return origin != null
                && (!feed.hasBackupDataset()
                        || feed.getBackupDataset() == origin.ends().datasetId())
                && (!feed.hasBackupIndex() || noted.feed() == feed.getBackupIndex())
                && noted.epoch() == feed.getBackupEpoch()
                && noted.number() <= feed.getBackupRounds();
    }

    /** Whether an earlier restore has given the group the marked round. All replays share round 0, and another group counts for itself. */
    private boolean continuesBackup(Round noted, long marked) {
        return noted.number() == marked && marked > 0 && noted.feed() == epoch.index();
    }

    /** Gives each start a round of this epoch and generation. */
    void settle(Map<TopicPartition, Start> starts) {
        Supplier<Long> newRound = Suppliers.memoize(control::newRound);
        starts.replaceAll((source, start) -> {
            Round round = start.note().round();
            long offset = start.position().offset();
            boolean resends = round != null && round.isOf(epoch) && round.sentTo() > offset;
            if (epoch.feed().getTrust() == Feed.Trust.LOST || (resends && epoch.mayLackMarks())) {
                var _ = marks.get().require(source.partition(), WAY_ON);
            }
            if (round == null || !round.isOf(epoch)) {
                return start.in(new Round(epoch, newRound.get(), offset, offset), offset);
            }
            return mayGoBack(start) ? afterLoss(source, start, round) : start;
        });
    }

    /** Whether its offset is from before a loss or a restore. What was sent while a restore began is acknowledged, and hasn't counted. */
    boolean mayGoBack(Start start) {
        Round round = start.note().round();
        return round != null
                && round.isOf(epoch)
                && (round.generation() != epoch.generation() || round.epoch() != epoch.epoch());
    }

    private Start afterLoss(TopicPartition source, Start start, Round round) {
        List<List<Long>> positions = marks.get().require(source.partition(), WAY_ON);
        if (highestRound(positions) > round.number()) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "The group's offset of " + source
                            + " has gone back to before it was last moved, so nothing from there on would"
                            + " count. With Kafka's tools, set it to the first message that the rows lack");
        }
        return start.in(
                new Round(epoch, round.number(), round.start(), round.sentTo()),
                Math.min(start.position().offset(), lowestMark(positions, round.number(), round.start())));
    }

    /** The offset below which every partition has the source's messages, by their marks. One without a mark has none from {@code start} on. */
    static long reached(List<List<Long>> positions, long start) {
        // A message's own mark goes on with the kind of its write.
        List<List<Long>> next = positions.stream()
                .map(mark -> mark.size() > OFFSET_AT + 1
                        ? List.of(mark.get(ROUND_AT), mark.get(LEADER_AT), mark.get(OFFSET_AT) + 1)
                        : mark)
                .toList();
        return lowestMark(next, highestRound(next), start);
    }

    private static long highestRound(List<List<Long>> positions) {
        return positions.stream()
                .filter(mark -> !mark.isEmpty())
                .mapToLong(mark -> mark.get(ROUND_AT))
                .max()
                .orElse(UNKNOWN);
    }

    /** A partition without a mark of the round has nothing from the round's start on. */
    private static long lowestMark(List<List<Long>> positions, long round, long start) {
        return positions.stream()
                .mapToLong(mark -> mark.isEmpty() || mark.get(ROUND_AT) != round ? start : mark.get(OFFSET_AT))
                .min()
                .orElseThrow();
    }
}
