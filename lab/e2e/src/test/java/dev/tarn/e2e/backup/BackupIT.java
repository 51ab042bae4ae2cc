package dev.tarn.e2e.backup;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Utf8;
import com.google.common.collect.Maps;
import com.google.common.collect.ObjectArrays;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.TarnClient;
import dev.tarn.e2e.support.Exports;
import dev.tarn.e2e.support.GatewayFixture;
import dev.tarn.e2e.support.Signals;
import dev.tarn.e2e.support.WrongClock;
import dev.tarn.input.BackupFile;
import dev.tarn.input.InputFiles;
import dev.tarn.local.LocalNode;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Definition;
import dev.tarn.proto.Definitions;
import dev.tarn.proto.Exported;
import dev.tarn.proto.Feed;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.States;
import dev.tarn.push.feed.FeedEpoch;
import dev.tarn.records.Json;
import dev.tarn.testing.Advice;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.CommandRunner;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup brings back what the dataset had, or says what it can't keep. */
@Tag("long")
class BackupIT {
    private static final String ID = "{'name':'id','type':'string'}";
    private static final String A = "{'name':'a','type':'long'}";
    private static final String B = "{'name':'b','type':'long'}";
    private static final String ITEMS = "{'name':'items','type':{'type':'array','items':'string'},'default':[]}";

    private TestCluster cluster = TestCluster.sharedOneRegion();
    private TarnClient client = TarnClient.connect(cluster.config(), "east");

    @TempDir
    Path dir;

    @AfterEach
    void close() {
        client.close();
    }

    @Test
    void anExportNamesWhatARestoreWouldLackAndWritesTheRest() throws IOException {
        create("gaps", schema(ID, A, B, ITEMS, "{'name':'gone','type':['null','long'],'default':null}"), "--ttl", "1d");
        cluster.tarn("push", "gaps", file("night.jsonl", "{'id':'pushed','a':1,'b':2,'items':[],'gone':3}"));
        cluster.tarn("dataset", "schema", "gaps", file("next.avsc", schema(ID, A, B, ITEMS)));
        write("gaps", RecordWrite.set("unfinished", Map.of("a", 1)));
        write("gaps", RecordWrite.set("grown", Map.of("a", 1, "b", 2)));
        for (int i = 0; i < 3; i++) {
            write("gaps", RecordWrite.append("grown", Map.of("items", List.of("x".repeat(6 << 20))), 9));
        }

        CommandResult result = cluster.run("export", "gaps", path("gaps.avro"));

        assertThat(result.exitCode()).as(result.toString()).isEqualTo(1);
        assertThat(result.stderr())
                .contains("1 key without a required field", "removed fields [gone]", "which values expire", "grown");
        assertThat(Advice.follow(cluster, "push", "gaps", path("gaps.avro"), "--as-of", cluster.cut("gaps"))
                        .get("keys")
                        .asInt())
                .isEqualTo(1);
    }

