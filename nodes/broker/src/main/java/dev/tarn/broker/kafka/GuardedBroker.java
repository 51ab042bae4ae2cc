package dev.tarn.broker.kafka;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import dev.tarn.log.KafkaLayout;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import kafka.network.SocketServer;
import kafka.server.BrokerServer;
import kafka.server.KafkaApis;
import kafka.server.KafkaConfig;
import kafka.server.ReplicaManager;
import kafka.server.SharedServer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.image.LocalReplicaChanges.PartitionInfo;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.server.FetchSessions;
import org.apache.kafka.server.util.Scheduler;
import org.apache.kafka.storage.internals.log.CleanerConfig;
import org.apache.kafka.storage.internals.log.LogCleaner;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.LogManager;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/**
 * Kafka's broker, with a log manager that asks before it truncates or deletes. Kafka has no hook for that, but it keeps the manager
 * in a Scala variable, whose setter can be overridden. {@code RefusalIT} fails if a new Kafka goes round it.
 */
public final class GuardedBroker extends BrokerServer {

    /** Neither can lose a record. Kafka's quorum relies on the second being kept, and regions are counted besides. */
    private static final Set<String> FREE_SETTINGS =
            Set.of(TopicConfig.SEGMENT_BYTES_CONFIG, TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG);

    private static final long FORGET_MS = 1_000;

    private final OptionalLong wholeSince;
    private final BrokerRules rules;
    private final Syncer syncer;

    private final Producers producers;

    private volatile @Nullable ReplicaManager replication;
    private volatile @Nullable GuardedPort port;

    /**
     * @param wholeSince the broker epoch since which the disk has lost nothing. Without one, Kafka stops counting on the
     *     broker's copies until they have caught up
     */
    GuardedBroker(SharedServer shared, OptionalLong wholeSince, BrokerRules rules, Syncer syncer) {
        super(shared);
        this.wholeSince = wholeSince;
        this.rules = rules;
        this.syncer = syncer;
        producers = new Producers(HeapShares.OWN, shared.time());
    }

    @Override
    public void socketServer_$eq(SocketServer server) {
        port = GuardedPort.ofBroker(server);
        super.socketServer_$eq(server);
    }

    @Override
    public void dataPlaneRequestProcessor_$eq(KafkaApis requests) {
        FetchSessions sessions = ((SyncedReplication) replicaManager()).takeOverSessions(requests.fetchManager());
        Fields.set(requests, "fetchManager", sessions);
        kafkaScheduler()
                .schedule("tarn-sessions", () -> sessions.trim(Time.SYSTEM.milliseconds()), FORGET_MS, FORGET_MS);
        super.dataPlaneRequestProcessor_$eq(requests);
    }

    void hangUp() {
        Objects.requireNonNull(port).hangUp();
    }

    @Override
    public String loggerName() {
        return BrokerServer.class.getName();
    }

