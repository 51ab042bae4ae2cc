package dev.tarn.broker;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import dev.tarn.broker.copy.CopyFolder;
import dev.tarn.broker.copy.Inventory;
import dev.tarn.broker.copy.Inventory.Held;
import dev.tarn.broker.copy.KafkaSegment;
import dev.tarn.broker.kafka.BrokerSettings;
import dev.tarn.log.KafkaLayout;
import dev.tarn.proto.DiskStampOrBuilder;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.metadata.storage.Formatter;
import org.apache.kafka.raft.DynamicVoters;
import org.apache.kafka.storage.internals.checkpoint.CleanShutdownFileHandler;
import org.apache.kafka.storage.internals.checkpoint.OffsetCheckpointFile;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.LogFileUtils;
import org.apache.kafka.storage.internals.log.LogManager;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.LoggerFactory;

/** Kafka's directory, while no broker has it open. */
public final class KafkaFiles {
    private static final String SAVED_ENDS_FILE = "replication-offset-checkpoint";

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

    Path identityFile() {
        return dir().resolve("meta.properties");
    }

    int identityChecksum() throws IOException {
        return Hashing.crc32c().hashBytes(Files.readAllBytes(identityFile())).asInt();
    }

    String directoryId() throws IOException {
        return Utils.loadProps(identityFile().toString()).getProperty("directory.id");
    }

    /** Whether the node votes or soon may, so that its metadata must keep what it has promised. */
    boolean votes(DiskStampOrBuilder stamp) {
        return stamp.getVotes() || new KafkaLayout(cluster).voters().contains(node);
    }

    boolean canStartKafka(DiskStampOrBuilder stamp) throws IOException {
        return isFormatted() && (!votes(stamp) || metadata().holds(0));
    }

    MetadataFiles metadata() {
        return new MetadataFiles(dir().resolve("__cluster_metadata-0"));
    }

    List<CopyFolder> copies() throws IOException {
        return CopyFolder.list(dir()).stream()
                .filter(copy -> KafkaLayout.isGuarded(copy.partition()))
                .toList();
    }

    CopyFolder copy(TopicPartition partition) {
        return new CopyFolder(dir(), partition);
    }

    /**
     * Erases all but the copies of partitions. Without founders the directory gets a new id, under which the node has no
     * vote until it is given one.
     */
    void format(Map<String, String> founders) throws Exception {
        Set<Path> kept = copies().stream().map(CopyFolder::dir).collect(toSet());
        try (DirectoryStream<Path> files = Files.newDirectoryStream(Files.createDirectories(dir()))) {
            for (Path file : files) {
                if (!kept.contains(file)) {
                    Utils.delete(file.toFile());
                }
            }
        }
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
        Utils.flushDirIfExists(metadata().dir());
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

    /** Replaces Kafka's notes of where each copy starts and what is saved in it, which have no checksums. */
    void writeCheckpoints(Inventory inventory) throws IOException {
        Map<TopicPartition, Long> lastSegments = new HashMap<>();
        for (CopyFolder copy : copies()) {
            lastSegments.put(copy.partition(), copy.segments().getLast().base());
        }
        replaceOurs(LogManager.RECOVERY_POINT_CHECKPOINT_FILE, lastSegments);
        replaceOurs(LogManager.LOG_START_OFFSET_CHECKPOINT_FILE, Maps.transformValues(inventory.copies(), Held::start));
        replaceOurs(SAVED_ENDS_FILE, Maps.transformValues(inventory.copies(), Held::end));
        // So that Kafka makes each last segment's indexes again.
        Files.deleteIfExists(dir().resolve(CleanShutdownFileHandler.CLEAN_SHUTDOWN_FILE_NAME));
    }

    private void replaceOurs(String checkpoint, Map<TopicPartition, Long> ours) throws IOException {
        Map<TopicPartition, Long> all = new HashMap<>(ours);
        try {
            all.putAll(Maps.filterKeys(checkpoint(checkpoint).read(), partition -> !KafkaLayout.isGuarded(partition)));
        } catch (KafkaStorageException unreadable) {
            LoggerFactory.getLogger(KafkaFiles.class).warn("{} is damaged, and is made anew", checkpoint);
        }
        checkpoint(checkpoint).write(all);
    }

    /** For a disk that was last used by a release without inventories. A start that is too low costs nothing. */
    Inventory inventoryFromCheckpoints() throws IOException {
        Map<TopicPartition, Held> held = new HashMap<>();
        for (var saved : checkpoint(SAVED_ENDS_FILE).read().entrySet()) {
            CopyFolder copy = copy(saved.getKey());
            List<KafkaSegment> segments = copy.segments();
            long start = segments.isEmpty() ? 0 : segments.getFirst().base();
            if (KafkaLayout.isGuarded(copy.partition()) && saved.getValue() > start) {
                held.put(copy.partition(), new Held(copy.topicId().orElse(Uuid.ZERO_UUID), start, saved.getValue()));
            }
        }
        return new Inventory(held);
    }

    private OffsetCheckpointFile checkpoint(String name) throws IOException {
        return new OffsetCheckpointFile(dir().resolve(name).toFile(), new LogDirFailureChannel(1));
    }

    /** Kafka renames, and then keeps for ever, the copies that it doesn't expect. This deletes those of deleted topics. */
    void deleteStrays(Predicate<String> topicExists) throws IOException {
        try (DirectoryStream<Path> strays = Files.newDirectoryStream(dir(), "*" + LogFileUtils.STRAY_DIR_SUFFIX)) {
            for (Path stray : strays) {
                if (!topicExists.test(
                        UnifiedLog.parseTopicPartitionName(stray.toFile()).topic())) {
                    Utils.delete(stray.toFile());
                }
            }
        }
    }
}
