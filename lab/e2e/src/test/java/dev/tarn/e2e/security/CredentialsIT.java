package dev.tarn.e2e.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tarn.client.ReadOptions;
import dev.tarn.client.TarnClient;
import dev.tarn.client.Write;
import dev.tarn.client.WriteResult;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterFile;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.records.Json;
import dev.tarn.security.Keyring;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whom a secure cluster lets in, for how long, and what a user without rights gets to see. */
@Tag("long")
class CredentialsIT {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final byte[] KEY = {'k'};

    private static TestCluster cluster;

    @BeforeAll
    static void start() {
        cluster = TestCluster.createSecure(1);
        cluster.tarn("security", "user", "outsider", "--read", "public");
        cluster.tarn("security", "user", "loader", "--write", "salaries");
        cluster.tarn("security", "user", "brief", "--read", "blobs", "--write", "blobs");
        cluster.local().up();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aSecondClusterInTheSameFolderGetsItsOwnAuthorityAndUsers() throws IOException {
        String id = cluster.config().id();
        String copy = Files.readString(cluster.file()).replace(id, "staging");
        Path staging = Files.writeString(cluster.file().resolveSibling("staging.toml"), copy);
        assertThat(cluster.run("--cluster", staging.toString(), "security", "user", "tester", "--admin", "*")
                        .toString())
                .contains("are of the cluster " + id + ", not staging");
        assertThatThrownBy(() -> TarnClient.connect(staging, "east")).hasMessageContaining("not staging");

        Files.writeString(staging, copy.replace("security = \"security\"\n", ""));
        cluster.tarn("--cluster", staging.toString(), "security", "init");
        cluster.tarn("--cluster", staging.toString(), "security", "user", "tester", "--admin", "*");

        Path folder = Path.of(ClusterFile.read(staging).security().dir());
        assertThat(folder).hasFileName("security-staging");
        assertThat(cluster.tarn("security", "users").toString()).doesNotContain("tester");
        assertThat(fetch(statusPage(), Files.readString(folder.resolve("users/tester.password"))))
                .contains("UNAUTHENTICATED");
    }

    @Test
    void anExpiredCertificateEndsItsOpenConnections() throws InterruptedException {
        cluster.tarn("dataset", "create", "blobs", "--bytes", "--partitions", "1");
        try (TarnClient admin = connect("admin")) {
            admin.raw("blobs").put(KEY, KEY);
            cluster.tarn("security", "renew", "brief", "--valid-for", "25s");
            // Each node reads access.json every second.
            Thread.sleep(Duration.ofSeconds(2));
            Instant end =
                    keyring("brief").keys().own().certificate().getNotAfter().toInstant();
            List<byte[]> lateKeys = new ArrayList<>();
            try (TarnClient brief = connect("brief")) {
                brief.raw("blobs").put(KEY, KEY);
                brief.raw("blobs").get(KEY);
                Thread.sleep(Duration.between(Instant.now(), end.plusSeconds(3)));

                List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
                for (int i = 0; i < 20; i++) {
                    lateKeys.add(("late" + i).getBytes(UTF_8));
                    writes.add(brief.raw("blobs").writeAsync(List.of(Write.put(lateKeys.getLast(), KEY))));
                    Thread.sleep(Duration.ofMillis(200));
                }
                assertThatThrownBy(() ->
                                brief.raw("blobs").get(KEY, ReadOptions.DEFAULT.withTimeout(Duration.ofSeconds(2))))
                        .isInstanceOf(TarnException.class);
                assertThat(writes).noneMatch(write -> write.join().saved());
            }
            assertThat(admin.raw("blobs").getAll(lateKeys).values()).containsOnlyNulls();
        }
        assertThat(cluster.run("--user", "brief", "get", "blobs", "k").toString())
                .contains("The certificate of brief expired at", "tarn security renew brief");
    }

    @Test
    void aFailedPushShowsItsCellAndPathOnlyToThoseWithARight(@TempDir Path dir) throws IOException {
        Path rows = Files.writeString(dir.resolve("payroll.csv"), "id,pay\nsecret-name,1\nsecret-name,2\n");
        Path badCell = Files.writeString(dir.resolve("payroll-2.csv"), "id,pay\nx,secret-name\n");
        String schema = """
                {"type": "record", "name": "r", "fields": [{"name": "id", "type": "string"}, {"name": "pay", "type": "long"}]}""";
        cluster.tarn("dataset", "create", "salaries", "--key", "id", "--partitions", "1", "--schema", schema);
        try (TarnClient following = connect("outsider")) {
            for (Path file : List.of(rows, badCell)) {
                assertThat(cluster.run("--user", "loader", "push", "salaries", file.toString())
                                .toString())
                        .contains("secret-name");
            }
            await().atMost(PATIENCE).until(() -> sawBothAborts(following));
            assertThat(new String(following.admin().state().toByteArray(), UTF_8))
                    .doesNotContain("secret-name", "payroll", "more than once");
        }
        try (TarnClient fromSnapshot = connect("outsider")) {
            await().atMost(PATIENCE).until(() -> sawBothAborts(fromSnapshot));
            Dataset salaries = TarnClient.await(fromSnapshot.admin().describe("salaries"));
            assertThatThrownBy(() -> fromSnapshot.admin().scan(salaries, 0).run("east", 0, null))
                    .hasMessageContaining("lacks the read right");
            assertThat(new String(fromSnapshot.admin().state().toByteArray(), UTF_8))
                    .doesNotContain("secret-name", "payroll", "more than once");
        }
        assertThat(cluster.tarn("--user", "loader", "status").toString())
                .contains("more than once")
                .doesNotContain("secret-name");
        await().atMost(PATIENCE)
                .until(() -> fetch(statusPage(), password("loader")).contains("more than once"));

        List<String> seen = new ArrayList<>(List.of(
                cluster.tarn("--user", "outsider", "status").toString(),
                cluster.tarn("--user", "outsider", "versions", "salaries").toString(),
                fetch(statusPage(), password("outsider"))));
        assertThat(seen).allMatch(text -> text.contains("aborted") && text.contains("hidden"));
        for (NodeConfig node : cluster.config().nodes()) {
            seen.add(fetch(URI.create("https://" + node.host() + ":" + node.metricsPort() + "/metrics"), ""));
        }
        assertThat(String.join("\n", seen))
                .contains("tarn_ready")
                .doesNotContain("secret-name", "payroll", "more than once");
    }

    @Test
    void definingDeletingCuttingAndReadingSeveralEachNeedTheirRight() throws IOException {
        String bytes = "{\"bytes\": true, \"partitions\": 1}";
        String confirm = "{\"confirm\": true}";
        String gets = "{\"gets\": [{\"dataset\": \"public\", \"keys\": []}, {\"dataset\": \"%s\", \"keys\": []}]}";
        assertThat(call("outsider", "PUT", "datasets/public", bytes)).contains("lacks the admin right");
        assertThat(call("admin", "PUT", "datasets/public", bytes)).isEqualTo("{\"dataset\":\"public\"}");
        assertThat(call("outsider", "POST", "datasets/public/cut", "")).contains("lacks the write right");
        assertThat(call("outsider", "POST", "get", gets.formatted("salaries"))).contains("lacks the read right");
        assertThat(call("outsider", "POST", "get", gets.formatted("public"))).startsWith("{\"results\"");
        assertThat(call("outsider", "DELETE", "datasets/public", confirm)).contains("lacks the admin right");
        assertThat(call("outsider", "GET", "datasets/salaries", "")).contains("lacks the read right");
        HttpRequest.Builder delete = HttpRequest.newBuilder(
                        cluster.gateway("east").resolve("/v1/datasets/public"))
                .header(
                        "If-Match",
                        Json.parse(call("admin", "GET", "datasets/public", ""))
                                .get("revision")
                                .toString())
                .method("DELETE", BodyPublishers.ofString(confirm));
        assertThat(send(delete, password("admin"))).isEqualTo("{\"deleted\":\"public\"}");
    }

    @Test
    void aGatewaysCertificateTakesOnItsAliases() throws IOException {
        NodeConfig gateway = cluster.config().nodes(Role.GATEWAY).getFirst();
        String name = "name = \"" + gateway.name() + "\"";
        Files.writeString(
                cluster.file(),
                Files.readString(cluster.file()).replace(name, name + "\naliases = [\"gateway.example\"]"));
        cluster.tarn("security", "init");

        Keyring keyring = Keyring.of(cluster.config().asNode(gateway.name()).security());
        await().until(() -> keyring.keys().own().certificate().toString().contains("DNSName: gateway.example"));
    }

    private static boolean sawBothAborts(TarnClient client) {
        return client.admin().state().getDatasetsMap().values().stream()
                        .flatMap(dataset -> dataset.getPushesList().stream())
                        .filter(push -> push.getStage() == Push.Stage.ABORTED)
                        .count()
                == 2;
    }

    private static TarnClient connect(String user) {
        return TarnClient.connect(cluster.config().asUser(user), "east");
    }

    private static Keyring keyring(String user) {
        return Keyring.of(cluster.config().asUser(user).security());
    }

    private static String password(String user) throws IOException {
        return Files.readString(cluster.file().resolveSibling("security/users/" + user + ".password"));
    }

    private static URI statusPage() {
        return cluster.gateway("east").resolve("/v1/status");
    }

    private static String call(String user, String method, String path, String body) throws IOException {
        URI uri = cluster.gateway("east").resolve("/v1/" + path);
        return send(HttpRequest.newBuilder(uri).method(method, BodyPublishers.ofString(body)), password(user));
    }

    private static String fetch(URI uri, String password) {
        return send(HttpRequest.newBuilder(uri), password);
    }

    private static String send(HttpRequest.Builder request, String password) {
        try (HttpClient http = HttpClient.newBuilder()
                .sslContext(keyring("outsider").keys().context())
                .build()) {
            request.header("Authorization", "Bearer " + password);
            return http.sendAsync(request.build(), BodyHandlers.ofString())
                    .join()
                    .body();
        }
    }
}
