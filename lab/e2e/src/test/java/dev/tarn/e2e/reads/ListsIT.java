package dev.tarn.e2e.reads;

import static dev.tarn.e2e.support.GatewayFixture.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.client.ListResult;
import dev.tarn.client.Listing;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.e2e.support.GatewayFixture;
import dev.tarn.embedded.EmbeddedOptions;
import dev.tarn.embedded.EmbeddedReader;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.get.View;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.generic.GenericRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The simulation's RankingSchedulesTest has the rules. This has each interface, a compressed push, and a restart without directories. */
class ListsIT {
    private static final String NAME = "listed";
    private static final String DEFINITION = """
            {'key': ['member', 'item'], 'place_by': ['member'], 'partitions': 2, 'schema': {'type': 'record', 'name': 'R', 'fields': [
                {'name': 'member', 'type': 'long'}, {'name': 'item', 'type': 'long'}, {'name': 'n', 'type': 'long'},
                {'name': 'text', 'type': 'string', 'default': ''}, {'name': 'v', 'type': {'type': 'array', 'items': 'float'}, 'default': []}]}}""";

    private final TestCluster cluster = TestCluster.sharedOneRegion();
    private final GatewayFixture tarn = new GatewayFixture(cluster);
    private String session = "";

    @TempDir
    Path dir;

    @Test
    void everyInterfaceListsTheRows() throws Exception {
        tarn.send("PUT", "east", NAME, DEFINITION).ok();
        assertThat(post("list", "'prefix':[17],'limit':5").ok().get("keys")).isEmpty();
        push();
        session = tarn.write(
                NAME,
                "{'key':[17,11],'delete':true}",
                "{'key':[17,100],'value':{'n':-1}}",
                "{'key':[17,2],'add':{'n':50}}");

        checkHttp();
        assertThat(cluster.tarn("list", NAME, "17", "--order-by=-n", "--limit=1", "--session", session)
                        .get("keys"))
                .isEqualTo(json("[[17,2]]"));
        try (TarnClient client = TarnClient.connect(cluster.config(), "east");
                EmbeddedReader reader = EmbeddedReader.open(
                        client, EmbeddedOptions.of(NAME, dir.resolve("copy")), Duration.ofMinutes(1))) {
            ReadOptions options = ReadOptions.in(Session.fromToken(session));
            await().atMost(Duration.ofMinutes(1)).untilAsserted(() -> {
                long local = reader.status().localReads();
                for (var dataset : List.of(client.records(NAME), reader.records())) {
                    ListResult<GenericRecord> all = dataset.list(17, Listing.ALL, options);
                    assertThat(all.keys())
                            .hasSize(12)
                            .startsWith(List.of(17L, 0L))
                            .endsWith(List.of(17L, 10L), List.of(17L, 100L));
                    assertThat(all.values())
                            .isEqualTo(dataset.getAll(all.keys(), options).values());
                    assertThat(dataset.list(17, Listing.ALL.limit(3), options).values())
                            .isEqualTo(all.values().subList(0, 3));
                    assertThat(dataset.top(2, 18, "v", View.Metric.DOT, new float[] {2})
                                    .values())
                            .containsExactly(22f, 20f);
                }
                assertThat(reader.status().localReads()).isEqualTo(local + 4);
            });
        }

        restartAsAfterAnUpgrade();
        await().atMost(Duration.ofMinutes(1)).untilAsserted(this::checkHttp);
        session = post("erase", "'prefixes':[[17]]").ok().get("session").asText();
        assertThat(post("list", "'prefix':[17]").ok().get("keys")).isEmpty();
    }

    private void checkHttp() {
        JsonNode best = post("list", "'prefix':[17],'order_by':'-n','limit':2,'fields':['n']")
                .ok();
        assertThat(best.get("keys")).isEqualTo(json("[[17,2],[17,10]]"));
        assertThat(best.get("values")).isEqualTo(json("[{'n':52},{'n':10}]"));
        assertThat(post("list", "'prefix':17,'order_by':'-item','limit':2").ok().get("keys"))
                .isEqualTo(json("[[17,100],[17,10]]"));
        JsonNode top = post("score", "'prefix':[17],'field':'v','query':[1],'top_k':1,'fields':['n']")
                .ok();
        assertThat(top.get("top")).isEqualTo(json("[{'key':[17,10],'index':0,'score':10.0}]"));
        assertThat(top.get("values")).isEqualTo(json("[{'n':10}]"));
        JsonNode both = tarn.post(
                        "east",
                        "/v1/get",
                        "{'gets':[{'dataset':'listed','prefix':[3],'limit':1},{'dataset':'listed','keys':[[3,0]]}]}")
                .ok();
        assertThat(both.at("/results/0/values")).isEqualTo(both.at("/results/1/values"));

        assertThat(post("list", "'prefix':[-2],'order_by':'-n','limit':1").ok().get("keys"))
                .isEqualTo(json("[[-2,9999]]"));
        post("list", "'prefix':[-1],'limit':1").assertRefused(413, "more than 10000 keys");
        post("list", "'prefix':[17,1]").assertRefused(400, "one part for each of [member]");
        post("list", "'prefix':[17],'order_by':'v'").assertRefused(400, "a list is ordered by");
        post("list", "'prefix':[17],'order_by':'nothing'").assertRefused(400, "not in the schema");
    }

    private void restartAsAfterAnUpgrade() throws IOException {
        var servers = cluster.local().nodes(node -> node.role() == Role.SERVER);
        cluster.local().kill(servers);
        for (var server : cluster.config().nodes(Role.SERVER)) {
            try (Stream<Path> files = Files.walk(Path.of(server.dir()))) {
                assertThat(files.filter(file -> file.endsWith("prefixes")).toList())
                        .isNotEmpty()
                        .allMatch(file -> file.toFile().delete());
            }
        }
        cluster.local().start(servers, Duration.ofMinutes(2));
    }

    private GatewayFixture.Answer post(String call, String members) {
        return tarn.post("east", NAME + "/" + call, "{" + members + ",'session':'" + session + "'}");
    }

    private void push() throws IOException {
        String row =
                "{\"member\":%d,\"item\":%d,\"n\":%2$d,\"v\":[%2$d],\"text\":\"" + "the same words ".repeat(20) + "\"}";
        Stream<String> usual = IntStream.range(0, 1200).mapToObj(i -> row.formatted(i % 100, i / 100));
        Stream<String> tooMany = IntStream.rangeClosed(0, 10_000).mapToObj(i -> row.formatted(-1, i));
        Stream<String> most = IntStream.range(0, 10_000).mapToObj(i -> row.formatted(-2, i));
        Path file = Files.write(
                dir.resolve("rows.jsonl"),
                Stream.of(usual, tooMany, most).flatMap(rows -> rows).toList());
        cluster.tarn("push", NAME, file.toString(), "--compress");
    }
}
