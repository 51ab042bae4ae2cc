package dev.tarn.input.kafka;

import static dev.tarn.client.TarnClient.await;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.client.TarnClient;
import dev.tarn.log.MarkRecords;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Feed;
import dev.tarn.proto.Mark;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.FeedRules;
import dev.tarn.protocol.rules.ResendRules;
import dev.tarn.push.SchemaPlan;
import dev.tarn.push.feed.FeedEpoch;
import dev.tarn.push.feed.FeedMarks;
import dev.tarn.push.feed.Marker;
import dev.tarn.push.feed.Replays;
import dev.tarn.push.feed.Resender;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.FlagCheck;
import dev.tarn.push.write.Sendable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a {@link TopicFeed} does to a real dataset. */
final class DatasetSink implements TopicFeed.Sink, Screen.Schemas, Rounds.Control, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Ingest.class);
    private static final Duration STATE_PATIENCE = Duration.ofSeconds(10);

    private final TarnClient client;
    private final Ingest.Options options;
    private final SchemaPlan schemas;
    private final SourceTopic topic;
    private final Screen screen;
    private final LogTime time;
    private final Compaction compaction;
    private final Dataset dataset;
    private final Resender resender;
    private final FlagCheck flag;
    private final FeedIdentity identity;
    private final Incidents incidents;
    private FeedEpoch epoch;
    private Sendable sendable;
    private boolean flagRecorded;
    private boolean foreignKeyRecorded;

    DatasetSink(TarnClient client, SchemaPlan schemas, SourceTopic topic, Ingest.Options options) {
        this.client = client;
        this.options = options;
        this.schemas = schemas;
        this.topic = topic;
        dataset = schemas.dataset();
        identity = FeedIdentity.of(topic, options);
        sendable = new Sendable(client.admin().state(), dataset());
        epoch = openFeed();
        String deleteIf = options.rules().deleteIf();
        flagRecorded = deleteIf == null || deleteIf.equals(epoch.feed().getDeleteFlag());
        flag = new FlagCheck(dataset, options.rules(), options.confirmed().has(Check.DELETE_FLAG) || flagRecorded);
        resender = new Resender(client, name());
        time = new LogTime(client, dataset);
        incidents = new Incidents(options.confirmed(), this::era, topic::ends);
        compaction = new Compaction(
                topic,
                this::dataset,
                time::nowMs,
                options.rules(),
                options.tombstones() == Ingest.Tombstones.SKIP,
                incidents);
        screen = new Screen(options, dataset, this, topic, incidents);
        foreignKeyRecorded = epoch.feed().getForeignKeys();
        if (foreignKeyRecorded) {
            screen.keys().recallForeignKey();
        }
    }

    Incidents incidents() {
        return incidents;
    }

    Feed feed() {
        return FeedRules.at(dataset(), epoch.index());
    }

    private List<?> era() {
        return List.of(topic.id(), dataset.getId(), epoch.epoch(), epoch.generation());
    }

    @Override
    public boolean keysNameRows() {
        return !screen.keys().hasForeignKey();
    }

    Ingest.Counts counts(long writes) {
        return screen.counts(writes);
    }

    @Override
    public List<Change> decode(ConsumerRecord<byte[], byte[]> message) {
        return screen.decode(message);
    }

    @Override
    public Dataset dataset() {
        return States.requireDataset(client.admin().state(), name(), dataset.getId());
    }

    @Override
    public FlagCheck flag() {
        return flag;
    }

    @Override
    public void requireSendable(Change change) {
        ClusterState state = client.admin().state();
        sendable = sendable.goesBy(state) ? sendable : new Sendable(state, dataset());
        sendable.require(change);
    }

    @Override
    public long catchUp(int partition) {
        long end = topic.end(partition);
        while (true) {
            try {
                await(client.admin().currentState(STATE_PATIENCE));
                return end;
            } catch (TarnException e) {
                if (e.code() != ErrorCode.UNAVAILABLE) {
                    throw e;
                }
                LOG.warn("A message doesn't fit, but the schema may be old. Waiting: {}", e.getMessage());
            }
        }
    }

    @Override
    public List<Schema> unregistered() {
        return options.avroSchemas();
    }

    /** Another process of the group may register the same schema at this moment, and the controllers may be away. */
    @Override
    public void adopt(Schema producers) {
        while (true) {
            SchemaPlan plan = Screen.plan(dataset(), options.rules(), List.of(producers));
            try {
                plan.register(client.admin());
                return;
            } catch (TarnException e) {
                if (!Set.of(ErrorCode.CONFLICT, ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN)
                        .contains(e.code())) {
                    throw e;
                }
                LOG.warn("A producer's new schema isn't registered yet. Trying again: {}", e.getMessage());
                Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
            }
        }
    }

    @Override
    public void write(List<Change> changes) {
        claim();
        resender.save(schemas, changes.iterator());
        if (!flagRecorded && flag.isKnown()) {
            // The next run may see no delete for a long time.
            var _ = change(feed -> feed.setDeleteFlag(options.rules().deleteIf()));
            flagRecorded = true;
        }
        if (!foreignKeyRecorded && screen.keys().hasForeignKey()) {
            var _ = change(feed -> feed.setForeignKeys(true));
            foreignKeyRecorded = true;
        }
    }

    @Override
    public void passMarks(Collection<Marker> sources) {
        requireKnownCurrent();
        claim();
        List<CompletableFuture<Long>> appends = new ArrayList<>();
        IntStream.range(0, dataset.getSpec().getPartitions()).forEach(partition -> {
            List<Mark> marks = sources.stream()
                    .flatMap(source -> source.passing(partition).stream())
                    .toList();
            if (!marks.isEmpty()) {
                appends.add(
                        client.log().append(Topic.stream(dataset()), partition, MarkRecords.passing(dataset, marks)));
            }
        });
        // An old mark only makes the feed read more after a loss.
        await(StreamMarks.all(appends).exceptionally(_ -> List.of()));
    }

    @Override
    public List<Long> peek(
            List<Long> from, List<Long> to, BiPredicate<ConsumerRecord<byte[], byte[]>, List<Change>> reader) {
        return topic.readAll(from, to, message -> reader.test(message, screen.peek(message)));
    }

    @Override
    public List<Long> offsetsAt(long timeMs, int partitions) {
        return topic.offsetsAt(timeMs, partitions);
    }

    /** Begins an epoch at these offsets, unless one has begun there. */
    void replayFrom(List<Long> offsets) {
        if (Replays.hasBegun(epoch.feed(), offsets)) {
            LOG.warn(
                    "A replay from these offsets has begun before, so the feed goes on where it is. To begin it anew, first run `tarn feeds {} --forget {}`",
                    name(),
                    identity.name());
        }
        epoch = Resender.patiently(() -> FeedEpoch.open(client.admin(), dataset, identity.name(), feed -> {
            if (!Replays.hasBegun(feed, offsets)) {
                FeedEpoch.nextEpoch(feed).clearPaused().addAllReplayFrom(offsets);
            }
        }));
    }

    /** After {@link Rounds.Outdated}. */
    void renewEpoch() {
        Resender.patiently(() -> identity.takeOver(client.admin(), dataset, options.replayFrom()));
        if (FeedRules.indexOf(dataset(), identity.name()) < 0) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "The feed " + identity.name() + " was forgotten while it ran, or has passed to another group");
        }
        epoch = openFeed();
    }

    private FeedEpoch openFeed() {
        return Resender.patiently(() -> {
            FeedEpoch opened;
            identity.takeOver(client.admin(), dataset, options.replayFrom());
            do {
                opened = FeedEpoch.open(
                        client.admin(), dataset, identity.name(), feed -> feed.setSource(identity.source()));
                // A whole restore may have come in between.
            } while (opened.feed().getUnclaimed() && identity.takeOver(client.admin(), dataset, options.replayFrom()));
            return opened;
        });
    }

    /** Once the group has committed in a restored epoch, its offsets hold, and no other group may go on from the backup. */
    private void claim() {
        if (epoch.feed().getUnclaimed()) {
            var _ = change(Feed.Builder::clearUnclaimed);
            epoch = new FeedEpoch(
                    epoch.index(), epoch.feed().toBuilder().clearUnclaimed().build(), epoch.generation());
        }
    }

    @Override
    public FeedEpoch epoch() {
        return epoch;
    }

    @Override
    public void requireCurrent() {
        var _ = Resender.patiently(() -> FeedEpoch.current(client.admin(), dataset));
        requireKnownCurrent();
    }

    /** The same by the state at hand, which needs no controller. */
    void requireKnownCurrent() {
        if (!epoch.holdsIn(dataset())) {
            throw new Rounds.Outdated();
        }
    }

    @Override
    public long newRound() {
        requireCurrent();
        long round = change(feed -> feed.setRounds(feed.getRounds() + 1)).getRounds();
        requireKnownCurrent();
        return round;
    }

    @Override
    public FeedMarks marks() {
        return Resender.patiently(() -> {
            requireCurrent();
            return FeedMarks.ask(client.admin(), dataset, epoch);
        });
    }

    /** It does nothing once the feed has gone on without this process, which then starts over. */
    private Feed change(Consumer<Feed.Builder> change) {
        return Resender.patiently(() -> epoch.change(client.admin(), dataset, change));
    }

    /** Whether the dataset waits until this feed has sent again what a restore or a loss took back. */
    boolean isAwaited() {
        return ResendRules.awaits(dataset(), epoch.index());
    }

    void reportCaughtUp() {
        Resender.patiently(() -> {
            epoch.reportCaughtUp(client.admin(), dataset);
            return true;
        });
    }

    /** Call it before the group takes a round. */
    void noteCompaction(Map<TopicPartition, Long> ends) {
        compaction.recall(change(feed -> compaction.note(feed, ends)));
    }

    @Override
    public long coveredUntilMs(boolean chosen) {
        return compaction.coveredUntilMs(chosen);
    }

    @Override
    public void checkHole(TopicPartition source, PartitionProgress.Hole hole) {
        compaction.check(source, hole);
    }

    @Override
    public long nowMs() {
        return time.nowMs();
    }

    @Override
    public void close() {
        resender.close();
    }

    private String name() {
        return dataset.getSpec().getName();
    }
}
