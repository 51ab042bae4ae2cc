package dev.tarn.e2e.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.tarn.client.ChangeOptions;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.RecordDataset;
import dev.tarn.client.TarnClient;
import dev.tarn.client.Write;
import dev.tarn.log.KafkaClients;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.KafkaLog;
import dev.tarn.log.KafkaLogAdmin;
import dev.tarn.log.Log;
import dev.tarn.log.LogRecord;
import dev.tarn.log.Topic;
import dev.tarn.net.NettyTransport;
import dev.tarn.proto.Call;
import dev.tarn.proto.CompareDisks;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.ExpiryLimit;
import dev.tarn.proto.FetchBase;
import dev.tarn.proto.FetchCoding;
import dev.tarn.proto.FetchStream;
import dev.tarn.proto.Quota;
import dev.tarn.proto.Reply;
import dev.tarn.proto.ServerReport;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.get.View;
import dev.tarn.records.StreamRecords;
import dev.tarn.security.Keyring;
import dev.tarn.store.stream.StreamChunk;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** A secure cluster with the datasets ads.blobs and other, and users that have one right each on ads.*. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("long")
class SecurityIT {
    private static final String ADS = "ads.blobs";
    private static final byte[] KEY = {'k'};
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private static TestCluster cluster;
    private static long adsId;
    private static long otherId;

