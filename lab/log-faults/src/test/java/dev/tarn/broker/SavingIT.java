package dev.tarn.broker;

import static dev.tarn.broker.LogCluster.eventually;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.tarn.broker.copy.BatchReader;
import dev.tarn.broker.copy.KafkaSegment;
import dev.tarn.log.KafkaClients;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.KafkaLog;
import dev.tarn.log.KafkaLogAdmin;
import dev.tarn.log.Log;
import dev.tarn.log.LogAdmin;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What a log node holds to by itself, with no controller. Nodes 0 and 3 are in east, and 3 and 4 have no vote. */
@Timeout(300)
@Tag("long")
class SavingIT {
    private static final int[] ALL = {0, 1, 2, 3, 4};

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private static Path root;

    private static LogCluster cluster;
    private static Log log;
    private static Admin admin;

    @BeforeAll
    static void start() throws Exception {
        cluster = new LogCluster(root, ALL.length);
        cluster.start(ALL);
        cluster.awaitReady(ALL);
        log = new KafkaLog(cluster.config, "east");
        admin = new KafkaClients(cluster.config).admin();
    }

    @BeforeEach
    void awaitAll() {
        eventually(
                "no broker is fenced",
                () -> admin.describeCluster().nodes().get().size() == ALL.length);
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
        log.close();
        admin.close(Duration.ZERO);
    }

    @Test
    void oneRegionSavesNothingByItself() throws Exception {
        Sample twoInEast = new Sample(cluster, 3, 0, 4);
        Sample lowered = new Sample(cluster, Map.of("min.insync.replicas", "1"), 3, 4);
        Sample changed = new Sample(cluster, 3, 4);
        set(changed, "min.insync.replicas", "1");
        List<Sample> samples = List.of(twoInEast, lowered, changed);
        cluster.signal("STOP", 4);
        try {
            List<CompletableFuture<Long>> appends = samples.stream()
                    .map(sample -> log.append(sample.topic, 0, Sample.value(0)))
                    .toList();
            cluster.awaitInSync(twoInEast.topic, 2);
            cluster.awaitInSync(lowered.topic, 1);
            cluster.awaitInSync(changed.topic, 1);
            Thread.sleep(1_500);
            assertThat(appends).as("saved in east").noneMatch(append -> append.state() == Future.State.SUCCESS);

            set(changed, "min.insync.replicas", "3");
            Thread.sleep(500);
            assertThat(cluster.describe(changed.topic).getFirst().elr())
                    .as("the copy that could take over if east were lost")
                    .hasSize(1);
        } finally {
            cluster.signal("CONT", 4);
        }
        samples.forEach(SavingIT::append);
    }

    @Test
    void aLeaderIsNotDeposedOverAPartitionThatNoOtherCouldSave() throws Exception {
        Sample twoInEast = new Sample(cluster, 3, 0, 4);
        Sample whole = new Sample(cluster, 3, 1, 2);
        append(twoInEast);
        long before = deposals();
        cluster.signal("STOP", 4);
        try {
            CompletableFuture<Long> unsaved = log.append(twoInEast.topic, 0, Sample.value(0));
            Thread.sleep(15_000);
            assertThat(unsaved.state()).isNotEqualTo(Future.State.SUCCESS);
            assertThat(deposals()).isEqualTo(before);
            append(whole);
        } finally {
            cluster.signal("CONT", 4);
        }
        append(twoInEast);
    }

    private static long deposals() throws IOException {
        long count = 0;
        for (int node : ALL) {
            count += cluster.output(node)
                    .lines()
                    .filter(line -> line.contains("Broker " + brokerId(3) + " loses its lead"))
                    .count();
        }
        return count;
    }

