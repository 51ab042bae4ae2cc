package dev.tarn.e2e.writes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.RecordDataset;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.client.Together;
import dev.tarn.embedded.EmbeddedOptions;
import dev.tarn.embedded.EmbeddedReader;
import dev.tarn.local.LocalNode;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;

@Tag("long")
class PatchesAndGroupsIT {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private final TestCluster cluster = TestCluster.sharedOneRegion();

    private final HttpClient http = HttpClient.newHttpClient();

    @TempDir
    Path dir;

    @AfterEach
    void closeClient() {
        http.close();
    }

    @Test
    void aPatchIsAVersionThatOutlastsAnOlderFullPush() throws Exception {
        cluster.tarn("dataset", "create", "patched", "--key=id", "--partitions=2");
        cluster.tarn("push", "patched", file("{'id':1,'n':1}", "{'id':2,'n':2}", "{'id':3,'n':3}"), "--compress");
        String night = cluster.tarn("cut", "patched").get("cut").asText();
        post(
                "datasets/patched/write",
                "{'writes':[{'key':1,'add':{'n':100}},{'key':2,'value':{'n':7}},{'key':3,'add':{'n':100}}]}");

        String fixes = file("{'id':1,'n':10,'gone':false}", "{'id':2,'gone':true}", "{'id':4,'n':40}");
        String held = cluster.tarn(
                        "push",
                        "patched",
                        fixes,
                        "--patch",
                        "--delete-if=gone",
                        "--as-of",
                        cluster.cut("patched"),
                        "--hold")
                .get("push")
                .asText();
        post("datasets/patched/write", "{'writes':[{'key':1,'add':{'n':5}}]}");
        awaitValues("{'keys':[1,2,3,4]}", "[{'n':106},{'n':7},{'n':103},null]");
        String patched = "[{'n':15},null,{'n':103},{'n':40}]";
        awaitValues("{'keys':[1,2,3,4],'push':'" + held + "'}", patched);
        cluster.tarn("activate", "patched");
        awaitValues("{'keys':[1,2,3,4]}", patched);
        assertThat(cluster.tarn("explain", "patched", "1").at("/push/id").asText())
                .isEqualTo(held);
        cluster.tarn("verify", "patched");
        cluster.tarn("export", "patched", dir.resolve("out.jsonl").toString());
        assertThat(Files.readString(dir.resolve("out.jsonl")))
                .contains("\"n\":15", "\"n\":103", "\"n\":40")
                .doesNotContain("\"id\":2");

        cluster.tarn(
                "push", "patched", file("{'id':1,'n':-1}", "{'id':2,'n':-2}", "{'id':3,'n':-3}"), "--as-of", night);
        awaitValues("{'keys':[1,2,3,4]}", "[{'n':15},null,{'n':97},{'n':40}]");
        try (TarnClient client = TarnClient.connect(cluster.config(), "east");
                EmbeddedReader reader =
                        EmbeddedReader.open(client, EmbeddedOptions.of("patched", dir.resolve("embedded")), PATIENCE)) {
            assertThat(reader.records().getAll(List.of(1, 2, 3, 4)).values())
                    .map(row -> row == null ? null : row.get("n"))
                    .containsExactly(15L, null, 97L, 40L);
        }
        cluster.tarn("rollback", "patched");
        awaitValues("{'keys':[1,2,3,4]}", patched);
        cluster.tarn("rollback", "patched");
        awaitValues("{'keys':[1,2,3,4]}", "[{'n':106},{'n':7},{'n':103},null]");

        cluster.tarn(
                "push",
                "patched",
                file("{'id':3,'gone':true}"),
                "--patch",
                "--delete-if=gone",
                "--as-of",
                cluster.cut("patched"));
        awaitValues("{'keys':[1,3]}", "[{'n':106},null]");
        assertThat(cluster.run("push", "patched", fixes, "--patch", "--delete-if=gone", "--as-of", night)
                        .stderr())
                .contains("taken before");
        cluster.tarn("push", "patched", file("{'id':3,'n':0}"), "--as-of", cluster.cut("patched"));
        awaitValues("{'keys':[1,3]}", "[null,{'n':0}]");
    }

