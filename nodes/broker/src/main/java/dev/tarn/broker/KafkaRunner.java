package dev.tarn.broker;

import com.google.common.collect.Maps;
import dev.tarn.broker.copy.Inventory;
import dev.tarn.broker.copy.Inventory.Held;
import dev.tarn.broker.kafka.DiskScale;
import dev.tarn.broker.kafka.EmbeddedKafka;
import dev.tarn.broker.kafka.Placement;
import dev.tarn.broker.kafka.WalkPace;
import dev.tarn.log.KafkaLayout;
import dev.tarn.proto.BrokerMetadata;
import dev.tarn.proto.DiskPhase;
import dev.tarn.proto.DiskReport;
import dev.tarn.proto.DiskStamp;
import dev.tarn.protocol.control.PurgeGoals;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.kafka.common.utils.Utils;
import org.slf4j.LoggerFactory;

/**
 * Takes Kafka through one start on a disk that the {@link Guard} has admitted.
 *
 * <pre>
 * CATCHING_UP ──▶ REPAIRING ──▶ SERVING ──▶ READY
 * </pre>
 *
 * Kafka itself would take its own metadata, and one fetch more, for the present. It would then lead at old epochs, and
 * set newer topics aside.
 */
final class KafkaRunner implements AutoCloseable {
    private enum Stage {
        CATCHING_UP,
        REPAIRING,
        SERVING,
        READY
    }

    private final NodeParts node;
    private final EmbeddedKafka kafka;
    private final Trims trims;
    private final Repairs repairs;
    private final Refusals refusals;
    private final Scrubber scrubber;
    private final PurgeGoals purgeGoals = new PurgeGoals();
    private final CatchUp catchUp;
    private final LossWatch losses;
    private final WalkPace stockPace = new WalkPace();
    private volatile boolean closed;
    private volatile Stage stage = Stage.CATCHING_UP;

    KafkaRunner(NodeParts node, Trims trims, EmbeddedKafka kafka) {
        this.trims = trims;
        this.node = node;
        this.kafka = kafka;
        repairs = new Repairs(node, this::placement);
        refusals = new Refusals(node, kafka, repairs, trims);
        scrubber = new Scrubber(node, kafka);
        catchUp = new CatchUp(node.layout(), kafka, DiskScale.of(node.self().dir()));
        losses = new LossWatch(node, kafka, this::catchUp);
    }

    EmbeddedKafka kafka() {
        return kafka;
    }

    boolean isServing() {
        return stage.compareTo(Stage.SERVING) >= 0;
    }

    boolean isReady() {
        return stage == Stage.READY && !placement().isFenced() && refusals().isEmpty();
    }

    Map<String, String> refusals() {
        return refusals.describe();
    }

    void giveUpRefusals() throws IOException {
        if (!refusals().isEmpty()) {
            losses.announce();
        }
        refusals.giveUp();
    }

    /** Returns true once the node is ready, or false if the quorum turns out to lack what the disk knows. */
    boolean run(Guard.Trust trust, boolean rejoins) throws IOException, InterruptedException {
        kafka.startQuorum();
        if (!catchUp()) {
            return false;
        }
        node.peers().roster().caughtUp();
        stage = Stage.REPAIRING;
        repairs.run(trust);
        if (trust != Guard.Trust.NONE && !new Tails(node, this::placement, repairs).prove()) {
            repairs.run(Guard.Trust.PRESUMED);
        }
        node.health().goingOn();
        boolean overridden = node.dir().isOverridden();
        losses.beforeStart(overridden);
        node.dir().endOverride();

        CleanStops.forget(node.disk());
        catchUp.start();
        // From the quorum and not the disk, since a crash can come between a registration and any note of it.
        kafka.startBroker(
                trust != Guard.Trust.NONE ? OptionalLong.of(placement().brokerEpoch()) : OptionalLong.empty(),
                refusals,
                node.syncer());
        stage = Stage.SERVING;
        losses.start();
        if (!overridden) {
            node.files().deleteStrays(placement()::hasTopic);
        }
        scrubber.start();
        if (rejoins) {
            awaitVote();
        }
        node.disk().update(stamp -> stamp.setPhase(DiskPhase.DISK_JOINED));
        while (placement().copiesOutOfSync() > 0) {
            Thread.sleep(Guard.POLL);
        }
        Utils.delete(node.dir().repairs().toFile());
        stage = Stage.READY;
        return true;
    }

    private boolean catchUp() throws InterruptedException {
        BrokerMetadata present = askLeader();
        // A leader of the first release tells no offset. But a broker's epoch is the offset of its registration.
        long goal = Math.max(
                Math.max(present.getOffset(), present.getBrokerEpoch()),
                node.disk().stamp().getMetadataEnd() - 1);
        while (!present.getForgotten()
                && kafka.placement()
                        .filter(known -> known.image().offset() >= goal)
                        .isEmpty()) {
            Thread.sleep(Guard.POLL.dividedBy(5));
        }
        return !present.getForgotten();
    }

    private BrokerMetadata askLeader() throws InterruptedException {
        while (true) {
            DiskStamp stamp = node.disk().stamp();
            Optional<BrokerMetadata> present = kafka.leadsEpoch().isPresent()
                    ? kafka.describe(
                            KafkaLayout.brokerId(node.self()),
                            GuardCalls.question(stamp).build())
                    : node.peers().askVoters(stamp).values().stream()
                            .filter(report -> report.hasLeadsEpoch() && report.hasMetadata())
                            .map(DiskReport::getMetadata)
                            .findAny();
            if (present.isPresent()) {
                return present.get();
            }
            Thread.sleep(Guard.POLL);
        }
    }

    private Placement placement() {
        return kafka.placement().orElseThrow();
    }

    private void awaitVote() throws InterruptedException {
        while (!kafka.votes()) {
            Thread.sleep(Guard.POLL);
        }
        kafka.quorum().orElseThrow().stopJoining();
    }

    /** Notes what the disk holds now, and so must hold at its next start. */
    DiskStamp.Builder takeStock(DiskStamp.Builder stamp) {
        if (stage != Stage.CATCHING_UP) {
            stamp.setVotes(kafka.votes() || node.peers().roster().wanted().contains(node.self()));
            Disk.holding(stamp, placement());
        }
        kafka.logs().filter(logs -> closed || stockPace.isDue(logs.size())).ifPresent(logs -> {
            Inventory before = node.disk().inventory();
            Inventory inventory = before.updated(logs, trims::approved);
            if (!inventory.equals(before)) {
                // A follower that is out of sync learns that records are saved before it has synced them itself.
                node.syncer()
                        .sync(Maps.toMap(
                                logs,
                                log -> inventory
                                        .get(log.topicPartition())
                                        .map(Held::end)
                                        .orElse(0L)))
                        .join();
                stamp.setInventory(inventory.toMessage());
            }
            stamp.clearConfirmedEpochs()
                    .putAllConfirmedEpochs(node.confirmations().stillNeeded(logs));
        });
        return stamp;
    }

    LogRemains remains() {
        return new LogRemains(node, kafka::log, scrubber::erasedTo, purgeGoals);
    }

    @Override
    public void close() {
        closed = true;
        losses.close();
        scrubber.close();
        catchUp.close();
        boolean served = isServing();
        kafka.close();
        if (served) {
            try {
                CleanStops.record(node.disk(), placement(), kafka.logs().orElse(List.of()));
            } catch (IOException failure) {
                LoggerFactory.getLogger(KafkaRunner.class).warn("Can't note the clean stop: {}", failure.toString());
            }
        }
    }
}