    @Test
    void aBackupKeepsRemovedFieldsUnfinishedKeysAndGrownRows() throws IOException {
        String both = schema(ID, A, B, ITEMS, "{'name':'gone','type':['null','long'],'default':null}");
        create("whole", both);
        cluster.tarn("push", "whole", file("night.jsonl", "{'id':'pushed','a':1,'b':2,'items':[],'gone':3}"));
        write("whole", RecordWrite.set("unfinished", Map.of("a", 1)));
        write("whole", RecordWrite.set("grown", Map.of("a", 1, "b", 2)));
        for (int i = 0; i < 3; i++) {
            write("whole", RecordWrite.append("grown", Map.of("items", List.of(("" + i).repeat(6 << 20))), 9));
        }
        cluster.tarn("dataset", "schema", "whole", file("next.avsc", schema(ID, A, B, ITEMS)));

        backUpAndRestore("whole");

        cluster.tarn("dataset", "schema", "whole", file("both.avsc", both));
        write("whole", RecordWrite.set("unfinished", Map.of("b", 2)));
        Map<String, JsonNode> rows = rows("whole");
        assertThat(rows).containsOnlyKeys("pushed", "unfinished", "grown");
        assertThat(rows.get("pushed").get("gone").asInt()).isEqualTo(3);
        assertThat(rows.get("unfinished").toString()).contains("\"a\":1,\"b\":2");
        assertThat(rows.get("grown").get("items"))
                .extracting(
                        item -> item.asText().charAt(0) + "x" + item.asText().length())
                .containsExactly("0x6291456", "1x6291456", "2x6291456");
        assertThat(cluster.tarn("explain", "whole", "unfinished").findValuesAsText("kind"))
                .containsExactly("set");
        Advice.follow(cluster, "push", "whole", path("whole.backup"), "--as-of", cluster.cut("whole"));
        write("whole", RecordWrite.set("unfinished", Map.of("b", 3)));
        assertThat(rows("whole").get("unfinished").toString()).contains("\"a\":1,\"b\":3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"backup", "avro"})
    void partsMadeAtDifferentTimesRestoreOnlyTogetherAndCountEachAdditionOnce(String ending) throws IOException {
        String name = "parts-" + ending;
        cluster.tarn(
                "dataset",
                "create",
                name,
                "--key",
                "id",
                "--schema",
                file("parts.avsc", schema(ID, A)),
                "--partitions",
                "3");
        List<String> keys = IntStream.range(0, 20).mapToObj(i -> "k" + i).toList();
        cluster.tarn(
                "push",
                name,
                file(
                        "night.jsonl",
                        keys.stream().map(key -> "{'id':'" + key + "','a':0}").collect(Collectors.joining("\n"))));
        List<String> parts = List.of(path("one." + ending), path("two." + ending));
        String cut = cluster.tarn("cut", name).get("cut").asText();
        for (String part : parts) {
            keys.parallelStream().forEach(key -> write(name, RecordWrite.add(key, Map.of("a", 1))));
            cluster.tarn("export", name, part, "--part", parts.indexOf(part) + 1 + "/2", "--of-version", "1");
        }
        assertThat(Advice.run(cluster, "push", name, parts.getFirst(), "--as-of", cluster.cut(name))
                        .stderr())
                .contains("lack part 2/2");
        assertThat(cluster.tarn("push", name, parts.getFirst(), parts.getLast(), "--as-of", cut)
                        .get("keys")
                        .asInt())
                .isEqualTo(keys.size());
        assertThat(rows(name))
                .containsOnlyKeys(keys)
                .allSatisfy((key, row) -> assertThat(row.get("a").asInt()).isEqualTo(2));
    }

    @Test
    void aBackupKeepsOrderedDeletesAndWhichValuesExpire() throws IOException {
        create("timed", schema(ID, A, B), "--order-by", "a", "--ttl", "20s");
        cluster.tarn("push", "timed", file("night.jsonl", "{'id':'pushed','a':1,'b':1}\n{'id':'set','a':1,'b':1}"));
        cluster.tarn("write", "timed", file("gone.jsonl", "{'id':'deleted','a':10}"), "--delete");
        write("timed", RecordWrite.set("set", Map.of("a", 2, "b", 2)));
        write("timed", RecordWrite.put("put", Map.of("a", 2, "b", 2)));

        backUpAndRestore("timed");

        await().atMost(Duration.ofMinutes(2)).until(() -> !rows("timed").containsKey("put"));
        write("timed", RecordWrite.put("deleted", Map.of("a", 5, "b", 5)));
        Map<String, JsonNode> rows = rows("timed");
        assertThat(rows).containsOnlyKeys("pushed", "set");
        assertThat(rows.get("set").get("b").asInt()).isEqualTo(1);
    }

    @Test
    void anOrderedDeleteOutlastsPushesAndTheirBackup() throws IOException {
        create("carried", schema(ID, A, ITEMS), "--order-by", "a");
        cluster.tarn("write", "carried", file("gone.jsonl", "{'id':'k','a':10}\n{'id':'quiet','a':10}"), "--delete");
        String cut = cluster.tarn("cut", "carried").get("cut").asText();
        write("carried", RecordWrite.put("k", Map.of("a", 5)));
        String night = file("night.jsonl", "{'id':'other','a':1}");

        assertThat(Advice.follow(cluster, "push", "carried", night, "--as-of", cut, "--compress")
                        .get("keys")
                        .asInt())
                .isEqualTo(1);
        assertThat(rows("carried")).containsOnlyKeys("other");

        cluster.tarn("push", "carried", night, "--as-of", cluster.cut("carried"));
        assertThat(Exports.rows(cluster, "carried", "--batch", "2")).hasSize(1);
        backUpAndRestore("carried");
        write("carried", RecordWrite.put("quiet", Map.of("a", 5)));
        assertThat(rows("carried")).containsOnlyKeys("other");
        // No push has had the items, so the next may lack them too.
        Advice.follow(cluster, "push", "carried", night, "--as-of", cluster.cut("carried"));
    }

    /** S470: an export writes several partitions at once, so these keys' pieces lie among each other. */
    @Test
    void largeKeysOfSeveralPartitionsKeepTheirOwnPieces() throws IOException {
        cluster.tarn(
                "dataset",
                "create",
                "mingled",
                "--key=id",
                "--partitions=4",
                "--ttl=1d",
                "--schema",
                schema(ID, ITEMS));
        Random random = new Random(1);
        for (int piece = 0; piece < 48; piece++) {
            byte[] item = new byte[400_000];
            random.nextBytes(item);
            write(
                    "mingled",
                    RecordWrite.append(
                            "k" + piece % 12,
                            Map.of("items", List.of(Base64.getEncoder().encodeToString(item))),
                            9));
        }
        Map<String, Integer> before = Map.copyOf(Maps.transformValues(rows("mingled"), JsonNode::hashCode));

        backUpAndRestore("mingled");

        assertThat(Maps.transformValues(rows("mingled"), JsonNode::hashCode)).isEqualTo(before);
    }

    /** W524, S525 and S526. */
    @Test
    void feedsThatAFailedRestoreSetBackCountNothingTwice() throws IOException {
        create("halfway", schema(ID, A));
        cluster.tarn("write", "halfway", file("first.jsonl", "{'id':'k','a':1}"), "--feed=f", "--run=1");
        cluster.tarn("export", "halfway", path("first.backup"));
        // A restore of release 0.5.0 began so. RestoreStagesTest has the restores that overtake each other.
        Dataset dataset = TarnClient.await(client.admin().describe("halfway"));
        Feed.Builder paused = dataset.getFeeds(0).toBuilder().setRestored(true).setPaused(true);
        FeedEpoch.replace(
                client.admin(),
                dataset,
                0,
                paused.setEpoch(paused.getEpoch() + 1).build());
        cluster.tarn("export", "halfway", path("second.backup"), "--confirm=partial-export");

        assertThat(List.of(
                        cluster.run("write", "halfway", file("next.jsonl", "{'id':'k','a':2}"), "--feed=f", "--run=2")
                                .stderr(),
                        cluster.run("restore", "halfway", path("second.backup"), "--confirm", "--leave-feeds")
                                .stderr(),
                        cluster.run("restore", "halfway", path("second.backup"), "--confirm")
                                .stderr()))
                .zipSatisfy(
                        List.of("waits for a restore", "unfinished restore", "after a failed one"),
                        (said, cause) -> assertThat(said).contains(cause));
        cluster.tarn("feeds", "halfway", "--forget=f");
        cluster.tarn("restore", "halfway", path("second.backup"), "--confirm", "--leave-feeds");
    }

    @Test
    void aWriteThatARestoreDiscardedCountsWhenItIsSentAgain() throws IOException {
        create("resent", schema(ID, A));
        write("resent", RecordWrite.put("k", Map.of("a", 1)));
        cluster.tarn("export", "resent", path("resent.backup"));
        RecordWrite later = RecordWrite.put("k", Map.of("a", 2)).withId("later");
        write("resent", later);
        RecordWrite other = RecordWrite.put("other", Map.of("a", 3)).withId("other");
        write("resent", other);
        cluster.tarn("restore", "resent", path("resent.backup"), "--confirm");
        write("resent", later);

        assertThat(rows("resent").get("k").get("a").asInt())
                .as("the write that was sent again")
                .isEqualTo(2);
        cluster.tarn("push", "resent", file("next.jsonl", "{'id':'k','a':2}"), "--as-of", cluster.cut("resent"));
        write("resent", other);
        assertThat(rows("resent")).containsKey("other");
    }

    @Test
    void anAdditionCountsOnceThroughRestoresAndTheirRollback() throws IOException {
        create("once", schema(ID, A));
        IntConsumer add = amount ->
                write("once", RecordWrite.add("k", Map.of("a", amount)).withId("add " + amount));
        write("once", RecordWrite.put("k", Map.of("a", 0)));
        add.accept(1);
        cluster.tarn("export", "once", path("first.backup"));
        IntStream.of(1, 10, 100).forEach(add);
        cluster.tarn("restore", "once", path("first.backup"), "--confirm");
        add.accept(10);
        // This one still lacks the 100, though that lies below its end.
        cluster.tarn("export", "once", path("second.backup"));
        add.accept(1000);
        cluster.tarn("push", "once", path("second.backup"), "--as-of", cluster.cut("once"));
        assertThat(rows("once").get("k").get("a").asInt()).isEqualTo(11);

        IntStream.of(1, 10, 100, 100, 1000).forEach(add);

        assertThat(rows("once").get("k").get("a").asInt()).isEqualTo(1111);
        assertThat(cluster.tarn("explain", "once", "k").findValuesAsText("effect"))
                .containsExactly("repeat", "repeat", "applied", "repeat", "applied");
        cluster.tarn("rollback", "once");
        assertThat(rows("once").get("k").get("a").asInt()).isEqualTo(1111);
    }

    @Test
    void aRestoredStreamStillGuardsAgainstAShortPush() throws IOException {
        create("counted", schema(ID, A), "--ttl", "1d");
        String rows = IntStream.range(0, 200)
                .mapToObj("{'id':'k%d','a':1}"::formatted)
                .collect(joining("\n"));
        cluster.tarn("write", "counted", file("rows.jsonl", rows));

        backUpAndRestore("counted");

        assertThat(cluster.run("export", "counted", path("batch.jsonl"), "--batch", "1")
                        .stderr())
                .contains("restored a backup");
        assertThat(cluster.run(
                                "push",
                                "counted",
                                file("one.jsonl", "{'id':'k0','a':2}"),
                                "--as-of",
                                cluster.cut("counted"))
                        .stderr())
                .contains("The push has 1 keys, but version 1 has 200.");
    }

    @Test
    void aBackupWhoseKeysAreSpeltAsInTheFirstReleaseFitsNoOtherDataset() throws IOException {
        String timed = schema("{'name':'id','type':{'type':'long','logicalType':'duration-millis'}}", A);
        cluster.tarn(
                "dataset",
                "restore",
                Files.writeString(dir.resolve("datasets.txt"), """
                format: 1
                datasets { spec { name: "spelt" partitions: 1 key_columns: "id" counts_durations: true } schemas: '%s' }
                """.formatted(timed))
                        .toString());
        write("spelt", RecordWrite.put(60_000L, Map.of("a", 1)));
        backUpAndRestore("spelt");
        assertThat(cluster.tarn("get", "spelt", "60000").at("/values/0/a").asInt())
                .isEqualTo(1);
        create("respelt", timed);

        assertThat(cluster.run("push", "respelt", path("spelt.backup")).stderr())
                .contains("spelling of keys");

        asIfTheSecondReleaseHadTakenItOver(dir.resolve("spelt.backup"), dir.resolve("mixed.backup"));
        cluster.tarn("push", "respelt", path("mixed.backup"));
        assertThat(cluster.run("get", "respelt", "60000").stderr()).contains("may have a row from release 0.1.0");
        cluster.tarn("export", "respelt", path("respelt.avro"));
        cluster.tarn("push", "respelt", path("respelt.avro"), "--as-of", cluster.cut("respelt"));
        assertThat(cluster.tarn("get", "respelt", "60000", "1").get("values")).hasToString("[{\"a\":1},null]");
    }

    private static void asIfTheSecondReleaseHadTakenItOver(Path backup, Path copy) throws IOException {
        try (DataFileReader<Object> in = new DataFileReader<>(backup.toFile(), new GenericDatumReader<>());
                DataFileWriter<Object> out = new DataFileWriter<>(new GenericDatumWriter<>())) {
            Definition.Builder definition = Definitions.parseFrom(in.getMeta("tarn.backup")).getDatasets(0).toBuilder();
            definition.getSpecBuilder().clearCountsDurations();
            in.getMetaKeys().stream()
                    .filter(key -> key.startsWith("tarn."))
                    .forEach(key -> out.setMeta(key, in.getMeta(key)));
            BackupFile.mark(definition.build(), Exported.getDefaultInstance(), out);
            out.create(in.getSchema(), copy.toFile()).appendAllFrom(in, true);
        }
    }

    @Test
    void aBackupThatIsCutShortLeavesNothingBehindAndOneThatIsPipedIsRestored() throws Exception {
        create("short", schema(ID, A, B));
        write("short", RecordWrite.add("k", Map.of("a", 5)));
        cluster.tarn("export", "short", path("short.backup"));
        byte[] whole = Files.readAllBytes(dir.resolve("short.backup"));
        Files.write(dir.resolve("half.backup"), Arrays.copyOf(whole, whole.length - 20));
        create("unlike", schema(ID, A));
        assertThat(cluster.run("push", "unlike", path("short.backup")).stderr()).contains("another history of schemas");
        assertThat(cluster.run("write", "unlike", path("short.backup")).stderr())
                .contains("it is a backup");
        create("like", schema(ID, A, B));
        assertThat(cluster.run("push", "like", path("half.backup")).stderr()).contains("cut short");
        cluster.tarn("push", "like", path("short.backup"), "--hold");
        cluster.tarn("abort", "like");

        Process push = cluster.command("push", "like", "-")
                .redirectInput(dir.resolve("short.backup").toFile())
                .start();

        assertThat(push.waitFor()).isZero();
        write("like", RecordWrite.set("k", Map.of("b", 1)));
        assertThat(rows("like").get("k").get("a").asInt()).isEqualTo(5);
    }

    @Test
    void aRestoredVersionKeepsItsEventTimesAndRefusesAnOlderPush() throws IOException {
        Instant midnight = Instant.now().minus(Duration.ofHours(5)).truncatedTo(ChronoUnit.SECONDS);
        String night = file("night.jsonl", "{'id':'k','a':1}");
        create("dated", schema(ID, A));
        cluster.tarn("push", "dated", night, "--as-of", midnight.toString());
        write("dated", RecordWrite.put("k", Map.of("a", 2)));
        cluster.tarn("dataset", "save", path("datasets.txt"), "dated");
        cluster.tarn("export", "dated", path("dated.avro"));
        try (var file = new DataFileReader<>(dir.resolve("dated.avro").toFile(), new GenericDatumReader<>())) {
            assertThat(file.getMetaKeys()).allMatch(key -> Utf8.isWellFormed(file.getMeta(key)), "is UTF-8");
        }
        cluster.tarn("dataset", "delete", "dated", "--confirm");

        cluster.tarn("dataset", "restore", path("datasets.txt"));
        cluster.tarn("push", "dated", path("dated.avro"));

        Dataset restored = TarnClient.await(client.admin().describe("dated"));
        assertThat(States.push(restored, States.currentVersion(restored).getPushId())
                        .orElseThrow()
                        .getEventsFromMs())
                .isEqualTo(midnight.toEpochMilli());
        CommandResult older = cluster.run("push", "dated", night, "--as-of", TestCluster.ago(Duration.ofMinutes(10)));
        assertThat(older.exitCode()).as(older.toString()).isEqualTo(1);
        assertThat(older.stderr()).contains("before version 1");
    }

    @Test
    void eachKeyOfAPatchedVersionKeepsItsOwnEventTime() throws IOException {
        Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
        IntFunction<Instant> hoursAgo = hours -> now.minus(Duration.ofHours(hours));
        create("noted", schema(ID, "{'name':'a','type':'long','default':0}"));
        cluster.tarn("push", "noted", file("night.jsonl", "{'id':'plain','a':0}"), "--as-of=" + hoursAgo.apply(4));
        cluster.tarn(
                "push",
                "noted",
                file("timed.jsonl", "{'id':'timed','a':0,'gone':false}\n{'id':'deleted','a':0,'gone':true}"),
                "--patch",
                "--delete-if=gone",
                "--as-of=" + hoursAgo.apply(2));
        cluster.tarn(
                "push", "noted", file("cut.jsonl", "{'id':'cut','a':0}"), "--patch", "--as-of", cluster.cut("noted"));

        backUpAndRestore("noted");
        cluster.tarn("dataset", "grow", "noted", "--partitions=2");
        cluster.tarn("export", "noted", path("again.backup"));
        assertThat(cluster.tarn("restore", "noted", path("again.backup"), "--confirm")
                        .get("keys")
                        .asInt())
                .isEqualTo(3);

        for (String key : List.of("plain", "timed", "deleted", "cut")) {
            Map.of(5, 100, 3, 10, 1, 1)
                    .forEach((hours, amount) -> write(
                            "noted", RecordWrite.add(key, Map.of("a", amount)).at(hoursAgo.apply(hours))));
        }
        assertThat(Maps.transformValues(rows("noted"), row -> row.get("a").asInt()))
                .isEqualTo(Map.of("plain", 11, "timed", 1, "deleted", 1, "cut", 111));
        assertThat(cluster.tarn("explain", "noted", "timed")
                        .at("/counts/applied")
                        .asInt())
                .isOne();
        Dataset restored = TarnClient.await(client.admin().describe("noted"));
        assertThat(States.keys(
                        restored,
                        States.push(restored, States.currentVersion(restored).getPushId())
                                .orElseThrow()))
                .isEqualTo(3);
        cluster.tarn("verify", "noted");
    }

    @Test
    void anEventThatAPatchHadCountedDoesNotCountOverItsExport() throws IOException {
        create("late-event", schema(ID, A));
        cluster.tarn(
                "push",
                "late-event",
                file("night.jsonl", "{'id':'k','a':10}"),
                "--as-of",
                TestCluster.ago(Duration.ofHours(4)));
        cluster.tarn(
                "push",
                "late-event",
                file("hour.jsonl", "{'id':'k','a':11}"),
                "--patch",
                "--as-of",
                TestCluster.ago(Duration.ofHours(1)));
        String cut = cluster.tarn("cut", "late-event").get("cut").asText();
        cluster.tarn("export", "late-event", path("late.backup"));
        cluster.tarn("export", "late-event", path("late.avro"));
        write(
                "late-event",
                RecordWrite.add("k", Map.of("a", 1)).at(Instant.now().minus(Duration.ofHours(2))));

        assertThat(cluster.run("push", "late-event", path("late.avro"), "--as-of", cut)
                        .stderr())
                .contains("Push a new .backup");
        cluster.tarn("push", "late-event", path("late.backup"), "--as-of", cut, "--compress");
        assertThat(rows("late-event").get("k").get("a").asInt()).isEqualTo(11);
    }

    @Test
    void jsonLinesThatArePushedBackRefuseAnEventThatTheyMayHave() throws IOException {
        Instant midnight = Instant.now().minus(Duration.ofHours(5)).truncatedTo(ChronoUnit.SECONDS);
        create("lines", schema(ID, A));
        cluster.tarn("push", "lines", file("night.jsonl", "{'id':'k','a':1}"), "--as-of", midnight.toString());
        write("lines", RecordWrite.put("k", Map.of("a", 2)));
        cluster.tarn("export", "lines", path("lines.jsonl"));

        cluster.tarn("push", "lines", path("lines.jsonl"), "--as-of", cluster.cut("lines"));

        Dataset restored = TarnClient.await(client.admin().describe("lines"));
        assertThat(States.currentVersion(restored).getNumber()).isEqualTo(2);
        RecordWrite late = RecordWrite.add("k", Map.of("a", 1)).at(midnight.plusSeconds(60));
        assertThatThrownBy(() -> write("lines", late)).hasMessageContaining("JSON Lines");
    }

    @Test
    void anAdditionThatAnExportHasCountsOnceOrThePushIsRefused() throws IOException {
        RecordWrite one = RecordWrite.add("k", Map.of("a", 1));
        create("summed", schema(ID, A));
        cluster.tarn(
                "push",
                "summed",
                file("night.jsonl", "{'id':'k','a':0}"),
                "--as-of",
                TestCluster.ago(Duration.ofHours(1)));
        String cut = cluster.tarn("cut", "summed").get("cut").asText();
        write("summed", one);
        cluster.tarn("export", "summed", path("summed.avro"));
        cluster.tarn("export", "summed", path("summed.jsonl"));
        write("summed", one);

        assertThat(cluster.run("push", "summed", path("summed.jsonl"), "--as-of", cut)
                        .stderr())
                .contains("could count twice");
        cluster.tarn("push", "summed", path("summed.avro"), "--as-of", cut);
        assertThat(rows("summed").get("k").get("a").asInt()).isEqualTo(2);

        String began = Instant.now().toString();
        write("summed", one);
        cluster.tarn("export", "summed", path("later.avro"));
        write("summed", one);
        cluster.tarn("push", "summed", path("later.avro"), "--as-of", began);
        assertThat(rows("summed").get("k").get("a").asInt()).isEqualTo(4);

        write("summed", one.at(Instant.now()));
        cluster.tarn("export", "summed", path("timed.jsonl"));
        create("summed-copy", schema(ID, A));
        assertThat(cluster.run("push", "summed-copy", path("timed.jsonl")).stderr())
                .contains("can't say which events");
    }

    @Test
    void aBackupFromAMachineWithASlowClockStillRefusesAnOlderPush() throws Exception {
        GatewayFixture.assumeInstalled("faketime", "--version");
        create("slow", schema(ID, A));
        write("slow", RecordWrite.put("k", Map.of("a", 2)));
        ProcessBuilder export = WrongClock.by("-1h", cluster.command("export", "slow", path("slow.avro")));
        CommandResult exported = CommandRunner.run(export, "");
        assertThat(exported.exitCode()).as(exported.toString()).isZero();
        create("slow-copy", schema(ID, A));

        cluster.tarn("push", "slow-copy", path("slow.avro"));

        assertThat(cluster.run(
                                "push",
                                "slow-copy",
                                file("night.jsonl", "{'id':'k','a':1}"),
                                "--as-of",
                                TestCluster.ago(Duration.ofMinutes(30)))
                        .stderr())
                .contains("before version 1");
    }

    @Test
    void aCompressedBackupBringsItsOwnTime() throws IOException {
        create("packed", schema(ID, A));
        cluster.tarn(
                "push",
                "packed",
                file("night.jsonl", "{'id':'k','a':1}"),
                "--as-of",
                TestCluster.ago(Duration.ofHours(1)));
        cluster.tarn("export", "packed", path("packed.backup"));
        try (var packed = new GZIPOutputStream(Files.newOutputStream(dir.resolve("packed.backup.gz")))) {
            Files.copy(dir.resolve("packed.backup"), packed);
        }

        assertThat(cluster.tarn("push", "packed", path("packed.backup.gz"))
                        .path("version")
                        .asInt())
                .isEqualTo(2);
    }

    @Test
    void aPipedBackupIsAsRecentAsTheEndOfItsExport() throws Exception {
        create("piped", schema(ID, A));
        write("piped", RecordWrite.put("k", Map.of("a", 1)));
        create("copy", schema(ID, A));
        Path out = Files.createDirectory(dir.resolve("out"));
        Process export = pausedExport("piped", out.resolve("rows.avro"));
        long resumedMs = System.currentTimeMillis();
        Signals.send("CONT", export);
        assertThat(export.waitFor()).isZero();

        Process push = cluster.command("push", "copy", "-")
                .redirectInput(out.resolve("rows.avro").toFile())
                .start();

        assertThat(push.waitFor()).isZero();
        assertThat(States.currentVersion(TarnClient.await(client.admin().describe("copy")))
                        .getAsOfMs())
                .isBetween(
                        resumedMs,
                        Files.getLastModifiedTime(out.resolve("rows.avro")).toMillis() + 100);
    }

    @Test
    void anExportNamesOrderedDeletesAndARepeatedRestoreKeepsANewerSchema() throws IOException {
        create("ordered", schema(ID, A), "--order-by", "a");
        cluster.tarn("write", "ordered", file("gone.jsonl", "{'id':'k','a':10}"), "--delete");
        CommandResult export = cluster.run("export", "ordered", path("ordered.avro"));
        assertThat(export.exitCode()).as(export.toString()).isEqualTo(1);
        assertThat(export.stderr()).contains("the order of 1 delete");

        cluster.tarn("dataset", "save", path("ordered.txt"), "ordered");
        cluster.tarn("dataset", "schema", "ordered", file("wider.avsc", schema(ID, A, ITEMS)));
        cluster.tarn("dataset", "restore", path("ordered.txt"));
        assertThat(TarnClient.await(client.admin().describe("ordered"))
                        .getSchemasList()
                        .getLast())
                .contains("items");
    }

    @Test
    void aRestoreRefusesOtherSettingsAndGoesOnWithAHistoryOfTheFirstRelease() throws IOException {
        create("other", schema(ID, A), "--ttl", "1d");
        String views = schema(ID, "{'name':'views','type':['null','long'],'default':null}");
        String renamed = schema(ID, "{'name':'visits','aliases':['views'],'type':['null','long'],'default':null}");
        String visits = schema(ID, "{'name':'visits','type':['null','long'],'default':null}");
        String saved = Files.writeString(
                        dir.resolve("datasets.txt"), """
                        format: 1
                        datasets { spec { name: "other" partitions: 1 key_columns: "id" } schemas: '%s' }
                        datasets { spec { name: "old" partitions: 1 key_columns: "id" } schemas: ['%s', '%s', '%s'] }
                        """.formatted(schema(ID, A), views, renamed, visits))
                .toString();

        CommandResult result = cluster.run("dataset", "restore", saved);

        assertThat(result.exitCode()).as(result.toString()).isEqualTo(1);
        assertThat(result.stderr()).contains("other is not restored", "ttl_ms");
        assertThat(TarnClient.await(client.admin().describe("old")).getSchemasList())
                .containsExactly(views, renamed, visits);
    }

    @Test
    void anExportStartsOverWhenItsVersionIsRetired() throws Exception {
        cluster.tarn("dataset", "create", "moving", "--key", "id", "--partitions", "24", "--schema", schema(ID, A));
        cluster.tarn("push", "moving", file("1.jsonl", "{'id':'k','a':1}"));
        Path out = Files.createDirectory(dir.resolve("out"));
        Process export = pausedExport("moving", out.resolve("rows.jsonl"));
        try {
            cluster.tarn("push", "moving", file("2.jsonl", "{'id':'k','a':2}"));
            cluster.tarn("push", "moving", file("3.jsonl", "{'id':'k','a':3}"));
            Signals.send("CONT", export);
            assertThat(export.waitFor())
                    .as(Files.readString(dir.resolve("export.log")))
                    .isZero();
        } finally {
            export.destroyForcibly().waitFor();
        }
        assertThat(Files.readAllLines(out.resolve("rows.jsonl"))).hasSize(1);
    }

    /** W1972. */
    @Test
    void aBackupShowsTheColumnsOfAPushThatIsActivatedMeanwhile() throws Exception {
        cluster.tarn("dataset", "create", "widened", "--key", "id", "--partitions", "24");
        cluster.tarn("push", "widened", file("1.jsonl", "{'id':'k','a':1}"));
        cluster.tarn("push", "widened", file("2.jsonl", "{'id':'k','a':1,'b':1}"), "--hold");
        String early = path("1-of-2.backup");
        cluster.tarn("export", "widened", early, "--of-version=1", "--part=1/2");
        Path whole = Files.createDirectory(dir.resolve("out")).resolve("all.backup");
        Process export = pausedExport("widened", whole);
        try {
            cluster.tarn("activate", "widened");
            cluster.tarn("write", "widened", file("later.jsonl", "{'id':'k','a':5,'b':5}"));
            Signals.send("CONT", export);
            assertThat(export.waitFor()).isZero();
        } finally {
            export.destroyForcibly().waitFor();
        }
        String late = path("2-of-2.backup");
        cluster.tarn("export", "widened", late, "--of-version=1", "--part=2/2");

        for (List<Path> backup : List.of(List.of(whole), List.of(Path.of(early), Path.of(late)))) {
            try (InputFiles files = InputFiles.find(backup)) {
                assertThat(files.backup().orElseThrow().definition().getUnshownSchemasList())
                        .as("the schemas that %s hides", backup)
                        .isEmpty();
            }
        }
    }

    /** Naming the version makes the first try the last. */
    @Test
    void itsLastTryOutlastsTwoPushes() throws Exception {
        cluster.tarn("dataset", "create", "outlasted", "--key", "id", "--partitions", "24", "--schema", schema(ID, A));
        cluster.tarn("push", "outlasted", file("1.jsonl", "{'id':'k','a':1}"));
        Path out = Files.createDirectory(dir.resolve("out"));
        Process export = pausedExport("outlasted", out.resolve("rows.jsonl"), "--of-version=1");
        try {
            cluster.tarn("push", "outlasted", file("2.jsonl", "{'id':'k','a':2}"));
            cluster.tarn("push", "outlasted", file("3.jsonl", "{'id':'k','a':3}"));
            Signals.send("CONT", export);
            assertThat(export.waitFor()).as("the last try's exit status").isZero();
            assertThat(out.resolve("rows.jsonl")).content().contains("\"a\":1");
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> TarnClient.await(client.admin().describe("outlasted"))
                                    .getVersionsCount()
                            == 2);
        } finally {
            export.destroyForcibly().waitFor();
        }
    }

    @Test
    void aRegionThatIsAloneSaysHowOldItsBackupMayBe() throws Exception {
        client.close();
        cluster = TestCluster.shared();
        client = TarnClient.connect(cluster.config(), "east");
        create("alone", schema(ID, A));
        write("alone", RecordWrite.put("k", Map.of("a", 1)));
        String region = regionOfStreamLeader("alone");
        List<LocalNode> others = cluster.local().nodes(node -> !node.region().equals(region));
        cluster.local().kill(others);
        long aloneNanos = System.nanoTime();
        CompletableFuture<CommandResult> saved = CompletableFuture.supplyAsync(
                () -> cluster.run("dataset", "save", path("alone.txt"), "--region", region));
        Thread.sleep(5_000);
        long aloneMs = (System.nanoTime() - aloneNanos) / 1_000_000;

        JsonNode export = cluster.tarn("export", "alone", path("alone.jsonl"), "--region", region);

        assertThat(export.get("rows").asInt()).isEqualTo(1);
        assertThat(export.get("log_answered").asBoolean()).isFalse();
        assertThat(export.get("lag_ms").asLong()).isGreaterThan(aloneMs);
        assertThat(saved.get().exitCode()).as(saved.get().toString()).isEqualTo(1);
        assertThat(saved.get().stderr()).contains("1 of 3 regions");
        assertThat(dir.resolve("alone.txt")).content().contains("alone");
    }

    private void backUpAndRestore(String name) {
        String backup = path(name + ".backup");
        cluster.tarn("export", name, backup);
        cluster.tarn("dataset", "delete", name, "--confirm");
        cluster.tarn("dataset", "restore", backup);
        cluster.tarn("push", name, backup);
    }

    private Map<String, JsonNode> rows(String name) throws IOException {
        List<JsonNode> rows = Exports.rows(cluster, name).stream()
                .map(line -> Json.parse(line.replace('\'', '"')))
                .toList();
        return Maps.uniqueIndex(rows, row -> row.get("id").asText());
    }

    /** Stopped once it has begun its file, in a folder that was empty. */
    private Process pausedExport(String name, Path file, String... options) throws Exception {
        Process export = cluster.command(
                        ObjectArrays.concat(new String[] {"export", name, file.toString()}, options, String.class))
                .redirectErrorStream(true)
                .redirectOutput(dir.resolve("export.log").toFile())
                .start();
        await().atMost(Duration.ofMinutes(2))
                .pollInterval(Duration.ofMillis(1))
                .until(() -> file.getParent().toFile().list().length > 0);
        Signals.send("STOP", export);
        return export;
    }

    /** Once it has served what the stream holds. */
    private String regionOfStreamLeader(String name) throws Exception {
        assertThat(Exports.rows(cluster, name)).hasSize(1);
        String id = HexFormat.of()
                .toHexDigits(TarnClient.await(client.admin().describe(name)).getId());
        try (Admin kafka = Admin.create(Map.of(
                "bootstrap.servers", cluster.config().nodes(Role.LOG).getFirst().address()))) {
            String topic = kafka.listTopics().names().get().stream()
                    .filter(known -> known.endsWith("stream-" + id))
                    .findFirst()
                    .orElseThrow();
            return kafka.describeTopics(List.of(topic))
                    .allTopicNames()
                    .get()
                    .get(topic)
                    .partitions()
                    .getFirst()
                    .leader()
                    .rack();
        }
    }

    private void write(String dataset, RecordWrite write) {
        TarnClient.await(client.admin().describe(dataset));
        client.records(dataset).write(List.of(write));
    }

    private void create(String name, String schema, String... options) {
        String[] create = {"dataset", "create", name, "--key", "id", "--partitions", "1", "--schema", schema};
        cluster.tarn(ObjectArrays.concat(create, options, String.class));
    }

    private static String schema(String... fields) {
        return ("{'type':'record','name':'R','fields':[" + String.join(",", fields) + "]}").replace('\'', '"');
    }

    private String file(String name, String text) throws IOException {
        return Files.writeString(dir.resolve(name), text.replace('\'', '"')).toString();
    }

    private String path(String name) {
        return dir.resolve(name).toString();
    }
}
