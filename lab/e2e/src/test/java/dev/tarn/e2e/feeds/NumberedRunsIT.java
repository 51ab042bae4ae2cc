package dev.tarn.e2e.feeds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tarn.client.TarnClient;
import dev.tarn.e2e.support.FedDataset;
import dev.tarn.testing.CommandResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A scheduler runs {@code tarn write --add}, and runs it again. */
@Tag("long")
class NumberedRunsIT extends FedDataset {
    @Test
    void eachRefusalOfTheOldFormsHasACommandThatWorks() throws Exception {
        create("runs-usage", "");
        String write = "write NAME --add n " + file("nine.csv", "id,n\n1,1\n");

        tarn(advised(cluster.run(words(write)), "--feed files --run 1"));
        tarn(advised(cluster.run(words(write + " --feed=hourly --run 2030-01-31T09")), "hourly --run 2030013109"));
        tarn(advised(cluster.run(words(write + " --feed daily")), "--feed daily --run 1"));
        assertThat(advised(cluster.runWithInput("id,n\n1,1\n", words("write NAME - --add n")), "--run 1"))
                .contains(" saved-rows ");
        assertThat(rows()).containsExactly("1=3");
    }

    private static String advised(CommandResult refused, String end) {
        assertThat(refused.exitCode()).isEqualTo(2);
        assertThat(refused.stderr()).contains("Nothing was saved", end + "`");
        return refused.stderr().replaceAll("(?s).*`tarn (.*)`.*", "$1");
    }

    @Test
    void equalFilesOfTwoRunsBothCountAndNoRunCountsTwice() throws Exception {
        create("runs-again", "");
        for (int run = 0; run <= 101; run++) {
            assertThat(tarn(adding(run, "1,1\n")).get("rerun").asBoolean()).isFalse();
        }

        assertThat(tarn(adding(101, "1,1\n")).get("rerun").asBoolean()).isTrue();
        assertThat(refusal(adding(101, "1,2\n"))).contains("other bytes", "Nothing was saved");
        assertThat(refusal(adding(0, "1,1\n"))).contains("has had run 101", "Nothing was saved");
        assertThat(rows()).containsExactly("1=102");
        assertThat(tarn("feeds NAME").at("/feeds/0/run").asLong()).isEqualTo(101);
    }

