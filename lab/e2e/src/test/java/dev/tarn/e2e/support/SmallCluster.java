package dev.tarn.e2e.support;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tarn.client.RawDataset;
import dev.tarn.client.TarnClient;
import dev.tarn.local.LocalNode;
import dev.tarn.log.KafkaClients;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.awaitility.core.ConditionFactory;

/** A cluster with a log node, a controller and a server in each region, for tests that tamper with its log. */
public final class SmallCluster implements AutoCloseable {
    public static final List<byte[]> KEYS =
            IntStream.range(0, 12).mapToObj(i -> ("key " + i).getBytes(UTF_8)).toList();

    /** As the local layout has them, with the nodes that this cluster leaves out and whose ports are free. */
    public ClusterConfig layout;

    public final TestCluster tarn;
    public final Admin kafka;

    public SmallCluster(String... moreNodes) {
        Set<String> more = Set.of(moreNodes);
        tarn = TestCluster.create(1, all -> {
            layout = all;
            return only(
                    all,
                    node -> more.contains(node.name())
                            || (node.role() != Role.GATEWAY && node.name().endsWith("-1")));
        });
        kafka = new KafkaClients(tarn.config()).admin();
    }

    public static ClusterConfig only(ClusterConfig cluster, Predicate<NodeConfig> wanted) {
        return new ClusterConfig(
                cluster.id(), cluster.nodes().stream().filter(wanted).toList());
    }

    /** On the ports of a node that doesn't run. */
    public static NodeConfig on(NodeConfig unused, String region, Role role, int number) {
        String name = region + "-" + role + "-" + number;
        String dir = Path.of(unused.dir()).resolveSibling(name).toString();
        return new NodeConfig(name, role, region, name, unused.host(), unused.listen(), unused.port(), dir);
    }

    public static ConditionFactory soon() {
        return await().atMost(Duration.ofMinutes(2)).ignoreExceptions();
    }

    public TarnClient connect(String region) {
        return TarnClient.connect(tarn.config(), region);
    }

    public List<LocalNode> nodes(Role role) {
        return tarn.local().nodes(node -> node.role() == role);
    }

    /** Starts nodes that may never be ready. */
    public void launch(List<LocalNode> nodes) {
        var _ = tarn.local().start(nodes, Duration.ZERO);
    }

    /** Each of {@link #KEYS} is its own value, and every region shows that. */
    public Dataset createFilled(TarnClient client, String name) {
        DatasetSpec spec =
                DatasetSpec.newBuilder().setName(name).setPartitions(2).build();
        Dataset dataset = TarnClient.await(client.admin().createDataset(spec, null));
        KEYS.forEach(key -> client.raw(name).put(key, key));
        assertFilled(name);
        return dataset;
    }

    public void assertFilled(String name) {
        for (String region : tarn.config().regions()) {
            try (TarnClient client = connect(region)) {
                RawDataset dataset = client.raw(name);
                soon().untilAsserted(
                                () -> assertThat(dataset.getAll(KEYS).values()).containsExactlyElementsOf(KEYS));
            }
        }
    }

    public String name(Topic topic) {
        return new KafkaLayout(tarn.config()).name(topic);
    }

    public TopicDescription describe(Topic topic) throws Exception {
        return kafka.describeTopics(List.of(name(topic))).allTopicNames().get().get(name(topic));
    }

    public static String log(LocalNode node) throws IOException {
        return Files.readString(node.logFile());
    }

    /** The sum over the controllers. */
    public double metric(String name) {
        return nodes(Role.CONTROLLER).stream()
                .flatMap(node -> node.metrics().orElse("").lines())
                .filter(line -> line.startsWith(name + "{"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }

    @Override
    public void close() {
        kafka.close(Duration.ZERO);
        tarn.close();
    }
}
