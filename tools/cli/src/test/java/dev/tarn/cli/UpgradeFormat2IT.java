package dev.tarn.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.local.LocalNode;
import dev.tarn.protocol.config.Role;
import dev.tarn.records.Json;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** From release 0.2.0. */
@EnabledIfEnvironmentVariable(
        named = UpgradeFormat2IT.RELEASE,
        matches = ".+",
        disabledReason = "It needs that release")
class UpgradeFormat2IT extends UpgradeCases {
    static final String RELEASE = "TARN_RELEASE_0_2";

    private static final String ROW = """
            {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "long"}, {%s, "type": "long", "default": 0},
              {"name": "recent", "type": {"type": "array", "items": "long"}, "default": []}]}""";
    private static final String ONCE = "{'key':1,'add':{'visits':100},'id':'once'}";

    @AutoClose
    private final HttpClient http = HttpClient.newHttpClient();

    @Override
    String release() {
        return System.getenv(RELEASE);
    }

    @Test
    void mergedRowsOpenWholeAndAreRebuiltAlike() throws Exception {
        try (TestCluster cluster = TestCluster.create(1)) {
            startOld(cluster);
            fill(cluster);
            assertRows(cluster, 116);

            old(cluster, "local", "down", "--dir", cluster.file().getParent().toString());
            cluster.local().up();
            assertUpgraded(cluster);
            write(cluster, "merged", ONCE, "{'key':1,'add':{'visits':1000}}");
            assertRows(cluster, 1116);

            List<LocalNode> servers = cluster.local().nodes(node -> node.role() == Role.SERVER);
            cluster.local().kill(servers);
            for (LocalNode server : servers) {
                MoreFiles.deleteRecursively(Path.of(server.config().dir()), RecursiveDeleteOption.ALLOW_INSECURE);
            }
            cluster.local().up();
            write(cluster, "merged", ONCE, "{'key':1,'add':{'visits':10000}}");
            assertRows(cluster, 11116);
            cluster.tarn("verify", "merged");
            cluster.tarn("verify", "expiring");
        }
    }

    /** Each dataset has writes both below and above a checkpoint. */
    private void fill(TestCluster cluster) throws Exception {
        String first = file("first.avsc", ROW.formatted("\"name\": \"views\""));
        String pushed = file(
                "pushed.jsonl",
                "{\"id\": 1, \"views\": 1, \"recent\": [1]}\n{\"id\": 2, \"views\": 2, \"recent\": []}");
        for (List<String> dataset : List.of(List.of("merged", "--ttl=24h"), List.of("expiring", "--ttl=3s"))) {
            String name = dataset.getFirst();
            old(
                    cluster,
                    "dataset",
                    "create",
                    name,
                    dataset.getLast(),
                    "--key=id",
                    "--partitions=2",
                    "--checkpoint=10s",
                    "--schema",
                    first);
            old(cluster, "push", name, pushed);
            write(
                    cluster,
                    name,
                    "{'key':1,'add':{'views':10}}",
                    "{'key':1,'append':{'recent':[2,3]},'keep_last':3}",
                    "{'key':3,'set':{'views':30}}");
        }
        write(cluster, "merged", "{'key':2,'delete':true}");
        await("checkpoints by the old release")
                .atMost(Duration.ofMinutes(3))
                .until(() -> Stream.of("merged", "expiring")
                        .allMatch(name ->
                                old(cluster, "status", name).get("version").asInt() > 1));

        old(
                cluster,
                "dataset",
                "schema",
                "merged",
                file("next.avsc", ROW.formatted("\"name\": \"visits\", \"aliases\": [\"views\"]")));
        write(
                cluster,
                "merged",
                ONCE,
                "{'key':1,'add':{'visits':5}}",
                "{'key':1,'append':{'recent':[4]},'keep_last':3}",
                "{'key':3,'add':{'visits':3}}");
        write(cluster, "expiring", "{'key':2,'add':{'views':20}}");
    }

    /** What was streamed to "expiring" has expired, which leaves its pushed rows. */
    private void assertRows(TestCluster cluster, int visits) {
        for (String region : cluster.config().regions()) {
            SmallCluster.soon().untilAsserted(() -> {
                assertThat(read(cluster, region, "merged"))
                        .isEqualTo("[{'visits':" + visits + ",'recent':[2,3,4]},null,{'visits':33,'recent':[]}]");
                assertThat(read(cluster, region, "expiring"))
                        .isEqualTo("[{'views':1,'recent':[1]},{'views':2,'recent':[]},null]");
            });
        }
    }

    private String read(TestCluster cluster, String region, String dataset) throws Exception {
        return Json.parse(post(cluster, region, dataset + "/get", "{'keys':[1,2,3]}"))
                .get("values")
                .toString()
                .replace('"', '\'');
    }

    private void write(TestCluster cluster, String dataset, String... writes) throws Exception {
        post(cluster, "east", dataset + "/write", "{'writes':[" + String.join(",", writes) + "]}");
    }

    /** The gateways run the release that the cluster does, as a client of this build wouldn't. */
    private String post(TestCluster cluster, String region, String call, String body) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(cluster.gateway(region).resolve("/v1/datasets/" + call))
                .timeout(Duration.ofMinutes(1))
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
                .build();
        HttpResponse<String> reply = http.send(request, HttpResponse.BodyHandlers.ofString());
        assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
        return reply.body();
    }

    private String file(String name, String text) throws IOException {
        return Files.writeString(temp.resolve(name), text).toString();
    }
}