    @Override
    public void logManager_$eq(LogManager stock) {
        try {
            // It has opened no log, but has locked the directory.
            stock.shutdown();
            super.logManager_$eq(new GuardedLogs(config(), stock));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Kafka makes its own as it starts, and then only ever asks for it here. */
    @Override
    @SuppressWarnings("NullAway") // As Kafka's own, it is null until then.
    public ReplicaManager replicaManager() {
        if (replication == null && super.replicaManager() != null) {
            synchronized (syncer) {
                if (replication == null) {
                    super.replicaManager().removeMetrics();
                    replication = new SyncedReplication(this, super.replicaManager(), syncer, rules, producers);
                }
            }
        }
        return replication;
    }

    /** Tarn's topics run by Tarn's settings, whatever another program has set. */
    private Properties settings(String topic, Properties asked) {
        if (!KafkaLayout.isGuarded(topic)) {
            return asked;
        }
        Properties settings = new Properties();
        settings.putAll(Maps.filterKeys(asked, FREE_SETTINGS::contains));
        settings.putAll(KafkaLayout.FIXED_SETTINGS);
        settings.replace(
                TopicConfig.SEGMENT_BYTES_CONFIG,
                String.valueOf(KafkaLayout.SEGMENT_BYTES),
                String.valueOf(DiskScale.of(config().logDirs().getFirst()).segmentBytes(KafkaLayout.SEGMENT_BYTES)));
        String inSync = asked.getProperty(
                TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG,
                String.valueOf(config().getInt(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG)));
        // Where no save can be made without a follower, the Syncer takes the place of a sync with each append.
        if (Integer.parseInt(inSync.trim()) > 1
                && SyncedReplication.hasFollowers(metadataCache().currentImage().topics(), topic)) {
            settings.setProperty(TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG, String.valueOf(Long.MAX_VALUE));
        }
        return settings;
    }

    /** Tarn's. The list is made only after a log has come or gone. */
    List<UnifiedLog> logs() {
        return ((GuardedLogs) logManager()).guarded.get();
    }

    /** Makes the logs of partitions that are new to this node. */
    void createLogs(Map<TopicPartition, PartitionInfo> partitions) {
        try {
            ((GuardedLogs) logManager()).createTogether(partitions);
        } catch (IOException | KafkaStorageException failure) {
            logDirFailureChannel()
                    .maybeAddOfflineLogDir(
                            config().logDirs().getFirst(), "Can't make new logs", new IOException(failure));
            throw new KafkaStorageException(failure);
        }
    }

    /** For an operator who has given the records up. */
    void truncateAnyway(TopicPartition partition, long offset) {
        ((GuardedLogs) logManager()).truncateAnyway(partition, offset);
    }

    /** Puts another job in the place of the one that deletes segments. {@code LostLogIT} fails if its name changes. */
    private final class GuardedScheduler implements Scheduler {

        private final Scheduler stock;

        GuardedScheduler(Scheduler stock) {
            this.stock = stock;
        }

        @Override
        public ScheduledFuture<?> schedule(String name, Runnable task, long delayMs, long periodMs) {

            return stock.schedule(
                    name, name.equals("kafka-log-retention") ? this::deleteSegments : task, delayMs, periodMs);
        }

        private void deleteSegments() {
            try {
                for (UnifiedLog log : logManager().allLogs()) {
                    if (!log.config().compact && rules.mayDeleteSegments(log)) {
                        log.deleteOldSegments();
                    }
                }
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        }

        @Override
        public void startup() {
            stock.startup();
        }

        @Override
        public void shutdown() throws InterruptedException {
            stock.shutdown();
        }

        @Override
        public void resizeThreadPool(int size) {
            stock.resizeThreadPool(size);
        }
    }

    private final class GuardedLogs extends LogManager {
        private volatile Supplier<List<UnifiedLog>> guarded = List::of;

        /** Kafka would parse a topic's settings again for each partition. Only the thread that makes logs together fills this. */
        private final Map<String, LogConfig> ofNewTopics = new ConcurrentHashMap<>();

        GuardedLogs(KafkaConfig config, LogManager stock) throws IOException {
            super(
                    config.logDirs().stream().map(File::new).toList(),
                    List.of(),
                    resource -> settings(resource.name(), metadataCache().config(resource)),
                    stock.initialDefaultConfig(),
                    new CleanerConfig(config),
                    config.numRecoveryThreadsPerDataDir(),
                    config.logFlushSchedulerIntervalMs(),
                    config.logFlushOffsetCheckpointIntervalMs(),
                    config.logFlushStartOffsetCheckpointIntervalMs(),
                    config.logCleanupIntervalMs(),
                    stock.maxTransactionTimeoutMs(),
                    stock.producerStateManagerConfig(),
                    stock.producerIdExpirationCheckIntervalMs(),
                    new GuardedScheduler(kafkaScheduler()),
                    brokerTopicStats(),
                    logDirFailureChannel(),
                    time(),
                    false,
                    config.logInitialTaskDelayMs(),
                    LogCleaner::new);
        }

        @Override
        public OptionalLong readBrokerEpochFromCleanShutdownFiles() {
            return wholeSince;
        }

        /** Kafka would go on for a while without a log that it failed to open. */
        @Override
        public void loadLogs(LogConfig defaults, Map<String, LogConfig> topics, Function<UnifiedLog, Boolean> isStray)
                throws Exception {
            rules.prepareFiles();
            Set<TopicPartition> opened = ConcurrentHashMap.newKeySet();
            try (var _ = RecoveryVeto.impose()) {
                super.loadLogs(defaults, topics, log -> {
                    rules.checkOpened(log);
                    producers.forgetOld(log);
                    opened.add(log.topicPartition());
                    return isStray.apply(log);
                });
            }
            listAgain();
            rules.checkAllOpened(opened);
            kafkaScheduler().schedule("tarn-producers", () -> producers.forgetOldAndCount(logs()), 0, FORGET_MS);
        }

        private void listAgain() {
            guarded = Suppliers.memoize(() -> allLogs().stream()
                    .filter(log -> KafkaLayout.isGuarded(log.topicPartition()))
                    .toList());
        }

        @Override
        public Optional<UnifiedLog> asyncDelete(
                TopicPartition partition, boolean isFuture, boolean checkpoint, boolean isStray) {
            try {
                return super.asyncDelete(partition, isFuture, checkpoint, isStray);
            } finally {
                listAgain();
            }
        }

        @Override
        public Map<String, LogConfig> fetchTopicConfigOverrides(LogConfig defaults, Set<String> topics) {
            Map<String, LogConfig> known = new HashMap<>(Maps.filterKeys(ofNewTopics, topics::contains));
            return known.keySet().equals(topics) ? known : super.fetchTopicConfigOverrides(defaults, topics);
        }

        @Override
        public void truncateTo(Map<TopicPartition, Long> offsets, boolean isFuture) {
            offsets.forEach(
                    (partition, offset) -> getLog(partition).ifPresent(log -> rules.checkTruncation(log, offset)));
            offsets.forEach((partition, offset) -> truncate(partition, offset, isFuture));
        }

        @Override
        public void truncateFullyAndStartAt(
                TopicPartition partition, long offset, boolean isFuture, Optional<Long> start) {
            truncating(partition, () -> super.truncateFullyAndStartAt(partition, offset, isFuture, start));
        }

        void truncateAnyway(TopicPartition partition, long offset) {
            truncate(partition, offset, false);
        }

        private void truncate(TopicPartition partition, long offset, boolean isFuture) {
            getLog(partition, isFuture).ifPresent(log -> rules.willTruncate(log, offset));
            truncating(partition, () -> super.truncateTo(Map.of(partition, offset), isFuture));
        }

        private void truncating(TopicPartition partition, Runnable truncation) {
            getLog(partition).ifPresentOrElse(log -> syncer.truncating(log, truncation), truncation);
        }

        @Override
        public void updateTopicConfig(String topic, Properties asked, boolean tiered, boolean wasTiered) {
            super.updateTopicConfig(topic, settings(topic, asked), tiered, wasTiered);
        }

        /** Kafka syncs a new log's files and folder, but not the folder's own entry. */
        @Override
        public UnifiedLog getOrCreateLog(
                TopicPartition partition, boolean isNew, boolean isFuture, Optional<Uuid> topicId, Optional<Uuid> dirId)
                throws IOException {
            boolean existed = getLog(partition, isFuture).isPresent();
            UnifiedLog log = super.getOrCreateLog(partition, isNew, isFuture, topicId, dirId);
            if (!existed) {
                listAgain();
                Utils.flushDir(log.parentDirFile().toPath());
            }
            return log;
        }

        /** Kafka would wait for several syncs for each in turn, and no leader could change meanwhile. */
        void createTogether(Map<TopicPartition, PartitionInfo> partitions) throws IOException {

            try {
                for (var partition : partitions.entrySet()) {
                    ofNewTopics.computeIfAbsent(partition.getKey().topic(), this::firstSettings);
                    UnifiedLog log = super.getOrCreateLog(
                            partition.getKey(),
                            true,
                            false,
                            Optional.of(partition.getValue().topicId()),
                            Optional.empty());
                    PartitionRegistration state = partition.getValue().partition();
                    if (state.leaderEpoch == 0 && log.config().flushInterval > 1) {
                        // Epoch 0 begins at offset 0 in every copy. The list needn't be on disk before a record counts.
                        NewEpoch first = new NewEpoch(log.leaderEpochCache(), 0, 0, Runnable::run);
                        syncer.created(log, () -> first.write().join());
                    } else {
                        syncer.created(log, null);
                    }
                }
            } finally {
                ofNewTopics.clear();
                listAgain();
            }
            Utils.flushDir(Path.of(config().logDirs().getFirst()));
        }

        /** The first write to an index brings all of it into memory, so a push's are small. */
        private LogConfig firstSettings(String topic) {
            Properties settings = settings(topic, metadataCache().topicConfig(topic));
            if (KafkaLayout.isBatch(topic)) {
                settings.setProperty(TopicConfig.INDEX_INTERVAL_BYTES_CONFIG, String.valueOf(256 << 10));
                settings.setProperty(TopicConfig.SEGMENT_INDEX_BYTES_CONFIG, String.valueOf(64 << 10));
            }
            return LogConfig.fromProps(currentDefaultConfig().originals(), settings);
        }
    }
}
