package dev.tarn.e2e.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.tarn.local.Installation;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.ClusterFile;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.security.Keyring;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.CommandRunner;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The manifests as the manual has them built, without a Kubernetes cluster. */
@Tag("long")
class KubernetesIT {
    private static final List<JsonNode> OBJECTS = new ArrayList<>();
    private static final Map<String, JsonNode> PODS = new TreeMap<>();

    @TempDir
    static Path dir;

    private static ClusterConfig cluster;

    @BeforeAll
    static void build() throws IOException {
        assumeTrue(CommandRunner.run(new ProcessBuilder("bash", "-c", "command -v kustomize"), "")
                        .exitCode()
                == 0);
        run(new ProcessBuilder(
                "cp", "-R", Installation.home().resolveSibling("deploy/kubernetes") + "/.", dir.toString()));
        Path file = dir.resolve("common/cluster.toml");
        Files.writeString(file, Files.readString(file).replace("id = \"\"", "id = \"pods\""));
        run(CommandRunner.tarn("security", "init", "--cluster", file.toString()));
        cluster = ClusterFile.read(file);
        for (String part : List.of("common", "east", "central", "west")) {
            String yaml = run(
                    new ProcessBuilder("kustomize", "build", dir.resolve(part).toString()));
            OBJECTS.addAll(new YAMLMapper()
                    .readerFor(JsonNode.class)
                    .<JsonNode>readValues(yaml)
                    .readAll());
        }
        ofKind("StatefulSet").forEach(set -> {
            for (int i = 0; i < set.at("/spec/replicas").asInt(); i++) {
                PODS.put(set.at("/metadata/name").asText() + "-" + i, set.at("/spec/template"));
            }
        });
    }

    @Test
    void eachNodeIsAPodUnderOneDisruptionBudgetAndEachServerIsInItsZone() {
        assertThat(cluster.nodes()).map(NodeConfig::name).containsExactlyInAnyOrderElementsOf(PODS.keySet());
        for (NodeConfig node : cluster.nodes()) {
            JsonNode pod = PODS.get(node.name());
            assertThat(ofKind("PodDisruptionBudget")
                            .filter(budget -> selects(budget.at("/spec/selector/matchLabels"), pod)))
                    .as(node.name())
                    .hasSize(1);
            if (node.role() == Role.SERVER) {
                assertThat(pod.at("/spec/nodeSelector")
                                .path("topology.kubernetes.io/zone")
                                .asText())
                        .isEqualTo(node.zone());
            }
        }
        assertThat(cluster.nodes(Role.SERVER, "east").stream()
                        .map(NodeConfig::zone)
                        .distinct())
                .hasSize(3);
    }

    /** H1510. {@link RollOutTest} has the script that replaces pods instead. */
    @Test
    void noChangeRestartsAPodAndNoNodeMountsOtherNodesKeys() {
        assertThat(ofKind("StatefulSet")).isNotEmpty().allSatisfy(set -> {
            assertThat(set.at("/spec/updateStrategy/type").asText()).isEqualTo("OnDelete");
            assertThat(set.at("/spec/template/spec/volumes").valueStream().filter(volume -> volume.has("secret")))
                    .singleElement()
                    .satisfies(volume -> {
                        assertThat(volume.at("/secret/secretName")).isEqualTo(set.at("/metadata/name"));
                        assertThat(set.at("/spec/template/spec/containers").findValues("name"))
                                .doesNotContain(volume.path("name"));
                    });
        });
    }

