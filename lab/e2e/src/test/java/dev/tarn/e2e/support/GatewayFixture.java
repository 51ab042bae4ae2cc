package dev.tarn.e2e.support;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import dev.tarn.local.Installation;
import dev.tarn.protocol.config.Role;
import dev.tarn.records.Json;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.CommandRunner;
import dev.tarn.testing.TestCluster;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The shared cluster, as users of its gateways see it. In JSON, single quotes stand for double ones. */
public final class GatewayFixture implements AutoCloseable {
    public static final Path REPOSITORY = Installation.home().getParent();
    public static final Path EXAMPLES = REPOSITORY.resolve("examples");

    private static final HttpClient HTTP = HttpClient.newHttpClient();

    public final TestCluster cluster;

    private final List<String> created = new ArrayList<>();

    public record Answer(int status, JsonNode body) {
        public JsonNode ok() {
            assertThat(status).as(body.toString()).isEqualTo(200);
            return body;
        }

        public void assertRefused(int expectedStatus, String message) {
            assertThat(status).as(body.toString()).isEqualTo(expectedStatus);
            assertThat(body.at("/error/message").asText()).contains(message);
        }
    }

    public GatewayFixture() {
        this(TestCluster.shared());
    }

    public GatewayFixture(TestCluster cluster) {
        this.cluster = cluster;
    }

    public static JsonNode json(String text) {
        return Json.parse(text.replace('\'', '"'));
    }

    /** A dataset with the examples' schema. */
    public void createMembers(String name, String... options) {
        String schema = EXAMPLES.resolve("members.avsc").toString();
        String[] create = {"dataset", "create", name, "--key", "member_id", "--partitions", "2", "--schema", schema};
        cluster.tarn(ObjectArrays.concat(create, options, String.class));
        created.add(name);
    }

    public void createBytes(String name) {
        cluster.tarn("dataset", "create", name, "--bytes", "--partitions", "2");
        created.add(name);
    }

    public void delete(String name) {
        cluster.tarn("dataset", "delete", name, "--confirm");
        created.remove(name);
    }

    @Override
    public void close() {
        List.copyOf(created).forEach(this::delete);
    }

    public int redisPort(String region) {
        return cluster.config().nodes(Role.GATEWAY, region).getFirst().redisPort();
    }

    public Answer post(String region, String path, String body) {
        return send("POST", region, path, body);
    }

    /** The path is absolute, or else under /v1/datasets. Headers are names and values in turn. */
    public Answer send(String method, String region, String path, String body, String... headers) {
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        cluster.gateway(region).resolve(path.startsWith("/") ? path : "/v1/datasets/" + path))
                .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
        if (headers.length > 0) {
            request.headers(headers);
        }
        HttpResponse<byte[]> response = HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray())
                .join();
        return new Answer(response.statusCode(), Json.parse(response.body()));
    }

    /** Writes in the east, and returns the session. */
    public String write(String dataset, String... writes) {
        return post("east", dataset + "/write", "{'writes':[" + String.join(",", writes) + "]}")
                .ok()
                .get("session")
                .asText();
    }

    /** Reads in the west. */
    public JsonNode values(String dataset, String session, String keys) {
        return post("west", dataset + "/get", "{'keys':" + keys + ",'session':'" + session + "'}")
                .ok()
                .get("values");
    }

    /** Skips the test unless the command works here. */
    public static void assumeInstalled(String... command) {
        boolean works;
        try {
            works = CommandRunner.run(new ProcessBuilder(command), "").exitCode() == 0;
        } catch (UncheckedIOException notFound) {
            works = false;
        }
        assumeTrue(works, "Skipped, since this fails here: " + String.join(" ", command));
    }

    /** The command must succeed. Returns its output. */
    public static String run(ProcessBuilder command) {
        CommandResult result = CommandRunner.run(command, "");
        assertThat(result.exitCode()).as(result.toString()).isZero();
        return result.stdout();
    }

    public static String run(String... command) {
        return run(new ProcessBuilder(command));
    }
}
