package dev.tarn.broker;

import static java.util.stream.Collectors.joining;

import com.google.common.hash.Hashing;
import dev.tarn.log.KafkaLayout;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.metadata.storage.Formatter;
import org.apache.kafka.raft.DynamicVoters;
import org.apache.kafka.server.util.KafkaScheduler;
import org.apache.kafka.storage.internals.checkpoint.CleanShutdownFileHandler;
import org.apache.kafka.storage.internals.checkpoint.OffsetCheckpointFile;
import org.apache.kafka.storage.internals.log.CleanerConfig;
import org.apache.kafka.storage.internals.log.LogCleaner;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.LogFileUtils;
import org.apache.kafka.storage.internals.log.LogManager;
import org.apache.kafka.storage.internals.log.ProducerStateManagerConfig;
import org.apache.kafka.storage.log.metrics.BrokerTopicStats;

/** Kafka's directory, while no broker has it open. */
final class KafkaFiles {
    private final ClusterConfig cluster;
    private final NodeConfig node;

    KafkaFiles(ClusterConfig cluster, NodeConfig node) {
        this.cluster = cluster;
        this.node = node;
    }

    Path dir() {
        return Path.of(node.dir(), "kafka").toAbsolutePath();
    }

    boolean isFormatted() {
        return Files.exists(identityFile());
    }

    /** Whether the directory has content that doesn't name this cluster. */
    boolean isForeign() throws IOException {
        if (isFormatted()) {
            return !kafkaClusterId()
                    .equals(Utils.loadProps(identityFile().toString()).getProperty("cluster.id"));
        }
        try (Stream<Path> files = Files.exists(dir()) ? Files.list(dir()) : Stream.empty()) {
            return files.findAny().isPresent();
        }
    }

    private Path identityFile() {
        return dir().resolve("meta.properties");
    }

    /** Erases the directory. Without founders it gets a new id, under which the node has no vote until it is given one. */
    void format(Map<String, String> founders) throws Exception {
        Utils.delete(dir().toFile());
        Formatter formatter = new Formatter()
                .setPrintStream(new PrintStream(OutputStream.nullOutputStream()))
                .setNodeId(KafkaLayout.brokerId(node))
                .setClusterId(kafkaClusterId())
                .addDirectory(dir().toString())
                .setMetadataLogDirectory(dir().toString())
                .setControllerListenerName(BrokerSettings.QUORUM_LISTENER)
                .setHasDynamicQuorum(true);
        if (!founders.isEmpty()) {
            formatter.setInitialControllers(DynamicVoters.parse(founders.entrySet().stream()
                    .map(founder -> voter(cluster.node(founder.getKey()), founder.getValue()))
                    .collect(joining(","))));
        }
        formatter.run();
        Utils.flushDirIfExists(metadataDir());
    }

    private static String voter(NodeConfig voter, String directoryId) {
        return KafkaLayout.brokerId(voter) + "@" + BrokerSettings.address(voter.host(), voter.quorumPort()) + ":"
                + directoryId;
    }

    private String kafkaClusterId() {
        ByteBuffer hash = ByteBuffer.wrap(Hashing.sha256()
                .hashString(cluster.id(), StandardCharsets.UTF_8)
                .asBytes());
        return new Uuid(hash.getLong(), hash.getLong()).toString();
    }

    private Path metadataDir() {
        return dir().resolve("__cluster_metadata-0");
    }

    /** The offset after the last whole batch of the metadata log. */
    long metadataEnd() throws IOException {
        Optional<Path> last;
        try (Stream<Path> files = Files.exists(metadataDir()) ? Files.list(metadataDir()) : Stream.empty()) {
            last = files.filter(file -> LogFileUtils.isLogFile(file.toFile())).max(Comparator.naturalOrder());
        }
        if (last.isEmpty()) {
            return 0;
        }
        long end = LogFileUtils.offsetFromFile(last.get().toFile());
        try (FileRecords segment = FileRecords.open(last.get().toFile(), false)) {
            for (RecordBatch batch : segment.batches()) {
                if (!batch.isValid()) {
                    break;
                }
                end = batch.nextOffset();
            }
        } catch (CorruptRecordException tornTail) {
            return end;
        }
        return end;
    }

    /**
     * Runs Kafka's crash recovery on every partition and closes them cleanly.
     *
     * @return a partition that now ends below what was known to be saved in it, if there is one
     */
    Optional<TopicPartition> recover() throws Exception {
        LogDirFailureChannel failures = new LogDirFailureChannel(1);
        KafkaScheduler scheduler = new KafkaScheduler(1);
        LogManager logs = logManager(scheduler, failures);
        scheduler.startup();
        boolean recovered = false;
        try {
            logs.loadLogs(logs.initialDefaultConfig(), Map.of(), log -> false);
            if (failures.hasOfflineLogDir(dir().toString())) {
                throw new IOException("Kafka could not read " + dir());
            }
            recovered = true;
            Map<TopicPartition, Long> saved = new OffsetCheckpointFile(
                            dir().resolve("replication-offset-checkpoint").toFile(), failures)
                    .read();
            return logs.allLogs().stream()
                    .filter(log -> log.logEndOffset() < saved.getOrDefault(log.topicPartition(), 0L))
                    .map(log -> log.topicPartition())
                    .findFirst();
        } finally {
            scheduler.shutdown();
            logs.shutdown();
            if (!recovered) {
                // Kafka marks the directory clean even if a partition failed to load.
                new CleanShutdownFileHandler(dir().toString()).delete();
            }
        }
    }

    /** Kafka sets aside, and then keeps for ever, the partitions of topics that were deleted while it was down. */
    void deleteStrays() throws IOException {
        try (DirectoryStream<Path> strays = Files.newDirectoryStream(dir(), "*" + LogFileUtils.STRAY_DIR_SUFFIX)) {
            for (Path stray : strays) {
                Utils.delete(stray.toFile());
            }
        }
    }

    private LogManager logManager(KafkaScheduler scheduler, LogDirFailureChannel failures) throws IOException {
        // None of its periodic tasks is started.
        int never = Integer.MAX_VALUE;
        return new LogManager(
                List.of(dir().toFile()),
                List.of(),
                resource -> new Properties(),
                new LogConfig(Map.of(TopicConfig.SEGMENT_INDEX_BYTES_CONFIG, BrokerSettings.INDEX_BYTES)),
                new CleanerConfig(false),
                Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8),
                never,
                never,
                never,
                never,
                never,
                new ProducerStateManagerConfig(never, false),
                never,
                scheduler,
                new BrokerTopicStats(),
                failures,
                Time.SYSTEM,
                false,
                never,
                LogCleaner::new);
    }

    /**
     * Has the broker register as one that lost nothing since it had that epoch, so that it stays eligible to lead.
     * That is true of a sound disk after {@link #recover}, since every append is synced before it counts.
     */
    void vouch(long brokerEpoch) throws Exception {
        CleanShutdownFileHandler marker = new CleanShutdownFileHandler(dir().toString());
        if (!marker.exists()) {
            throw new IOException("Kafka could not close its logs in " + dir());
        }
        marker.write(brokerEpoch);
    }
}
