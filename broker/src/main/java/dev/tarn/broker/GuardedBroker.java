package dev.tarn.broker;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ScheduledFuture;
import kafka.server.BrokerServer;
import kafka.server.KafkaConfig;
import kafka.server.SharedServer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.server.util.Scheduler;
import org.apache.kafka.storage.internals.log.CleanerConfig;
import org.apache.kafka.storage.internals.log.LogCleaner;
import org.apache.kafka.storage.internals.log.LogManager;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Kafka's broker, with a log manager that asks before it truncates or deletes. Kafka has no hook for that, but it keeps the manager
 * in a Scala variable, whose setter can be overridden. {@code RefusalIT} fails if a new Kafka goes round it.
 */
final class GuardedBroker extends BrokerServer {
    interface Rules {
        /** Called once, just before the logs are opened. */
        void prepareFiles() throws IOException;

        /** If this throws, Kafka leaves the log as it is, and follows nobody until the partition's leader changes. */
        void checkTruncation(UnifiedLog log, long offset);

        /** Whether Kafka may delete the segments that it takes for trimmed or expired. */
        boolean mayDeleteSegments(UnifiedLog log);
    }

    private final OptionalLong wholeSince;
    private final Rules rules;

    /**
     * @param wholeSince the broker epoch since which the disk has lost nothing. Without one, Kafka stops counting on the
     *     broker's copies until they have caught up
     */
    GuardedBroker(SharedServer shared, OptionalLong wholeSince, Rules rules) {
        super(shared);
        this.wholeSince = wholeSince;
        this.rules = rules;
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
            rules.prepareFiles();
            super.logManager_$eq(new GuardedLogs(config(), stock));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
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
        GuardedLogs(KafkaConfig config, LogManager stock) throws IOException {
            super(
                    config.logDirs().stream().map(File::new).toList(),
                    List.of(),
                    metadataCache(),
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

        @Override
        public void truncateTo(Map<TopicPartition, Long> offsets, boolean isFuture) {
            offsets.forEach(
                    (partition, offset) -> getLog(partition).ifPresent(log -> rules.checkTruncation(log, offset)));
            super.truncateTo(offsets, isFuture);
        }

        void truncateAnyway(TopicPartition partition, long offset) {
            super.truncateTo(Map.of(partition, offset), false);
        }

        /** Kafka syncs a new log's files and folder, but not the folder's own entry. */
        @Override
        public UnifiedLog getOrCreateLog(
                TopicPartition partition, boolean isNew, boolean isFuture, Optional<Uuid> topicId, Optional<Uuid> dirId)
                throws IOException {
            boolean existed = getLog(partition, isFuture).isPresent();
            UnifiedLog log = super.getOrCreateLog(partition, isNew, isFuture, topicId, dirId);
            if (!existed) {
                Utils.flushDir(log.parentDirFile().toPath());
            }
            return log;
        }
    }
}