    @Test
    void noMoveLeavesAPartitionInFewerRegions() throws Exception {
        Sample sample = new Sample(cluster, 0, 1, 2);
        for (List<Integer> nodes : List.of(List.of(0, 3), List.of(0, 3, 1))) {
            assertThat(move(sample.partition, nodes))
                    .failsWithin(LogCluster.PATIENCE)
                    .withThrowableThat()
                    .withMessageContaining("must keep copies in 3 regions");
        }
        assertThat(move(sample.partition, List.of(3, 1, 2))).succeedsWithin(LogCluster.PATIENCE);
    }

    private static Future<Void> move(TopicPartition partition, List<Integer> nodes) {
        NewPartitionReassignment move = new NewPartitionReassignment(Lists.transform(nodes, SavingIT::brokerId));
        return admin.alterPartitionReassignments(Map.of(partition, Optional.of(move)))
                .all();
    }

    private static int brokerId(int node) {
        return KafkaLayout.brokerId(cluster.config.nodes().get(node));
    }

    @Test
    void neitherGrowthNorAMoveTakesANodesLastDescriptors() throws Exception {
        Sample elsewhere = new Sample(cluster, 0, 1, 2);
        Sample led = new Sample(cluster, 4, 0, 2);
        Topic topic = Topic.stream(2);
        String name = new KafkaLayout(cluster.config).name(topic);
        Map<Integer, List<Integer>> copies = Maps.toMap(ContiguousSet.closedOpen(0, 520), _ -> List.of(brokerId(4)));
        admin.createTopics(List.of(new NewTopic(name, copies).configs(Map.of("segment.bytes", "1100000"))))
                .all()
                .get();
        try {
            eventually(
                    "the node has made them all",
                    () -> StreamMarks.all(copies.keySet().stream()
                                            .map(partition -> log.append(topic, partition, new byte[1]))
                                            .toList())
                                    .get()
                                    .size()
                            == copies.size());
            int held = assertThatAPushOutlastsTheRoomForStreams(topic, copies.size());
            assertThatThrownBy(() -> {
                        for (int segments = held; segments <= LogCluster.DESCRIPTORS / 3; segments++) {
                            log.append(topic, 0, new byte[600_000]).get();
                        }
                        log.append(topic, 0, new byte[600_000]).get();
                    })
                    .hasMessageContaining("log4 takes no writes, since it can keep no more files open");
            assertThat(log.append(topic, 1, new byte[1])).succeedsWithin(LogCluster.PATIENCE);
            eventually(
                    "another node leads",
                    () -> cluster.describe(led.topic).getFirst().leader().id() != brokerId(4));
            assertThat(move(elsewhere.partition, List.of(0, 4, 2)))
                    .failsWithin(LogCluster.PATIENCE)
                    .withThrowableThat()
                    .withMessageContaining("log4 would have");
        } finally {
            admin.deleteTopics(List.of(name)).all().get();
        }
        eventually(
                "it has room again",
                () -> move(elsewhere.partition, List.of(0, 4, 2)).get() == null);
    }

    /** Only a push or a checkpoint lets a stream that has grown be trimmed. Returns how many segments it has then. */
    private int assertThatAPushOutlastsTheRoomForStreams(Topic growing, int held) throws Exception {
        int grown = LogCluster.DESCRIPTORS / 3 * 7 / 8 + 2;
        for (int segments = held; segments < grown; segments++) {
            log.append(growing, 0, new byte[600_000]).get();
        }
        eventually("a stream is refused", () -> create(Topic.stream(3)).isPresent());
        assertThat(create(Topic.batch(2, 1))).isEmpty();
        return grown;
    }

    /** Why one copy on node 4 would be refused. */
    private Optional<String> create(Topic topic) throws InterruptedException {
        NewTopic one = new NewTopic(new KafkaLayout(cluster.config).name(topic), Map.of(0, List.of(brokerId(4))));
        try {
            admin.createTopics(List.of(one), new CreateTopicsOptions().validateOnly(true))
                    .all()
                    .get();
            return Optional.empty();
        } catch (ExecutionException refused) {
            assertThat(refused).hasMessageContaining("log4 would have");
            return Optional.of(refused.getMessage());
        }
    }

