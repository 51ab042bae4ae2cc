package dev.tarn.input.kafka;

import com.google.common.base.Suppliers;
import dev.tarn.input.kafka.Group.Start;
import dev.tarn.input.kafka.Note.Round;
import dev.tarn.proto.Feed;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.MarkTable;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.feed.FeedEpoch;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** Decides where each partition goes on, and in which {@link Round}. A group's offset holds for one epoch and generation. */
final class Rounds {
    private static final int ROUND_AT = 0;
    private static final int OFFSET_AT = 2;

    /** The feed in the cluster. */
    interface Control {
        FeedEpoch epoch();

        /** Throws {@link Outdated} unless the epoch and its generation still hold, by the controllers' word. */
        void requireCurrent();

        /** Higher than any that was used before the call. */
        long newRound();

        /** Of each partition of the dataset. */
        List<MarkTable> marks();
    }

    /** The feed must start over, because it was replayed or the dataset has lost writes. */
    static final class Outdated extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final Control control;
    private final FeedEpoch epoch;
    private final boolean replayAsked;

    /** @param replayAsked whether this process was given the epoch's replay */
    Rounds(Control control, boolean replayAsked) {
        this.control = control;
        this.replayAsked = replayAsked;
        epoch = control.epoch();
    }

    /** A topic that has lost its end gives an offset to another message, but under a higher leader epoch. */
    static long[] position(Round round, ConsumerRecord<?, ?> message) {
        return new long[] {round.number(), message.leaderEpoch().orElse(0), message.offset()};
    }

    /** Whether a partition without a note starts where the replay does. Once a source has taken a round, that could be below its marks. */
    boolean needsNoOffsets() {
        return replayAsked && epoch.feed().getRounds() == 0;
    }

    /** Where a replay or a restore starts the partition, unless the group has got there already. */
    Optional<Start> replayed(TopicPartition source, Note note, Note.Ends ends) {
        Note.Origin origin = note.origin();
        Round round = origin != null && origin.ends().equals(ends) ? note.round() : null;
        Round noted = note.round();
        if (epoch.feed().getRestored()
                && noted != null
                && (round == null || !round.isOf(epoch))
                && origin != null
                && origin.ends().dataset().equals(ends.dataset())
                && origin.ends().topicId().equals(ends.topicId())) {
            return Optional.of(restored(source, noted));
        }
        List<Long> from = epoch.feed().getReplayFromList();
        boolean replays = round != null
                ? !round.isOf(epoch)
                : needsNoOffsets() && (origin == null || origin.ends().dataset().equals(ends.dataset()));
        if (!replays || source.partition() >= from.size()) {
            return Optional.empty();
        }
        control.requireCurrent();
        long offset = from.get(source.partition());
        return Optional.of(new Start(
                new OffsetAndMetadata(offset), true, new Note(null, 0, null, new Round(epoch, 0, offset, offset))));
    }

    /** A source without any mark had sent nothing when the backup was made. */
    private Start restored(TopicPartition source, Round noted) {
        List<MarkTable> marks = control.marks();
        control.requireCurrent();
        OptionalLong number = marks.stream()
                .map(table -> table.position(epoch.index(), epoch.epoch(), source.partition()))
                .filter(mark -> !mark.isEmpty())
                .mapToLong(mark -> mark.get(ROUND_AT))
                .max();
        long start = startHolds(noted, number) ? noted.start() : -1;
        long offset = lowestMark(marks, source, new Round(epoch, number.orElse(0), start, start));
        if (offset < 0) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "The restored backup doesn't say how far every partition had come in " + source
                            + ". Choose where to go on with --replay-from");
        }
        return new Start(
                new OffsetAndMetadata(offset),
                true,
                new Note(null, 0, null, new Round(epoch, number.orElse(0), start < 0 ? offset : start, offset)));
    }

    /** Whether the noted round began where the backup's did. It may be younger than the backup. */
    private boolean startHolds(Round noted, OptionalLong marked) {
        Feed feed = epoch.feed();
        boolean older = noted.epoch() == feed.getBackupEpoch() && noted.number() <= feed.getBackupRounds();
        return marked.orElse(noted.number()) == noted.number()
                && (older || (noted.start() == 0 && (marked.isPresent() || feed.getBackupEpoch() == 0)));
    }

    /** Gives each start a round of this epoch and generation. */
    void settle(Map<TopicPartition, Start> starts) {
        Supplier<Long> newRound = Suppliers.memoize(control::newRound);
        Supplier<List<MarkTable>> marks = Suppliers.memoize(control::marks);
        starts.replaceAll((source, start) -> {
            Round round = start.note().round();
            long offset = start.position().offset();
            if (round == null || !round.isOf(epoch)) {
                return start.in(new Round(epoch, newRound.get(), offset, offset), offset);
            }
            return round.generation() == epoch.generation()
                    ? start
                    : start.in(
                            new Round(epoch, round.number(), round.start(), round.sentTo()),
                            Math.min(offset, lowestMark(marks.get(), source, round)));
        });
    }

    private static long lowestMark(List<MarkTable> partitions, TopicPartition source, Round round) {
        return partitions.stream()
                .map(marks -> marks.position(round.feed(), round.epoch(), source.partition()))
                .mapToLong(mark ->
                        mark.isEmpty() || mark.get(ROUND_AT) != round.number() ? round.start() : mark.get(OFFSET_AT))
                .min()
                .orElseThrow();
    }
}
