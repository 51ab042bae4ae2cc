package dev.tarn.e2e.erasure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.client.ErasureAdmin;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.e2e.support.ClusterFiles;
import dev.tarn.embedded.ChangeListener;
import dev.tarn.embedded.EmbeddedOptions;
import dev.tarn.embedded.EmbeddedReader;
import dev.tarn.embedded.Row;
import dev.tarn.local.LocalNode;
import dev.tarn.proto.KeptKey;
import dev.tarn.proto.LedgerState;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.testing.Advice;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.generic.GenericDatumReader;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;

@Tag("long")
class ErasureIT {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Duration PATIENCE = Duration.ofMinutes(4);

    private static TestCluster cluster;

    @BeforeAll
    static void start() {
        cluster = TestCluster.createOneRegion(3);
        cluster.local().up();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @TempDir
    Path dir;

    @Test
    void anErasedKeyStaysAbsentEverywhere() throws Exception {
        cluster.tarn("dataset", "create", "seen", "--key=member,item", "--place-by=member", "--partitions=2");
        String rows = file(
                "{'member':'a,b','item':1,'n':1}",
                "{'member':'a,b','item':2,'n':2}",
                "{'member':'a','item':1,'n':3}",
                "{'member':'a','item':2,'n':4}");
        cluster.tarn("push", "seen", rows);
        String keys = "'keys':[['a,b',1],['a,b',2],['a',1],['a',2]]";
        String backup = dir.resolve("before.backup").toString();
        cluster.tarn("export", "seen", backup);
        String left = "[null,null,null,{\"n\":4}]";
        try (TarnClient client = TarnClient.connect(cluster.config(), "east");
                EmbeddedReader reader =
                        EmbeddedReader.open(client, EmbeddedOptions.of("seen", dir.resolve("embedded")), PATIENCE)) {
            AtomicInteger swaps = new AtomicInteger();
            reader.listen(new ChangeListener() {
                @Override
                public void onSwap(long version) {
                    swaps.incrementAndGet();
                }

                @Override
                public void onChanges(List<Row> changed) {}
            });
            await().atMost(PATIENCE).until(() -> swaps.get() == 1);

            String first = cluster.tarn("erase", "seen", "a,1", "--only")
                    .get("session")
                    .asText();
            JsonNode erased = call("seen/erase", "{'prefixes':[['a,b']],'session':'" + first + "'}");
            assertThat(call("seen/get", "{" + keys + ",'session':" + erased.get("session") + "}")
                            .get("values"))
                    .hasToString(left);
            assertThat(call("seen/erasures/" + erased.get("erasure"), null)
                            .get("waiting_for")
                            .toString())
                    .contains("push ");
            assertThat(call("seen/erasures/9999", null).toString()).contains("has no erasure 9999");
            await().atMost(PATIENCE)
                    .until(() -> swaps.get() > 1
                            && reader.records().get(List.of("a,b", 2)).value() == null);
        }
        assertThat(exported("seen")).hasLineCount(1);
        assertThat(exported("seen", "--batch=1")).hasLineCount(1);
        assertThat(cluster.run("explain", "seen", "a,1").stdout()).contains("is erased");

        // An erasure is no write, so the nightly job needs no --as-of.
        assertThat(cluster.tarn("push", "seen", rows, "--expect-rows=4")
                        .get("keys")
                        .asLong())
                .isEqualTo(1);
        assertThat(call("seen/get", "{" + keys + "}").get("values")).hasToString(left);
        cluster.tarn("rollback", "seen", "--to=1");
        JsonNode written = call("seen/write", "{'writes':[{'key':['a,b',1],'value':{'n':9}}]}");
        assertThat(call("seen/get", "{" + keys + ",'session':" + written.get("session") + "}")
                        .get("values"))
                .hasToString(left);
        cluster.tarn("verify", "seen");
        NodeConfig gateway = cluster.config().nodes(Role.GATEWAY).getFirst();
        try (Jedis redis = new Jedis(gateway.host(), gateway.redisPort(), (int) PATIENCE.toMillis())) {
            assertThat(redis.mget("seen:a,1", "seen:a,2")).containsExactly(null, "{\"n\":4}");
            assertThat(redis.hget("seen:a,1", "n")).isNull();
            assertThat(redis.exists("seen:a,1")).isFalse();
        }

        String ledger = dir.resolve("seen.ledger").toString();
        cluster.tarn("erase", "seen", "--save-ledger", ledger);
        cluster.tarn("dataset", "create", "seen-apart", "--key=member,item", "--partitions=1");
        assertThat(cluster.run("erase", "seen-apart", "--ledger", ledger).stderr())
                .contains("don't fit");
        assertThat(cluster.run("erase", "seen-apart", "--ledger", rows).stderr())
                .contains("not a whole file");
        cluster.tarn("dataset", "create", "seen-again", "--key=member,item", "--place-by=member", "--partitions=3");
        cluster.tarn("erase", "seen-again", "--ledger", ledger);
        cluster.tarn("push", "seen-again", rows);
        assertThat(call("seen-again/get", "{" + keys + "}").get("values")).hasToString(left);

        cluster.tarn("dataset", "delete", "seen", "--confirm");
        cluster.tarn("dataset", "restore", backup);
        cluster.tarn("push", "seen", backup);
        assertThat(call("seen/get", "{" + keys + "}").get("values")).hasToString(left);
    }

    @Test
    void aRestoreTakesTheErasuresOfEarlierRestores() throws Exception {
        String avro = dir.resolve("twice.avro").toString();
        cluster.tarn("dataset", "create", "twice", "--key=id", "--partitions=1");
        cluster.tarn("push", "twice", file(row("a", 1), row("b", 1), row("c", 1)));
        cluster.tarn("export", "twice", avro);
        for (String key : List.of("a", "b")) {
            cluster.tarn("erase", "twice", key, "--only");
            cluster.tarn("dataset", "delete", "twice", "--confirm");
            cluster.tarn("dataset", "create", "twice", "--key=id", "--partitions=1");
            if (key.equals("b")) {
                // The second dataset shares only its name with the exported one.
                cluster.tarn(
                        "erase",
                        "twice",
                        "--take-over",
                        InheritedErasuresIT.ledgerIn(
                                cluster.run("push", "twice", avro).stderr()));
            }
            cluster.tarn("push", "twice", avro);
        }
        assertThat(call("twice/get", "{'keys':['a','b','c'],'fields':['n']}").get("values"))
                .hasToString("[null,null,{\"n\":1}]");

        // Another cluster has only what the backup says.
        Path backup = dir.resolve("twice.backup");
        cluster.tarn("export", "twice", backup.toString());
        List<KeptKey> kept = new ArrayList<>();
        try (var items = new DataFileReader<ByteBuffer>(backup.toFile(), new GenericDatumReader<>())) {
            for (ByteBuffer item : items) {
                kept.add(KeptKey.parseFrom(item));
            }
        }
        assertThat(kept).filteredOn(KeptKey::hasErased).hasSize(2);
    }

    @Test
    void aLedgerThatHasLostItsEndGivesNoPurgedNumberAgain() throws Exception {
        cluster.tarn("dataset", "create", "shortened", "--bytes", "--partitions=1");
        cluster.tarn("erase", "shortened", "a", "--only");
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            TarnClient.await(client.admin()
                    .submit(dev.tarn.proto.Command.newBuilder()
                            .setDataset("shortened")
                            .setAdvanceLedger(LedgerState.newBuilder().setPurgedThrough(50))
                            .build()));
        }
        assertThat(cluster.tarn("erase", "shortened", "b", "--only")
                        .get("erasure")
                        .asLong())
                .isGreaterThan(50);
    }

