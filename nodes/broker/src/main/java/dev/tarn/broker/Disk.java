package dev.tarn.broker;

import dev.tarn.broker.copy.Inventory;
import dev.tarn.broker.kafka.Placement;
import dev.tarn.proto.DiskPhase;
import dev.tarn.proto.DiskReport;
import dev.tarn.proto.DiskStamp;
import dev.tarn.proto.LogNote;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.Uuid;

/** What a log node knows of its own disk, and has witnessed of the others'. Any thread may call. */
final class Disk {
    private final StampFile file;
    private final Map<String, Long> witnessed;
    private volatile DiskStamp stamp;
    private volatile Inventory inventory;
    private volatile boolean copied;
    private volatile boolean running;
    private volatile List<LogNote> storedMetadata = List.of();

    private Disk(StampFile file, DiskStamp stamp) {
        this.file = file;
        this.stamp = stamp;
        this.inventory = Inventory.parse(stamp.getInventory());
        this.copied = stamp.getPhase() == DiskPhase.DISK_COPIED;
        this.witnessed = new ConcurrentHashMap<>(stamp.getWitnessedMap());
    }

    /** Writes nothing. Refuses a directory that belongs to another node or program. */
    static Disk open(String clusterId, NodeConfig node, KafkaFiles kafka) throws IOException {
        Path path = Path.of(node.dir(), "stamp");
        StampFile file = new StampFile(path);
        Optional<DiskStamp> stored = file.read();
        if (!Files.exists(path) && kafka.isForeign()) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    kafka.dir() + " holds files that are not this cluster's, and would be erased. Give " + node.name()
                            + " a directory of its own");
        }
        if (stored.isEmpty()) {
            DiskStamp.Builder blank = DiskStamp.newBuilder()
                    .setClusterId(clusterId)
                    .setNode(node.name())
                    .setDirectoryId(Uuid.randomUuid().toString());
            return new Disk(file, (Files.exists(kafka.dir()) ? lost(blank, "its stamp is unreadable") : blank).build());
        }
        DiskStamp stamp = stored.get();
        if (!stamp.getClusterId().equals(clusterId) || !stamp.getNode().equals(node.name())) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    node.dir() + " belongs to " + stamp.getNode() + " of cluster " + stamp.getClusterId());
        }
        DiskStamp.Builder found = inspect(stamp.toBuilder(), file.isCopy(stamp), kafka);
        if (found.getPhase() == DiskPhase.DISK_LOST) {
            // An I/O error can pass for a missing file, and a lost disk stays lost. So only what is seen twice counts.
            found = inspect(stamp.toBuilder(), file.isCopy(stamp), kafka);
        }
        Disk disk = new Disk(file, found.build());
        if (found.getPhase() == DiskPhase.DISK_JOINED && kafka.votes(found)) {
            disk.storedMetadata = kafka.metadata().endsFrom(found.getMetadataEpoch());
        }
        return disk;
    }

    private static DiskStamp.Builder inspect(DiskStamp.Builder stamp, boolean isCopy, KafkaFiles kafka)
            throws IOException {
        DiskPhase phase = stamp.getPhase();
        if (phase == DiskPhase.DISK_LOST) {
            return stamp;
        }
        if (phase == DiskPhase.DISK_NEW) {
            // The original may have gone on to vote under this id.
            return isCopy ? stamp.setDirectoryId(Uuid.randomUuid().toString()) : stamp;
        }
        if (!kafka.isFormatted()
                || (stamp.hasIdentityChecksum() && stamp.getIdentityChecksum() != kafka.identityChecksum())) {
            return lost(stamp, "its meta.properties is missing or damaged");
        }
        if (kafka.votes(stamp) && !kafka.metadata().holds(stamp.getMetadataEnd())) {
            return lost(stamp, "part of its metadata log is missing or damaged");
        }
        if (isCopy && phase == DiskPhase.DISK_REPLACED) {
            return lost(stamp, "it was copied while it was being rebuilt");
        }
        return isCopy ? stamp.setPhase(DiskPhase.DISK_COPIED) : stamp;
    }

    static DiskStamp.Builder lost(DiskStamp.Builder stamp, String cause) {
        return stamp.setPhase(DiskPhase.DISK_LOST).setCause(cause);
    }

    /** Notes the metadata that the disk has. */
    static DiskStamp.Builder holding(DiskStamp.Builder stamp, Placement known) {
        return stamp.setMetadataEnd(known.image().offset() + 1)
                .setMetadataEpoch(known.image().highestOffsetAndEpoch().epoch())
                .clearOtherHolders()
                .addAllOtherHolders(known.otherHolders());
    }

    DiskStamp stamp() {
        return stamp;
    }

    /** The stamp is written only now and then, so after a crash the files can reach further than it says. */
    List<LogNote> storedMetadata() {
        return storedMetadata;
    }

    Inventory inventory() {
        return inventory;
    }

    void updateInventory(UnaryOperator<Inventory> change) throws IOException {
        update(next -> next.setInventory(change.apply(inventory()).toMessage()));
    }

    /** Others see the change only once it is on disk. */
    synchronized void update(UnaryOperator<DiskStamp.Builder> change) throws IOException {
        DiskStamp next =
                change.apply(stamp.toBuilder().putAllWitnessed(witnessed)).build();
        file.write(next);
        if (!next.getInventory().equals(stamp.getInventory())) {
            inventory = Inventory.parse(next.getInventory());
        }
        stamp = next;
        if (next.getPhase() == DiskPhase.DISK_LOST) {
            copied = false;
            storedMetadata = List.of();
        }
    }

    boolean isRunning() {
        return running;
    }

    void setRunning(boolean running) {
        this.running = running;
    }

    /** It reaches the disk with the next update. */
    long witness(String node, long tick) {
        return witnessed.merge(node, tick, Math::max);
    }

    Map<String, Long> allWitnessed() {
        Map<String, Long> all = new HashMap<>(witnessed);
        all.put(stamp.getNode(), stamp.getTick());
        return all;
    }

    /** Witnesses the caller's tick. */
    DiskReport.Builder report(String caller, long tick) {
        DiskStamp current = stamp;
        return DiskReport.newBuilder()
                .setPhase(current.getPhase())
                .setRunning(running)
                .setCopied(copied)
                .setWitnessed(witness(caller, tick))
                .setTick(current.getTick())
                .setMetadataEpoch(current.getMetadataEpoch())
                .setMetadataEnd(current.getMetadataEnd())
                .addAllStoredMetadata(storedMetadata)
                .setDirectoryId(current.getDirectoryId())
                .putAllAcceptedLosses(current.getAcceptedLossesMap())
                .putAllRestoreSteps(current.getRestoreStepsMap())
                .putAllFounders(current.getFoundersMap());
    }
}
