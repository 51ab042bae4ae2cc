package dev.tarn.e2e.failures;

import static dev.tarn.e2e.support.SmallCluster.KEYS;
import static dev.tarn.e2e.support.SmallCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.client.TarnClient;
import dev.tarn.client.Write;
import dev.tarn.client.WriteResult;
import dev.tarn.e2e.support.SmallCluster;
import dev.tarn.local.LocalNode;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.KafkaLog;
import dev.tarn.log.KafkaLogAdmin;
import dev.tarn.log.LogRecord;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.LogFault;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.Role;
import dev.tarn.testing.CommandResult;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Someone changes, deletes or empties the log behind the cluster's back. The later cases leave less of it. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("long")
class LostLogIT {
    private static final byte[] OTHER = {1};

    private static SmallCluster cluster;
    private static TarnClient client;
    private static Dataset kept;

    @BeforeAll
    static void start() {
        cluster = new SmallCluster();
        cluster.tarn.local().up();
        client = cluster.connect("east");
        kept = cluster.createFilled(client, "kept");
    }

    @AfterAll
    static void stop() {
        client.close();
        cluster.close();
    }

    @Test
    @Order(1)
    void aShortenedRetentionIsPutBackAndCounted() throws Exception {
        ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, cluster.name(Topic.stream(kept)));
        AlterConfigOp shorten = new AlterConfigOp(new ConfigEntry("retention.ms", "3600000"), AlterConfigOp.OpType.SET);
        cluster.kafka
                .incrementalAlterConfigs(Map.of(topic, List.of(shorten)))
                .all()
                .get();