    /** A compacted topic would refuse a record without a key, and erase those that it has. */
    @Test
    void aTopicRunsByTarnsSettings() throws Exception {
        Sample sample = new Sample(cluster, 0, 1, 2);
        set(sample, "cleanup.policy", "compact");
        set(sample, "max.message.bytes", "100");
        Thread.sleep(1_000);
        assertThat(log.append(sample.topic, 0, Sample.value(0))).succeedsWithin(Duration.ofSeconds(30));
        sample.assertReadable("east", 0);
    }

    @Test
    void neitherASettingNorACommandElectsACopyThatIsBehind() throws Exception {
        Sample sample = new Sample(cluster, 3, 2, 4);
        set(sample, "unclean.leader.election.enable", "true");
        cluster.stopCleanly(4);
        cluster.awaitInSync(sample.topic, 2);
        append(sample);
        cluster.stopCleanly(2, 3);
        try {
            cluster.start(4);
            eventually(
                    "it is back",
                    () -> admin.describeCluster().nodes().get().stream()
                            .anyMatch(broker -> broker.port()
                                    == cluster.config.nodes().get(4).port()));
            assertThat(admin.electLeaders(ElectionType.UNCLEAN, Set.of(sample.partition))
                            .all())
                    .failsWithin(LogCluster.PATIENCE)
                    .withThrowableThat()
                    .withCauseInstanceOf(PolicyViolationException.class);
            assertThat(cluster.describe(sample.topic).getFirst().isr()).isEmpty();
        } finally {
            cluster.start(2, 3);
            cluster.awaitReady(ALL);
        }
    }

    @Test
    void aTrimAmongAFollowersUnsavedRecordsLeavesNoGap() throws Exception {
        Sample inside = new Sample(cluster, 3, 1, 2);
        Sample atTheEnd = new Sample(cluster, 3, 1, 2);
        cluster.stopCleanly(3);
        for (Sample sample : List.of(inside, atTheEnd)) {
            SimpleRecord[] unsaved = Stream.generate(() -> new SimpleRecord(new byte[1]))
                    .limit(sample == inside ? 20 : 5)
                    .toArray(SimpleRecord[]::new);
            int epoch = sample.copy(3).epochAt(Sample.RECORDS - 1);
            try (FileChannel file =
                    FileChannel.open(sample.copy(3).segments().getLast().file(), APPEND)) {
                Utils.writeFully(
                        file,
                        MemoryRecords.withRecords(Sample.RECORDS, Compression.NONE, epoch, unsaved)
                                .buffer());
            }
            appendOneBatch(sample, 10);
            admin.deleteRecords(Map.of(sample.partition, RecordsToDelete.beforeOffset(Sample.RECORDS + 5)))
                    .all()
                    .get();
        }
        cluster.start(3);
        for (Sample sample : List.of(inside, atTheEnd)) {
            append(sample);
            cluster.awaitInSync(sample.topic, 3);
            KafkaSegment last = sample.copy(3).segments().getLast();
            try (BatchReader reader = last.read().skipRest()) {
                assertThat(reader.nextOffset()).isGreaterThan(Sample.RECORDS + 10);
            }
        }
    }

    @Test
    void aFollowerTakesNoBatchWhoseOffsetIsWrong() throws Exception {
        Sample last = new Sample(cluster, 0, 1, 2);
        Sample notLast = new Sample(cluster, 0, 1, 2);
        cluster.signal("STOP", 2);
        try {
            Map<Sample, Long> wrongAt = new HashMap<>();
            for (Sample sample : List.of(last, notLast)) {
                cluster.awaitInSync(sample.topic, 2);
                append(sample);
                wrongAt.put(
                        sample, Files.size(sample.copy(0).segments().getLast().file()));
                append(sample);
            }
            append(notLast);
            for (var wrong : wrongAt.entrySet()) {
                Sample.flip(wrong.getKey().copy(0).segments().getLast().file(), wrong.getValue() + 5, 4);
            }
        } finally {
            cluster.signal("CONT", 2);
        }
        for (Sample sample : List.of(last, notLast)) {
            sample.awaitCopiesEqual(sample.bytes(1));
            cluster.awaitInSync(sample.topic, 3);
        }
    }