    @Test
    void aPurgedKeyIsOnNoDiskAndNoReadFailsMeanwhile() throws Exception {
        cluster.tarn("dataset", "create", "people", "--key=id", "--order-by=t", "--partitions=2", "--purge-within=12s");
        cluster.tarn(
                "push",
                "people",
                file(row("kept", 1), row("gone-pushed", 1), row("gone-deleted", 1), row("deleted", 1)));
        call(
                "people/write",
                "{'writes':[{'key':'gone-deleted','delete':true,'at':5},{'key':'deleted','delete':true,'at':5}]}");
        // A dictionary is made of text that recurs in the rows.
        String wordy = file(Stream.concat(
                        Stream.of("kept", "gone-pushed"),
                        IntStream.range(0, 500).mapToObj(i -> (i % 2 == 0 ? "gone-" : "other-") + i))
                .map(id -> "{'id':'%s','t':2,'n':2,'text':'%s'}".formatted(id, text(id)))
                .toArray(String[]::new));
        Advice.follow(cluster, "push", "people", wordy, "--as-of", cluster.cut("people"), "--compress");
        Advice.follow(
                cluster,
                "push",
                "people",
                file(row("gone-patched", 3), row("patched", 3)),
                "--as-of",
                cluster.cut("people"),
                "--patch");
        call(
                "people/write",
                "{'writes':[{'key':'gone-streamed','value':{'t':4,'n':4}},{'key':'gone-pushed','add':{'n':1}},{'key':'kept','add':{'n':10}}]}");
        assertThat(ClusterFiles.with(cluster, "of gone-away people, who lived by the old mill"))
                .isNotEmpty();
        assertThat(ClusterFiles.with(cluster, "gone-"))
                .anyMatch(file -> file.contains("kafka"))
                .anyMatch(file -> file.contains("replicas"));

        AtomicBoolean done = new AtomicBoolean();
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            Session session = new Session();
            ErasureAdmin erasures = client.admin().erasures("people");
            long number = TarnClient.await(erasures.erase(
                    Stream.concat(
                                    Stream.of("pushed", "deleted", "patched", "streamed"),
                                    IntStream.range(0, 500).boxed())
                            .map(end -> "gone-" + end)
                            .toList(),
                    session));
            CompletableFuture<Void> reads = CompletableFuture.runAsync(() -> {
                while (!done.get()) {
                    assertThat(client.records("people")
                                    .getAll(
                                            List.of("kept", "patched", "gone-pushed", "gone-patched", "gone-streamed"),
                                            ReadOptions.in(session))
                                    .values())
                            .map(row -> row == null ? null : row.get("n"))
                            .containsExactly(12L, 3L, null, null, null);
                    LockSupport.parkNanos(5_000_000);
                }
            });
            LocalNode away =
                    cluster.local().nodes(node -> node.role() == Role.SERVER).getLast();
            away.kill();
            await().atMost(PATIENCE)
                    .pollInterval(Duration.ofSeconds(1))
                    .untilAsserted(() -> assertThat(
                                    TarnClient.await(erasures.status(number)).waitingFor())
                            .containsExactly("server " + away.name() + ": it is down"));
            cluster.local().up();
            await().atMost(PATIENCE)
                    .pollInterval(Duration.ofMillis(200))
                    .untilAsserted(() -> assertThat(
                                    TarnClient.await(erasures.status(number)).waitingFor())
                            .isEmpty());
            assertThat(ClusterFiles.with(cluster, "gone-")).isEmpty();
            done.set(true);
            reads.join();
            // This client still holds the first dictionary.
            assertThat(client.records("people").get("other-7").value().get("text"))
                    .hasToString(text("other-7"));
            assertThat(cluster.run("erase", "people", "--status=" + number).stdout())
                    .contains("is purged");
        }

