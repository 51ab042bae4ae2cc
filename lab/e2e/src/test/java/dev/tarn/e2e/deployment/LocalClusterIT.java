package dev.tarn.e2e.deployment;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import dev.tarn.e2e.support.ExpectedRows;
import dev.tarn.local.LocalCluster;
import dev.tarn.local.LocalNode;
import dev.tarn.protocol.config.Role;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class LocalClusterIT {
    private final TestCluster cluster = TestCluster.shared();
    private final LocalCluster local = cluster.local();

    @TempDir
    Path temp;

    @Test
    void neitherDownNorKillingEveryProcessLosesAnything() throws IOException {
        cluster.tarn("dataset", "create", "restarts", "--key", "id", "--partitions", "4");
        ExpectedRows expected = load("push", "pushed", 2000).then(load("write", "before down", 300));

        local.node("west-server-1").pause();
        assertThat(cluster.tarn("local", "down").get("nodes"))
                .allMatch(node -> !node.get("up").asBoolean());
        cluster.tarn("local", "up");
        expected.awaitInEveryRegion(cluster, "restarts", 1);

        expected = expected.then(load("write", "before the kill", 100));
        local.kill(local.nodes());
        cluster.tarn("local", "up");
        expected.awaitInEveryRegion(cluster, "restarts", 1);

        expected.then(load("write", "after the kill", 10)).awaitInEveryRegion(cluster, "restarts", 1);
        cluster.tarn("verify", "restarts");
    }

    @Test
    void statusDescribesEveryNode() {
        JsonNode nodes = cluster.tarn("local", "status").get("nodes");
        assertThat(nodes).hasSize(24).allSatisfy(node -> {
            LocalNode actual = local.node(node.get("name").asText());
            assertThat(node.get("up").asBoolean()).isTrue();
            assertThat(node.get("pid").asLong())
                    .isEqualTo(actual.process().orElseThrow().pid());
            assertThat(node.has("http") && node.has("redis"))
                    .isEqualTo(actual.config().role() == Role.GATEWAY);
            assertThat(actual.metrics().orElseThrow()).contains("tarn_ready{");
        });
    }

    @Test
    void aNodeThatCannotStartIsReportedWithItsCauseAndStartsOnAnEmptyFolder() throws IOException {
        LocalNode server = local.node("central-server-2");
        Path dir = Path.of(server.config().dir());
        server.kill();
        MoreFiles.deleteRecursively(dir);
        Files.writeString(dir, "a file where the folder should be");
        CommandResult failed = cluster.run("local", "start", server.name());
        Files.delete(dir);

        assertThat(failed.exitCode()).isEqualTo(1);
        assertThat(failed.stderr()).contains("central-server-2 exited as it started", dir.toString());
        cluster.tarn("local", "start", server.name());
        assertThat(server.isUp()).isTrue();
    }

    private ExpectedRows load(String command, String note, int rows) throws IOException {
        Path file = Files.writeString(
                temp.resolve("rows.jsonl"),
                IntStream.range(0, rows)
                        .mapToObj(id -> "{\"id\": %d, \"note\": \"%s %d\"}\n".formatted(id, note, id))
                        .collect(joining()));
        cluster.tarn(command, "restarts", file.toString());
        return ExpectedRows.read(file, "id");
    }
}
