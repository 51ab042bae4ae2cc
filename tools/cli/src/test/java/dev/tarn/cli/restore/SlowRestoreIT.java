package dev.tarn.cli.restore;

import static dev.tarn.client.TarnClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.client.Cut;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.TarnClient;
import dev.tarn.input.InputFiles;
import dev.tarn.known.KnownBug;
import dev.tarn.push.PushJob;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Others use a dataset between a restore's start and its cut. The backup has a=1, which a write with an id has made. */
class SlowRestoreIT {
    private static final String SCHEMA = """
            {"type": "record", "name": "R", "fields": [{"name": "id", "type": "string"}, {"name": "n", "type": "long", "default": 0}]}""";

    private final TestCluster cluster = TestCluster.sharedOneRegion();
    private final TarnClient client = TarnClient.connect(cluster.config(), "east");
    private final List<String> notes = new ArrayList<>();

    @TempDir
    Path dir;

    private String name = "";

    @AfterEach
    void close() {
        client.close();
    }

    @Test
    void writesAfterItsStartCountOnTopAndTheFeedsStillGoBack() throws IOException {
        backUp("slow-live", true);
        feed(2);
        add("bad", "bad");

        restore(true, () -> {
            add("a", "later");
            add("b", "later");
        });

        assertThat(rows()).containsExactly("a=2", "b=1", "fed=1");
        assertThat(notes).isEmpty();
        feed(2);
        add("a", "first");
        add("a", "later");
        add("bad", "bad");
        assertThat(rows()).containsExactly("a=2", "b=1", "bad=1", "fed=2");
    }

    @Test
    void soDoTheFirstWritesOfAnEmptyDatasetWithoutAConfirmation() throws IOException {
        backUp("slow-source", false);
        create("slow-empty");

        restore(false, () -> add("a", "later"));

        add("a", "first");
        assertThat(rows()).containsExactly("a=2");
    }

    @Test
    void aRetryOfAWriteThatTheBackupHasCountsOnce() throws IOException {
        backUp("slow-first", false);
        create("slow-retried");

        restore(true, () -> add("a", "first"));

        assertThat(rows()).containsExactly("a=1");
    }

    @Test
    void soDoesOneWithALabel() throws IOException {
        Step labelled = () -> await(client.records(name)
                        .writeAsync(List.of(RecordWrite.add("a", Map.of("n", 1))
                                .withId("once")
                                .withLabel("m1"))))
                .requireSaved();
        create("slow-labelled");
        cluster.tarn("push", name, file("id,n\na,5\n"), "--label=m1");
        labelled.run();
        cluster.tarn("export", name, dir.resolve("all.backup").toString());
        create("slow-labelled-anew");

        restore(true, labelled);

        assertThat(rows()).containsExactly("a=6");
    }

    @Test
    void withoutAConfirmationItReplacesNothingThatCameMeanwhile() throws IOException {
        backUp("slow-origin", false);
        create("slow-fed");
        assertThatThrownBy(() -> restore(false, () -> feed(1))).hasMessageContaining("--confirm");
        feed(2);
        assertThat(rows()).containsExactly("fed=2");

        create("slow-pushed");
        String rows = file("id,n\nb,5\n");
        assertThatThrownBy(() -> restore(false, () -> cluster.tarn("push", name, rows)))
                .hasMessageContaining("--confirm");
        assertThat(rows()).containsExactly("b=5");
    }

    @Test
    void aFeedThatWritesMeanwhileCountsOnceAndItSaysWhatThatCost() throws IOException {
        restoreBesideAFeedAndAWriter("slow-mixed");
        feed(2);
        assertThat(rows()).contains("fed=2");
        assertThat(notes).singleElement().asString().contains("also discards", "a feed or");
    }

    @Test
    @KnownBug(value = "S1360", failsWith = "the write beside a feed")
    void otherWritesCountThoughAFeedWroteToo() throws IOException {
        restoreBesideAFeedAndAWriter("slow-beside");
        assertThat(rows()).as("the write beside a feed").contains("b=1");
    }

    @Test
    void itStopsIfItsDatasetJoinsAGroupOrIsMadeAnew() throws IOException {
        create("slow-partner");
        backUp("slow-joined", false);
        assertThatThrownBy(() -> restore(true, () -> cluster.tarn("group", "create", "slow", name, "slow-partner")))
                .hasMessageContaining("joined or left a group");

        cluster.tarn("group", "delete", "slow");
        assertThatThrownBy(() -> restore(true, () -> {
                    cluster.tarn("dataset", "delete", name, "--confirm");
                    create(name);
                }))
                .hasMessageContaining(name);
        assertThat(rows()).isEmpty();
    }

    @Test
    void oneThatLeavesTheFeedsStopsIfAnotherHasSetThemBack() throws IOException {
        backUp("slow-overlap", true);
        try (InputFiles files = InputFiles.find(List.of(dir.resolve("all.backup")))) {
            DatasetRestore leaving = start(files, true, true);
            DatasetRestore rewinding = start(files, true, false);
            long version = rewinding.push(rewinding.begin(notes::add), _ -> {}).version();

            assertThatThrownBy(() -> leaving.begin(notes::add)).hasMessageContaining("An unfinished restore");
            rewinding.resumeFeeds(version, notes::add);
        }
        feed(2);
        assertThat(rows()).containsExactly("a=1", "fed=2");
    }

    private DatasetRestore start(InputFiles files, boolean confirmed, boolean leaveFeeds) {
        Cut start = await(Cut.take(client, name, Duration.ZERO));
        return new DatasetRestore(client, await(client.admin().describe(name)), start, files, confirmed, leaveFeeds);
    }

    private void restoreBesideAFeedAndAWriter(String dataset) throws IOException {
        backUp(dataset, true);
        restore(true, () -> {
            add("b", "later");
            feed(2);
        });
    }

    private interface Step {
        void run() throws IOException;
    }

    private void restore(boolean confirmed, Step meanwhile) throws IOException {
        try (InputFiles files = InputFiles.find(List.of(dir.resolve("all.backup")))) {
            DatasetRestore restore = start(files, confirmed, false);
            meanwhile.run();
            restore.rehearse();
            PushJob job = restore.begin(notes::add);
            restore.resumeFeeds(restore.push(job, _ -> {}).version(), notes::add);
        }
    }

    private void create(String dataset) {
        name = dataset;
        cluster.tarn("dataset", "create", name, "--key=id", "--partitions=2", "--schema", SCHEMA);
        await(client.admin().describe(name));
    }

    private void backUp(String dataset, boolean fed) throws IOException {
        create(dataset);
        add("a", "first");
        if (fed) {
            feed(1);
        }
        cluster.tarn("export", name, dir.resolve("all.backup").toString());
    }

    private void add(String key, String id) {
        await(client.records(name)
                        .writeAsync(List.of(RecordWrite.add(key, Map.of("n", 1)).withId(id))))
                .requireSaved();
    }

    private void feed(int run) throws IOException {
        cluster.tarn("write", name, file("id,n\nfed,1\n"), "--add=n", "--feed=hourly", "--run=" + run);
    }

    private String file(String text) throws IOException {
        return Files.writeString(dir.resolve("rows.csv"), text).toString();
    }

    private List<String> rows() throws IOException {
        Path file = Files.createTempDirectory(dir, "export").resolve("rows.jsonl");
        cluster.tarn("export", name, file.toString());
        return Files.readAllLines(file).stream()
                .map(line -> line.strip().replaceAll("\\{\"id\":\"(\\w+)\",\"n\":(\\d+)}", "$1=$2"))
                .sorted()
                .toList();
    }
}
