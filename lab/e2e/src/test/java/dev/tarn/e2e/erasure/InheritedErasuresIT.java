package dev.tarn.e2e.erasure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.ObjectArrays;
import dev.tarn.cli.erase.LedgerCopy;
import dev.tarn.client.TarnClient;
import dev.tarn.input.InputFiles;
import dev.tarn.known.KnownBug;
import dev.tarn.proto.Exported;
import dev.tarn.proto.SavedLedger;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.control.OtherLedgers;
import dev.tarn.push.AsOf;
import dev.tarn.push.ExportMark;
import dev.tarn.push.Inheritance;
import dev.tarn.push.PushJob;
import dev.tarn.testing.Advice;
import dev.tarn.testing.TestCluster;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.GZIPOutputStream;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;

/** Which erasures an export brings into another dataset, and when. Every dataset has the keys a to d. */
class InheritedErasuresIT {
    private static final List<String> KEYS = List.of("a", "b", "c", "d");
    private static TestCluster cluster;

    @TempDir
    Path dir;

    /** Each test has its own, so that no other test's ledger fits its datasets. */
    private String keyColumn;

    @BeforeAll
    static void start() {
        cluster = TestCluster.sharedOneRegion();
    }

    @BeforeEach
    void nameKey(TestInfo test) {
        keyColumn = test.getTestMethod().orElseThrow().getName();
    }

    @Test
    void aPushErasesNothingUntilItIsServedEverywhere() throws IOException {
        load("live");
        String backup = export(load("staging"), "backup");
        cluster.tarn("erase", "staging", "a", "--only");

        assertThat(cluster.run("push", "live", backup, "--expect-rows=9").stderr())
                .contains("9");
        cluster.tarn("push", "live", backup, "--hold");
        cluster.tarn("abort", "live");
        cluster.tarn("push", "live", backup, "--canary=east");
        assertThat(served("live")).isEqualTo("bcd");
        cluster.tarn("abort", "live");
        cluster.tarn("push", "live", rows(List.of("a", "b", "c", "d", "e")));
        assertThat(served("live")).isEqualTo("abcd");

        cluster.tarn("push", "live", backup, "--hold");
        cluster.tarn("erase", "staging", "b", "--only");
        cluster.tarn("activate", "live");
        assertThat(served("live")).isEqualTo("cd");
        cluster.tarn("rollback", "live");
        assertThat(served("live")).isEqualTo("cd");
    }

    @Test
    void aNameAloneNeitherErasesNorForgets() throws IOException {
        cluster.tarn("erase", load("reused"), "a", "b", "--only");
        String backup = export(load("unrelated"), "backup");
        remake("reused");
        String refusal = cluster.run("restore", "reused", backup).stderr();
        assertThat(refusal).contains("deleted dataset reused, has 2 erased keys");
        cluster.tarn("erase", "reused", "--leave", ledgerIn(refusal));
        cluster.tarn("restore", "reused", backup);
        assertThat(served("reused")).isEqualTo("abcd");

        remake("reused");
        assertThat(Advice.run(cluster, "push", "reused", rows(KEYS)).stderr()).contains("--take-over");
        assertThat(cluster.run("write", "reused", rows(KEYS)).stderr()).contains("--take-over");
        cluster.tarn("erase", "reused", "--take-over", ledgerIn(refusal));
        cluster.tarn("push", "reused", rows(KEYS));
        assertThat(served("reused")).isEqualTo("cd");
    }

    @Test
    void aBatchsExportBringsItsErasures() throws IOException {
        cluster.tarn("erase", load("batch"), "a", "--only");
        String backup = export("batch", "backup", "--batch=1");
        String avro = export("batch", "avro", "--batch=1");
        cluster.tarn("erase", "batch", "b", "--only");
        remake("batch");
        cluster.tarn("restore", "batch", backup);
        cluster.tarn("push", create("batch-copy"), avro);
        for (String name : List.of("batch", "batch-copy")) {
            cluster.tarn("push", name, rows(KEYS));
            assertThat(served(name)).isEqualTo("cd");
        }
    }