    @BeforeAll
    static void start() {
        cluster = TestCluster.createSecure(1);
        cluster.tarn("security", "user", "reader", "--read", "ads.*");
        cluster.tarn("security", "user", "writer", "--write", "ads.*");
        cluster.tarn("security", "user", "owner", "--admin", "ads.*");
        cluster.local().up();
        try (TarnClient admin = connect("admin")) {
            adsId = TarnClient.await(admin.admin().createDataset(spec(ADS), null))
                    .getId();
            otherId = TarnClient.await(admin.admin().createDataset(spec("other"), null))
                    .getId();
            await().atMost(PATIENCE)
                    .ignoreExceptionsInstanceOf(TarnException.class)
                    .untilAsserted(() -> admin.raw(ADS).put(KEY, KEY));
            admin.raw("other").put(KEY, KEY);
        }
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void theJavaClientHasItsUsersRights() {
        try (TarnClient reader = connect("reader");
                TarnClient writer = connect("writer");
                TarnClient owner = connect("owner")) {
            await().atMost(PATIENCE).until(() -> reader.raw(ADS).get(KEY).value() != null);
            assertForbidden(reader.raw("other").getAllAsync(List.of(KEY), ReadOptions.DEFAULT));
            assertForbidden(put(reader, ADS));
            assertForbidden(reader.admin().addSchema(ADS, "{}"));

            put(writer, ADS).join();
            assertForbidden(put(writer, "other"));
            assertForbidden(writer.raw(ADS).getAllAsync(List.of(KEY), ReadOptions.DEFAULT));
            assertForbidden(writer.admin().deleteDataset(ADS));
            assertForbidden(writer.admin().setQuota(ADS, Quota.getDefaultInstance()));
            put(writer, ADS).join();

            owner.admin().createDataset(spec("ads.new"), null).join();
            put(owner, "ads.new").join();
            owner.admin().deleteDataset("ads.new").join();
            assertForbidden(owner.admin().createDataset(spec("mine"), null));
            assertForbidden(owner.admin().deleteDataset("other"));
            assertForbidden(owner.admin().setRegionDrained("west", true));
        }
    }

    /** W1905. */
    @Test
    void everyKindOfReadGivesAUserOfOneDatasetItsRows(@TempDir Path dir) throws IOException {
        String name = "ads.placed";
        String rows = Files.writeString(dir.resolve("rows.jsonl"), "{\"a\":1,\"b\":2,\"n\":3,\"v\":[0.5,1.5]}\n")
                .toString();
        cluster.tarn("--user", "owner", "dataset", "create", name, "--key=a,b", "--place-by=a", "--partitions=1");
        cluster.tarn("--user", "writer", "push", name, rows);
        for (String user : List.of("reader", "owner")) {
            try (TarnClient client = connect(user)) {
                RecordDataset records = client.records(name);
                List<Object> key = List.of(1, 2);
                float[] query = {2, 2};
                await().atMost(PATIENCE).until(() -> records.get(key).value() != null);
                assertThat(records.get(key, ReadOptions.DEFAULT.withVersion(1))
                                .value()
                                .get("n"))
                        .isEqualTo(3L);
                assertThat(records.select("n").get(key).value().get("n")).isEqualTo(3L);
                assertThat(records.list(1).values()).map(row -> row.get("n")).containsExactly(3L);
                assertThat(records.score(List.of(key), "v", View.Metric.DOT, query)
                                .values())
                        .containsExactly(4f);
                assertThat(records.top(1, 1, "v", View.Metric.DOT, query).values())
                        .containsExactly(4f);
                assertThat(client.changes(name, ChangeOptions.SNAPSHOT).rows())
                        .map(row -> row.key() + "=" + row.record().get("n"))
                        .containsExactly("[1,2]=3");
                assertThat(client.admin().describe(name).join().getSchemasList())
                        .isNotEmpty();
                assertForbidden(client.changesAsync("other", ChangeOptions.SNAPSHOT));
            }
        }
        cluster.tarn("--user", "reader", "verify", name);
    }

    /** S1907. */
    @Test
    void aWaitingCallGetsNoRowsOnceItsUserHasLostTheRight() throws Exception {
        String name = "awaited";
        cluster.tarn("dataset", "create", name, "--bytes", "--partitions=1");
        List<String> users = List.of("removed", "narrowed", "kept");
        users.forEach(user -> cluster.tarn("security", "user", user, "--read", name));
        try (TarnClient admin = connect("admin");
                HttpClient http = HttpClient.newBuilder().sslContext(tls()).build()) {
            String token = admin.changes(name, ChangeOptions.SNAPSHOT).next();
            List<String> logins = new ArrayList<>();
            List<CompletableFuture<Integer>> waits = new ArrayList<>();
            for (String user : users) {
                String login = bearer(user);
                await().atMost(PATIENCE).until(() -> get(name, login) == 200);
                logins.add(login);
                HttpRequest call = HttpRequest.newBuilder(
                                cluster.gateway("east").resolve("/v1/datasets/" + name + "/changes"))
                        .header("Authorization", login)
                        .POST(BodyPublishers.ofString("{\"from\":\"" + token + "\",\"wait_ms\":30000}"))
                        .build();
                waits.add(http.sendAsync(call, BodyHandlers.discarding()).thenApply(HttpResponse::statusCode));
            }
            cluster.tarn("security", "remove", "removed");
            cluster.tarn("security", "user", "narrowed", "--read", "other");
            await().atMost(PATIENCE).until(() -> get(name, logins.get(0)) == 401 && get(name, logins.get(1)) == 403);

            admin.raw(name).put(KEY, KEY);

            assertThat(waits).map(CompletableFuture::join).containsExactly(401, 403, 200);
        }
    }

    @Test
    void theCommandLineHasItsUsersRights(@TempDir Path dir) throws IOException {
        String rows = Files.writeString(dir.resolve("rows.jsonl"), "{\"id\":1,\"n\":2}\n")
                .toString();
        String export = dir.resolve("out.jsonl").toString();
        cluster.tarn("--user", "owner", "dataset", "create", "ads.rows", "--key", "id", "--partitions", "1");
        assertThat(cluster.run("--user", "reader", "push", "ads.rows", rows).toString())
                .contains("lacks the write");
        cluster.tarn("--user", "writer", "push", "ads.rows", rows);
        assertThat(cluster.run("--user", "writer", "export", "ads.rows", export).toString())
                .contains("lacks the read");
        assertThat(cluster.tarn("--user", "reader", "export", "ads.rows", export)
                        .path("rows")
                        .asInt())
                .isEqualTo(1);
    }

    /** H426. */
    @Test
    void aRestoreWithoutTheAdminRightLeavesTheFeedsAsTheyAre(@TempDir Path dir) throws IOException {
        String rows = Files.writeString(dir.resolve("rows.jsonl"), "{\"id\":1,\"n\":2}\n")
                .toString();
        String backup = dir.resolve("fed.backup").toString();
        cluster.tarn("dataset", "create", "ads.fed", "--key=id", "--partitions=1");
        cluster.tarn("write", "ads.fed", rows, "--feed=rows", "--run=1");
        cluster.tarn("export", "ads.fed", backup);
        try (TarnClient owner = connect("owner")) {
            var feeds = owner.admin().describe("ads.fed").join().getFeedsList();

            assertThat(cluster.run("--user", "writer", "restore", "ads.fed", backup, "--confirm")
                            .stderr())
                    .contains("lacks the admin");

            assertThat(owner.admin().describe("ads.fed").join().getFeedsList())
                    .isNotEmpty()
                    .isEqualTo(feeds);
        }
    }

    /** S1970. */
    @Test
    void aWritersHeldExportStillAnswersToItsDatasetsErasures(@TempDir Path dir) throws IOException {
        String export = dir.resolve("source.avro").toString();
        cluster.tarn("dataset", "create", "ads.source", "--key=member", "--partitions=1");
        cluster.tarn("dataset", "create", "ads.copy", "--key=member", "--partitions=1");
        cluster.tarn(
                "push",
                "ads.source",
                Files.writeString(dir.resolve("rows.jsonl"), "{\"member\":1,\"n\":2}\n")
                        .toString());
        cluster.tarn("export", "ads.source", export);
        cluster.tarn("--user=writer", "push", "ads.copy", export, "--hold");
        cluster.tarn("erase", "ads.source", "1", "--only");

        assertThat(cluster.run("activate", "ads.copy").stderr()).contains("has erased 1 more");
    }

    /** H2080. */
    @Test
    void aWriterWhoCannotReadALedgerMayConfirmThatItsPushGoesWithout(@TempDir Path dir) throws IOException {
        String lines = dir.resolve("hidden.jsonl").toString();
        Path rows = Files.writeString(dir.resolve("rows.jsonl"), "{\"account\":1,\"n\":2}\n{\"account\":2,\"n\":2}\n");
        cluster.tarn("dataset", "create", "hidden", "--key=account", "--partitions=1");
        cluster.tarn("dataset", "create", "ads.blind", "--key=account", "--partitions=1");
        cluster.tarn("push", "hidden", rows.toString());
        cluster.tarn("erase", "hidden", "1", "--only");
        cluster.tarn("export", "hidden", lines);

        assertThat(cluster.tarn("--user=writer", "push", "ads.blind", lines, "--confirm=missing-erasures")
                        .get("version")
                        .asLong())
                .isOne();
    }

    /** H1937 and H1939. */
    @Test
    void aDatasetsOwnAdminRestoresItUnderAQuotaAndAfterItsDeletion(@TempDir Path dir) throws IOException {
        String name = "ads.restored";
        String backup = dir.resolve("all.backup").toString();
        Path rows = Files.write(
                dir.resolve("rows.jsonl"),
                IntStream.range(0, 12_000)
                        .mapToObj(i -> "{\"id\":%d,\"n\":1,\"event\":\"%0200d\"}".formatted(i % 2, i))
                        .toList());
        String schema = """
                {"type": "record", "name": "R", "fields": [{"name": "id", "type": "long"}, {"name": "n", "type": "long", "default": 0}]}""";
        cluster.tarn("--user=owner", "dataset", "create", name, "--key=id", "--partitions=1", "--schema", schema);
        cluster.tarn("--user=owner", "write", name, rows.toString(), "--add=n", "--id=event", "--feed=f", "--run=1");
        cluster.tarn("--user=owner", "export", name, backup);
        cluster.tarn("--user=owner", "dataset", "quota", name, "--write-bytes-per-second=1000");

        cluster.tarn("--user=owner", "restore", backup, "--confirm");

        cluster.tarn("--user=owner", "erase", name, "1", "--only");
        cluster.tarn("--user=owner", "dataset", "delete", name, "--confirm");
        assertThat(cluster.tarn("--user=owner", "restore", backup)
                        .get("version")
                        .asLong())
                .isOne();
        Path served = dir.resolve("served.jsonl");
        cluster.tarn("--user=owner", "export", name, served.toString());
        assertThat(Files.readAllLines(served)).singleElement().asString().startsWith("{\"id\":0,\"n\":6000}");
    }

    @Test
    void aDatasetsOwnAdminErasesKeys(@TempDir Path dir) {
        cluster.tarn("--user", "owner", "dataset", "create", "ads.erased", "--bytes", "--partitions=1");
        cluster.tarn("--user", "owner", "erase", "ads.erased", "a", "--only");
        assertThat(cluster.tarn(
                                "--user",
                                "owner",
                                "erase",
                                "ads.erased",
                                "--save-ledger",
                                dir.resolve("ledger").toString())
                        .get("saved")
                        .asInt())
                .isEqualTo(1);
        assertThat(cluster.run("--user", "writer", "erase", "ads.erased", "b", "--only")
                        .stderr())
                .contains("lacks the erase right");
    }

    @Test
    void aUserCantActAsANode() {
        String server = node(Role.SERVER).address();
        NodeConfig log = node(Role.LOG);
        try (NettyTransport reader = new NettyTransport(as("reader"), 1);
                NettyTransport admin = new NettyTransport(as("admin"), 1);
                NettyTransport plain =
                        new NettyTransport(new ClusterConfig(as("admin").id(), List.of()), 1)) {
            Call.Builder call = Call.newBuilder();
            Call ownFeed = call.setFetchStream(FetchStream.newBuilder()
                            .setFormat(StreamChunk.FORMAT)
                            .setLossesAccepted(0)
                            .setDatasetId(adsId))
                    .build();
            assertThat(call(reader, server, ownFeed).join().hasStreamReply()).isTrue();
            assertThat(failureOf(call(plain, server, ownFeed)).code()).isEqualTo(ErrorCode.UNAVAILABLE);
            assertForbidden(call(
                    reader,
                    server,
                    call.setFetchStream(FetchStream.newBuilder().setDatasetId(otherId))
                            .build()));
            assertForbidden(call(
                    reader,
                    server,
                    call.setFetchBase(FetchBase.newBuilder().setDatasetId(otherId))
                            .build()));
            assertForbidden(call(
                    reader,
                    server,
                    call.setFetchCoding(FetchCoding.newBuilder().setDatasetId(otherId))
                            .build()));
            assertForbidden(call(
                    admin,
                    node(Role.CONTROLLER).address(),
                    call.setReport(ServerReport.getDefaultInstance()).build()));
            assertForbidden(call(
                    admin,
                    log.host() + ":" + log.guardPort(),
                    call.setCompareDisks(CompareDisks.getDefaultInstance()).build()));
        }
    }

    @Test
    void kafkaEnforcesTheSameRights() {
        try (Log writer = new KafkaLog(as("writer"), "east");
                Log admin = new KafkaLog(as("admin"), "east");
                KafkaLogAdmin owner = new KafkaLogAdmin(as("owner"));
                Admin kafka = new KafkaClients(as("admin")).admin()) {
            assertForbidden(writer.append(Topic.stream(otherId), 0, KEY));
            assertForbidden(
                    writer.open(Topic.stream(adsId), 0, 0, LogRecord.NO_EPOCH).next());
            assertForbidden(admin.append(Topic.CONTROL, 0, KEY));
            assertForbidden(owner.trim(Topic.stream(adsId), List.of(1L)));
            assertForbidden(owner.create(Topic.stream(7), 1));
            String topic = new KafkaLayout(cluster.config()).name(Topic.stream(adsId));
            assertThatThrownBy(kafka.deleteTopics(List.of(topic)).all()::get)
                    .hasCauseInstanceOf(TopicAuthorizationException.class);
            assertThatThrownBy(kafka.describeMetadataQuorum().quorumInfo()::get)
                    .hasCauseInstanceOf(ClusterAuthorizationException.class);
        }
    }

    @Test
    void onlyAServersHeartbeatExpiresValues() {
        byte[] forged = StreamRecords.HEARTBEAT.toBuilder()
                .setExpiry(ExpiryLimit.newBuilder().setUntilMs(Long.MAX_VALUE))
                .build()
                .toByteArray();
        try (TarnClient owner = connect("owner");
                Log writer = new KafkaLog(as("writer"), "east");
                Log server = new KafkaLog(asNode(Role.SERVER), "east")) {
            DatasetSpec spec = spec("ads.brief").toBuilder().setTtlMs(60_000).build();
            Topic stream = Topic.stream(owner.admin().createDataset(spec, null).join());
            put(owner, "ads.brief").join();
            assertThat(failureOf(writer.append(stream, 0, forged)))
                    .hasStackTraceContaining("Only a server may say up to what time values expire");
            assertThat(server.append(stream, 0, forged)).succeedsWithin(PATIENCE);
        }
    }

    @Test
    void aGatewayCantActAsAnotherNode() {
        try (Log log = new KafkaLog(asNode(Role.GATEWAY), "east");
                KafkaLogAdmin topics = new KafkaLogAdmin(asNode(Role.GATEWAY));
                NettyTransport calls = new NettyTransport(asNode(Role.GATEWAY), 1)) {
            assertForbidden(log.open(Topic.CONTROL, 0, 0, LogRecord.NO_EPOCH).next());
            assertForbidden(topics.trim(Topic.stream(adsId), List.of(1L)));
            assertForbidden(call(
                    calls,
                    node(Role.CONTROLLER).address(),
                    Call.newBuilder()
                            .setReport(ServerReport.getDefaultInstance())
                            .build()));
        }
    }

    @Test
    void httpNeedsAPasswordAndTheRight() throws Exception {
        String write = "{\"writes\":[{\"key\":\"h\",\"value\":\"dg==\"}]}";
        String basic = Base64.getEncoder().encodeToString(("reader:" + password("reader")).getBytes(UTF_8));
        assertThat(get(ADS, "")).isEqualTo(401);
        assertThat(get(ADS, "Bearer wrong")).isEqualTo(401);
        assertThat(get(ADS, "Basic " + basic)).isEqualTo(200);
        assertThat(get(ADS, bearer("writer"))).isEqualTo(403);
        assertThat(get("other", bearer("reader"))).isEqualTo(403);
        assertThat(post(ADS + "/write", write, bearer("writer"))).isEqualTo(200);
        assertThat(post(ADS + "/write", write, bearer("reader"))).isEqualTo(403);
        assertThat(post("other/write", write, bearer("owner"))).isEqualTo(403);
    }

    @Test
    void endingAGroupsTrialOverHttpNeedsTheWriteRightOnEveryMember(@TempDir Path dir) throws Exception {
        String rows = Files.writeString(dir.resolve("rows.jsonl"), "{\"id\":1,\"n\":2}\n")
                .toString();
        for (String member : List.of("ads.tower", "tower")) {
            cluster.tarn("dataset", "create", member, "--key", "id", "--partitions", "1");
        }
        cluster.tarn("group", "create", "towers", "ads.tower", "tower");
        cluster.tarn("push", "ads.tower", rows, "--hold");
        cluster.tarn("activate", "towers", "--canary", "east");

        assertThat(post("ads.tower/abort", "{\"if_version\":1}", bearer("writer")))
                .isEqualTo(403);
        assertThat(post("ads.tower/abort", "{\"if_version\":1}", bearer("admin")))
                .isEqualTo(200);
    }

    @Test
    void redisNeedsAPasswordAndTheRight() throws IOException {
        assertThat(redis(
                        "PING", "GET ads.blobs:k", "SET ads.blobs:r v", "HELLO 3", "AUTH writer " + password("reader")))
                .containsExactly("-NOAUTH", "-NOAUTH", "-NOAUTH", "-NOAUTH", "-NOAUTH", "+OK");
        assertThat(redis("AUTH writer " + password("writer"), "SET ads.blobs:r v", "SET other:r v", "GET ads.blobs:r"))
                .containsExactly("+OK", "+OK", "-NOPERM", "-NOPERM", "+OK");
        assertThat(redis(
                        "AUTH " + password("reader"),
                        "GET ads.blobs:none",
                        "MGET ads.blobs:k other:k",
                        "DEL ads.blobs:k"))
                .containsExactly("+OK", "$-1", "-NOPERM", "-NOPERM", "+OK");
    }

    @Test
    void onlyAUserMaySendALargeRedisCommand() throws IOException {
        String large = "*3\r\n$3\r\nSET\r\n$11\r\nads.blobs:l\r\n$500000\r\n" + "v".repeat(500_000);
        assertThat(redis(large)).containsExactly("-NOAUTH");
        assertThat(redis("AUTH " + password("writer"), large)).containsExactly("+OK", "+OK", "+OK");
    }

    @Test
    void metricsNeedACertificateAndProbesDont() throws Exception {
        NodeConfig node = node(Role.SERVER);
        URI base = URI.create("https://" + node.host() + ":" + node.metricsPort());
        SSLContext anonymous = SSLContext.getInstance("TLS");
        anonymous.init(null, trustInTheCluster(), null);
        assertThat(status(tls(), HttpRequest.newBuilder(base.resolve("/metrics"))))
                .isEqualTo(200);
        assertThat(status(anonymous, HttpRequest.newBuilder(base.resolve("/metrics"))))
                .isEqualTo(403);
        assertThat(status(anonymous, HttpRequest.newBuilder(base.resolve("/live"))))
                .isEqualTo(200);
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void everythingRotatesWithoutAFailedRead() throws Exception {
        String oldPassword = bearer("reader");
        AtomicBoolean stop = new AtomicBoolean();
        AtomicInteger reads = new AtomicInteger();
        try (TarnClient reader = connect("reader");
                TarnClient writer = connect("writer")) {
            put(writer, ADS).join();
            CompletableFuture<Void> reading = CompletableFuture.runAsync(() -> {
                while (!stop.get()) {
                    reader.raw(ADS).get(KEY);
                    reads.incrementAndGet();
                }
            });
            cluster.tarn("security", "new-ca");
            assertThat(cluster.run("security", "retire").toString()).contains("would stop working");
            letAllReload();
            cluster.tarn("security", "renew");
            letAllReload();
            assertThat(List.of(get(ADS, oldPassword), get(ADS, bearer("reader"))))
                    .containsOnly(200);
            cluster.tarn("security", "retire");
            letAllReload();
            assertThat(List.of(get(ADS, oldPassword), get(ADS, bearer("reader"))))
                    .containsExactly(401, 200);

            byte[] later = "later".getBytes(UTF_8);
            writer.raw(ADS).put(later, later);
            await().atMost(PATIENCE).until(() -> reader.raw(ADS).get(later).value() != null);
            stop.set(true);
            reading.join();
            assertThat(reads).hasPositiveValue();

            cluster.tarn("security", "remove", "reader");
            cluster.tarn("security", "remove", "writer");
            letAllReload();
            assertThat(failureOf(reader.raw(ADS).getAllAsync(List.of(KEY), ReadOptions.DEFAULT))
                            .code())
                    .isEqualTo(ErrorCode.UNAUTHENTICATED);
            assertThat(put(writer, ADS)).failsWithin(PATIENCE);
            try (Log again = new KafkaLog(as("writer"), "east")) {
                assertForbidden(again.append(Topic.stream(adsId), 0, KEY));
            }
        } finally {
            stop.set(true);
        }
    }

    @Test
    @Order(Integer.MAX_VALUE - 1)
    void noLogHoldsASecret() throws IOException {
        for (var node : cluster.local().nodes()) {
            assertThat(Files.readString(node.logFile()))
                    .doesNotContain("PRIVATE KEY", password("reader"), password("writer"));
        }
    }

    /** Each process reads its files every second. */
    private static void letAllReload() throws InterruptedException {
        Thread.sleep(Duration.ofSeconds(4));
    }

    private static ClusterConfig as(String user) {
        return cluster.config().asUser(user);
    }

    private static ClusterConfig asNode(Role role) {
        return cluster.config().asNode(node(role).name());
    }

    private static TarnClient connect(String user) {
        return TarnClient.connect(as(user), "east");
    }

    private static NodeConfig node(Role role) {
        return cluster.config().nodes(role).getFirst();
    }

    private static DatasetSpec spec(String name) {
        return DatasetSpec.newBuilder().setName(name).setPartitions(1).build();
    }

    private static CompletableFuture<Void> put(TarnClient client, String dataset) {
        return client.raw(dataset).writeAsync(List.of(Write.put(KEY, KEY))).thenAccept(result -> result.requireSaved());
    }

    private static CompletableFuture<Reply> call(NettyTransport caller, String address, Call call) {
        return caller.call(address, call, PATIENCE.toMillis());
    }

    private static TarnException failureOf(CompletableFuture<?> request) {
        Throwable thrown = catchThrowable(request::join);
        assertThat(thrown).as("the refusal").isNotNull();
        return TarnException.from(thrown);
    }

    private static void assertForbidden(CompletableFuture<?> request) {
        TarnException failure = failureOf(request);
        assertThat(failure.code()).as(failure.getMessage()).isEqualTo(ErrorCode.FORBIDDEN);
    }

    private static String password(String user) throws IOException {
        return Files.readString(cluster.file().resolveSibling("security/users/" + user + ".password"));
    }

    private static String bearer(String user) throws IOException {
        return "Bearer " + password(user);
    }

    private static SSLContext tls() {
        return Keyring.of(as("owner").security()).keys().context();
    }

    private static TrustManager[] trustInTheCluster() throws Exception {
        KeyStore trusted = KeyStore.getInstance("JKS");
        trusted.load(null, null);
        trusted.setCertificateEntry(
                "ca", Keyring.of(as("owner").security()).keys().authorities().getFirst());
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(trusted);
        return trust.getTrustManagers();
    }

    private static int get(String dataset, String authorization) throws Exception {
        return post(dataset + "/get", "{\"keys\":[\"k\"]}", authorization);
    }

    private static int post(String path, String body, String authorization) throws Exception {
        return status(
                tls(),
                HttpRequest.newBuilder(cluster.gateway("east").resolve("/v1/datasets/" + path))
                        .header("Authorization", authorization)
                        .POST(BodyPublishers.ofString(body)));
    }

    private static int status(SSLContext tls, HttpRequest.Builder request) throws Exception {
        try (HttpClient http = HttpClient.newBuilder().sslContext(tls).build()) {
            return http.send(request.timeout(PATIENCE).build(), BodyHandlers.discarding())
                    .statusCode();
        }
    }

    /** The first word of each reply, up to that of a closing QUIT. */
    private static List<String> redis(String... commands) throws IOException {
        NodeConfig gateway = node(Role.GATEWAY);
        try (Socket socket = tls().getSocketFactory().createSocket(gateway.host(), gateway.redisPort())) {
            socket.setSoTimeout((int) PATIENCE.toMillis());
            socket.getOutputStream().write((String.join("\r\n", commands) + "\r\nQUIT\r\n").getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8)
                    .lines()
                    .map(line -> line.split(" ", 2)[0])
                    .toList();
        }
    }
}
