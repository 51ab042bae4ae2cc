package dev.tarn.e2e.reads;

import static dev.tarn.e2e.support.GatewayFixture.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.client.ChangeOptions;
import dev.tarn.client.Changes;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.e2e.support.GatewayFixture;
import dev.tarn.records.Json;
import dev.tarn.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The simulation's RankingSchedulesTest and ChangesTest have the rules. This has each interface, on a push of many pages. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class ChangesIT {
    private static final String NAME = "followed";
    private static final int ROWS = 30_000;
    private static final String DEFINITION = """
            {'key': ['member', 'item'], 'place_by': ['member'], 'partitions': 2, 'schema': {'type': 'record', 'name': 'R', 'fields': [
              {'name': 'member', 'type': 'long'}, {'name': 'item', 'type': 'long'}, {'name': 'n', 'type': 'long'},
              {'name': 'text', 'type': 'string', 'default': ''}]}}""";

    private final TestCluster cluster = TestCluster.sharedOneRegion();

    @AutoClose
    private final GatewayFixture tarn = new GatewayFixture(cluster);

    private final Map<String, JsonNode> copy = new HashMap<>();
    private final String[] tokens = new String[3];
    private int resets;

    @TempDir
    Path dir;

    @Test
    void threePartsKeepAWholeCopy() throws Exception {
        tarn.send("PUT", "east", NAME, DEFINITION).ok();
        Path rows = Files.write(
                dir.resolve("rows.jsonl"),
                IntStream.range(0, ROWS)
                        .mapToObj(n -> "{\"member\":%d,\"item\":%d,\"n\":%d,\"text\":\"%s\"}"
                                .formatted(n / 100, n % 100, n, "compressible ".repeat(20)))
                        .toList());
        cluster.tarn("push", NAME, rows.toString());
        awaitCopy(ROWS, "[17,2]", 1702);
        int snapshots = resets;

        tarn.write(
                NAME,
                "{'key':[17,1],'delete':true}",
                "{'key':[17,2],'add':{'n':50}}",
                "{'key':[18,500],'value':{'n':1}}");
        tarn.post("east", NAME + "/erase", "{'prefixes':[[18]]}").ok();
        tarn.post("east", NAME + "/erase", "{'keys':[[19,0]]}").ok();
        awaitCopy(ROWS - 102, "[17,2]", 1752);
        assertThat(resets).isEqualTo(snapshots);

        List<JsonNode> answers = cluster.run("changes", NAME, "--part", "0/1", "--all")
                .stdout()
                .lines()
                .map(Json::parse)
                .toList();
        assertThat(answers).hasSizeGreaterThan(1);
        assertThat(answers.stream()
                        .flatMap(answer -> answer.get("rows").valueStream())
                        .filter(row -> !row.get("value").isNull())
                        .distinct()
                        .toList())
                .hasSize(copy.size())
                .allMatch(row -> row.equals(copy.get(row.get("id").asText())));

        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            ChangeOptions rest =
                    ChangeOptions.after(answers.getLast().get("next").asText());
            var waiting = client.changesAsync(NAME, rest.withWait(Duration.ofSeconds(30)));
            tarn.write(NAME, "{'key':[3,4],'set':{'n':-1}}");
            assertThat(waiting.join().rows())
                    .anySatisfy(row -> assertThat(row.record().get("n")).isEqualTo(-1L));
        }

        post("{'part':[3,3]}").assertRefused(400, "There is no part 3 of 3");
        post("{'part':[1]}").assertRefused(400, "two whole numbers");
        post("{'from':'nonsense'}").assertRefused(400, "malformed");
        post("{'wait_ms':31000}").assertRefused(413, "the limit is 30000");
        assertThat(cluster.run("changes", NAME, "--part", "3").exitCode()).isEqualTo(2);
    }

    @Test
    void aDatasetOfBytesThatIsMadeAnewResetsItsConsumer() {
        tarn.createBytes("followed-bytes");
        tarn.write("followed-bytes", "{'key':{'base64':'/w=='},'value':'AQ=='}");
        JsonNode first = await().atMost(Duration.ofMinutes(1))
                .until(
                        () -> tarn.post("east", "followed-bytes/changes", "{}").ok(),
                        answer -> !answer.get("rows").isEmpty());
        assertThat(first.at("/rows/0/key")).isEqualTo(json("{'base64':'/w=='}"));
        assertThat(first.at("/rows/0/value")).isEqualTo(json("'AQ=='"));

        tarn.delete("followed-bytes");
        tarn.createBytes("followed-bytes");
        String from = "{'from':'" + first.get("next").asText() + "'}";
        await().atMost(Duration.ofMinutes(1)).untilAsserted(() -> {
            JsonNode next = tarn.post("east", "followed-bytes/changes", from).ok();
            assertThat(next.get("reset").asBoolean()).isTrue();
            assertThat(next.get("rows")).isEmpty();
        });
    }

    @Test
    void aPageOfValuesThatPackWellIsBoundedByTheirFullSize() {
        tarn.createBytes("followed-zeros");
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            for (int key = 0; key < 12; key++) {
                client.raw("followed-zeros").put(new byte[] {(byte) key}, new byte[1 << 20]);
            }
            Set<String> ids = new HashSet<>();
            for (ChangeOptions options = ChangeOptions.SNAPSHOT; ids.size() < 12; ) {
                Changes changes = client.changes("followed-zeros", options.withWait(Duration.ofSeconds(30)));
                assertThat(changes.rows())
                        .hasSizeLessThanOrEqualTo(2)
                        .allMatch(row -> row.valueBytes().length == 1 << 20);
                changes.rows().forEach(row -> ids.add(row.id()));
                options = ChangeOptions.after(changes.next());
            }
        }
    }

    /** H1920. A stored byte of an item becomes 1 KB of JSON. */
    @Test
    void rowsThatAreFarLargerAsJsonComeInSmallerAnswers() {
        String name = "followed-sparse";
        tarn.send("PUT", "east", name, """
                        {'key': ['id'], 'partitions': 2, 'schema': {'type': 'record', 'name': 'R', 'fields': [
                          {'name': 'id', 'type': 'long'},
                          {'name': 'items', 'type': {'type': 'array', 'items': {'type': 'record', 'name': 'I', 'fields': [
                            {'name': '%s', 'type': ['null', 'int'], 'default': null}]}}}]}}""".formatted("n".repeat(1_000))).ok();
        int rows = 300;
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            Session session = new Session();
            // The last row is too large for any reply.
            List<RecordWrite> writes = LongStream.rangeClosed(0, rows)
                    .mapToObj(id -> RecordWrite.put(
                            id, Map.of("items", Collections.nCopies(id < rows ? 1_000 : 300_000, Map.of()))))
                    .toList();
            client.records(name).writeAsync(writes, session).join().requireSaved();
        }

        Map<Integer, String> told = new HashMap<>();
        for (String from = ""; told.size() <= rows; ) {
            JsonNode answer = tarn.post("east", name + "/changes", "{" + from + "'wait_ms':30000}")
                    .ok();
            assertThat(answer.get("rows").size()).isLessThan(20);
            for (JsonNode row : answer.get("rows")) {
                told.put(
                        row.get("key").asInt(),
                        row.path("error").asText() + row.at("/value/items").size());
            }
            from = "'from':'" + answer.get("next").asText() + "',";
        }

        assertThat(told.remove(rows)).isEqualTo("TOO_LARGE0");
        assertThat(told.values()).containsOnly("1000");
    }

    @Test
    void rowsThatNeedMoreThanAPagesUsualRoomAllArrive() {
        String name = "followed-large";
        tarn.createBytes(name);
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            Map<Byte, Integer> lengths = Map.of((byte) 0, 1, (byte) 1, 3 << 20, (byte) 2, 9 << 20, (byte) 3, 2);
            lengths.forEach((key, length) -> client.raw(name).put(new byte[] {key}, new byte[length]));
            Map<Byte, Integer> told = new HashMap<>();
            for (ChangeOptions options = ChangeOptions.SNAPSHOT; told.size() < lengths.size(); ) {
                Changes changes = client.changes(name, options.withWait(Duration.ofSeconds(30)));
                changes.rows().forEach(row -> told.put(row.keyBytes()[0], row.valueBytes().length));
                options = ChangeOptions.after(changes.next());
            }
            assertThat(told).isEqualTo(lengths);
        }
    }

    @Test
    void aBlockingCallInAnAnswersCallbackIsRefused() {
        String name = "followed-chained";
        tarn.createBytes(name);
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            ChangeOptions idle = ChangeOptions.after(
                            client.changes(name, ChangeOptions.SNAPSHOT).next())
                    .withWait(Duration.ofSeconds(2));
            List<Runnable> blocking = List.of(
                    () -> client.changes(name, idle), () -> client.raw(name).put(new byte[1], new byte[1]));

            for (Runnable call : blocking) {
                assertThat(client.changesAsync(name, idle).thenRun(call))
                        .failsWithin(Duration.ofMinutes(1))
                        .withThrowableThat()
                        .withMessageContaining("Can't wait for");
            }
        }
    }

    private void awaitCopy(int size, String key, long n) {
        await().atMost(Duration.ofMinutes(2)).pollInSameThread().untilAsserted(() -> {
            IntStream.range(0, tokens.length).forEach(this::drain);
            assertThat(copy.size()).isEqualTo(size);
            JsonNode wanted = json(key);
            assertThat(copy.values().stream().filter(row -> row.get("key").equals(wanted)))
                    .singleElement()
                    .matches(row -> row.at("/value/n").asLong() == n);
        });
    }

    /** No part has rows at its resets, so none needs to drop any. */
    private void drain(int part) {
        for (boolean more = true; more; ) {
            String from = tokens[part] == null ? "" : ",'from':'" + tokens[part] + "'";
            JsonNode answer = post("{'part':[" + part + ",3]" + from + "}").ok();
            resets += answer.get("reset").asBoolean() ? 1 : 0;
            for (JsonNode row : answer.get("rows")) {
                copy.compute(row.get("id").asText(), (_, _) -> row.get("value").isNull() ? null : row);
            }
            tokens[part] = answer.get("next").asText();
            more = answer.get("more").asBoolean();
        }
    }

    private GatewayFixture.Answer post(String body) {
        return tarn.post("east", NAME + "/changes", body);
    }
}