    @Test
    void aGroupIsServedOnceEachMemberHasItsErasures() throws IOException {
        String[] restore = {"restore", "towers", export(load("left"), "backup"), export(load("right"), "backup")};
        cluster.tarn("erase", "left", "a", "--only");
        remake("left");
        remake("right");
        cluster.tarn("group", "create", "towers", "left", "right");
        cluster.tarn(restore);
        cluster.tarn("write", "left", rows(KEYS));
        assertThat(served("left")).isEqualTo("bcd");
        assertThat(served("right")).isEqualTo("abcd");
    }

    @Test
    void erasuresThatDoNotFitCanBeLeft() throws IOException {
        String key = "--key=" + keyColumn + ",n";
        cluster.tarn("dataset", "create", "placed", key, "--place-by", keyColumn, "--partitions=1");
        cluster.tarn("dataset", "create", "spread", key, "--partitions=1");
        cluster.tarn("push", "placed", rows(KEYS));
        cluster.tarn("push", "spread", rows(KEYS));
        cluster.tarn("erase", "placed", "a,1", "--only");
        String backup = export("placed", "backup");
        cluster.tarn(
                "erase",
                "spread",
                "--leave",
                ledgerIn(cluster.run("push", "spread", backup).stderr()));
        assertThat(cluster.tarn("push", "spread", backup).get("keys").asInt()).isEqualTo(3);
    }

    @Test
    void aCanaryLacksAKeyThatWasErasedWhileItWasHeld() throws IOException {
        cluster.tarn("push", load("tried"), export(load("origin"), "backup"), "--hold");
        cluster.tarn("erase", "origin", "a", "--only");
        String refusal = cluster.run("activate", "tried", "--canary=east").stderr();
        assertThat(refusal).contains("has erased 1 more");
        cluster.tarn("erase", "tried", "--take-over", ledgerIn(refusal));
        cluster.tarn("activate", "tried", "--canary=east");
        assertThat(served("tried")).as("a key that its source erased").isEqualTo("bcd");
    }

    @Test
    void aCanaryThatBringsTheFirstSchemaTakesOverItsErasuresWhenItIsActivated() throws IOException {
        String avro = export(load("first-origin"), "avro");
        cluster.tarn("erase", "first-origin", "a", "--only");
        cluster.tarn("dataset", "create", "first-tried", "--key", keyColumn, "--partitions=2");
        cluster.tarn("push", "first-tried", avro, "--canary=east");
        cluster.tarn("activate", "first-tried");
        cluster.tarn("push", "first-tried", rows(KEYS));
        assertThat(served("first-tried")).isEqualTo("bcd");
    }

    @Test
    void heldJsonLinesWaitForKeysThatTheirDatasetErasedMeanwhile() throws IOException {
        cluster.tarn("erase", load("model-lines"), "a", "--only");
        String lines = export("model-lines", "jsonl");
        cluster.tarn("push", create("held-lines"), lines, "--hold");
        cluster.tarn("activate", "held-lines");
        cluster.tarn("push", "held-lines", lines, "--hold");
        cluster.tarn("erase", "model-lines", "b", "--only");
        cluster.tarn(
                "erase",
                "held-lines",
                "--take-over",
                ledgerIn(cluster.run("activate", "held-lines").stderr()));
        cluster.tarn("activate", "held-lines");
        assertThat(served("held-lines")).isEqualTo("cd");
    }

    /** S1971. */
    @Test
    void aPushThatIsNotHeldIsAbortedForKeysThatItsSourceErasedMeanwhile() throws IOException {
        cluster.tarn("erase", load("busy-lines"), "a", "--only");
        String lines = export("busy-lines", "jsonl");
        create("late-lines");
        try (TarnClient client = TarnClient.connect(cluster.config(), "east");
                InputStream text = Files.newInputStream(Path.of(lines))) {
            PushJob job = TarnClient.await(PushJob.begin(client, "late-lines", AsOf.DEFAULT, 0));
            job.inherit(Inheritance.of(
                    client, job.dataset(), List.of(ExportMark.inJsonLines(text).orElseThrow()), false, Confirmed.NONE));
            cluster.tarn("erase", "busy-lines", "b", "--only");

            String refusal = catchThrowable(() -> TarnClient.await(job.commit(List.of(), PushJob.Option.UNCHECKED)))
                    .getMessage();
            assertThat(refusal).contains("has erased 1 more", "Nothing was served");
            cluster.tarn("erase", "late-lines", "--take-over", ledgerIn(refusal));
        }
        cluster.tarn("push", "late-lines", lines);
        assertThat(served("late-lines")).isEqualTo("cd");
    }

