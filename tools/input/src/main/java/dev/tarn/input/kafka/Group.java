package dev.tarn.input.kafka;

import com.google.common.collect.Maps;
import dev.tarn.input.kafka.Note.Ends;
import dev.tarn.input.kafka.Note.Origin;
import dev.tarn.proto.SavedWrites;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.write.Restore;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;

/** The consumer group's offsets and {@link Note}s. It throws where they don't prove where this feed stands. */
final class Group {
    /** Where a partition goes on. */
    record Start(OffsetAndMetadata position, boolean committed, Note note) {
        Start in(Note.Round round, long offset) {
            long caughtUpMs = offset < position.offset() ? 0 : note.caughtUpMs();
            return new Start(
                    new OffsetAndMetadata(offset, position.leaderEpoch().filter(_ -> offset == position.offset()), ""),
                    committed,
                    new Note(note.origin(), caughtUpMs, note.intent(), round));
        }

        /** Whether the group has yet to learn of it. */
        boolean isNew() {
            return position.metadata().isEmpty();
        }
    }

    /**
     * @param partitions how many the topic has now; throws unless it still has its id
     * @param mayCommit see {@link FirstRun#admits}
     * @param incidents says whether to go on from the offsets of an earlier dataset of this name
     */
    record Checks(IntSupplier partitions, Predicate<Boolean> mayCommit, Incidents incidents, Restore restore) {}

    private final Consumer<byte[], byte[]> consumer;
    private final String topic;
    private final Ends ends;
    private final Growth growth;
    private final Rounds rounds;
    private final Checks checks;
    private boolean claimed;

    Group(Consumer<byte[], byte[]> consumer, String topic, Ends ends, Growth growth, Rounds rounds, Checks checks) {
        this.rounds = rounds;
        this.consumer = consumer;
        this.topic = topic;
        this.ends = ends;
        this.growth = growth;
        this.checks = checks;
    }

    /** Also takes the consumer there. */
    Map<TopicPartition, Start> starts(Set<TopicPartition> assigned) {
        var _ = checks.partitions.getAsInt();
        claimed = false;
        Set<TopicPartition> all = partitions(assigned);
        Map<TopicPartition, Start> starts = committed(all);
        growth.start(starts, all.size());
        starts.keySet().retainAll(assigned);
        List<TopicPartition> unread =
                assigned.stream().filter(source -> !starts.containsKey(source)).toList();
        consumer.beginningOffsets(unread).forEach((source, beginning) -> {
            if (beginning > 0 && !growth.isOld(source)) {
                throw expired(source, 0);
            }

            starts.put(source, new Start(new OffsetAndMetadata(beginning), false, Note.NONE));
        });
        starts.forEach(this::requireBatch);
        rounds.settle(starts);
        starts.forEach((source, start) -> consumer.seek(source, start.position));
        return starts;
    }

    /** With the leader's epoch, Kafka can tell whether the topic has lost what lay before the position. */
    OffsetAndMetadata offset(PartitionProgress progress) {
        OffsetAndMetadata position = progress.saved();
        Note note = new Note(
                new Origin(ends, growth.noted(), growth.isDoubted(), progress.wroteMs()),
                progress.caughtUpMs(),
                null,
                progress.round());
        return new OffsetAndMetadata(position.offset(), position.leaderEpoch(), note.text());
    }

    /** Records progress that is saved. False if the group has moved on, or the commit must wait for a first batch. */
    boolean commit(Map<TopicPartition, OffsetAndMetadata> offsets) {
        // The consumer reads on in a topic that was made again, as if it were the old one.
        var _ = checks.partitions.getAsInt();
        return checks.mayCommit.test(false) && send(offsets);
    }

    /**
     * Records a batch before it is written. False if the group has moved on.
     *
     * @param needsOrder whether it has writes whose order among those of their keys matters
     */
    boolean announce(Map<TopicPartition, OffsetAndMetadata> intents, boolean needsOrder) {
        int partitions = checks.partitions.getAsInt();
        if (needsOrder || growth.isDoubted()) {
            growth.requireOrder(partitions);
        }
        return checks.mayCommit.test(true) && send(intents);
    }

    private boolean send(Map<TopicPartition, OffsetAndMetadata> offsets) {
        try {
            consumer.commitSync(offsets);
        } catch (CommitFailedException | RebalanceInProgressException e) {
            return false;
        }
        if (!claimed) {
            // Of two datasets' feeds that begin together, the later to commit sees the other's notes.
            var _ = committed(partitions(Set.of()));
            claimed = true;
        }
        return true;
    }

    /** For other members' partitions. One that has died keeps them until its session ends. */
    boolean hasReached(Map<TopicPartition, Long> offsets) {
        if (offsets.isEmpty()) {
            return true;
        }
        Map<TopicPartition, Long> reached = new HashMap<>(consumer.beginningOffsets(offsets.keySet()));
        Maps.filterValues(committed(offsets.keySet()), start -> !rounds.mayGoBack(start))
                .forEach((source, start) -> reached.put(source, start.position.offset()));
        return offsets.entrySet().stream().allMatch(end -> reached.getOrDefault(end.getKey(), 0L) >= end.getValue());
    }

    /** The offsets of so many partitions, and 0 for one that has none. */
    List<Long> saved(int partitions) {
        List<TopicPartition> sources = IntStream.range(0, partitions)
                .mapToObj(partition -> new TopicPartition(topic, partition))
                .toList();
        Map<TopicPartition, Start> starts = committed(Set.copyOf(sources));
        return sources.stream()
                .map(starts::get)
                .map(start -> start == null ? 0 : start.position.offset())
                .toList();
    }

