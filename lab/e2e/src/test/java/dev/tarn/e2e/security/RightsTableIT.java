package dev.tarn.e2e.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import com.google.protobuf.TextFormat;
import dev.tarn.proto.Call;
import dev.tarn.proto.Command;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.security.CallRules;
import dev.tarn.security.Caller;
import dev.tarn.security.Keyring;
import dev.tarn.security.Keys;
import dev.tarn.security.Rights;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Tries every call in the resource rights.txt in every role, and fails if Tarn has a call that the table lacks. */
@Tag("long")
class RightsTableIT {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final List<String> USERS = List.of("admin", "owner", "writer", "reader", "eraser", "stranger");
    private static final Map<String, List<String>> ADMITTED = Map.of(
            "anyone", List.of("node", "admin", "owner", "writer", "reader", "eraser", "stranger", "nobody"),
            "user", List.of("node", "admin", "owner", "writer", "reader", "eraser", "stranger"),
            "either", List.of("node", "admin", "owner", "writer", "reader"),
            "read", List.of("node", "admin", "owner", "reader"),
            "write", List.of("node", "admin", "owner", "writer"),
            "erase", List.of("node", "admin", "owner", "eraser"),
            "admin", List.of("node", "admin", "owner"),
            "cluster", List.of("node", "admin"),
            "node", List.of("node"));

    private static TestCluster cluster;
    private static NodeConfig gateway;
    private static Keys keys;
    private static HttpClient http;

    private record Row(String needs, String call) {}

    private interface Port {
        boolean admits(String role, String call) throws Exception;
    }

    @BeforeAll
    static void start() {
        TestCluster plain = TestCluster.createOneRegion(1);
        plain.tarn("security", "init");
        cluster = plain.reopen();
        cluster.tarn("security", "user", "reader", "--read", "ads.*");
        cluster.tarn("security", "user", "writer", "--write", "ads.*");
        cluster.tarn("security", "user", "eraser", "--erase", "ads.*");
        cluster.tarn("security", "user", "owner", "--admin", "ads.*");
        cluster.tarn("security", "user", "stranger", "--admin", "elsewhere");
        cluster.local().up();
        for (String name : List.of("ads.a", "ads.b", "ads.c", "ads.d", "other")) {
            cluster.tarn("dataset", "create", name, "--bytes", "--partitions=1");
        }
        cluster.tarn("group", "create", "ads.group", "ads.b", "ads.c");
        cluster.tarn("group", "create", "ads.mixed", "ads.d", "other");
        gateway = cluster.config().nodes(Role.GATEWAY).getFirst();
        keys = Keyring.of(cluster.config().asNode(gateway.name()).security()).keys();
        http = HttpClient.newBuilder().sslContext(keys.context()).build();
    }

    @AfterAll
    static void stop() {
        cluster.close();
        http.close();
    }

    /** Every node's port applies these rules before it looks at a call, as {@link SecurityIT} shows. */
    @Test
    void theProtocol() throws Exception {
        List<Call> calls = new ArrayList<>();
        for (Row row : rows("call")) {
            calls.add(TextFormat.parse(row.call(), Call.class));
        }
        assertThat(calls)
                .map(Call::getKindCase)
                .containsAll(EnumSet.complementOf(EnumSet.of(Call.KindCase.KIND_NOT_SET)));
        assertThat(calls).map(call -> call.getCommand().getActionCase()).contains(Command.ActionCase.values());

        CallRules rules = new CallRules(Map.of(1L, "ads.a", 2L, "other")::get);
        check("call", "node", (role, call) -> {
            Caller caller = role.equals("node")
                    ? new Caller(role, true, Rights.ALL)
                    : keys.access().withPassword(password(role)).orElseThrow();
            try {
                rules.check(caller, TextFormat.parse(call, Call.class));
                return true;
            } catch (TarnException e) {
                assertThat(e.code()).as(call).isEqualTo(ErrorCode.FORBIDDEN);
                return false;
            }
        });
    }

    @Test
    void http() throws Exception {
        List<String> listed = rows("http").stream().map(Row::call).toList();
        new ObjectMapper()
                .readTree(send("nobody", "GET /v1/openapi.json").body())
                .required("paths")
                .forEachEntry((path, methods) -> methods.forEachEntry((method, _) -> {
                    String route = method.toUpperCase(Locale.ROOT) + " " + path.replaceAll("\\{\\w+}", "[^/ ]+");
                    if (!method.equals("parameters")) {
                        assertThat(listed).as(route).anyMatch(call -> call.matches(route + "( .*)?"));
                    }
                }));

        check(
                "http",
                "nobody",
                (role, call) -> !List.of(401, 403).contains(send(role, call).statusCode()));
    }

    @Test
    void redis() throws Exception {
        List<String> commands = Pattern.compile("\\*10\r\n\\$\\d+\r\n(\\S+)")
                .matcher(redis("admin", "COMMAND"))
                .results()
                .map(entry -> entry.group(1).toUpperCase(Locale.ROOT))
                .toList();
        assertThat(commands).contains("GET");
        assertThat(rows("redis")).map(row -> row.call().split(" ", 2)[0]).containsAll(commands);

        check("redis", "nobody", (role, call) -> !redis(role, call).matches("(?s).*-NO(AUTH|PERM).*"));
    }

    private static void check(String kind, String furtherRole, Port port) throws Exception {
        List<String> roles = new ArrayList<>(USERS);
        roles.add(furtherRole);
        SoftAssertions all = new SoftAssertions();
        for (Row row : rows(kind)) {
            for (String role : roles) {
                all.assertThat(port.admits(role, row.call()))
                        .as("whether %s may send %s", role, row.call())
                        .isEqualTo(ADMITTED.get(row.needs()).contains(role));
            }
        }
        all.assertAll();
    }

    private static List<Row> rows(String kind) throws IOException {
        return Resources.readLines(Resources.getResource("rights.txt"), UTF_8).stream()
                .map(Splitter.onPattern(" +").limit(3)::splitToList)
                .filter(words -> words.getFirst().equals(kind))
                .map(words -> new Row(words.get(1), words.get(2)))
                .toList();
    }

    private static HttpResponse<String> send(String role, String call) throws Exception {
        String[] words = (call + " ").split(" ", 3);
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        cluster.gateway(gateway.region()).resolve(words[1]))
                .timeout(PATIENCE)
                .method(words[0], BodyPublishers.ofString(words[2].strip()));
        if (USERS.contains(role)) {
            request.header("Authorization", "Bearer " + password(role));
        }
        return http.send(request.build(), BodyHandlers.ofString());
    }

    private static String redis(String role, String commands) throws IOException {
        String login = USERS.contains(role) ? "AUTH " + password(role) + ";" : "";
        try (Socket socket = keys.context().getSocketFactory().createSocket(gateway.host(), gateway.redisPort())) {
            socket.setSoTimeout((int) PATIENCE.toMillis());
            socket.getOutputStream()
                    .write((login + commands + ";QUIT;").replace(";", "\r\n").getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    private static String password(String user) throws IOException {
        return Files.readString(cluster.file().resolveSibling("security/users/" + user + ".password"));
    }
}