    @Test
    void anOrderedDatasetRefusesLabelledDeletes() throws Exception {
        cluster.tarn("dataset", "create", "ordered-labels", "--key=id", "--partitions=1", "--order-by=t");
        cluster.tarn("push", "ordered-labels", file("{'id':1,'t':1}"), "--label=a");
        assertThat(send("datasets/ordered-labels/write", "{'writes':[{'key':1,'delete':true,'at':9,'label':'a'}]}")
                        .body())
                .contains("can't have a label");
    }

    @Test
    void aWriteWithAMisspeltFlagSavesNothingThoughTheDatasetStoresTheRealOne() throws Exception {
        cluster.tarn("dataset", "create", "stored-flag", "--key=id", "--partitions=1");
        cluster.tarn("push", "stored-flag", file("{'id':1,'gone':false}"));
        String csv = Files.writeString(dir.resolve("stored.csv"), "id,gone\n2,false\n1,true\n")
                .toString();
        String json = file("{'id':2,'gone':false}\n{'id':1,'gone':true}");
        for (String input : List.of(csv, json)) {
            assertThat(cluster.run("write", "stored-flag", input, "--delete-if=goen")
                            .stderr())
                    .contains("'goen'", "Nothing was saved");
        }
        cluster.tarn("write", "stored-flag", file("{'id':2,'gone':false}"), "--delete-if=removed");
        cluster.tarn("write", "stored-flag", json, "--delete-if=removed", "--confirm=delete-flag");
    }

    @Test
    void aMisspeltDeleteFlagIsRefused() throws Exception {
        cluster.tarn("dataset", "create", "flagged", "--key=id", "--partitions=1");
        cluster.tarn("push", "flagged", file("{'id':1,'n':1}"));
        String csv = Files.writeString(dir.resolve("gone.csv"), "id,n,Gone\n1,,true\n")
                .toString();
        for (String input : List.of(csv, file("{'id':1,'n':null,'Gone':true}"))) {
            assertThat(cluster.run(
                                    "push",
                                    "flagged",
                                    input,
                                    "--patch",
                                    "--as-of",
                                    cluster.cut("flagged"),
                                    "--delete-if=deleted")
                            .stderr())
                    .contains("--delete-if");
            String patch = cluster.tarn(
                            "push", "flagged", input, "--patch", "--as-of", cluster.cut("flagged"), "--delete-if=gone")
                    .get("push")
                    .asText();
            assertThat(cluster.run(
                                    "export",
                                    "flagged",
                                    dir.resolve(patch + ".jsonl").toString(),
                                    "--batch",
                                    patch)
                            .stderr())
                    .contains("1 delete");
        }
        cluster.tarn("push", "flagged", file("{'id':2,'n':2}"), "--patch", "--as-of", cluster.cut("flagged"));
        assertThat(cluster.tarn("get", "flagged", "1", "2").get("values")).hasToString("[null,{\"n\":2}]");
    }

    @Test
    void aPushDropsNeitherAPatchsColumnNorTheLabelUnasked() throws Exception {
        cluster.tarn("dataset", "create", "guarded", "--key=id", "--partitions=1");
        String narrow = file("{'id':1,'n':1}");
        String wide = file("{'id':1,'n':1,'z':1}");
        cluster.tarn("push", "guarded", narrow, "--label=m");
        cluster.tarn("push", "guarded", wide, "--patch", "--as-of", cluster.cut("guarded"));
        assertThat(cluster.run("push", "guarded", narrow, "--patch", "--as-of", cluster.cut("guarded"))
                        .stderr())
                .contains("lacks column 'z'");
        assertThat(cluster.run("push", "guarded", wide, "--as-of", cluster.cut("guarded"))
                        .stderr())
                .contains("serves the label 'm'");
        String backup = dir.resolve("guarded.backup").toString();
        cluster.tarn("export", "guarded", backup);
        cluster.tarn("push", "guarded", backup, "--as-of", cluster.cut("guarded"));
        assertThat(cluster.tarn("get", "guarded", "1").path("label").asText()).isEqualTo("m");
        try (TarnClient client = TarnClient.connect(cluster.config(), "east");
                EmbeddedReader reader =
                        EmbeddedReader.open(client, EmbeddedOptions.of("guarded", dir.resolve("embedded")), PATIENCE)) {
            assertThat(reader.records().getAll(List.of(1)).label()).isEqualTo("m");
        }
    }

