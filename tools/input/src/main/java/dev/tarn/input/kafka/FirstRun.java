package dev.tarn.input.kafka;

import static dev.tarn.client.TarnClient.await;

import com.google.common.collect.Maps;
import dev.tarn.client.Admin;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.Push;
import dev.tarn.proto.SavedWrites;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.Restores;
import dev.tarn.push.feed.Resender;
import dev.tarn.push.feed.TopicReads;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Refuses to begin feeding a dataset with messages that it may have already, as after a restore. */
final class FirstRun {
    private static final Logger LOG = LoggerFactory.getLogger(Ingest.class);

    private final Admin admin;
    private final Dataset dataset;
    private final Ingest.Options options;
    private final SourceTopic topic;
    private final Consumer<byte[], byte[]> consumer;
    private final Map<TopicPartition, Long> ends;
    private final Incidents incidents;
    /** Whether a push may still bring the topic's messages without saying its time. */
    private boolean watching;

    FirstRun(
            Admin admin,
            Dataset dataset,
            Ingest.Options options,
            SourceTopic topic,
            Consumer<byte[], byte[]> consumer,
            Map<TopicPartition, Long> ends,
            Incidents incidents) {
        this.incidents = incidents;
        this.admin = admin;
        this.dataset = dataset;
        this.options = options;
        this.topic = topic;
        this.consumer = consumer;
        this.ends = ends;
    }

    /** Whether the group reads the whole topic. Ask before the feed joins it. Throws if messages could count twice. */
    boolean startsOver() {

        Map<TopicPartition, OffsetAndMetadata> offsets = offsets();
        if (!offsets.isEmpty()) {
            refuseRestoredMessages(dataset, offsets);
        } else if (!options.fromBeginning()) {
            // Kafka forgets an idle group's offsets, after a week by default, and the next run looks like a first one.
            if (dataset.getStreamed()) {
                throw new TarnException(
                        ErrorCode.CONFLICT,
                        name() + " has streamed writes, but the consumer group has no offsets in " + options.topic()
                                + ": it is new to the topic, or they have expired. Old messages would overwrite newer"
                                + " values, and expired ones be missed. To go ahead, add --from-beginning");
            }
            watching = !consumer.beginningOffsets(ends.keySet()).equals(ends);
            if (watching) {
                refusePushes(dataset);
            }
        }
        return offsets.isEmpty();
    }

    /**
     * Before each commit. A group with offsets is not checked again, so it gets none before its first write.
     *
     * @param writes whether the commit announces a batch
     * @return whether to make it
     */
    boolean admits(boolean writes) {
        watching = watching && offsets().isEmpty();
        if (watching && writes) {
            try {
                openStream();
                watching = false;
            } catch (TarnException e) {
                if (!Resender.isPassing(e)) {
                    throw e;
                }
                LOG.warn("The first batch waits for the controllers: {}", e.getMessage());
            }
        }
        return !watching;
    }

    /** From then on, a push must say its time. The first look spares that a dataset whose feed is refused. */
    private void openStream() {
        refusePushes(await(admin.describe(name())));
        Command open = Command.newBuilder()
                .setDataset(name())
                .setDatasetId(dataset.getId())
                .setOpenStream(Nothing.getDefaultInstance())
                .build();
        refusePushes(States.requireDataset(await(admin.submit(open)), name(), dataset.getId()));
    }

    private void refusePushes(Dataset now) {
        // One that is still loading, or held, will be served beneath whatever is fed now.
        List<Push> pushes = now.getPushesList().stream()
                .filter(push -> States.running(push)
                        || push.getId() == States.currentVersion(now).getPushId()
                        || States.currentVersion(now).getPatchesList().contains(push.getId()))
                .toList();
        if (pushes.isEmpty()) {
            return;
        }
        // A restored dataset has a new id, and all that it was fed is in its push.
        List<String> earlier = topic.groups(Pattern.compile(Pattern.quote("tarn-" + name() + "-") + "[0-9a-f]{8,16}"));
        // An export has its push's time, and the streamed events from after that.
        boolean goesByEventTime = options.rules().at() != null
                && pushes.stream().allMatch(push -> push.hasEventsFromMs() && !Restores.holdsStreamedWrites(push));
        if (!earlier.isEmpty() || (options.rules().merges() && !goesByEventTime)) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "The consumer group has no offsets in " + options.topic() + ", and the rows that were pushed to "
                            + name() + " may already hold its messages, as after a restore. To go on where "
                            + (earlier.isEmpty() ? "an earlier group" : "the group " + String.join(" or ", earlier))
                            + " stopped, give it as group.id. To read all of them, add --from-beginning");
        }
    }

    /** Offsets that were set with Kafka's tools can lie before additions that a restored export has. */
    private void refuseRestoredMessages(Dataset now, Map<TopicPartition, OffsetAndMetadata> offsets) {
        if (!options.rules().merges()) {
            return;
        }
        Map<TopicPartition, OffsetAndMetadata> unfed = Maps.filterEntries(
                offsets,
                entry -> Note.parse(entry.getKey(), entry.getValue().metadata()).isUnfed());
        Push push =
                States.pushBeneath(now, States.currentVersion(now).getPushId()).orElse(Push.getDefaultInstance());
        if (unfed.isEmpty() || !push.hasRestoredWrites()) {
            return;
        }
        SavedWrites restored = push.getRestoredWrites();
        List<Long> read = TopicReads.offsets(restored.getTopics(), topic.sourceName());
        long endedMs = Math.max(push.getAsOfMs(), restored.getBeforeMs());
        consumer.offsetsForTimes(Maps.transformValues(unfed, _ -> endedMs)).forEach((source, later) -> {
            long from = Objects.requireNonNull(unfed.get(source)).offset();
            long end = ends.getOrDefault(source, 0L);
            // Timestamps still count, as the messages may have reached the rows through another topic or a push.
            long to = Math.max(
                    later == null ? end : later.offset(),
                    source.partition() < read.size() ? read.get(source.partition()) : 0);
            if (from < to) {
                stop(
                        push,
                        "The messages of " + source + " from offset " + from + " to " + to + " are older than the"
                                + " export that " + name() + " was restored from, which ended at "
                                + Instant.ofEpochMilli(endedMs));
            } else if (from < end
                    && read.isEmpty()
                    && Objects.requireNonNull(unfed.get(source)).metadata().isEmpty()) {
                stop(
                        push,
                        "The export that " + name() + " was restored from doesn't say which messages of " + source
                                + " it has, and the group goes on at offset " + from);
            }
        });
    }

    private void stop(Push restored, String doubt) {
        incidents.stopAt(Check.RESTORED_MESSAGES, restored.getId()).ifPresent(option -> {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    doubt
                            + ". Their additions and appends would count twice if it has them. With Kafka's tools, set the group's offsets to the first messages"
                            + " that it lacks. If they are there already, add " + option);
        });
    }

    private Map<TopicPartition, OffsetAndMetadata> offsets() {
        return Maps.filterValues(consumer.committed(ends.keySet()), Objects::nonNull);
    }

    private String name() {
        return dataset.getSpec().getName();
    }
}
