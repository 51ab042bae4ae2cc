package dev.tarn.e2e.push;

import dev.tarn.client.TarnClient;
import dev.tarn.e2e.support.FedDataset;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Open bugs of pushes, restores and feeds. Where the last command's status is not checked, a refusal would do. */
@Tag("long")
class OpenLoadsIT extends FedDataset {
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