    @Test
    void aGroupIsRestoredInOneStepWithItsFeeds() throws Exception {
        List<String> names = List.of("buyers", "goods");
        for (String name : names) {
            cluster.tarn("dataset", "create", name, "--key=id", "--partitions=1");
            cluster.tarn("push", name, file("{'id':1,'n':1}"));
        }
        cluster.tarn("group", "create", "shop", "buyers", "goods");
        cluster.tarn("write", "goods", file("{'id':1,'n':10}"), "--add=n", "--feed=sales", "--run=1");
        String buyers = backUp("buyers");
        String goods = backUp("goods");
        String since = file("{'id':1,'n':100}");
        cluster.tarn("write", "goods", since, "--add=n", "--feed=sales", "--run=2");
        cluster.tarn("push", "buyers", file("{'id':1,'n':2}"), "--hold");
        long bad = cluster.tarn("activate", "shop").get("version").asLong();

        assertThat(cluster.run("restore", "goods", goods, "--confirm").stderr()).contains("tarn restore shop");
        assertThat(cluster.run("restore", "shop", goods, "--confirm").stderr()).contains("each of [buyers, goods]");
        assertThat(cluster.run("restore", "shop", goods, backUp("buyers"), "--confirm")
                        .stderr())
                .contains("served together");
        assertThat(cluster.tarn("restore", "shop", goods, buyers, "--confirm")
                        .get("version")
                        .asLong())
                .isEqualTo(bad + 1);

        String both = "{'gets':[{'dataset':'buyers','keys':[1]},{'dataset':'goods','keys':[1]}]}";
        assertThat(post("get", both).findValuesAsText("n")).containsExactly("1", "11");
        cluster.tarn("write", "goods", since, "--add=n", "--feed=sales", "--run=2");
        await().atMost(PATIENCE)
                .untilAsserted(() ->
                        assertThat(post("get", both).findValuesAsText("n")).containsExactly("1", "111"));
        cluster.tarn("group", "delete", "shop");
    }

    private String backUp(String name) throws IOException {
        String backup =
                Files.createTempDirectory(dir, name).resolve("all.backup").toString();
        cluster.tarn("export", name, backup);
        return backup;
    }

    @Test
    void noCallMixesTwoModelsWhileNodesAreKilled() throws Exception {
        for (String name : List.of("left", "right")) {
            cluster.tarn("dataset", "create", name, "--key=id", "--partitions=2");
            cluster.tarn("push", name, model("m0"), "--label=m0");
        }
        cluster.tarn("group", "create", "towers", "left", "right");
        assertThat(cluster.run("rollback", "left").stderr()).contains("tarn rollback towers");
        assertThat(cluster.run("push", "left", model("m0"), "--label=m0").stdout())
                .contains("is held", "tarn activate towers");
        cluster.tarn("abort", "left");
        assertThat(cluster.run("versions", "towers").stdout()).contains("left:", "right:", "m0");
        assertThat(cluster.run("dataset", "set", "left").stdout()).contains("TTL", "7 d", "30 d");

        AtomicBoolean reading = new AtomicBoolean(true);
        CompletableFuture<Multiset<String>> seen = CompletableFuture.supplyAsync(() -> readModels(reading));
        var seenOtherwise =
                CompletableFuture.supplyAsync(() -> readByRedisAndEmbedded(reading), Thread.ofPlatform()::start);
        try {
            List<LocalNode> victims =
                    cluster.local().nodes(node -> node.role() == Role.SERVER || node.role() == Role.CONTROLLER);
            for (int round = 1; round <= victims.size(); round++) {
                String label = "m" + round;
                cluster.tarn("push", "left", model(label), "--label", label, "--hold", "--as-of", cluster.cut("left"));
                assertThat(send("groups/towers/activate", "{'if_version':" + version() + "}")
                                .body())
                        .contains("same label");
                cluster.tarn(
                        "push", "right", model(label), "--label", label, "--hold", "--as-of", cluster.cut("right"));
                cluster.tarn("write", "left", model(label), "--label", label);
                var swap = CompletableFuture.runAsync(() -> cluster.tarn("activate", "towers", "--label", label));
                cluster.local().kill(List.of(victims.get(round - 1)));
                cluster.local().up();
                swap.join();
                cluster.tarn(
                        "push",
                        "right",
                        file("{'id':1,'model':'" + label + "'}"),
                        "--patch",
                        "--as-of",
                        cluster.cut("right"));
                post("groups/towers/rollback", "{'if_version':" + version() + "}");
                if (round % 2 == 0) {
                    cluster.tarn("rollback", "towers");
                }
            }
        } finally {
            reading.set(false);
        }
        System.out.println("Answers by model: " + seen.join());
        assertThat(seen.join()).contains("m0", "m1", "m2", "m3");
        assertThat(seenOtherwise.join()).contains("m1", "m2", "m3");
        cluster.tarn("verify", "left");
        String saved = dir.resolve("definitions.txt").toString();
        cluster.tarn("dataset", "save", saved, "left", "right");
        cluster.tarn("group", "delete", "towers");
        cluster.tarn("dataset", "restore", saved);
        assertThat(cluster.run("rollback", "left").stderr()).contains("tarn rollback towers");
        cluster.tarn("group", "delete", "towers");
    }

