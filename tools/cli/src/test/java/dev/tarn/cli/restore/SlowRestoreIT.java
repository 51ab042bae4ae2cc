package dev.tarn.cli.restore;

import static dev.tarn.client.TarnClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.tarn.client.Cut;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.TarnClient;
import dev.tarn.input.BackupFile;
import dev.tarn.input.InputFiles;
import dev.tarn.log.Topic;
import dev.tarn.proto.Feed;
import dev.tarn.proto.KeptKey;
import dev.tarn.proto.RunningRestore;
import dev.tarn.proto.StreamRecord;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Others use a dataset between a restore's cut and its first row. The backup has a=1, which a write with an id has made. */
class SlowRestoreIT {
    private static final String SCHEMA = """
            {"type": "record", "name": "R", "fields": [{"name": "id", "type": "string"}, {"name": "n", "type": "long", "default": 0}]}""";

    private final TestCluster cluster = TestCluster.sharedOneRegion();
    private final TarnClient client = TarnClient.connect(cluster.config(), "east");
    private final List<String> notes = new ArrayList<>();

    @TempDir
    Path dir;

    private String name = "";
    private boolean separateKeys;
    private Step whileReading = () -> {};

    @AfterEach
    void close() {
        client.close();
    }

    @Test
    void writesAfterItsStartCountOnTopAndTheFeedsStillGoBack() throws IOException {
        backUp("slow-live", true);
        feed(2);
        add("bad", "bad");

        separateKeys = true;
        restore(true, () -> {
            add("a", "later");
            add("b", "later");
        });

        assertThat(rows()).containsExactly("a=2", "b=1", "fed=1");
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
    void withoutAConfirmationItReplacesNothingThatCameBeforeItsCut() throws IOException {
        backUp("slow-origin", false);
        create("slow-fed");
        assertThatThrownBy(() -> restore(false, () -> feed(1), () -> {})).hasMessageContaining("--confirm");
        feed(2);
        assertThat(rows()).containsExactly("fed=2");

        create("slow-pushed");
        String rows = file("id,n\nb,5\n");
        assertThatThrownBy(() -> restore(false, () -> cluster.tarn("push", name, rows), () -> {}))
                .hasMessageContaining("--confirm");
        assertThat(rows()).containsExactly("b=5");
    }

    /** S1360. */
    @Test
    void otherWritesCountThoughAFeedWritesToo() throws IOException {
        backUp("slow-beside", true);

        separateKeys = true;
        restore(true, () -> feed(2), () -> {
            add("b", "later");
            assertThat(await(client.admin().describe(name)).getFeedsList()).allMatch(Feed::getPaused);
        });

        feed(2);
        feed(3);
        assertThat(rows()).containsExactly("a=1", "b=1", "fed=3");
    }

    /** S1605. */
    @Test
    void nothingIsTakenThatAResentMessageWouldLandOn() throws IOException {
        backUp("slow-resent", true);
        feed(2);
        feed(3);
        Step refused = () -> {
            assertThatThrownBy(() -> patch("fed")).hasMessageContaining("hourly (to run 3)");
            assertThatThrownBy(() -> add("fed", "early")).hasMessageContaining("--caught-up hourly");
        };

        restore(true, refused);
        feed(2);
        refused.run();
        assertThatThrownBy(() -> cluster.tarn("write", name, file("id,n\nfed,9\n"), "--feed=fix", "--run=1"))
                .hasMessageContaining("--caught-up hourly");
        String early = await(Cut.take(client, name, Duration.ZERO)).text();
        feed(3);

        assertThat(notes).anyMatch(note -> note.contains("takes no other writes, patches or pushes"));
        assertThatThrownBy(() -> cluster.tarn("push", name, file("id,n\nfed,3\n"), "--as-of", early))
                .hasMessageContaining("before the feeds of slow-resent had caught up");
        assertThat(rows()).contains("fed=3");
        patch("fed");
        add("fed", "late");
        assertThat(rows()).as("the patched key").contains("fed=3");
    }

    /** S1701. */
    @Test
    void aNewDatasetWaitsForTheBackupsFeedUnlessItLeavesIt() throws IOException {
        backUp("slow-lost", true);
        Step refused = () -> {
            assertThatThrownBy(() -> patch("fed")).hasMessageContaining("`tarn feeds slow-anew --caught-up hourly`");
            assertThatThrownBy(() -> add("fed", "early")).hasMessageContaining("--caught-up hourly");
        };
        create("slow-anew");

        restore(false, refused);
        feed(2);
        refused.run();
        cluster.tarn("feeds", name, "--caught-up", "hourly");
        await(client.admin().describe(name));
        add("fed", "late");
        assertThat(rows()).containsExactly("a=1", "fed=3");

        create("slow-copy");
        cluster.tarn("restore", name, dir.resolve("all.backup").toString(), "--leave-feeds");
        add("fed", "at once");
        assertThat(rows()).containsExactly("a=1", "fed=2");
    }

    @Test
    void theLogRefusesAWriterThatHasNotHeardUntilTheFeedIsGivenUp() throws IOException {
        backUp("slow-unheard", true);
        feed(2);
        restore(true, () -> {});
        byte[] delete = StreamRecord.newBuilder()
                .setFormat(1)
                .setKey(ByteString.copyFromUtf8("none"))
                .setDelete(true)
                .build()
                .toByteArray();

        var appended = client.log().append(Topic.stream(await(client.admin().describe(name))), 0, delete);
        assertThat(cluster.tarn("feeds", name).findValue("awaited").asBoolean()).isTrue();
        assertThat(appended).isNotDone();

        cluster.tarn("feeds", name, "--caught-up", "hourly");
        await(appended);
        await(client.admin().describe(name));
        add("fed", "later");
        assertThat(rows()).contains("fed=2");
    }

    /** W1910. */
    @Test
    void aBackupThatIsMadeMeanwhileSaysThatItLacksTheMarks() throws IOException {
        backUp("slow-backed-up", true);

        restore(true, () -> {
            for (String part : List.of("1/1", "1/2")) {
                String file = dir.resolve(part.replace('/', '-') + ".backup").toString();
                CommandResult export = cluster.run("export", name, file, "--of-version=0", "--part=" + part);
                assertThat(export.stderr()).contains("not the marks of the feeds [hourly]");
                assertThat(export.exitCode()).isOne();
            }
            assertThatThrownBy(() -> cluster.tarn(
                            "export", name, dir.resolve("whole.backup").toString()))
                    .hasMessageContaining("the marks of the feed");
        });

        cluster.tarn("export", name, dir.resolve("again.backup").toString());
    }

    /** S1501. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPatchAfterTheCutIsKeptAndOneBeforeItStopsTheRestore(boolean streamed) throws IOException {
        create("slow-patched-" + streamed);
        cluster.tarn("push", name, file("id,n\na,1\nb,1\n"));
        if (streamed) {
            add("c", "first");
        }
        cluster.tarn("export", name, dir.resolve("all.backup").toString());

        assertThatThrownBy(() -> restore(true, () -> patch("a"), () -> {})).hasMessageContaining("became version 2");
        assertThat(rows()).contains("a=2", "b=1");

        restore(true, () -> patch("b"));
        assertThat(rows()).contains("a=1", "b=2");
    }

    /** H426. */
    @Test
    void damageThatIsFoundAfterTheCutLeavesTheFeedsAsTheyWere() throws IOException {
        backUp("slow-damaged", true);
        feed(2);
        Path backup = dir.resolve("all.backup");
        byte[] whole = Files.readAllBytes(backup);

        assertThatThrownBy(() -> restore(true, () -> Files.write(backup, Arrays.copyOf(whole, whole.length - 20))))
                .hasMessageContaining("all.backup");

        feed(2);
        feed(3);
        assertThat(rows()).containsExactly("a=1", "fed=3");
    }

    /** The limit W520. Nothing says which writes such a backup has. */
    @Test
    void aRetryCountsOnceMoreAfterABackupWithoutIds() throws IOException {
        backUp("slow-with-ids", true);
        rewriteBackup(item -> !item.hasWriteId());
        create("slow-without-ids");

        separateKeys = true;
        restore(false, () -> {});
        add("a", "first");
        add("a", "first");
        feed(1);

        assertThat(rows()).containsExactly("a=2", "fed=1");
    }

    @Test
    void aBackupWhoseNotesLieAmongItsRowsIsReadWhole() throws IOException {
        backUp("slow-layout", true);
        rewriteBackup(_ -> true);
        create("slow-layout-anew");

        separateKeys = true;
        restore(false, () -> add("a", "first"));
        feed(1);

        assertThat(rows()).containsExactly("a=1", "fed=1");
    }

    /** S1360. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theCutComesBeforeSuchABackupIsRead(boolean anew) throws IOException {
        backUp("slow-cut-first-" + anew, true);
        rewriteBackup(_ -> true);
        feed(2);
        add("bad", "bad");
        if (anew) {
            create(name + "-copy");
        }

        separateKeys = true;
        whileReading = () -> {
            assertThat(await(client.admin().describe(name)).getRestore().getStage())
                    .as("the stage before the notes are read")
                    .isEqualTo(RunningRestore.Stage.HOLDING);
            add("b", "later");
        };
        restore(!anew, () -> {});

        feed(2);
        add("a", "first");
        assertThat(rows()).containsExactly("a=1", "b=1", "fed=2");
    }

    @Test
    void aPatchIsKeptWhileSuchABackupIsRead() throws IOException {
        backUp("slow-cut-patched", false);
        rewriteBackup(_ -> true);

        whileReading = () -> patch("b");
        restore(true, () -> {});

        assertThat(rows()).containsExactly("a=1", "b=2");
    }

    @Test
    void aRetryDoesNotCountTwiceWhileSuchABackupIsRead() throws IOException {
        backUp("slow-cut-retried", false);
        rewriteBackup(_ -> true);

        whileReading = () -> add("a", "first");
        assertThatThrownBy(() -> restore(true, () -> {})).hasMessageContaining("would count twice");

        assertThat(rows()).containsExactly("a=1");
    }

    /** With its notes first and in one block, as release 0.5.0 may have had them. The metadata stays. */
    private void rewriteBackup(Predicate<KeptKey> keep) throws IOException {
        File backup = dir.resolve("all.backup").toFile();
        File draft = dir.resolve("draft").toFile();
        try (var in = new DataFileReader<ByteBuffer>(backup, new GenericDatumReader<>());
                var out = new DataFileWriter<ByteBuffer>(new GenericDatumWriter<>())) {
            in.getMetaKeys().stream()
                    .filter(key -> key.startsWith("tarn."))
                    .forEach(key -> out.setMeta(key, in.getMeta(key)));
            out.create(BackupFile.SCHEMA, draft);
            List<KeptKey> items = new ArrayList<>();
            for (ByteBuffer item : in) {
                items.add(KeptKey.parseFrom(item));
            }
            items.sort(Comparator.comparing(item -> !BackupFile.isNote(item)));
            for (KeptKey item : Iterables.filter(items, keep::test)) {
                out.append(ByteBuffer.wrap(item.toByteArray()));
            }
        }
        Files.move(draft.toPath(), backup.toPath(), StandardCopyOption.REPLACE_EXISTING);
    }

    @Test
    void itStopsIfItsDatasetJoinsAGroupOrIsMadeAnew() throws IOException {
        create("slow-partner");
        backUp("slow-joined", false);
        assertThatThrownBy(() ->
                        restore(true, () -> cluster.tarn("group", "create", "slow", name, "slow-partner"), () -> {}))
                .hasMessageContaining("belongs to group slow");

        cluster.tarn("group", "delete", "slow");
        Step remake = () -> {
            cluster.tarn("dataset", "delete", name, "--confirm");
            create(name);
        };
        assertThatThrownBy(() -> restore(true, remake, () -> {})).hasMessageContaining(name);
        assertThat(rows()).isEmpty();
    }

    private interface Step {
        void run() throws IOException;
    }

    private void restore(boolean confirmed, Step afterCut) throws IOException {
        restore(confirmed, () -> {}, afterCut);
    }

    private void restore(boolean confirmed, Step beforeCut, Step afterCut) throws IOException {
        try (InputFiles files = InputFiles.find(List.of(dir.resolve("all.backup")))) {
            DatasetRestore restore =
                    new DatasetRestore(client, await(client.admin().describe(name)), files, false);
            beforeCut.run();
            DatasetRestore.run(client, List.of(restore), confirmed, separateKeys, note -> {
                notes.add(note);
                if (note.contains("must first be read")) {
                    assertDoesNotThrow(whileReading::run);
                }
                if (note.contains("writes and patches from now on are kept")) {
                    assertDoesNotThrow(afterCut::run);
                }
            });
        }
    }

    private void patch(String key) throws IOException {
        String cut = await(Cut.take(client, name, Duration.ZERO)).text();
        cluster.tarn("push", name, file("id,n\n" + key + ",2\n"), "--patch", "--as-of", cut);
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