    @Test
    void aGatewayStartsOnItsPodsVolumesAndAnswersUnderItsServicesName() throws Exception {
        String name = "east-gateway-0";
        JsonNode pod = PODS.get(name);
        JsonNode container = pod.at("/spec/containers/0");
        Path root = dir.resolve("root");
        List<Path> mounts = container
                .path("volumeMounts")
                .valueStream()
                .map(mount -> Path.of(root + mount.path("mountPath").asText()))
                .toList();
        assertThat(mounts)
                .allMatch(outer ->
                        mounts.stream().filter(inner -> inner.startsWith(outer)).count() == 1);
        for (int i = 0; i < mounts.size(); i++) {
            JsonNode volumeName = container.at("/volumeMounts/" + i + "/name");
            fill(
                    pod.at("/spec/volumes")
                            .valueStream()
                            .filter(volume -> volume.path("name").equals(volumeName))
                            .findAny()
                            .orElseThrow(),
                    mounts.get(i));
        }
        JsonNode sidecar = pod.at("/spec/initContainers/0");
        Path allKeys = Path.of(root + sidecar.at("/volumeMounts/0/mountPath").asText());
        run(new ProcessBuilder("cp", "-Rp", dir + "/common/security/nodes", allKeys.toString()));
        ProcessBuilder copy = new ProcessBuilder(
                sidecar.path("command").valueStream().map(JsonNode::asText).toList());
        setVariables(copy, sidecar, root, name);
        Path key = Path.of(copy.environment().get("TO"));
        Process copying = copy.start();
        try {
            await().until(() -> Files.exists(key));
            assertThat(key).hasSameTextualContentAs(allKeys.resolve(name + ".pem"));
            run(CommandRunner.tarn("security", "renew", name, "--cluster", dir + "/common/cluster.toml"));
            Path renewed = dir.resolve("common/security/nodes/" + name + ".pem");
            Files.copy(renewed, allKeys.resolve(name + ".pem"), StandardCopyOption.REPLACE_EXISTING);
            await().atMost(Duration.ofMinutes(1))
                    .untilAsserted(() -> assertThat(key).hasSameTextualContentAs(renewed));
        } finally {
            copying.destroy();
            copying.waitFor();
        }

        ProcessBuilder command = CommandRunner.tarn("gateway", name)
                .redirectErrorStream(true)
                .redirectOutput(dir.resolve("gateway.log").toFile());
        setVariables(command, container, root, name);
        int port = moveToLoopback(Path.of(command.environment().get("TARN_CLUSTER")))
                .node(name)
                .port();
        String service = ofKind("Service")
                .filter(found -> !found.at("/spec/clusterIP").isTextual() && selects(found.at("/spec/selector"), pod))
                .map(found -> found.at("/metadata/name").asText() + ".tarn.svc")
                .findAny()
                .orElseThrow();

        Process gateway = command.start();
        try {
            await().atMost(Duration.ofMinutes(1)).ignoreExceptions().untilAsserted(() -> shakeHands(port, service));
        } finally {
            gateway.destroyForcibly().waitFor();
        }
    }

    private static void setVariables(ProcessBuilder command, JsonNode container, Path root, String pod) {
        container
                .path("env")
                .valueStream()
                .filter(variable -> variable.has("value"))
                .forEach(variable -> command.environment()
                        .put(
                                variable.path("name").asText(),
                                root + variable.path("value").asText().replace("$(NODE)", pod)));
    }

    private static void fill(JsonNode volume, Path mount) throws IOException {
        Files.createDirectories(mount);
        for (JsonNode source : volume.at("/projected/sources")) {
            JsonNode data = OBJECTS.stream()
                    .filter(object -> object.at("/metadata/name").equals(source.findValue("name")))
                    .findAny()
                    .orElseThrow()
                    .path("data");
            if (source.has("configMap")) {
                for (Map.Entry<String, JsonNode> file : data.properties()) {
                    Files.writeString(
                            mount.resolve(file.getKey()), file.getValue().asText());
                }
            }
            for (JsonNode item : source.at("/secret/items")) {
                Path file = mount.resolve(item.path("path").asText());
                Files.createDirectories(file.getParent());
                Files.write(
                        file,
                        Base64.getMimeDecoder()
                                .decode(data.path(item.path("key").asText()).asText()));
            }
        }
    }

    /** The pods' host names mean nothing here. */
    private static ClusterConfig moveToLoopback(Path file) throws IOException {
        ClusterConfig given = ClusterFile.read(file);
        List<NodeConfig> nodes = new ArrayList<>();
        try (TestCluster unstarted = TestCluster.create(given.nodes().size() / 3)) {
            for (NodeConfig node : given.nodes()) {
                NodeConfig free = unstarted.config().nodes().get(nodes.size());
                nodes.add(new NodeConfig(
                        node.name(),
                        node.role(),
                        node.region(),
                        node.zone(),
                        free.host(),
                        free.host(),
                        free.port(),
                        dir + "/data/" + node.name()));
            }
        }
        ClusterFile.write(file, new ClusterConfig(given.id(), nodes, given.security()));
        return ClusterFile.read(file);
    }

    private static void shakeHands(int port, String hostName) throws IOException {
        try (Socket plain = new Socket(InetAddress.getLoopbackAddress(), port);
                SSLSocket tls = (SSLSocket) Keyring.of(cluster.security())
                        .keys()
                        .context()
                        .getSocketFactory()
                        .createSocket(plain, hostName, port, true)) {
            SSLParameters parameters = tls.getSSLParameters();
            parameters.setEndpointIdentificationAlgorithm("HTTPS");
            tls.setSSLParameters(parameters);
            tls.startHandshake();
        }
    }

    private static boolean selects(JsonNode labels, JsonNode pod) {
        return labels.propertyStream()
                .allMatch(label ->
                        label.getValue().equals(pod.at("/metadata/labels").path(label.getKey())));
    }

    private static Stream<JsonNode> ofKind(String kind) {
        return OBJECTS.stream().filter(object -> object.path("kind").asText().equals(kind));
    }

    private static String run(ProcessBuilder command) {
        CommandResult result = CommandRunner.run(command, "");
        assertThat(result.exitCode()).as(result.toString()).isZero();
        return result.stdout();
    }
}