    private Multiset<String> readModels(AtomicBoolean reading) {
        Multiset<String> seen = HashMultiset.create();
        while (reading.get()) {
            JsonNode results =
                    post("get", "{'gets':[{'dataset':'left','keys':[1,2,3]},{'dataset':'right','keys':[1,2,3]}]}");
            String label = results.findValue("label").asText();
            assertThat(results.findValuesAsText("model"))
                    .as("%s", results)
                    .hasSize(6)
                    .containsOnly(label);
            assertThat(Set.copyOf(results.findValuesAsText("version"))).hasSize(1);
            assertThat(results.findValuesAsText("session")).doesNotContain(new Session().token());
            seen.add(label);
        }
        return seen;
    }

    private Set<String> readByRedisAndEmbedded(AtomicBoolean reading) {
        Set<String> seen = new HashSet<>();
        NodeConfig gateway = cluster.config().nodes(Role.GATEWAY).getFirst();
        try (Jedis redis = new Jedis(gateway.host(), gateway.redisPort(), (int) PATIENCE.toMillis());
                TarnClient client = TarnClient.connect(cluster.config(), "east");
                EmbeddedReader embedded =
                        EmbeddedReader.open(client, EmbeddedOptions.of("left", dir.resolve("embedded")), PATIENCE)) {
            RecordDataset remote = client.records("right");
            while (reading.get()) {
                assertThat(Set.copyOf(redis.mget("left:1", "right:1", "left:2", "right:2")))
                        .hasSize(1);
                Together call = client.together();
                var left = call.add(
                        "left",
                        ReadOptions.DEFAULT,
                        options -> embedded.records().getAllAsync(List.of(1), options));
                var right = call.add("right", ReadOptions.DEFAULT, options -> remote.getAllAsync(List.of(1), options));
                TarnClient.await(call.send());
                assertThat(List.of(left.join(), right.join()))
                        .map(read -> read.values().getFirst().get("model").toString())
                        .containsOnly(left.join().label());
                seen.add(left.join().label());
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2));
            }
        }
        return seen;
    }

    private long version() {
        return cluster.tarn("group", "list").findValue("version").asLong();
    }

    private String model(String label) throws IOException {
        return file(IntStream.rangeClosed(1, 3)
                .mapToObj(id -> "{'id':" + id + ",'model':'" + label + "'}")
                .toArray(String[]::new));
    }

    private String file(String... rows) throws IOException {
        return Files.writeString(
                        Files.createTempFile(dir, "rows", ".jsonl"),
                        String.join("\n", rows).replace('\'', '"') + "\n")
                .toString();
    }

    private void awaitValues(String get, String values) {
        await().atMost(PATIENCE)
                .untilAsserted(
                        () -> assertThat(post("datasets/patched/get", get).get("values"))
                                .hasToString(values.replace('\'', '"')));
    }

    private JsonNode post(String path, String body) {
        try {
            HttpResponse<String> response = send(path, body);
            assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
            return JSON.readTree(response.body());
        } catch (IOException | InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    private HttpResponse<String> send(String path, String body) throws IOException, InterruptedException {
        return http.send(
                HttpRequest.newBuilder(cluster.gateway("east").resolve("/v1/" + path))
                        .header("content-type", "application/json")
                        .POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }
}
