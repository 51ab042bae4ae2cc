package dev.tarn.cli.load;

import static dev.tarn.client.TarnClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.TarnClient;
import dev.tarn.input.InputFiles;
import dev.tarn.proto.Dataset;
import dev.tarn.push.write.IdReplay;
import dev.tarn.push.write.WriteRules;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The log's time can't be hurried, so the test says what counts as long ago. */
class IdReplayIT {
    private static final String NAME = "id-replay";
    private static final String SCHEMA = """
            {"type": "record", "name": "R", "fields": [{"name": "id", "type": "string"}, {"name": "city", "type": "string"}]}""";
    private static final WriteRules RULES =
            WriteRules.of(false, false, false, List.of(), List.of(), 0, null, "event", null);
    private static final Duration NOTHING_IS_OLD = Duration.ofHours(1);
    private static final Duration ALL_IS_OLD = NOTHING_IS_OLD.negated();

    private final TestCluster cluster = TestCluster.shared();
    private final TarnClient client = TarnClient.connect(cluster.config(), "east");

    @TempDir
    Path dir;

    @AfterEach
    void close() {
        await(client.admin().deleteDataset(NAME));
        client.close();
    }

    @Test
    void onlyAReplayOfOldRowsWaits() throws IOException {
        cluster.tarn("dataset", "create", NAME, "--key", "id", "--partitions", "2", "--schema", SCHEMA);
        String rows = "ann,Bergen,e1\nann,Oslo,e2\n";

        assertThat(waits(rows, ALL_IS_OLD)).as("the first ids").isEmpty();
        assertThat(waits(rows, NOTHING_IS_OLD)).as("a repeat in time").isEmpty();
        assertThat(waits(rows.replace("ann", "bob"), ALL_IS_OLD)).as("new rows").isEmpty();
        assertThat(waits("ann,Bergen,e1\nbob,Oslo,e2\n", ALL_IS_OLD))
                .as("the first of several files")
                .containsExactly(IdReplay.WAIT);
        assertThat(waits(rows, ALL_IS_OLD)).as("a long replay").containsExactly(IdReplay.WAIT);
    }

    private List<Duration> waits(String rows, Duration longAgo) throws IOException {
        Path file = Files.writeString(dir.resolve("rows.csv"), "id,city,event\n" + rows);
        Dataset dataset = await(client.admin().describe(NAME));
        List<Duration> waits = new ArrayList<>();
        ReplayGuard guard = new ReplayGuard(new IdReplay(client, dataset), dataset, longAgo, _ -> {}, waits::add);
        assertThat(FileWrite.run(client, dataset, InputFiles.find(List.of(file)), RULES, guard))
                .isEqualTo(2);
        return waits;
    }
}