    @Test
    @KnownBug(value = "S1971", failsWith = "a key that its source erased")
    void heldJsonLinesWaitForTheFirstErasureOfTheirDatasetToo() throws IOException {
        cluster.tarn("push", create("held-early"), export(load("early-lines"), "jsonl"), "--hold");
        cluster.tarn("erase", "early-lines", "a", "--only");
        assertThat(cluster.run("activate", "held-early").stderr())
                .as("a key that its source erased")
                .contains("has erased 1 more");
    }

    @Test
    void aGroupsCanaryWaitsForEachMembersErasures() throws IOException {
        cluster.tarn("erase", load("users"), "a", "--only");
        String users = export("users", "backup");
        String items = export(load("items-staging"), "backup");
        remake("users");
        cluster.tarn("group", "create", "model", "users", create("items"));
        cluster.tarn("push", "users", users, "--hold");
        cluster.tarn("push", "items", items, "--hold");
        String[] canary = {"activate", "model", "--canary=east"};
        cluster.tarn(
                "erase", "users", "--take-over", ledgerIn(cluster.run(canary).stderr()));
        cluster.tarn("erase", "items-staging", "b", "--only");
        assertThat(cluster.run(canary).stderr()).contains("has erased 1 more");
        cluster.tarn("abort", "items");
        cluster.tarn("push", "items", items, "--hold");
        cluster.tarn(canary);
        assertThat(served("users")).isEqualTo("bcd");
        assertThat(served("items")).isEqualTo("acd");
    }

    @Test
    void aLedgerThatWasLeftErasesNothingThoughItsOwnExportsLackItsKeys() throws IOException {
        cluster.tarn("erase", load("renewed"), "a", "--only");
        String backup = export("renewed", "backup");
        String avro = export("renewed", "avro");
        cluster.tarn("erase", "renewed", "b", "--only");
        remake("renewed");
        cluster.tarn(
                "erase",
                "renewed",
                "--leave",
                ledgerIn(cluster.run("push", "renewed", rows(KEYS)).stderr()));
        cluster.tarn("push", "renewed", backup);
        cluster.tarn("write", "renewed", avro, "--replace");
        assertThat(served("renewed")).isEqualTo("cd");
        cluster.tarn("write", "renewed", rows(KEYS));
        assertThat(served("renewed")).isEqualTo("abcd");
    }

    @Test
    void jsonLinesStopUnderAnotherPlacementAndBehindOtherLines() throws IOException {
        String key = "--key=" + keyColumn + ",n";
        cluster.tarn("dataset", "create", "seen", key, "--partitions=1");
        cluster.tarn("dataset", "create", "seen-joined", key, "--partitions=1");
        cluster.tarn("dataset", "create", "seen-placed", key, "--place-by", keyColumn, "--partitions=1");
        cluster.tarn("push", "seen", rows(KEYS));
        String lines = export("seen", "jsonl");
        cluster.tarn("erase", "seen", "a,1", "--only");
        String joined = rows(List.of("e"));
        Files.writeString(Path.of(joined), Files.readString(Path.of(lines)), StandardOpenOption.APPEND);
        SoftAssertions.assertSoftly(each -> {
            for (String command : List.of("push", "write")) {
                each.assertThat(cluster.run(command, "seen-placed", lines).stderr())
                        .contains("erase any that apply anew");
                each.assertThat(cluster.run(command, "seen-joined", joined).stderr())
                        .contains("--take-over");
            }
        });
    }

    /** Release 0.4.0 named no dataset in the mark of a batch. */
    @Test
    void aBackupThatDoesNotNameItsDatasetStopsAtAnErasedKey() throws IOException {
        String backup = withoutId(export(load("unnamed"), "backup", "--batch=1"));
        cluster.tarn("erase", "unnamed", "a", "--only");
        String refusal = cluster.run("restore", create("unnamed-copy"), backup).stderr();
        cluster.tarn("erase", "unnamed-copy", "--take-over", ledgerIn(refusal));
        cluster.tarn("restore", "unnamed-copy", backup);
        assertThat(served("unnamed-copy")).isEqualTo("bcd");
    }

