package dev.tarn.e2e.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tarn.local.Installation;
import dev.tarn.protocol.config.ClusterFile;
import dev.tarn.protocol.config.Role;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.CommandRunner;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The manual's commands for Kubernetes, at full size, against a real API server on loopback. No pod runs. */
@Tag("long")
class ApiServerIT {
    private static final int SERVERS_PER_ZONE = 500;
    private static final ObjectMapper JSON = new ObjectMapper();

    private final List<Process> started = new ArrayList<>();

    @TempDir
    Path dir;

    @AfterEach
    void stop() throws InterruptedException {
        for (Process process : started) {
            process.destroyForcibly().waitFor();
        }
    }

    @Test
    void itTakes1500ServersARegionAndAdmitsTheirPodsAsRestricted() throws IOException {
        assumeTrue(shell("command -v kube-apiserver && command -v etcd").exitCode() == 0);
        run("cp -R " + Installation.home().resolveSibling("deploy") + "/. .");
        try (TestCluster unstarted = TestCluster.createOneRegion(1)) {
            startApiServer(unstarted.config().nodes().getFirst().port());
            grow();

            assertThat(run("""
                    cd kubernetes
                    kubectl apply --server-side -k common
                    ../apply-keys.sh common/security/nodes
                    for region in east central west; do kubectl apply --server-side -k $region; done
                    kubectl create serviceaccount default --namespace tarn
                    """).stderr()).doesNotContain("Warning");

            JsonNode secrets = get("secrets");
            assertThat(get("statefulsets")).hasSize(18).allSatisfy(set -> {
                String name = set.at("/metadata/name").asText();
                List<String> pods = IntStream.range(0, set.at("/spec/replicas").asInt())
                        .mapToObj(i -> name + "-" + i + ".pem")
                        .toList();
                assertThat(secrets)
                        .filteredOn(secret -> secret.at("/metadata/name").equals(set.findValue("secretName")))
                        .singleElement()
                        .satisfies(secret -> assertThat(
                                        secret.path("data").propertyStream().map(file -> file.getKey()))
                                .containsExactlyInAnyOrderElementsOf(pods));

                ObjectNode pod = firstPod(set);
                assertThat(tryCreating(pod).stderr()).as(name).isEmpty();
                pod.withObject("/spec/securityContext").remove("seccompProfile");
                assertThat(tryCreating(pod).stderr()).contains("violates PodSecurity \"restricted");
            });
        }
    }

    /** As the StatefulSet's controller makes it. */
    private static ObjectNode firstPod(JsonNode set) {
        ObjectNode pod = set.at("/spec/template").deepCopy();
        pod.put("apiVersion", "v1").put("kind", "Pod");
        pod.withObject("/metadata").put("name", set.at("/metadata/name").asText() + "-0");
        for (JsonNode claim : set.at("/spec/volumeClaimTemplates")) {
            String name = claim.at("/metadata/name").asText();
            pod.withArray("/spec/volumes")
                    .addObject()
                    .put("name", name)
                    .putObject("persistentVolumeClaim")
                    .put("claimName", name);
        }
        return pod;
    }

    private CommandResult tryCreating(JsonNode pod) throws IOException {
        Files.writeString(dir.resolve("pod.json"), pod.toString());
        return shell("kubectl create --namespace tarn --dry-run=server --validate=false -f pod.json");
    }

    private void grow() throws IOException {
        Path file = dir.resolve("kubernetes/common/cluster.toml");
        Files.writeString(
                file,
                Files.readAllLines(file).stream()
                        .filter(line -> !line.matches(".*-server-.-1\".*"))
                        .flatMap(line -> line.contains("-server-")
                                ? IntStream.range(0, SERVERS_PER_ZONE).mapToObj(i -> line.replace("-0", "-" + i))
                                : Stream.of(line.replace("id = \"\"", "id = \"pods\"")))
                        .collect(Collectors.joining("\n")));
        assertThat(ClusterFile.read(file).nodes(Role.SERVER, "east")).hasSize(3 * SERVERS_PER_ZONE);
        Path servers = dir.resolve("kubernetes/region/server/server.yaml");
        Files.writeString(servers, Files.readString(servers).replace("replicas: 2", "replicas: " + SERVERS_PER_ZONE));
        assertThat(CommandRunner.run(CommandRunner.tarn("security", "init", "--cluster", file.toString()), "")
                        .exitCode())
                .isZero();
    }

    /** It takes the port and the next two. */
    private void startApiServer(int port) throws IOException {
        run("""
                openssl genrsa -out accounts.key 2048
                token=$(openssl rand -hex 16)
                echo "$token,admin,admin,system:masters" > tokens.csv
                kubectl config set-cluster test --server=https://127.0.0.1:%d --certificate-authority=certs/apiserver.crt
                kubectl config set-credentials admin --token="$token"
                kubectl config set-context test --cluster=test --user=admin
                kubectl config use-context test
                """.formatted(port));
        String etcd = "http://127.0.0.1:" + (port + 1);
        start("etcd --data-dir=etcd --listen-client-urls=" + etcd + " --advertise-client-urls=" + etcd
                + " --listen-peer-urls=http://127.0.0.1:" + (port + 2));
        start("kube-apiserver --etcd-servers=" + etcd + " --bind-address=127.0.0.1 --advertise-address=127.0.0.1"
                + " --secure-port=" + port + " --cert-dir=certs --token-auth-file=tokens.csv --authorization-mode=RBAC"
                + " --endpoint-reconciler-type=none --service-cluster-ip-range=192.0.2.0/24 --service-account-issuer=test"
                + " --service-account-key-file=accounts.key --service-account-signing-key-file=accounts.key");
        await().atMost(Duration.ofMinutes(2))
                .pollInterval(Duration.ofSeconds(1))
                .untilAsserted(() -> run("kubectl get --raw /readyz"));
    }

    private void start(String command) throws IOException {
        started.add(inFolder("exec " + command)
                .redirectErrorStream(true)
                .redirectOutput(dir.resolve(started.size() + ".log").toFile())
                .start());
    }

    private JsonNode get(String kind) throws IOException {
        return JSON.readTree(run("kubectl get --namespace tarn --output json " + kind)
                        .stdout())
                .path("items");
    }

    private CommandResult run(String script) {
        CommandResult result = shell(script);
        assertThat(result.exitCode()).as("%s", result).isZero();
        return result;
    }

    private CommandResult shell(String script) {
        return CommandRunner.run(inFolder(script), "");
    }

    /** With a home and a configuration of its own, kubectl can reach no other cluster. */
    private ProcessBuilder inFolder(String script) {
        ProcessBuilder command = new ProcessBuilder("bash", "-ec", script).directory(dir.toFile());
        command.environment().keySet().retainAll(List.of("PATH"));
        command.environment().put("HOME", dir.toString());
        command.environment().put("KUBECONFIG", dir.resolve("kubeconfig").toString());
        return command;
    }
}
