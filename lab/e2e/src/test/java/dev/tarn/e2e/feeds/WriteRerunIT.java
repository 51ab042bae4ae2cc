package dev.tarn.e2e.feeds;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tarn.local.LocalNode;
import dev.tarn.protocol.config.Role;
import dev.tarn.testing.TestCluster;
import java.io.PrintStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class WriteRerunIT {
    private static final String SCHEMA = """
            {"type": "record", "name": "R", "fields": [{"name": "id", "type": "long"},
              {"name": "recent", "type": ["null", {"type": "array", "items": "long"}]}]}""";
    private static final int ROWS = 29;
    private static final Duration PACE = Duration.ofMillis(500);

    private final TestCluster cluster = TestCluster.shared();

    /** The log comes back after the first rows have timed out, and before the last would. */
    @Test
    void aSecondRunAfterATimeoutKeepsTheOrderOfAKeysRows(@TempDir Path dir) throws Exception {
        String schema = Files.writeString(dir.resolve("schema"), SCHEMA).toString();
        cluster.tarn("dataset", "create", "rerun", "--key", "id", "--partitions", "1", "--schema", schema);
        String[] write = "write rerun - --append recent --keep-last 100 --id event".split(" ");
        List<LocalNode> logs = cluster.config().nodes(Role.LOG).stream()
                .map(node -> cluster.local().node(node.name()))
                .toList();

        Process first = cluster.command(write)
                .redirectOutput(Redirect.DISCARD)
                .redirectError(dir.resolve("errors").toFile())
                .start();
        try (PrintStream pipe = new PrintStream(first.getOutputStream(), true, UTF_8)) {
            pipe.print(row(0));
            awaitItems(1);
            cluster.local().kill(logs);
            for (int n = 1; n < ROWS; n++) {
                pipe.print(row(n));
                Thread.sleep(PACE);
            }
        }
        cluster.local().up();
        assertThat(first.waitFor()).isEqualTo(1);
        assertThat(dir.resolve("errors")).content(UTF_8).contains("The first row was saved");

        String all = IntStream.range(0, ROWS).mapToObj(WriteRerunIT::row).collect(joining());
        assertThat(cluster.runWithInput(all, write).exitCode()).isZero();
        awaitItems(ROWS);
    }

    private static String row(int n) {
        return "{\"event\": \"e" + n + "\", \"id\": 1, \"recent\": " + n + "}\n";
    }

    private void awaitItems(int count) {
        String items = IntStream.range(0, count).mapToObj(String::valueOf).collect(joining(",", "[", "]"));
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThat(cluster.run("get", "rerun", "1", "--json")
                                .stdout()
                                .replaceAll("\\s", ""))
                        .contains(items));
    }
}
