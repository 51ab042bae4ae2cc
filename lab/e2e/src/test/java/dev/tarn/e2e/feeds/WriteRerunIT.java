package dev.tarn.e2e.feeds;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tarn.e2e.support.Exports;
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
    private static final int ROWS_BETWEEN = 5_000;
    private static final Duration PACE = Duration.ofMillis(500);

    private final TestCluster cluster = TestCluster.shared();

    /** The log comes back after a pipe's first rows have timed out, and before its last would. A file that appends runs beside it. */
    @Test
    void noRowOvertakesOneThatTimedOutAndASecondRunKeepsTheOrder(@TempDir Path dir) throws Exception {
        String schema = Files.writeString(dir.resolve("schema"), SCHEMA).toString();
        for (String name : List.of("rerun", "rerun-piped")) {
            cluster.tarn("dataset", "create", name, "--key", "id", "--partitions", "1", "--schema", schema);
        }
        String rows = IntStream.range(0, ROWS)
                .mapToObj(n -> "1," + n + "\n" + "2,0\n".repeat(ROWS_BETWEEN))
                .collect(joining("", "id,recent\n", ""));
        String[] append = ("write rerun " + Files.writeString(dir.resolve("rows.csv"), rows)
                        + " --append recent --keep-last 100 --feed items --run 1")
                .split(" ");
        cluster.tarn("dataset", "quota", "rerun", "--write-bytes-per-second=100000");
        List<LocalNode> logs = cluster.config().nodes(Role.LOG).stream()
                .map(node -> cluster.local().node(node.name()))
                .toList();

        Process piped = cluster.command("write", "rerun-piped", "-")
                .redirectOutput(Redirect.DISCARD)
                .redirectError(dir.resolve("errors").toFile())
                .start();
        Process appending = cluster.command(append)
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.DISCARD)
                .start();
        try (PrintStream pipe = new PrintStream(piped.getOutputStream(), true, UTF_8)) {
            pipe.print(row(0));
            awaitText("rerun-piped", 0, "[0]");
            awaitText("rerun", 1, "[0");
            cluster.local().kill(logs);
            for (int n = 1; n < ROWS; n++) {
                pipe.print(row(n));
                Thread.sleep(PACE);
            }
        }
        cluster.local().up();
        assertThat(piped.waitFor()).isEqualTo(1);
        assertThat(dir.resolve("errors")).content(UTF_8).contains("The first row was saved");
        assertThat(appending.waitFor()).isEqualTo(1);

        cluster.tarn("dataset", "quota", "rerun", "--write-bytes-per-second=0");
        cluster.tarn(append);
        awaitText("rerun", 1, IntStream.range(0, ROWS).mapToObj(String::valueOf).collect(joining(",", "[", "]")));
        List<String> saved = Exports.rows(cluster, "rerun-piped");
        assertThat(saved)
                .containsExactlyInAnyOrderElementsOf(IntStream.range(0, saved.size())
                        .mapToObj(n -> row(n).strip().replace('"', '\''))
                        .toList());
    }

    private static String row(int n) {
        return "{\"id\":" + n + ",\"recent\":[" + n + "]}\n";
    }

    private void awaitText(String name, int key, String text) {
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThat(cluster.run("get", name, String.valueOf(key), "--json")
                                .stdout()
                                .replaceAll("\\s", ""))
                        .contains(text));
    }
}
