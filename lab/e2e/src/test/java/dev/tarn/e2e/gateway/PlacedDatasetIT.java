package dev.tarn.e2e.gateway;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.e2e.support.GatewayFixture;
import dev.tarn.e2e.support.Topics;
import dev.tarn.protocol.config.Role;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;

/** Each loader gives every member one item, and each reader must find them all. SparkWriteIT covers Spark. */
@Tag("long")
class PlacedDatasetIT {
    private static final String NAME = "candidates";
    private static final int MEMBERS = 20;
    private static final int ITEMS = 6;
    private static final String DEFINITION = """
            {'key': ['member', 'item'], 'place_by': ['member'], 'schema': {'type': 'record', 'name': 'R', 'fields': [
              {'name': 'member', 'type': 'string'}, {'name': 'item', 'type': 'long'}, {'name': 'n', 'type': 'long'}]}}""";

    private final GatewayFixture gateways = new GatewayFixture();
    private final TestCluster cluster = gateways.cluster;

    @TempDir
    Path dir;

    @Test
    void everyLoaderAndReaderAgreesOnThePartition() throws Exception {
        gateways.send("PUT", "east", NAME, DEFINITION.replace("['member']", "['item']"))
                .assertRefused(400, "leading columns");
        gateways.send("PUT", "east", NAME, DEFINITION).ok();
        String saved = dir.resolve("saved.json").toString();
        cluster.tarn("dataset", "save", saved, NAME);
        cluster.tarn("dataset", "delete", NAME, "--confirm");
        cluster.tarn("dataset", "restore", saved);

        try (TarnClient client = TarnClient.connect(cluster.config(), "east");
                Jedis redis = new Jedis("127.0.0.1", gateways.redisPort("east"))) {
            assertThat(TarnClient.await(client.admin().describe(NAME)).getSpec().getPlacingColumns())
                    .isOne();
            load(client);
            List<Long> items = IntStream.range(0, ITEMS).asLongStream().boxed().toList();
            await().atMost(Duration.ofMinutes(1))
                    .untilAsserted(() -> members()
                            .forEach(member -> assertThat(client.records(NAME)
                                            .getAll(keys(item -> List.of(member, item)))
                                            .values())
                                    .extracting(row -> row == null ? null : row.get("n"))
                                    .containsExactlyElementsOf(items)));
            await().atMost(Duration.ofMinutes(1)).untilAsserted(() -> readElsewhere(redis));
        }
        cluster.tarn("verify", NAME);
    }

    private void load(TarnClient client) throws Exception {
        cluster.tarn("push", NAME, csv(0));
        cluster.tarn("write", NAME, csv(1));
        TarnClient.await(client.records(NAME)
                        .writeAsync(
                                members().stream()
                                        .map(member -> RecordWrite.put(List.of(member, 2), Map.of("n", 2)))
                                        .toList(),
                                new Session()))
                .requireSaved();
        gateways.write(
                NAME,
                members().stream()
                        .map(member -> "{'key':['" + member + "',3],'value':{'n':3}}")
                        .toArray(String[]::new));
        members().parallelStream().forEach(member -> {
            try (Jedis own = new Jedis("127.0.0.1", gateways.redisPort("east"))) {
                own.set(NAME + ":" + text(member, 4), "{\"n\":4}");
            }
        });
        ingest(5);
    }

    private void ingest(int item) throws Exception {
        String brokers = cluster.config().nodes(Role.LOG).getFirst().address();
        Map<String, Object> settings = Topics.settings(brokers);
        try (Admin admin = Admin.create(settings);
                var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            Topics.create(admin, new NewTopic(NAME, 1, (short) 3));
            members()
                    .forEach(member ->
                            producer.send(new ProducerRecord<>(NAME, text(member, item), "{\"n\":" + item + "}")));
        }
        cluster.tarn("ingest", NAME, "--brokers", brokers, "--topic", NAME, "--once", "--from-beginning");
    }

    private void readElsewhere(Jedis redis) throws IOException {
        String member = members().getLast();
        List<String> numbers = keys(String::valueOf);
        JsonNode overHttp = gateways.post(
                        "west", NAME + "/get", "{'keys':" + keys(item -> "['" + member + "'," + item + "]") + "}")
                .ok();
        assertThat(overHttp.findValuesAsText("n")).isEqualTo(numbers);
        assertThat(redis.mget(keys(item -> NAME + ":" + text(member, item)).toArray(String[]::new)))
                .isEqualTo(keys(item -> "{\"n\":" + item + "}"));
        assertThat(cluster.tarn("get", NAME, text(member, 5)).findValuesAsText("n"))
                .containsExactly("5");
        Path exported = Files.createTempDirectory(dir, "export").resolve("rows.jsonl");
        cluster.tarn("export", NAME, exported.toString());
        assertThat(Files.readAllLines(exported)).hasSize(MEMBERS * ITEMS);
    }

    /** With a comma, which must not end the prefix. */
    private static List<String> members() {
        return IntStream.range(0, MEMBERS).mapToObj(i -> "m," + i).toList();
    }

    private static <T> List<T> keys(IntFunction<T> ofItem) {
        return IntStream.range(0, ITEMS).mapToObj(ofItem).toList();
    }

    private static String text(String member, int item) {
        return member.replace(",", "\\,") + "," + item;
    }

    private String csv(int item) throws IOException {
        String rows = members().stream()
                .map(member -> "\"" + member + "\"," + item + "," + item + "\n")
                .collect(joining());
        return Files.writeString(dir.resolve(item + ".csv"), "member,item,n\n" + rows)
                .toString();
    }
}
