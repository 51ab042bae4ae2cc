package dev.tarn.e2e.feeds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tarn.client.TarnClient;
import dev.tarn.e2e.support.FedDataset;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A scheduler runs {@code tarn write --add} again, and has named no feed. */
@Tag("long")
class UnnamedInputsIT extends FedDataset {
    @Test
    void aFinishedFileCountsAgainOnlyIfThatIsAskedFor() throws Exception {
        create("unnamed-again", "");
        String write = adding("nine.csv", "1,1\n");
        tarn(write);
        tarn(adding("ten.csv", "1,10\n"));

        assertThat(refusal(write)).contains("--confirm=repeated-input", "--run", "Nothing was saved");
        assertThat(rows()).containsExactly("1=11");
        tarn(write + " --confirm=repeated-input");
        tarn(write + " --feed hourly --run eleven");
        assertThat(rows()).containsExactly("1=13");
    }

    @Test
    void aKilledWriteIsSimplyRunAgain() throws Exception {
        create("unnamed-killed", "");
        String write = adding("nine.csv", "1,1\n".repeat(300_000));
        Process first = cluster.command(words(write)).start();
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            await().atMost(Duration.ofMinutes(2))
                    .pollInterval(Duration.ofMillis(2))
                    .until(() -> client.records(name).get(1L).value() != null);
        } finally {
            first.destroyForcibly().waitFor();
        }
        tarn(adding("ten.csv", "2,1\n"));

        // It is refused if the kill came too late.
        var _ = cluster.run(words(write));
        assertThat(rows()).containsExactly("1=300000", "2=1");
    }

    @Test
    void manyFilesGoAtOnceAndARestoreTakesTheLaterOnesAgain() throws Exception {
        create("unnamed-many", "");
        List<String> writes = new ArrayList<>();
        for (int n = 1; n <= 24; n++) {
            writes.add(adding(n + ".csv", "1," + n + "\n"));
        }
        try (ExecutorService jobs = Executors.newFixedThreadPool(4)) {
            assertThat(writes.subList(0, 12).stream()
                            .map(write -> jobs.submit(() -> cluster.run(words(write))))
                            .toList())
                    .allSatisfy(job -> assertThat(job.get().exitCode())
                            .as(job.get().stderr())
                            .isZero());
        }
        Path backup = dir.resolve("all.backup");
        tarn("export NAME " + backup);
        writes.subList(12, 24).forEach(this::tarn);

        tarn("restore NAME --confirm " + backup);
        writes.subList(12, 24).forEach(this::tarn);
        assertThat(refusal(writes.getFirst())).contains("--confirm=repeated-input");
        assertThat(rows()).containsExactly("1=300");
        assertThat(tarn("feeds NAME").get("feeds")).hasSizeLessThanOrEqualTo(12);

        name = "unnamed-wider";
        tarn("dataset create NAME --key id --partitions 3 --schema " + dir.resolve("schema"));
        tarn("restore NAME " + backup);
        assertThat(refusal(writes.get(11))).contains("--confirm=repeated-input");
        assertThat(rows()).containsExactly("1=78");
    }

    @Test
    void inputsThatCameAndWentWhileABackupWasMadeAreCompletedAfterItsRestore() throws Exception {
        create("unnamed-parts", "");
        List<String> writes = new ArrayList<>();
        for (int n = 0; n < 11; n++) {
            writes.add(adding(n + ".csv", "1,N\n2,N\n3,N\n4,N\n".replace("N", String.valueOf(1 << n))));
        }
        tarn(writes.removeFirst());
        tarn("export NAME --of-version 0 --part 1/2 " + dir.resolve("a.backup"));
        writes.forEach(this::tarn);
        tarn("export NAME --of-version 0 --part 2/2 " + dir.resolve("b.backup"));

        tarn("restore NAME --confirm " + dir.resolve("a.backup") + " " + dir.resolve("b.backup"));
        tarn(adding("later.csv", "5,1\n"));
        writes.forEach(this::tarn);
        assertThat(rows()).containsExactly("1=2047", "2=2047", "3=2047", "4=2047", "5=1");
    }

    @Test
    void aPromptRerunWithIdsSucceedsAfterItHasLostItsPlace() throws Exception {
        create("unnamed-prompt", "");
        String first = "write NAME --add n --id event " + file("first.csv", "id,n,event\n1,100,a\n");
        tarn(first);
        for (int n = 1; n <= 9; n++) {
            tarn(adding(n + ".csv", "1," + n + "\n"));
        }

        tarn(first);
        assertThat(rows()).containsExactly("1=145");
    }

    private String adding(String file, String rows) throws IOException {
        return "write NAME --add n " + file(file, "id,n\n" + rows);
    }
}
