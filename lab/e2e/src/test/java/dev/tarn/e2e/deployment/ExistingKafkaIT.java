package dev.tarn.e2e.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ImmutableMap;
import dev.tarn.log.KafkaClients;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.KafkaLog;
import dev.tarn.log.KafkaLogAdmin;
import dev.tarn.log.Log;
import dev.tarn.log.LogRecord;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.ExistingKafka;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.provider.FileConfigProvider;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Another cluster's log nodes stand in for the existing Kafka. Its racks aren't named like this cluster's regions. */
@Tag("long")
class ExistingKafkaIT {
    private static final ImmutableMap<String, String> RACKS =
            ImmutableMap.of("east", "eastern", "central", "middle", "west", "western");

    private static TestCluster kafka;
    private static ImmutableMap<String, String> properties;

    @BeforeAll
    static void startKafka(@TempDir Path dir) throws IOException {
        Path secrets = Files.writeString(dir.resolve("kafka.properties"), "protocol=PLAINTEXT");
        properties = ImmutableMap.of(
                "config.providers",
                "file",
                "config.providers.file.class",
                FileConfigProvider.class.getName(),
                "security.protocol",
                "${file:" + secrets + ":protocol}");
        kafka = TestCluster.create(1, all -> new ClusterConfig(all.id(), all.nodes(Role.LOG)));
        assertThat(kafka.local().start(kafka.local().nodes(), Duration.ofMinutes(5)))
                .isEmpty();
    }

    @AfterAll
    static void stopKafka() {
        kafka.close();
    }

    @Test
    void holdsTheLogAndAWeakenedSettingIsPutBack() throws Exception {
        try (TestCluster tarn = TestCluster.create(1, all -> onKafka(all, RACKS));
                Admin admin = new KafkaClients(kafka.config()).admin()) {
            tarn.local().up();
            tarn.tarn("dataset", "create", "rows", "--key", "id", "--partitions", "2");
            assertThat(tarn.runWithInput("{\"id\":1,\"n\":7}\n", "write", "rows", "-")
                            .exitCode())
                    .isZero();
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> tarn.tarn("--region", "western", "get", "rows", "1")
                                    .at("/values/0/n")
                                    .asInt()
                            == 7);
            assertThatLeadersMarkTheStreamSteady(tarn);
            String pushed = "{\"id\":2,\"n\":8}\n";
            assertThat(tarn.runWithInput(pushed, "push", "rows", "-", "--as-of", "1h")
                            .toString())
                    .contains("nothing shows whether those were right");
            assertThat(tarn.runWithInput(pushed, "push", "rows", "-", "--as-of", "now")
                            .exitCode())
                    .isZero();
            String control = new KafkaLayout(tarn.config()).name(Topic.CONTROL);
            assertThat(admin.describeTopics(List.of(control))
                            .allTopicNames()
                            .get()
                            .get(control)
                            .partitions()
                            .getFirst()
                            .replicas())
                    .extracting(Node::rack)
                    .containsExactlyInAnyOrderElementsOf(RACKS.keySet());

            ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, control);
            AlterConfigOp weaken =
                    new AlterConfigOp(new ConfigEntry("flush.messages", "1000"), AlterConfigOp.OpType.SET);
            admin.incrementalAlterConfigs(Map.of(topic, List.of(weaken))).all().get();
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> Files.readString(
                                    tarn.local().node("east-controller-1").logFile())
                            .contains(control + " has flush.messages=1000 in place of 1"));
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> admin.describeConfigs(List.of(topic))
                            .all()
                            .get()
                            .get(topic)
                            .get("flush.messages")
                            .value()
                            .equals("1"));
        }
    }

    /** A step of a broker's clock would otherwise age write ids. */
    private static void assertThatLeadersMarkTheStreamSteady(TestCluster tarn) throws Exception {
        try (KafkaLog log = new KafkaLog(tarn.config(), "western");
                KafkaLogAdmin admin = new KafkaLogAdmin(tarn.config())) {
            Topic stream = admin.topics().get().stream()
                    .filter(topic -> topic.kind() == Topic.Kind.STREAM)
                    .findAny()
                    .orElseThrow();
            try (Log.Cursor cursor = log.open(stream, 0, 0, LogRecord.NO_EPOCH)) {
                LogRecord last = await().atMost(Duration.ofMinutes(1))
                        .until(
                                () -> cursor.next().get().getLast(),
                                record -> StreamMarks.isTrulySteady(parse(record), record.value()));
                assertThat(admin.timesFrom(stream, 1, last.appendTimeMs()).get())
                        .containsExactly(last.appendTimeMs());
                assertThat(admin.timesFrom(stream, 1, Long.MAX_VALUE).get()).containsExactly(-1L);
            }
        }
    }

    private static StreamRecord parse(LogRecord record) {
        return Assertions.assertDoesNotThrow(() -> StreamRecord.parseFrom(record.value()));
    }

    @Test
    void aRegionWithoutABrokerIsRefused() {
        try (TestCluster tarn = TestCluster.create(1, all -> onKafka(all, ImmutableMap.of("east", "eastern")));
                KafkaLogAdmin log = new KafkaLogAdmin(tarn.config())) {
            assertThatThrownBy(log.create(Topic.CONTROL, 1)::join)
                    .hasMessageContaining("No Kafka broker is in region middle");
        }
    }

    private static ClusterConfig onKafka(ClusterConfig all, ImmutableMap<String, String> racks) {
        List<NodeConfig> nodes = all.nodes().stream()
                .filter(node -> node.role() == Role.SERVER || node.name().endsWith("controller-1"))
                .map(node -> new NodeConfig(
                        node.name(),
                        node.role(),
                        RACKS.get(node.region()),
                        node.zone(),
                        node.host(),
                        node.listen(),
                        node.port(),
                        node.dir()))
                .toList();
        String bootstrap = kafka.config().nodes().getFirst().address();
        return new ClusterConfig(all.id(), nodes, null, new ExistingKafka(bootstrap, racks, properties));
    }
}