    static TarnException expired(TopicPartition source, long offset) {
        return new TarnException(
                ErrorCode.CONFLICT,
                "Messages of " + source + " from offset " + offset + " on have expired unread. Push a new batch, and"
                        + " move the group's offsets on with Kafka's tools");
    }

    static TarnException truncated(TopicPartition source, long offset) {
        return new TarnException(
                ErrorCode.CONFLICT,
                source + " has lost messages that were read already, and new ones take their offsets from " + offset
                        + " on. To read those, set the group's offset there with Kafka's tools");
    }

    private void requireBatch(TopicPartition source, Start start) {
        if (start.note.sentTo() > start.position.offset()) {
            long end = consumer.endOffsets(List.of(source)).getOrDefault(source, 0L);
            if (end < start.note.sentTo()) {
                throw truncated(source, end);
            }
        }
        Note.Intent old = start.note.intent();
        if (old != null && start.position.offset() < old.end()) {
            checks.incidents.stopAt(Check.UNFINISHED_BATCH, ends).ifPresent(option -> {
                throw new TarnException(
                        ErrorCode.CONFLICT,
                        "A release before 0.4.0 stopped within a batch of " + source + ", from offset "
                                + start.position.offset() + " to " + old.end()
                                + ", and any part of it may be saved. To write all such batches again, though their"
                                + " additions and appends may count twice, add " + option);
            });
        }
    }

    private Set<TopicPartition> partitions(Set<TopicPartition> assigned) {
        Set<TopicPartition> all = new HashSet<>(assigned);
        consumer.partitionsFor(topic).forEach(info -> all.add(new TopicPartition(topic, info.partition())));
        return all;
    }

    private Map<TopicPartition, Start> committed(Set<TopicPartition> partitions) {
        Map<TopicPartition, Start> starts = new HashMap<>();
        Map<TopicPartition, OffsetAndMetadata> commits = consumer.committed(partitions);
        for (TopicPartition source : partitions) {
            OffsetAndMetadata commit = commits.get(source);
            Note note = commit == null ? Note.NONE : Note.parse(source, commit.metadata());
            rounds.replayed(source, commit != null, note, ends)
                    .or(() ->
                            Optional.ofNullable(commit).map(at -> new Start(at, true, own(source, at.offset(), note))))
                    .ifPresent(start -> starts.put(source, start));
        }
        return starts;
    }

    /** All messages before the offset were saved by then. Without a batch of its own, the feed found them so when it ran. */
    private static long fedUntilMs(Note note, Origin origin) {
        long knownMs = origin.wroteMs() > 0 ? origin.wroteMs() : note.ranAtMs();
        return knownMs > 0 ? knownMs : Long.MAX_VALUE;
    }

    private Note own(TopicPartition source, long offset, Note note) {
        Origin origin = note.origin();
        boolean fedByOldRelease = origin == null && !note.equals(Note.NONE) && (offset > 0 || note.intent() != null);
        if (fedByOldRelease && checks.restore.likely()) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "The group's offset of " + source + " is from a release before 0.3.0, which names no dataset, and "
                            + ends.dataset() + " was restored or made anew. It could lack messages before offset "
                            + offset + ". With Kafka's tools, set the group's offsets to the first messages that the"
                            + " rows lack, even if that is where they are");
        }
        if (origin == null || origin.ends().equals(ends)) {
            return note;
        }
        SavedWrites restored = checks.restore.writes();
        String cause;
        if (!origin.ends().dataset().equals(ends.dataset())) {
            cause = "the feed of " + origin.ends().dataset() + ", and each would get only part of the topic. Give "
                    + ends.dataset() + " a group.id of its own";
        } else if (!origin.ends().topicId().equals(ends.topicId())) {
            cause = "another topic of that name. Use a new group.id, or set its offsets with Kafka's tools";
        } else if (note.sentTo() > offset) {
            cause = "an earlier dataset named " + ends.dataset()
                    + ", and its feed stopped within the batch from offset "
                    + offset + " to " + note.sentTo()
                    + ". This one may have any part of that. With Kafka's tools,"
                    + " set the group's offsets to the first messages that the rows lack. Additions that are read again count twice";
        } else if (offset > 0
                && (restored.getDatasetId() != origin.ends().datasetId() || restored.getBeforeMs() == 0)) {
            cause = "an earlier dataset named " + ends.dataset() + ", and nothing shows that this one has the messages"
                    + " before offset " + offset + ". Only a .backup or an Avro export of that dataset can, if it is"
                    + " pushed without --as-of. With Kafka's tools, set the group's offsets to the first messages that"
                    + " the rows lack, even if that is where they are";
        } else if (offset > 0 && fedUntilMs(note, origin) >= restored.getBeforeMs()) {
            cause = "an earlier dataset named " + ends.dataset() + ", which it may have fed after "
                    + Instant.ofEpochMilli(restored.getBeforeMs()) + ". This one is sure to have only what was saved"
                    + " before, and could lack messages. With Kafka's tools, set the group's offsets to the first messages that"
                    + " the rows lack, or to where they are if none came";
        } else {
            Optional<String> option =
                    checks.incidents.stopAt(Check.EARLIER_DATASET, origin.ends().datasetId());
            if (option.isEmpty()) {
                return new Note(null, note.caughtUpMs(), null, null);
            }
            cause = "an earlier dataset named " + ends.dataset() + ". This one was restored with all that the"
                    + " group has saved. Set its offsets with Kafka's tools, or to go on from there, add "
                    + option.get();
        }
        throw new TarnException(ErrorCode.CONFLICT, "The group's offset of " + source + " belongs to " + cause);
    }
}
