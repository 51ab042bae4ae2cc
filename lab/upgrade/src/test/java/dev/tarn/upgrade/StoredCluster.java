package dev.tarn.upgrade;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ObjectArrays;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.local.LocalCluster;
import dev.tarn.local.LocalNode;
import dev.tarn.local.NodeOptions;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.CommandRunner;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A cluster of real processes whose files can move to another machine.
 *
 * <p>Kafka's quorum stores its voters' addresses, so those can't change. They name {@link #HOST}, which each run resolves
 * to a loopback address of its own. So runs side by side share no port.
 */
final class StoredCluster implements AutoCloseable {
    static final String HOST = "fixture.test";

    private static final ObjectMapper JSON = new ObjectMapper();

    final Path dir;

    private final LocalCluster local;
    private final String address;
    private final String hostsFlag;
    private final Map<String, String> environment = new HashMap<>();
    private final HttpClient http = HttpClient.newHttpClient();

    /** @param dir has a cluster file whose nodes listen on 127.0.0.1 */
    StoredCluster(Path dir) throws IOException {
        this.dir = dir;
        address = ThreadLocalRandom.current()
                .ints(3, 1, 255)
                .mapToObj(String::valueOf)
                .collect(joining(".", "127.", ""));
        Path file = dir.resolve(LocalCluster.FILE_NAME);
        Files.writeString(file, Files.readString(file).replace("127.0.0.1", address));
        Path hosts = Files.writeString(
                dir.resolve("hosts"),
                address + " " + HOST + "\n127.0.0.1 localhost "
                        + InetAddress.getLocalHost().getHostName() + "\n");
        hostsFlag = "-Djdk.net.hosts.file=" + hosts;
        local = LocalCluster.open(dir);
        local.tieToThisProcess();
        local.nodes().forEach(node -> node.setOptions(new NodeOptions(List.of(hostsFlag), List.of())));
        environment.putAll(Map.of(
                "TARN_JAVA_OPTS",
                hostsFlag,
                "TARN_CROWDED",
                "1",
                "TARN_CLUSTER",
                file.toString(),
                LocalCluster.OWNER_VARIABLE,
                String.valueOf(ProcessHandle.current().pid())));
    }

    static Path archive(int format) {
        return Path.of("src/test/resources/format-" + format + ".tar.xz");
    }

    static Path newFolder() throws IOException {
        return Files.createTempDirectory(
                Files.createDirectories(Path.of("target/clusters").toAbsolutePath()), "stored");
    }

    /** With nothing started yet. */
    static StoredCluster of(int format) throws IOException {
        Path dir = newFolder();
        Archives.unpack(archive(format), dir);
        return new StoredCluster(dir);
    }

    /** For the programs that start from now on. */
    void setClock(Instant now) {
        // A killed process leaves faketime's semaphore behind, which fails the next one with its id.
        CommandResult library = CommandRunner.run(
                new ProcessBuilder(
                        "sh", "-c", "rm -f /dev/shm/*faketime_s[eh]m_$$; exec faketime -m -f +0 printenv LD_PRELOAD"),
                "");
        assumeTrue(library.exitCode() == 0, "It needs faketime");
        environment.putAll(Map.of(
                "LD_PRELOAD", library.stdout().strip(),
                "FAKETIME", "%+d".formatted(Duration.between(Instant.now(), now).toSeconds()),
                "FAKETIME_DONT_FAKE_MONOTONIC", "1",
                "FAKETIME_FORCE_MONOTONIC_FIX", "0",
                "NO_FAKE_STAT", "1"));
    }

    /** Gives a release's command what it needs to reach this cluster. */
    ProcessBuilder prepare(ProcessBuilder command) {
        command.environment().putAll(environment);
        if (command.command().getFirst().endsWith("/java")) {
            command.command().add(1, hostsFlag);
        }
        return command.directory(dir.toFile());
    }

    /** The command must succeed. */
    CommandResult run(ProcessBuilder command) {
        CommandResult result = CommandRunner.run(prepare(command), "");
        assertThat(result.exitCode()).as("%s", result).isZero();
        return result;
    }

    /** The command must fail. Returns its message. */
    String refusal(ProcessBuilder command) {
        CommandResult result = CommandRunner.run(prepare(command), "");
        assertThat(result.exitCode()).as("%s", result).isNotZero();
        return result.stderr();
    }

    String cut(String dataset) {
        return run(Release.THIS.tarn("cut", dataset)).stdout().strip();
    }

    JsonNode tarn(Release release, String... args) {
        return run(release.tarn(ObjectArrays.concat("--json", args))).json();
    }

    JsonNode tarn(String... args) {
        return tarn(Release.THIS, args);
    }

    void up(Release release) {
        tarn(release, "local", "up", "--dir", dir.toString());
    }

    /** As {@link #up} on this build, whose probes would go to an address that the certificates don't name. */
    void upWithCertificates(String... datasets) {
        List<String> env = new ArrayList<>(List.of("env"));
        environment.forEach((name, value) -> env.add(name + "=" + value));
        local.nodes().forEach(node -> node.setOptions(new NodeOptions(List.of(), env)));
        local.start(local.nodes(), Duration.ZERO);
        for (String dataset : datasets) {
            await("every replica of " + dataset).atMost(Duration.ofMinutes(5)).until(() -> isVerified(dataset));
        }
    }

    /** A replica may not answer yet, but none may differ. */
    private boolean isVerified(String dataset) {
        CommandResult result = CommandRunner.run(prepare(Release.THIS.tarn("--json", "verify", dataset)), "");
        assertThat(result.json().path("differing")).as("%s", result).isEmpty();
        return result.exitCode() == 0;
    }

    LocalCluster local() {
        return local;
    }

    List<LocalNode> nodes(Role role) {
        return local.nodes(node -> node.role() == role);
    }

    void awaitNewestFormat() {
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThat(nodes(Role.CONTROLLER))
                        .allSatisfy(
                                controller -> assertThat(controller.metrics().orElseThrow())
                                        .containsPattern("(?m)^tarn_controller_format\\S* " + ControlFold.FORMAT)));
        run(Release.THIS.java(AwaitIdentities.class));
    }

    void wipeServers() throws IOException {
        local.kill(nodes(Role.SERVER));
        for (LocalNode server : nodes(Role.SERVER)) {
            MoreFiles.deleteRecursively(Path.of(server.config().dir()), RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    String broker() {
        return nodes(Role.LOG).getFirst().config().address();
    }

    List<URI> gateways() {
        return nodes(Role.GATEWAY).stream()
                .map(LocalNode::config)
                .map(NodeConfig::port)
                .map(port -> URI.create("http://" + address + ":" + port))
                .toList();
    }

    /** The gateways run the release that the cluster does. The body has ' for ". */
    JsonNode post(URI gateway, String call, String body) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(gateway.resolve("/v1/datasets/" + call))
                .timeout(Duration.ofMinutes(1))
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
                .build();
        HttpResponse<String> reply = http.send(request, HttpResponse.BodyHandlers.ofString());
        assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
        return JSON.readTree(reply.body());
    }

    /** The nodes' logs stay. */
    @Override
    public void close() throws IOException {
        http.close();
        local.kill(local.nodes());
        MoreFiles.deleteRecursively(dir.resolve("data"), RecursiveDeleteOption.ALLOW_INSECURE);
    }
}