    @Test
    void aKilledRunIsFinishedBeforeTheNext() throws Exception {
        create("runs-killed", "");
        String write = adding(1, "1,1\n".repeat(100_000));
        tarn("dataset quota NAME --write-bytes-per-second=100000");
        Process first = cluster.command(words(write)).start();
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> client.records(name).get(1L).value() != null);
        } finally {
            first.destroyForcibly().waitFor();
        }
        tarn("dataset quota NAME --write-bytes-per-second=0");

        assertThat(refusal(adding(2, "2,1\n"))).contains("has not finished run 1");
        tarn(write);
        tarn(adding(2, "2,1\n"));
        assertThat(rows()).containsExactly("1=100000", "2=1");
    }

    @Test
    void aRestoreTakesTheHighestRunBack() throws Exception {
        create("runs-restored", "");
        tarn(power(0));
        tarn(power(1));
        Path backup = dir.resolve("all.backup");
        tarn("export NAME " + backup);
        tarn(power(2));
        tarn(power(3));

        tarn("restore NAME --confirm " + backup);
        assertThat(refusal(power(0))).contains("has had run 1,");
        IntStream.rangeClosed(1, 3).mapToObj(this::power).forEach(this::tarn);
        assertThat(rows()).containsExactly("1=15", "2=15", "3=15", "4=15");

        name = "runs-wider";
        tarn("dataset create NAME --key id --partitions 3 --schema " + dir.resolve("schema"));
        tarn("push NAME " + backup);
        assertThat(refusal(power(1))).contains("could count twice");
        tarn(power(2));
        assertThat(rows()).containsExactly("1=7", "2=7", "3=7", "4=7");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void runsThatPassedWhileABackupWasMadeAreCompletedAfterItsRestore(int before) throws Exception {
        create("runs-parts-" + before, "");
        tarn("write NAME --replace " + file("first.csv", "id,n\n5,1\n"));
        IntStream.range(0, before).mapToObj(this::power).forEach(this::tarn);
        tarn("export NAME --of-version 0 --part 1/2 " + dir.resolve("a.backup"));
        IntStream.range(before, 11).mapToObj(this::power).forEach(this::tarn);
        tarn("export NAME --of-version 0 --part 2/2 " + dir.resolve("b.backup"));

        tarn("restore NAME --confirm " + dir.resolve("a.backup") + " " + dir.resolve("b.backup"));
        assertThat(refusal(power(11))).contains("has not finished run 10");
        assertThat(refusal(power(10))).contains("would shut the earlier ones out");
        if (before > 0) {
            assertThat(refusal(power(before - 1))).contains("needs no retry");
        }
        IntStream.range(before, 12).mapToObj(this::power).forEach(this::tarn);
        assertThat(rows()).containsExactly("1=4095", "2=4095", "3=4095", "4=4095", "5=1");
    }

    /** S1894 and W1896. */
    @Test
    void aRestoreTakesTheMissingRunsInTheirOrder() throws Exception {
        create("runs-missing", "");
        tarn(power(1));
        Path monday = dir.resolve("monday.backup");
        Path friday = dir.resolve("friday.backup");
        tarn("export NAME " + monday);
        tarn(power(3));
        tarn(power(5));
        tarn("export NAME " + friday);

        tarn("restore NAME --confirm " + monday);
        assertThat(refusal("restore NAME --confirm --leave-feeds " + friday)).contains("Restore without --leave-feeds");
        assertThat(refusal(power(6))).contains("has not finished run 5");
        assertThat(refusal(power(5))).contains("The first is run 3");
        assertThat(refusal(adding(3, "1,1\n"))).contains("--confirm=changed-input@3");
        IntStream.of(3, 5, 6).mapToObj(this::power).forEach(this::tarn);
        assertThat(rows()).containsExactly("1=106", "2=106", "3=106", "4=106");

        tarn("restore NAME --confirm " + monday);
        tarn("restore NAME --confirm " + friday);
        tarn(adding(6, "1,1\n") + " --confirm=changed-input@6");
        assertThat(rows()).containsExactly("1=43", "2=42", "3=42", "4=42");
    }

    /** S1701. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewDatasetAwaitsTheFeedsThatBeganAfterItsBackup(boolean isDeleted) throws Exception {
        create("runs-later-" + isDeleted, "");
        createTopic(1);
        String write = "write NAME --replace " + file("newest.csv", "id,n\n1,1000\n5,1000\n");
        tarn(write);
        Path backup = dir.resolve("all.backup");
        tarn("export NAME " + backup);
        tarn(power(3));
        tarn(power(5));
        send(0, 5, "{'id':5,'n':7}");
        tarn(ingest("--from-beginning --replace"));
        if (isDeleted) {
            tarn("dataset delete NAME --confirm");
        } else {
            create(name + "-copy", "");
        }

        tarn("restore " + (isDeleted ? "" : "NAME ") + backup);
        assertThat(refusal(write)).contains("hourly (each missing run", topic + "@");
        assertThat(refusal(power(5))).contains("The first is run 3");
        tarn(power(3));
        tarn(power(5));
        tarn(ingest("--from-beginning --replace"));
        assertThat(refusal(write)).contains("--caught-up hourly").doesNotContain(topic + "@");
        assertThat(rows()).contains("1=1040", "5=7");
        tarn("feeds NAME --caught-up hourly");
        tarn(write);
        assertThat(rows()).contains("1=1000", "5=1000");
    }

    /** W1911. */
    @Test
    void theBacklogAfterARestoreHasTheMissingMessages() throws Exception {
        create("runs-backlog", "");
        createTopic(2);
        IntStream.range(0, 4).forEach(i -> send(i % 2, i, "{'id':" + i + ",'n':1}"));
        tarn(ingest("--add n"));
        Path backup = dir.resolve("all.backup");
        tarn("export NAME " + backup);
        IntStream.range(0, 7).forEach(i -> send(i % 2, i, "{'id':" + i + ",'n':1}"));
        tarn(ingest("--add n"));
        String feeds = ingest("").replaceAll("ingest NAME --once (--brokers \\S+).*", "feeds NAME $1");

        tarn("restore NAME --confirm " + backup);
        assertThat(tarn(feeds).at("/feeds/0/backlog").asInt()).isEqualTo(7);
        tarn(ingest("--add n"));
        assertThat(tarn(feeds).at("/feeds/0/backlog").asInt(-1)).isZero();
    }

    /** S2061 and W2064. */
    @Test
    void aDatasetThatIsMadeAnewTwiceAwaitsTheFeedsInBetweenAndShowsTheirBacklog() throws Exception {
        create("runs-twice", "");
        createTopic(1);
        Path backup = dir.resolve("all.backup");
        tarn("export NAME " + backup);
        tarn("dataset delete NAME --confirm");
        tarn("restore " + backup);
        String group = " --consumer-config " + file("consumer", "group.id=runs-twice\n");
        IntStream.range(0, 3).forEach(i -> send(0, i, "{'id':" + i + ",'n':1}"));
        tarn(ingest("--add n --from-beginning" + group));
        tarn("dataset delete NAME --confirm");

        tarn("restore " + backup);

        var feeds = tarn(ingest("").replaceAll("ingest NAME --once (--brokers \\S+).*", "feeds NAME $1") + group);
        assertThat(feeds.at("/feeds/0/awaited").asBoolean()).isTrue();
        assertThat(feeds.at("/feeds/0/backlog").asInt()).isEqualTo(3);
    }

    private String power(int run) {
        return adding(run, "1,N\n2,N\n3,N\n4,N\n".replace("N", String.valueOf(1 << run)));
    }

    private String adding(int run, String rows) {
        try {
            return "write NAME --add n --feed hourly --run " + run + " " + file(run + ".csv", "id,n\n" + rows);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
