package dev.tarn.e2e.push;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.client.RawDataset;
import dev.tarn.client.TarnClient;
import dev.tarn.e2e.support.Exports;
import dev.tarn.protocol.Limits;
import dev.tarn.testing.Advice;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.CommandRunner;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PushAndWriteIT {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private final TestCluster cluster = TestCluster.sharedOneRegion();

    @TempDir
    Path dir;

    @Test
    void aBadPushNamesItsRowAndChangesNothing() throws IOException {
        String name = create("push-bad");
        // It would fix the column's type as text, if a failed push left its schema behind.
        assertFails(cluster.run("push", name, file("first.csv", "id,n\n1,none\n,2\n")), "first.csv, line 3", "null");
        cluster.tarn("push", name, file("good.csv", "id,n\n1,10\n"));

        String a = file("a.jsonl", "{'id':1,'n':1}\n{'id':2,'n':2}\n");
        String b = file("b.csv", "id,n\n3,3\n\n2,4\n");
        assertFails(cluster.run("push", name, a, b), "Duplicate key 2", a + ", line 2", b + ", line 4");
        assertFails(cluster.run("push", name, file("c.jsonl", "{'id':1}\n{'id':2,'n':'x'}")), "line 2", "'n'");
        assertFails(cluster.run("push", name, file("empty.jsonl", "")), "empty", "--confirm");
        String many = IntStream.range(0, 100)
                .mapToObj(id -> "{'id':" + id + ",'n':1,'stray':1}")
                .collect(joining("\n"));
        assertFails(cluster.run("push", name, file("many.jsonl", many)), "100 keys", "--confirm");
        assertFails(cluster.run("push", name, dir.resolve("nowhere").toString()), "nowhere does not exist");
        assertThat(cluster.run("push", name, a, "--as-of", "yesterday").exitCode())
                .isEqualTo(2);

        assertThat(cluster.tarn("status", name).get("version").asInt()).isEqualTo(1);
        assertThat(Exports.rows(cluster, name)).containsExactly("{'id':1,'n':10}");
    }

    @Test
    void aPushOfTextAddsItsNewColumnsButNotAMisspeltOne() throws IOException {
        String name = create("push-wider");
        cluster.tarn("push", name, file("first.jsonl", "{'id':1,'n':1,'at':[{'x':1}]}"));
        assertFails(cluster.run("push", name, file("misspelt.csv", "id,m,at\n1,1,\n")), "lacks column 'n'", "'m'");

        cluster.tarn("push", name, file("wider.jsonl", "{'id':1,'n':2}\n{'id':2,'at':[{'x':3,'y':true}],'tier':'a'}"));
        assertThat(Exports.rows(cluster, name))
                .containsExactly(
                        "{'id':1,'n':2,'at':null,'tier':null}", "{'id':2,'n':null,'at':[{'x':3,'y':true}],'tier':'a'}");
    }

    @Test
    void aPushThatLacksAServedColumnOrAShardNeedsConfirming() throws IOException {
        String name = create("push-narrower");
        cluster.tarn("push", name, file("first.csv", "id,n,late\n1,1,\n"));
        cluster.tarn("push", name, file("typed.csv", "id,n,late\n1,1,0.5\n"));
        assertThat(Exports.rows(cluster, name)).containsExactly("{'id':1,'n':1,'late':0.5}");

        String narrow = file("narrow.csv", "id,n\n1,2\n");
        assertFails(cluster.run("push", name, narrow), "narrow.csv lacks column 'late'", "--confirm");
        assertFails(cluster.run("push", name, file("a-0-of-2.csv", "id,n,late\n1,3,\n")), "1 of 2 shards");
        Advice.follow(cluster, "push", name, narrow);
        cluster.tarn("push", name, narrow);
        String sparse = file("sparse.jsonl", "{'id':1,'late':2}");
        assertFails(cluster.run("push", name, sparse), "Every row of JSON lacks column 'n'", "--confirm");
        assertThat(Exports.rows(cluster, name)).containsExactly("{'id':1,'n':2,'late':null}");
        Advice.follow(cluster, "push", name, sparse);
        cluster.tarn("push", name, sparse);
        assertThat(Exports.rows(cluster, name)).containsExactly("{'id':1,'n':null,'late':2.0}");
    }

    @Test
    void aPushThatWouldEraseAStreamedColumnNeedsConfirming() throws IOException {
        String name = create("push-over-stream");
        String night = file("night.csv", "id,n\n1,1\n");
        cluster.tarn("push", name, file("first.csv", "id,n,trust,gone\n1,1,1,1\n"));
        Advice.follow(cluster, "push", name, night);
        String before = cluster.tarn("cut", name).get("cut").asText();
        cluster.tarn("write", name, file("trust.csv", "id,trust\n1,5\n"), "--merge");
        assertFails(cluster.run("push", name, night), "time up to which the data is complete", "tarn cut " + name);

        cluster.tarn("push", name, night, "--as-of", before);
        assertFails(
                cluster.run("push", name, night, "--as-of", cluster.cut(name)), "lacks column 'trust'", "--confirm");
        String json = file("night.jsonl", "{'id':1,'n':1}");
        assertFails(cluster.run("push", name, json, "--as-of", cluster.cut(name)), "lacks column 'trust'", "--confirm");
        String export = dir.resolve("rows.avro").toString();
        cluster.tarn("export", name, export);
        cluster.tarn("push", name, export, "--as-of", cluster.cut(name));
        assertFails(
                cluster.run("push", name, night, "--as-of", cluster.cut(name)), "lacks column 'trust'", "--confirm");
        assertThat(Exports.rows(cluster, name)).containsExactly("{'id':1,'n':1,'trust':5,'gone':null}");

        Advice.follow(cluster, "push", name, night, "--as-of", cluster.cut(name));
        cluster.tarn("push", name, night, "--as-of", cluster.cut(name));
    }

    @Test
    void theExpectedRowsShowThatAFolderLacksItsLastPart() throws IOException {
        String name = create("push-counted");
        String night = Files.createDirectory(dir.resolve("night")).toString();
        file("night/part-00000.csv", "id,n\n1,1\n");
        file("night/part-00001.csv", "id,n\n2,1\n");
        file("night/_SUCCESS", "");
        assertFails(Advice.run(cluster, "push", name, night, "--expect-rows", "3"), "expects 3 rows", "has 2");
        assertThat(cluster.tarn("status", name).get("version").asLong()).isZero();

        file("night/part-00002.csv", "id,n\n2,2\n");
        Files.delete(dir.resolve("night/_SUCCESS"));
        assertThat(cluster.tarn("push", name, night, "--expect-rows", "3", "--latest-by", "n")
                        .get("keys")
                        .asInt())
                .isEqualTo(2);
    }

    @Test
    void aWriteOfSomeColumnsMustSayWhatBecomesOfTheOthers() throws IOException {
        String name = create("write-partial");
        cluster.tarn("push", name, file("rows.csv", "id,n,city,late\n1,1,Oslo,\n2,2,Rome,\n"));
        String first = file("first.csv", "id,n,late\n1,10,true\n");
        assertFails(cluster.run("write", name, first), "line 2", "lacks [city]", "--merge", "Nothing was saved");
        assertFails(cluster.runWithInput("{\"id\":1}", "write", name, "-"), "lacks [n, city, late]", "--replace");
        assertThat(cluster.run("write", name, first, "--merge", "--replace").exitCode())
                .isEqualTo(2);

        cluster.tarn("write", name, first, "--merge");
        cluster.tarn("write", name, file("second.jsonl", "{'id':2,'n':20}"), "--replace");
        await().atMost(PATIENCE)
                .untilAsserted(() -> assertThat(Exports.rows(cluster, name))
                        .containsExactly(
                                "{'id':1,'n':10,'city':'Oslo','late':true}",
                                "{'id':2,'n':20,'city':null,'late':null}"));
    }

    @Test
    void aHeldPushCanBeInspectedAndThenServed() throws IOException {
        String name = create("push-held");
        cluster.tarn("write", name, file("stream.jsonl", "{'id':1,'n':-1}"));
        String rows = file("rows.csv", "id,n\n1,1\n2,2\n");
        assertFails(cluster.run("push", name, rows), "--as-of");

        JsonNode held = cluster.tarn("push", name, rows, "--as-of", TestCluster.ago(Duration.ofHours(1)), "--hold");
        String push = held.get("push").asText();
        assertThat(held.get("version").isNull()).isTrue();
        assertThat(Exports.rows(cluster, name)).containsExactly("{'id':1,'n':-1}");
        assertThat(Exports.rows(cluster, name, "--batch", push)).containsExactly("{'id':1,'n':1}", "{'id':2,'n':2}");

        cluster.tarn("activate", name, "--push", push);
        assertThat(Exports.rows(cluster, name)).containsExactly("{'id':1,'n':-1}", "{'id':2,'n':2}");
    }

    @Test
    void pushesTenTimesItsHeapAndKeepsTheLatestRows() throws IOException {
        String name = create("push-large");
        Path file = dir.resolve("large.jsonl");
        String padding = "x".repeat(8_000);
        try (Writer out = Files.newBufferedWriter(file)) {
            for (int row = 0; row < 85_000; row++) {
                out.write("{\"id\":" + row % 1000 + ",\"at\":" + row * 7L % 85_000 + ",\"pad\":\"" + padding + "\"}\n");
            }
        }
        ProcessBuilder push = cluster.command("push", name, file.toString(), "--latest-by", "at", "--json");
        push.environment().put("TARN_JAVA_OPTS", "-Xmx64m");

        assertThat(CommandRunner.run(push, "").json().path("keys").asInt()).isEqualTo(1000);
        assertThat(cluster.tarn("get", name, "1").at("/values/0/at").asInt()).isEqualTo(84_007);
    }

    @Test
    void theLargestValueIsPushedAndStreamed() throws IOException {
        cluster.tarn("dataset", "create", "push-bytes", "--bytes", "--partitions", "2");
        byte[] value = new byte[Limits.VALUE_BYTES];
        new Random(1).nextBytes(value);
        cluster.tarn("push", "push-bytes", opaqueRow("pushed", value));
        cluster.tarn("write", "push-bytes", opaqueRow("streamed", value));
        String tooLarge = opaqueRow("more", new byte[Limits.VALUE_BYTES + 1]);
        assertFails(
                cluster.run("push", "push-bytes", tooLarge, "--as-of", cluster.cut("push-bytes")), "line 1", "limit");

        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            RawDataset dataset = client.raw("push-bytes");
            assertThat(dataset.get("pushed".getBytes(UTF_8)).value()).isEqualTo(value);
            await().atMost(PATIENCE)
                    .until(() -> dataset.get("streamed".getBytes(UTF_8)).value() != null);
            assertThat(dataset.get("streamed".getBytes(UTF_8)).value()).isEqualTo(value);
        }
    }

    @Test
    void writeKeepsOrderAndSaysWhatWasSaved() throws IOException {
        String name = create("write-order");
        String ordered = IntStream.range(0, 30_000)
                .mapToObj(row -> "{'id':" + row % 2 + ",'n':" + row + "}\n")
                .collect(Collectors.joining());
        assertThat(cluster.tarn("write", name, file("ordered.jsonl", ordered))
                        .get("rows")
                        .asInt())
                .isEqualTo(30_000);

        assertFails(cluster.run("write", name, file("bad.csv", "id,n\n7,7\n8,x\n")), "line 3", "Nothing was saved");
        assertFails(
                cluster.runWithInput("id,n\n2,2\n3,3\n4,x\n5,5\n", "write", name, "-"),
                "standard input, line 4",
                "The first 2 rows were saved, and no later one");
        await().atMost(PATIENCE)
                .untilAsserted(() -> assertThat(Exports.rows(cluster, name))
                        .containsExactly(
                                "{'id':0,'n':29998}", "{'id':1,'n':29999}", "{'id':2,'n':2}", "{'id':3,'n':3}"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"id\":1,\"n\":2}\n", "id,n\n3,30\n1,2\n"})
    void writeSendsAPipesRowsAsTheyArrive(String text) throws IOException, InterruptedException {
        String name = create("write-pipe-" + text.length());
        cluster.tarn("push", name, file("rows.csv", "id,n\n1,1\n"));
        Process write = cluster.command("write", name, "-").start();
        try (OutputStream pipe = write.getOutputStream()) {
            pipe.write(text.getBytes(UTF_8));
            pipe.flush();
            await().atMost(PATIENCE)
                    .until(() ->
                            cluster.tarn("get", name, "1").at("/values/0/n").asInt() == 2);
        }
        assertThat(write.waitFor()).isZero();
    }

    private String create(String name) {
        cluster.tarn("dataset", "create", name, "--key", "id", "--partitions", "3");
        return name;
    }

    private String opaqueRow(String key, byte[] value) throws IOException {
        return file(key, "{'key':'" + key + "','value':'" + Base64.getEncoder().encodeToString(value) + "'}");
    }

    private String file(String name, String text) throws IOException {
        return Files.writeString(dir.resolve(name), text.replace('\'', '"')).toString();
    }

    private static void assertFails(CommandResult result, String... words) {
        assertThat(result.exitCode()).as(result.toString()).isEqualTo(1);
        assertThat(result.stderr()).contains(words);
    }
}
