package dev.tarn.e2e.push;

import dev.tarn.client.TarnClient;
import dev.tarn.e2e.support.FedDataset;
import dev.tarn.known.KnownBug;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Open bugs of pushes, restores and feeds. Where the last command's status is not checked, a refusal would do. */
@Tag("long")
class OpenLoadsIT extends FedDataset {
    @Test
    @KnownBug(value = "S610", failsWith = "a push that hides the saved write")
    void aFreshCopyOfOldFilesHidesNoWrite() throws Exception {
        create("copied", "");
        Path dump = Path.of(row(1));
        tarn("write NAME " + row(2));

        var push = cluster.run(words("push NAME --as-of now " + Files.copy(dump, dir.resolve("copy.csv"))));

        assertThat(push.exitCode()).as("a push that hides the saved write").isNotZero();
        assertThat(push.stderr()).contains("would hide 1 saved write");
        assertThat(rows()).containsExactly("1=2");
    }

    @Test
    @KnownBug(value = "W664", failsWith = "the pushed row", racy = true)
    void aPutFromJustBeforeTheAsOfTimeHidesNoPushedRow() throws Exception {
        create("close-put", "");
        Instant after = Instant.EPOCH;
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            Dataset dataset = TarnClient.await(client.admin().describe(name));
            for (int warm = 0; warm < 50; warm++) {
                client.records(name).write(List.of(RecordWrite.put(1, Map.of("n", 1, "at", Instant.EPOCH))));
                after = TarnClient.await(Cut.logTime(client, dataset)).plusMillis(1);
            }
        }

        tarn("push NAME " + row(2) + " --as-of " + after);

        assertThat(rows()).as("the pushed row").containsExactly("1=2");
    }

    @Test
    void feedsGoOnAfterAKilledRestore() throws Exception {
        create("killed-restore", "");
        Path backup = dir.resolve("all.backup");
        tarn("write NAME --feed hourly --run 1 " + row(1));
        tarn("export NAME " + backup);
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            Process restore =
                    cluster.command(words("restore NAME --confirm " + backup)).start();
            try {
                TarnClient.await(client.admin()
                        .awaitState(
                                state -> state.getDatasetsOrThrow(name)
                                        .getFeeds(0)
                                        .getPaused(),
                                Duration.ofMinutes(2)));
            } finally {
                restore.destroyForcibly().waitFor();
            }
        }

        tarn("write NAME --feed hourly --run 2 " + row(2));
    }

    private String row(int n) throws Exception {
        return file(n + ".csv", "id,n,at\n1," + n + ",\n");
    }
}
