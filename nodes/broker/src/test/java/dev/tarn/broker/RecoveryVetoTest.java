package dev.tarn.broker;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import dev.tarn.broker.copy.Condition;
import dev.tarn.broker.copy.CopyFolder;
import dev.tarn.broker.copy.Inspector;
import dev.tarn.broker.copy.Inventory.Held;
import dev.tarn.broker.copy.KafkaSegment;
import dev.tarn.broker.kafka.RecoveryVeto;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.server.util.KafkaScheduler;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.LogFileUtils;
import org.apache.kafka.storage.internals.log.ProducerStateManagerConfig;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.apache.kafka.storage.log.metrics.BrokerTopicStats;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;

/** Kafka's own recovery of a copy, with I/O errors, and the look at the copy afterwards. */
class RecoveryVetoTest {
    private static final TopicPartition PARTITION = new TopicPartition("tarn-topic", 0);
    private static final Uuid ID = Uuid.randomUuid();
    private static final int END = 10;

    private final KafkaScheduler scheduler = new KafkaScheduler(1);
    private CopyFolder copy;
    private Copies copies;
    private Path file;
    private byte[] saved;

    @BeforeEach
    void write(@TempDir Path root) throws IOException {
        scheduler.startup();
        ClusterConfig cluster = LogNodes.cluster(root, 12000, 3);
        NodeConfig node = cluster.nodes().getFirst();
        KafkaFiles files = new KafkaFiles(cluster, node);
        Disk disk = Disk.open(cluster.id(), node, files);
        copy = files.copy(PARTITION);
        try (UnifiedLog log = open()) {
            for (int i = 0; i < END; i++) {
                log.appendAsLeader(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(i, new byte[20])), 1);
            }
            log.flush(true);
        }
        file = copy.segments().getLast().file();
        saved = Files.readAllBytes(file);
        // The stamp is a moment older than the last append.
        disk.updateInventory(inventory -> inventory.with(PARTITION, Optional.of(new Held(ID, 0, END - 1))));
        copies = new Copies(disk, files, Optional::empty);
        copies.inspectAll();
    }

    @AfterEach
    void stop() throws InterruptedException {
        scheduler.shutdown();
    }

    @Test
    void aWriteThatFailsEndsTheStartAndDropsNothing() throws IOException {
        Path obstacle = blockSnapshot();

        assertThatThrownBy(this::openGuarded).hasMessageContaining("I/O error as it opened tarn-topic-0");
        assertThat(file).hasBinaryContent(saved);

        Files.delete(obstacle);
        try (UnifiedLog log = openGuarded()) {
            copies.checkOpened(log);
            assertThat(log.logEndOffset()).isEqualTo(END);
        }
    }

    @Test
    void aReadThatGoesWrongOnceDropsNothing() throws IOException {
        byte[] wrong = saved.clone();
        wrong[saved.length / 2 - 3] ^= 1;
        Files.write(file, wrong);
        TurboFilter heal = new TurboFilter() {
            @Override
            public FilterReply decide(Marker m, Logger l, Level level, String message, Object[] a, Throwable t) {
                if (message != null && message.startsWith("Found invalid messages")) {
                    try {
                        Files.write(file, saved);
                    } catch (IOException failure) {
                        throw new UncheckedIOException(failure);
                    }
                }
                return FilterReply.NEUTRAL;
            }
        };
        LoggerContext logging = (LoggerContext) LoggerFactory.getILoggerFactory();
        logging.addTurboFilter(heal);
        try {
            assertThatThrownBy(this::openGuarded).hasMessageContaining("I/O error");
        } finally {
            logging.getTurboFilterList().remove(heal);
        }
        assertThat(file).hasBinaryContent(saved);
    }

    @Test
    void aTornWriteIsStillDropped() throws IOException {
        Files.write(file, new byte[] {1, 2, 3}, APPEND);

        openGuarded().close();

        assertThat(file).hasBinaryContent(saved);
    }

    /** Once this fails, Kafka has mended KAFKA-21629. */
    @Test
    void aCopyThatKafkaHasEmptiedIsNoticed() throws IOException {
        Path obstacle = blockSnapshot();

        try (UnifiedLog log = open()) {
            assertThat(file).isEmptyFile();
            assertThatThrownBy(() -> copies.checkOpened(log)).hasMessageContaining("whole: [tarn-topic-0]");
        }
        assertThat(obstacle).exists();
    }

    @Test
    void soIsOneThatIsMissingOrLacksWhatTheInventoryDoesNotListYet() throws IOException {
        assertThatThrownBy(() -> copies.checkAllOpened(Set.of())).hasMessageContaining("whole: [tarn-topic-0]");
        try (UnifiedLog log = openGuarded()) {
            log.truncateTo(END - 1);
            assertThatThrownBy(() -> copies.checkOpened(log)).hasMessageContaining("whole: [tarn-topic-0]");
        }
    }

    @Test
    void soIsOneWhoseOlderSegmentOrTopicIdKafkaDidNotSee() throws IOException {
        try (UnifiedLog log = open()) {
            for (int i = 0; i < 2; i++) {
                log.roll();
                log.appendAsLeader(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[20])), 1);
            }
        }
        copies.inspectAll();
        Path identity = copy.dir().resolve("partition.metadata");
        for (Path hidden : List.of(file, copy.segments().get(1).file(), identity)) {
            Path away = Files.move(hidden, copy.parent().resolve("away"));
            try (UnifiedLog log = open(Optional.empty())) {
                Files.move(away, hidden);
                assertThatThrownBy(() -> copies.checkOpened(log)).hasMessageContaining("whole: [tarn-topic-0]");
            }
        }
    }

    @Test
    void theSegmentThatKafkaBeginsWhenItSeesNoneHidesNoRecords() throws IOException {
        Files.createFile(KafkaSegment.in(copy.dir(), 4).file());

        assertThat(Inspector.inspect(copy, Optional.of(new Held(ID, 4, END))))
                .isEqualTo(new Condition.Whole(ID, 4, END));
    }

    @Test
    void aCopyThatCouldNotBeReadForAMomentIsWhole() throws IOException {
        Path away = Files.move(file, file.resolveSibling("away"));
        Files.createDirectory(file);
        copies.inspectAll();
        assertThat(copies.condition(PARTITION)).isInstanceOf(Condition.Lacking.class);
        Files.delete(file);
        Files.move(away, file);

        copies.inspectAgainIfLacking(PARTITION);

        assertThat(copies.condition(PARTITION)).isEqualTo(new Condition.Whole(ID, 0, END));
    }

    private Path blockSnapshot() throws IOException {
        Path snapshot =
                LogFileUtils.producerSnapshotFile(copy.dir().toFile(), END).toPath();
        Files.deleteIfExists(snapshot);
        return Files.createDirectory(snapshot);
    }

    private UnifiedLog openGuarded() throws IOException {
        try (var _ = RecoveryVeto.impose()) {
            return open();
        }
    }

    private UnifiedLog open() throws IOException {
        return open(Optional.of(ID));
    }

    private UnifiedLog open(Optional<Uuid> id) throws IOException {
        return UnifiedLog.create(
                copy.dir().toFile(),
                new LogConfig(Map.of()),
                0,
                0,
                scheduler,
                new BrokerTopicStats(),
                Time.SYSTEM,
                60_000,
                new ProducerStateManagerConfig(60_000, false),
                60_000,
                new LogDirFailureChannel(1),
                false,
                id);
    }
}