    @Test
    void aNodeThatCantWriteItsStampEnds() throws Exception {
        Path obstacle = cluster.dir(4).resolve("stamp.next");
        eventually("the stamp is blocked", () -> Files.exists(Files.createDirectories(obstacle.resolve("x"))));
        try {
            eventually("it has ended", () -> !cluster.isAlive(4));
        } finally {
            cluster.kill(4);
            Utils.delete(obstacle.toFile());
            cluster.start(4);
            cluster.awaitReady(4);
        }
    }

    @Test
    void aNodeThatIsOutOfRoomNeitherTakesNorFetchesRecordsUntilItHasSomeAgain() throws Exception {
        Sample led = new Sample(cluster, 3, 1, 2);
        Sample followed = new Sample(cluster, 1, 3, 2);
        byte[] before = followed.bytes(3);
        Path free = Files.writeString(root.resolve("log3.free"), String.valueOf(100 << 20));
        try {
            Thread.sleep(500);
            assertThat(log.append(led.topic, 0, Sample.value(0)))
                    .failsWithin(Duration.ofSeconds(30))
                    .withThrowableThat()
                    .withMessageContaining("log3 takes no writes, since it is out of disk space");
            append(followed);
            assertThat(followed.bytes(3)).isEqualTo(before);
        } finally {
            Files.delete(free);
        }
        append(led);
        followed.awaitCopiesEqual(followed.bytes(1));
    }

    @Test
    void partitionsForWhichANodeHasNoDescriptorsAreRefused() {
        try (LogAdmin topics = new KafkaLogAdmin(cluster.config)) {
            assertThat(topics.create(Topic.stream(1), LogCluster.DESCRIPTORS))
                    .failsWithin(Duration.ofSeconds(30))
                    .withThrowableThat()
                    .havingCause()
                    .isInstanceOfSatisfying(
                            TarnException.class,
                            refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.TOO_LARGE));
        }
    }

    @Test
    void aRunningNodeMendsItsMetadata() throws Exception {
        int leader = cluster.quorumLeader();
        Path file = KafkaSegment.list(cluster.files(leader).metadata().dir())
                .getFirst()
                .file();
        eventually("it has records", () -> Files.size(file) > 2000);
        byte[] sound = Arrays.copyOf(Files.readAllBytes(file), 2000);
        Sample.flip(file, 1500, 0);
        eventually("it is mended", () -> Arrays.equals(Arrays.copyOf(Files.readAllBytes(file), 2000), sound));
    }

    private static void append(Sample sample) {
        eventually(
                "a record is saved",
                () -> log.append(sample.topic, 0, Sample.value(0)).get() > 0);
    }

    private static void appendOneBatch(Sample sample, int records) {
        Map<String, Object> settings =
                Map.of("bootstrap.servers", cluster.config.nodes().getFirst().address(), "linger.ms", 60_000);
        try (Producer<byte[], byte[]> producer =
                new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
            for (int i = 0; i < records; i++) {
                producer.send(new ProducerRecord<>(sample.partition.topic(), 0, null, new byte[1]));
            }
        }
    }

    private static void set(Sample sample, String setting, String value) throws Exception {
        admin.incrementalAlterConfigs(Map.of(
                        new ConfigResource(ConfigResource.Type.TOPIC, sample.partition.topic()),
                        List.of(new AlterConfigOp(new ConfigEntry(setting, value), AlterConfigOp.OpType.SET))))
                .all()
                .get();
    }
}