        soon().until(() -> cluster.metric("tarn_controller_topic_repairs_total") == 1);
        soon().until(() -> cluster.kafka
                .describeConfigs(List.of(topic))
                .all()
                .get()
                .get(topic)
                .get("retention.ms")
                .value()
                .equals("-1"));
    }

    /** The trim takes all that the stream has, so Kafka would delete its segments, and the guard erase them. */
    @Test
    @Order(2)
    void aTrimThatNoControllerMadeDestroysNothingAndARestartUndoesIt() throws Exception {
        Dataset dataset = cluster.createFilled(client, "hidden");
        TopicPartition stream = new TopicPartition(cluster.name(Topic.stream(dataset)), 0);
        TopicPartition control = new TopicPartition(cluster.name(Topic.CONTROL), 0);
        cluster.kafka
                .deleteRecords(
                        Map.of(stream, RecordsToDelete.beforeOffset(-1), control, RecordsToDelete.beforeOffset(9)))
                .all()
                .get();
        soon().until(() -> fault("hidden").getKind() == LogFault.Kind.RECORDS_MISSING);
        // Longer than a round of either.
        Thread.sleep(12_000);

        cluster.tarn.local().kill(cluster.nodes(Role.LOG));
        cluster.launch(cluster.nodes(Role.LOG));
        soon().until(() -> cluster.nodes(Role.LOG).stream().allMatch(LocalNode::isReady));
        soon().until(() -> fault("hidden").equals(LogFault.getDefaultInstance()));
        try (KafkaLog log = new KafkaLog(cluster.tarn.config(), "west")) {
            for (Topic topic : List.of(Topic.stream(dataset), Topic.CONTROL)) {
                LogRecord first =
                        log.open(topic, 0, 0, LogRecord.NO_EPOCH).next().get().getFirst();
                assertThat(first.offset()).isZero();
                assertThat(first.value()).isNotEmpty();
            }
        }
    }

    @Test
    @Order(3)
    void recordsThatVanishAreReported() throws Exception {
        Dataset dataset = cluster.createFilled(client, "trimmed");
        TopicPartition first = new TopicPartition(cluster.name(Topic.stream(dataset)), 0);
        cluster.kafka
                .deleteRecords(Map.of(first, RecordsToDelete.beforeOffset(2)))
                .all()
                .get();

        soon().until(() -> fault("trimmed").getKind() == LogFault.Kind.RECORDS_MISSING);
        assertThat(fault("trimmed").getMessage()).contains("partition 0");
        soon().until(() -> cluster.metric("tarn_controller_datasets_faulty") == 3);
        cluster.assertFilled("trimmed");
    }

    @Test
    @Order(4)
    void aPartitionCantBeLeftWithOneCopy() throws Exception {
        Topic stream = Topic.stream(kept);
        int east = KafkaLayout.brokerId("east-log-1");
        assertThat(cluster.kafka
                        .alterPartitionReassignments(Map.of(
                                new TopicPartition(cluster.name(stream), 1),
                                Optional.of(new NewPartitionReassignment(List.of(east)))))
                        .all())
                .failsWithin(Duration.ofMinutes(1))
                .withThrowableThat()
                .withMessageContaining("must keep copies in 3 regions");

        soon().untilAsserted(() -> assertThat(
                        cluster.describe(stream).partitions().get(1).isr())
                .extracting(Node::rack)
                .containsExactlyInAnyOrder("east", "central", "west"));
        soon().until(() -> write("kept").saved());
    }

    @Test
    @Order(5)
    void aStreamThatIsMadeAnewTakesNoWriteAndItsReplicasKeepWhatTheyHave(@TempDir Path dir) throws Exception {
        Dataset dataset = cluster.createFilled(client, "remade");
        Topic stream = Topic.stream(dataset);
        try (KafkaLogAdmin admin = new KafkaLogAdmin(cluster.tarn.config());
                KafkaLog running = new KafkaLog(cluster.tarn.config(), "east");
                KafkaLog fresh = new KafkaLog(cluster.tarn.config(), "west")) {
            byte[] nothing = new byte[0];
            running.append(stream, 0, nothing).join();
            admin.delete(stream).join();
            soon().until(() -> admin.describe(stream).join().isEmpty());
            CompletableFuture<Long> inFlight = running.append(stream, 1, nothing);
            soon().until(() -> admin.create(stream, 2).join() != stream.identity());

            assertThatThrownBy(inFlight::join).hasMessageContaining("another has its name");
            assertThatThrownBy(fresh.append(stream, 0, nothing)::join)
                    .hasMessageContaining("did not take the write: its topic was deleted");
        }
        assertThat(write("remade").saved()).isFalse();
        soon().until(() -> fault("remade").getKind() == LogFault.Kind.STREAM_LOST);

        cluster.tarn.local().kill(cluster.nodes(Role.SERVER));
        cluster.launch(cluster.nodes(Role.SERVER));
        cluster.assertFilled("remade");
        assertThat(write("remade").outcome()).isEqualTo(WriteResult.Outcome.REFUSED);
        soon().until(() -> write("kept").saved());

        Path export = dir.resolve("remade.jsonl");
        cluster.tarn.tarn("export", "remade", export.toString());
        assertThat(Files.readAllLines(export)).hasSameSizeAs(KEYS);
    }

    @Test
    @Order(6)
    void aDeletedControlLogIsNotFoundedAgain() throws Exception {
        cluster.kafka.deleteTopics(List.of(cluster.name(Topic.CONTROL))).all().get();
        soon().until(() -> cluster.metric("tarn_controller_log_lost") == 3);
        assertServedWithoutWrites("The control log is gone");
        JsonNode status = cluster.tarn.tarn("status");
        assertThat(status.get("regions"))
                .allMatch(region -> region.get("state").asText().equals("read-only"));
        assertThat(status.get("troubles").toString())
                .contains("The control log is gone", "trimmed: Its stream has lost");

        restartControllersEmpty();
        soon().until(() -> cluster.metric("tarn_controller_log_lost") == 3);
        assertThat(SmallCluster.log(cluster.nodes(Role.CONTROLLER).getFirst()))
                .contains("the topics of its datasets are there");
        assertThat(cluster.kafka.listTopics().names().get())
                .contains(cluster.name(Topic.stream(kept)))
                .doesNotContain(cluster.name(Topic.CONTROL));
    }

    @Test
    @Order(7)
    void serversThatMeetANewLogKeepTheirReplicasAndServeThem() throws Exception {
        cluster.tarn.local().kill(cluster.tarn.local().nodes());
        for (LocalNode node : cluster.nodes(Role.LOG)) {
            empty(node);
        }
        cluster.launch(cluster.nodes(Role.LOG));
        restartControllersEmpty();
        LocalNode controller = cluster.nodes(Role.CONTROLLER).getFirst();
        soon().until(() -> SmallCluster.log(controller).contains("It is founded once half of the servers"));

        // Servers without their disks know of no earlier log, and let a new one be founded.
        for (LocalNode server : cluster.nodes(Role.SERVER)) {
            Files.move(Path.of(server.config().dir()), Path.of(server.config().dir() + ".aside"));
        }
        cluster.launch(cluster.nodes(Role.SERVER));
        soon().until(() -> cluster.nodes(Role.CONTROLLER).stream().allMatch(LocalNode::isReady));
        cluster.tarn.local().kill(cluster.nodes(Role.SERVER));
        try (TarnClient early = cluster.connect("east")) {
            assertThatThrownBy(() -> early.raw("kept").getAll(KEYS))
                    .isInstanceOfSatisfying(
                            TarnException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE));
        }
        for (LocalNode server : cluster.nodes(Role.SERVER)) {
            empty(server);
            Files.move(
                    Path.of(server.config().dir() + ".aside"),
                    Path.of(server.config().dir()));
        }

        for (int start = 0; start < 2; start++) {
            cluster.tarn.local().kill(cluster.nodes(Role.SERVER));
            cluster.launch(cluster.nodes(Role.SERVER));
            for (LocalNode server : cluster.nodes(Role.SERVER)) {
                // Its metrics are up before its port is, and a client that it refuses would ask a controller.
                soon().untilAsserted(() ->
                        new Socket(server.config().host(), server.config().port()).close());
            }
            assertServedWithoutWrites("different logs");
        }
        assertThat(SmallCluster.log(cluster.nodes(Role.SERVER).getFirst())).contains("different logs");
    }

    private static void assertServedWithoutWrites(String reason) {
        cluster.assertFilled("kept");
        soon().until(() -> client.raw("kept").getAll(KEYS).lagMs() > 3_000);
        soon().untilAsserted(() -> {
            CommandResult refused = cluster.tarn.run("dataset", "create", "more", "--bytes");
            assertThat(refused.stderr()).contains("takes no writes", reason);
        });
        try (TarnClient late = cluster.connect("east")) {
            assertThatThrownBy(() -> late.raw("kept").put(OTHER, OTHER)).hasMessageContaining("takes no writes");
        }
        soon().until(() -> write("kept").outcome() == WriteResult.Outcome.REFUSED);
    }

    private static void restartControllersEmpty() throws IOException {
        List<LocalNode> controllers = cluster.nodes(Role.CONTROLLER);
        cluster.tarn.local().kill(controllers);
        for (LocalNode controller : controllers) {
            empty(controller);
        }
        cluster.launch(controllers);
    }

    private static void empty(LocalNode node) throws IOException {
        Path dir = Files.createDirectories(Path.of(node.config().dir()));
        MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    private static WriteResult write(String dataset) {
        return client.raw(dataset).writeAsync(List.of(Write.put(OTHER, OTHER))).join();
    }

    private static LogFault fault(String dataset) {
        return client.admin().state().getDatasetsOrThrow(dataset).getLogFault();
    }
}