        List<LocalNode> servers = cluster.local().nodes(node -> node.role() == Role.SERVER);
        cluster.local().kill(servers);
        for (LocalNode server : servers) {
            MoreFiles.deleteRecursively(
                    Path.of(server.config().dir(), "replicas"), RecursiveDeleteOption.ALLOW_INSECURE);
        }
        cluster.local().up();
        JsonNode written = call(
                "people/write",
                "{'writes':[{'key':'gone-pushed','value':{'t':9,'n':9}},{'key':'deleted','value':{'t':4,'n':4}}]}");
        String get =
                "{'keys':['kept','gone-pushed','deleted'],'fields':['n'],'session':" + written.get("session") + "}";
        await().atMost(PATIENCE).until(() -> call("people/get", get).has("values"));
        assertThat(call("people/get", get).get("values")).hasToString("[{\"n\":12},null,null]");
        cluster.tarn(
                "rollback",
                "people",
                "--to="
                        + cluster.tarn("versions", "people").findValues("version").stream()
                                .mapToLong(JsonNode::asLong)
                                .filter(version -> version > 0)
                                .min()
                                .orElseThrow());
        assertThat(call("people/get", get).get("values")).hasToString("[{\"n\":11},null,null]");

        Advice.follow(cluster, "push", "people", wordy, "--as-of", cluster.cut("people"), "--compress");
        assertThat(ClusterFiles.with(cluster, "of gone-")).isEmpty();
    }

    @Test
    void anEmbeddedReaderWithoutRoomForARewriteDropsTheErasedRows() throws Exception {
        cluster.tarn("dataset", "create", "cramped", "--key=id", "--partitions=1", "--purge-within=8s");
        cluster.tarn(
                "push",
                "cramped",
                file(IntStream.range(0, 2_000)
                        .mapToObj(i -> "{'id':'tenant-%d.','text':'%s'}".formatted(i, "x".repeat(8_000)))
                        .toArray(String[]::new)));
        Path copy = dir.resolve("copy");
        try (TarnClient client = TarnClient.connect(cluster.config(), "east");
                EmbeddedReader reader = EmbeddedReader.open(
                        client, EmbeddedOptions.of("cramped", copy).withMaxDiskBytes(24_000_000), PATIENCE)) {
            assertThat(ClusterFiles.with(copy, "tenant-7.")).isNotEmpty();
            cluster.tarn("erase", "cramped", "tenant-7.", "--only");
            await().atMost(Duration.ofMinutes(2))
                    .pollInterval(Duration.ofSeconds(1))
                    .untilAsserted(() -> {
                        assertThat(ClusterFiles.with(copy, "tenant-7.")).isEmpty();
                        assertThat(ClusterFiles.with(copy, "tenant-1999.")).isNotEmpty();
                    });
            assertThat(reader.records().get("tenant-8.").value()).isNotNull();
        }
        cluster.tarn("dataset", "delete", "cramped", "--confirm");
    }

    private static String text(String id) {
        return id.hashCode()
                + (id.startsWith("gone")
                                ? " is one of gone-away people, who lived by the old mill. "
                                : " lives in the usual street of the usual town. ")
                        .repeat(4);
    }

    private static String row(String id, int n) {
        return "{'id':'%s','t':%d,'n':%d}".formatted(id, n, n);
    }

    private String exported(String name, String... options) throws IOException {
        Path out = Files.createTempDirectory(dir, "export").resolve("out.jsonl");
        cluster.tarn(
                Stream.concat(Stream.of("export", name, out.toString(), "--confirm=partial-export"), Stream.of(options))
                        .toArray(String[]::new));
        return Files.readAllLines(out).stream()
                .filter(line -> line.contains("item"))
                .collect(Collectors.joining("\n"));
    }

    private String file(String... rows) throws IOException {
        return Files.writeString(
                        Files.createTempFile(dir, "rows", ".jsonl"),
                        String.join("\n", rows).replace('\'', '"') + "\n")
                .toString();
    }

    /** A GET if there is no body. */
    private JsonNode call(String path, String body) throws IOException, InterruptedException {
        HttpRequest.Builder request =
                HttpRequest.newBuilder(cluster.gateway("east").resolve("/v1/datasets/" + path));
        if (body != null) {
            request.header("content-type", "application/json")
                    .POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
        }
        try (HttpClient http = HttpClient.newHttpClient()) {
            return JSON.readTree(http.send(request.build(), HttpResponse.BodyHandlers.ofString())
                    .body());
        }
    }
}
