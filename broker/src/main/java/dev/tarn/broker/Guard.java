package dev.tarn.broker;

import com.google.common.base.Stopwatch;
import dev.tarn.log.KafkaLayout;
import dev.tarn.proto.DiskPhase;
import dev.tarn.proto.DiskReport;
import dev.tarn.proto.DiskStamp;
import dev.tarn.protocol.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out the {@link Judge}'s verdicts, before Kafka starts. A crash at any step leads to the same end. */
final class Guard {
    static final Duration POLL = Duration.ofMillis(100);

    /** An operator makes this file to start on a disk that can't be proven. */
    static final String OVERRIDE_FILE = "trust-this-disk";

    private static final Logger LOG = LoggerFactory.getLogger(Guard.class);
    private static final Duration QUIET_WAIT = Duration.ofSeconds(5);

    private final KafkaLayout layout;
    private final NodeConfig self;
    private final Disk disk;
    private final KafkaFiles files;
    private final Peers peers;
    private String lastReason = "";

    Guard(KafkaLayout layout, NodeConfig self, Disk disk, KafkaFiles files, Peers peers) {
        this.layout = layout;
        this.self = self;
        this.disk = disk;
        this.files = files;
        this.peers = peers;
    }

    /**
     * Blocks until Kafka may start on the disk.
     *
     * @return whether the disk has all that the node ever acknowledged, as opposed to having been formatted
     */
    boolean admit() throws Exception {
        Stopwatch waited = Stopwatch.createStarted();
        while (!overridden()) {
            Map<NodeConfig, DiskReport> reports = peers.ask();
            switch (new Judge(layout, self, disk.stamp(), reports)
                    .decide(waited.elapsed().toMillis())) {
                case Verdict.Found(Map<String, String> founders) -> {
                    files.format(founders);
                    disk.update(stamp -> stamp.setPhase(DiskPhase.DISK_JOINED).putAllFounders(founders));
                    return false;
                }
                case Verdict.Rebuild _ -> {
                    rebuild();
                    return false;
                }
                case Verdict.Keep _ -> {
                    if (keep()) {
                        return disk.stamp().getPhase() == DiskPhase.DISK_JOINED;
                    }
                }
                case Verdict.Condemn(String cause) -> condemn(cause, reports);
                case Verdict.Wait(String reason) -> pause(reason, waited.elapsed());
            }
        }
        return true;
    }

    private void rebuild() throws Exception {
        LOG.info(
                "{} copies the log from the others. Its disk: {}",
                self.name(),
                disk.stamp().getCause());
        files.format(Map.of());
        disk.update(stamp -> afterLoss(stamp).setPhase(DiskPhase.DISK_REPLACED));
    }

    private boolean keep() throws Exception {
        Optional<TopicPartition> damaged = files.recover();
        if (damaged.isPresent()) {
            condemn("saved records are missing from " + damaged.get(), Map.of());
        } else if (disk.stamp().getPhase() == DiskPhase.DISK_COPIED) {
            disk.update(stamp -> stamp.setPhase(DiskPhase.DISK_JOINED));
        }
        return damaged.isEmpty();
    }

    private void condemn(String cause, Map<NodeConfig, DiskReport> reports) throws IOException {
        long latest = reports.values().stream()
                .mapToLong(DiskReport::getWitnessed)
                .max()
                .orElse(0);
        disk.update(stamp -> Disk.lost(stamp, cause).setTick(Math.max(stamp.getTick(), latest)));
    }

    /** Ticks are slower than milliseconds, so this passes what even a silent voter has witnessed. */
    private static DiskStamp.Builder afterLoss(DiskStamp.Builder stamp) {
        return stamp.setTick(Math.max(stamp.getTick(), System.currentTimeMillis()))
                .clearCause()
                .clearMetadataEnd();
    }

    private boolean overridden() throws Exception {
        Path file = Path.of(self.dir(), OVERRIDE_FILE);
        if (!files.isFormatted() || !Files.deleteIfExists(file)) {
            return false;
        }
        LOG.warn("Starting on an unproven disk, as {} asks. Saved writes may be lost", file);
        files.recover();
        disk.update(stamp -> afterLoss(stamp).setPhase(DiskPhase.DISK_JOINED));
        return true;
    }

    private void pause(String reason, Duration waited) throws InterruptedException {
        if (waited.compareTo(QUIET_WAIT) > 0 && !reason.equals(lastReason)) {
            String cause = disk.stamp().getCause();
            LOG.warn("{} is waiting: {}{}", self.name(), reason, cause.isEmpty() ? "" : " (the disk: " + cause + ")");
            lastReason = reason;
        }
        Thread.sleep(POLL);
    }
}