    @Test
    void anotherClustersJsonLinesWaitForTheirErasures() throws IOException {
        cluster.tarn("erase", load("far"), "a", "--only");
        Path lines = Path.of(export("far", "jsonl"));
        cluster.tarn("erase", "far", "b", "--only");
        Path ledger = dir.resolve("far.ledger");
        cluster.tarn("erase", "far", "--save-ledger", ledger.toString());
        // Both files now name the dataset -1, and the target passes over the real one.
        Files.writeString(lines, Files.readString(lines).replaceFirst("[ \t]{64}", "\t".repeat(64)));
        SavedLedger saved = LedgerCopy.fromFile(ledger).saved();
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(ledger))) {
            saved.toBuilder().setDatasetId(-1).build().writeTo(out);
        }
        cluster.tarn("erase", create("near"), "--leave", OtherLedgers.spell(saved.getDatasetId()));

        for (String command : List.of("push", "write")) {
            assertThat(cluster.run(command, "near", lines.toString()).stderr()).contains("--ledger FILE");
        }
        cluster.tarn("erase", "near", "--ledger", ledger.toString());
        cluster.tarn("push", "near", lines.toString());
        assertThat(served("near")).isEqualTo("cd");
    }

    @Test
    void aWriteBringsThemToo() throws IOException {
        String avro = export(load("written"), "avro");
        cluster.tarn("erase", "written", "a", "--only");
        load("written-over");
        remake("written");
        for (String name : List.of("written", "written-over")) {
            cluster.tarn("write", name, avro, "--replace");
            assertThat(served(name)).isEqualTo("bcd");
        }
    }

    @Test
    void eachOfSeveralExportsBringsItsOwn() throws IOException {
        cluster.tarn("push", create("north"), rows(KEYS.subList(0, 2)));
        cluster.tarn("push", create("south"), rows(KEYS.subList(2, 4)));
        String[] push = {"push", create("joined"), export("north", "avro"), export("south", "avro")};
        cluster.tarn("erase", "north", "a", "--only");
        cluster.tarn("erase", "south", "c", "--only");
        cluster.tarn(push);
        assertThat(served("joined")).isEqualTo("bd");
    }

    @Test
    void jsonLinesStopAtAKeyThatADatasetHasErased() throws IOException {
        String before = export(load("lines"), "jsonl");
        cluster.tarn("erase", "lines", "a", "--only");
        cluster.tarn("push", create("lines-copy"), export("lines", "jsonl"));
        assertThat(cluster.run("write", "lines-copy", before).stderr()).contains("--take-over");
        assertThat(cluster.runWithInput(Files.readString(Path.of(before)), "write", create("lines-piped"), "-")
                        .stderr())
                .contains("--take-over");
        cluster.tarn(
                "erase",
                "lines-copy",
                "--take-over",
                ledgerIn(cluster.run("push", "lines-copy", before).stderr()));
        cluster.tarn("push", "lines-copy", before);
        assertThat(served("lines-copy")).isEqualTo("bcd");
    }

    @Test
    void anotherClustersExportsBringTheirErasuresOrWaitForThem() throws IOException {
        cluster.tarn("erase", load("abroad"), "a", "--only");
        String backup = asIfForeign(export("abroad", "backup", "--batch=1"));
        String avro = asIfForeign(export("abroad", "avro", "--batch=1"));
        cluster.tarn("push", load("home"), backup, "--hold");
        cluster.tarn("abort", "home");
        assertThat(Advice.run(cluster, "push", "home", avro).stderr()).contains("--ledger FILE");
        assertThat(served("home")).isEqualTo("abcd");

        cluster.tarn("push", "home", avro, "--confirm=missing-erasures");
        cluster.tarn("push", "home", backup);
        cluster.tarn("push", "home", rows(KEYS));
        assertThat(served("home")).isEqualTo("bcd");
    }

    /** An export can't know of what happens after it. */
    @Test
    void anotherClusterLearnsOfAnErasureAfterTheExportOnlyFromTheSavedLedger() throws IOException {
        String early = asIfForeign(export(load("sooner"), "avro", "--batch=1"));
        String ledger = dir.resolve("later.ledger").toString();
        cluster.tarn("erase", "sooner", "a", "--only");
        cluster.tarn("erase", "sooner", "--save-ledger", ledger);

        cluster.tarn("push", create("unaware"), early);
        assertThat(served("unaware")).isEqualTo("abcd");
        cluster.tarn("erase", "unaware", "--ledger", ledger);
        assertThat(served("unaware")).isEqualTo("bcd");
    }

    @Test
    void aSavedLedgerIsNotReplacedByAShorterOneAndSettlesTheDoubt() throws IOException {
        String ledger = dir.resolve("saved.ledger").toString();
        cluster.tarn("erase", load("saved"), "a", "--only");
        cluster.tarn("erase", "saved", "--save-ledger", ledger);
        remake("saved");
        assertThat(cluster.run("erase", "saved", "--save-ledger", ledger).stderr())
                .contains("that saved lacks");
        cluster.tarn("erase", "saved", "--ledger", ledger);
        cluster.tarn("erase", "saved", "--save-ledger", ledger);
        cluster.tarn("push", "saved", rows(KEYS));
        assertThat(served("saved")).isEqualTo("bcd");
    }

    /** Gives the export the id and name of a dataset that this cluster never had. The old name must have six letters too. */
    private static String asIfForeign(String export) throws IOException {
        Path file = Path.of(export);
        try (InputFiles files = InputFiles.find(List.of(file))) {
            Exported mark = files.exported().orElseThrow();
            ExportMark.replace(
                    mark,
                    mark.toBuilder().setDatasetId(1).setDatasetName("remote").build(),
                    file,
                    (int) Files.size(file));
        }
        return export;
    }

    private static String withoutId(String export) throws IOException {
        String copy = export + ".backup";
        try (DataFileReader<Object> in = new DataFileReader<>(new File(export), new GenericDatumReader<>());
                DataFileWriter<Object> out = new DataFileWriter<>(new GenericDatumWriter<>())) {
            in.getMetaKeys().stream()
                    .filter(key -> key.startsWith("tarn."))
                    .forEach(key -> out.setMeta(key, in.getMeta(key)));
            ExportMark.write(
                    ExportMark.inAvro(in).orElseThrow().toBuilder()
                            .clearDatasetId()
                            .clearDatasetName()
                            .build(),
                    out);
            out.create(in.getSchema(), new File(copy)).appendAllFrom(in, true);
        }
        return copy;
    }

    static String ledgerIn(String refusal) {
        return Pattern.compile("--leave (\\w+)")
                .matcher(refusal)
                .results()
                .findFirst()
                .orElseThrow(() -> new AssertionError(refusal))
                .group(1);
    }

    private String create(String name) throws IOException {
        String schema =
                "{'type':'record','name':'R','fields':[{'name':'%s','type':'string'},{'name':'n','type':'long'}]}";
        Path file = Files.writeString(
                dir.resolve("row.avsc"), schema.replace('\'', '"').formatted(keyColumn));
        cluster.tarn("dataset", "create", name, "--key", keyColumn, "--schema", file.toString(), "--partitions=2");
        return name;
    }

    private String load(String name) throws IOException {
        cluster.tarn("push", create(name), rows(KEYS));
        return name;
    }

    private void remake(String name) throws IOException {
        cluster.tarn("dataset", "delete", name, "--confirm");
        create(name);
    }

    private String rows(List<String> keys) throws IOException {
        return Files.write(
                        Files.createTempFile(dir, "rows", ".jsonl"),
                        keys.stream()
                                .map(key -> "{\"%s\":\"%s\",\"n\":1}".formatted(keyColumn, key))
                                .toList())
                .toString();
    }

    private String export(String name, String format, String... options) throws IOException {
        String file = Files.createTempDirectory(dir, "export")
                .resolve("out." + format)
                .toString();
        cluster.tarn(ObjectArrays.concat(new String[] {"export", name, file}, options, String.class));
        return file;
    }

    /** It reads after an export, which waits for the replica to have all that was saved. */
    private String served(String name) throws IOException {
        export(name, "jsonl");
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            return KEYS.stream()
                    .filter(key -> client.records(name).get(key).value() != null)
                    .collect(Collectors.joining());
        }
    }
}
