package dev.tarn.spark;

import static java.util.stream.Collectors.joining;
import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.expr;
import static org.apache.spark.sql.functions.udf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import dev.tarn.protocol.config.Role;
import dev.tarn.testing.Advice;
import dev.tarn.testing.DamagedBackup;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.shuffle.FetchFailedException;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.streaming.DataStreamWriter;
import org.apache.spark.sql.streaming.Trigger;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import scala.jdk.javaapi.CollectionConverters;

/** Structured Streaming on real Spark, the shaded jar and a real cluster. */
@Tag("long")
class SparkStreamIT {
    private static final String SCHEMA = """
            {"type": "record", "name": "R", "fields": [{"name": "id", "type": "long"},
              {"name": "views", "type": ["null", "long"]},
              {"name": "recent", "type": ["null", {"type": "array", "items": "long"}]}]}""";

    private static TestCluster cluster;
    private static SparkSession spark;
    private static volatile boolean logDies;
    private static volatile boolean shuffleIsLost;

    @TempDir
    Path dir;

    private String name;
    private List<String> rows = List.of();

    @BeforeAll
    static void start() {
        cluster = TestCluster.shared();
        spark = SparkSession.builder()
                .master("local[2]")
                .config("spark.ui.enabled", false)
                // It takes fewer classes than the default, which SparkExportsIT has.
                .config("spark.serializer", "org.apache.spark.serializer.KryoSerializer")
                .config("spark.driver.host", "127.0.0.1")
                .config("spark.sql.shuffle.partitions", 2)
                .getOrCreate();
        spark.sparkContext().setLogLevel("OFF");
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @Test
    void aBatchThatAnEarlyReleaseLeftUnfinishedIsSentOnlyIfThatIsConfirmed() throws Exception {
        create("stream-retry");
        arrive(3_000);
        noteOldAttempt();
        String refusal = assertThatThrownBy(() -> run(adding(events())))
                .hasMessageContaining("confirm=unfinished-batch@")
                .actual()
                .getMessage();
        run(adding(events()).option("confirm", refusal.replaceAll("(?s).*confirm=(unfinished-batch@\\w+).*", "$1")));
        assertViews(1_500, 1_500);

        // Equal rows of a later batch are new events.
        arrive(3_000);
        run(adding(events()));
        assertViews(3_000, 3_000);
        cluster.tarn("verify", name);
    }

    @Test
    void aBatchThatIsComputedAnewAfterACrashCountsOnce() throws Exception {
        create("stream-random");
        arrive(100);
        // The driver fails as it marks the batch saved, when all its rows have been sent.
        String mark = dir.resolve("checkpoint/tarn-1/.0-saved.crc/blocked").toString();
        UDF1<Long, Long> clock = item -> {
            Files.createDirectories(Path.of(mark));
            return System.nanoTime();
        };
        Dataset<Row> rows =
                events().withColumn("recent", udf(clock, DataTypes.LongType).apply(col("recent")));
        Map<String, String> options = Map.of("add", "views", "append", "recent", "keepLast", "1");
        assertThatThrownBy(() -> run(writer(rows).options(options))).hasMessageContaining("0-saved");
        assertViews(50, 50);
        Files.delete(Path.of(mark));
        Files.delete(Path.of(mark).getParent());
        Files.deleteIfExists(dir.resolve("checkpoint/tarn-1/0-saved"));

        run(writer(events().withColumn("recent", expr("cast(rand() * 1e9 as long)")))
                .options(options));

        assertViews(50, 50);
        assertThat(dir.resolve("checkpoint/tarn-rows")).isEmptyDirectory();
    }

    @Test
    void appendsKeepTheirOrderThroughALossOfTheLog() throws Exception {
        create("stream-outage");
        arrive(200);
        logDies = true;
        UDF1<Long, Long> dying = item -> {
            if (item == 199 && logDies) {
                logDies = false;
                cluster.local()
                        .kill(cluster.config().nodes(Role.LOG).stream()
                                .map(node -> cluster.local().node(node.name()))
                                .toList());
            }
            return item;
        };
        Dataset<Row> rows =
                events().withColumn("recent", udf(dying, DataTypes.LongType).apply(col("recent")));
        var query = writer(rows)
                .options(Map.of("add", "views", "append", "recent", "keepLast", "100"))
                .start();
        await().atMost(Duration.ofMinutes(1)).until(() -> !logDies);
        // Longer than the log's producer tries.
        Thread.sleep(16_000);
        cluster.local().up();
        query.awaitTermination();

        assertViews(100, 100);
        assertThat(this.rows.get(1))
                .contains(IntStream.range(0, 100)
                        .mapToObj(n -> String.valueOf(2 * n + 1))
                        .collect(joining(",", "[", "]")));
    }

    @Test
    void aCheckpointThatIsPutBackLosesNoNewRow() throws Exception {
        create("stream-put-back");
        arrive(2);
        run(adding(events()));
        FileUtils.copyDirectory(
                dir.resolve("checkpoint").toFile(), dir.resolve("copy").toFile());
        arrive(20);
        run(adding(events()));
        FileUtils.deleteDirectory(dir.resolve("checkpoint").toFile());
        FileUtils.deleteDirectory(dir.resolve("events").toFile());
        Files.move(dir.resolve("copy"), dir.resolve("checkpoint"));
        arrive(4);
        String repeat = confirmationOf("put back from a copy");
        assertViews(11, 11);
        run(adding(events()).option("confirm", repeat));
        assertViews(13, 13);
        arrive(2);
        run(adding(events()));
        assertViews(14, 14);
    }

    @Test
    void aCheckpointThatIsBehindAPushedBackupStops() throws Exception {
        create("stream-behind-push");
        String backup = dir.resolve("later.backup").toString();
        arrive(2);
        run(adding(events()));
        FileUtils.copyDirectory(
                dir.resolve("checkpoint").toFile(), dir.resolve("copy").toFile());
        arrive(20);
        run(adding(events()));
        backUp(backup);
        cluster.tarn("dataset", "delete", name, "--confirm");
        cluster.tarn("dataset", "restore", backup);
        cluster.tarn("push", name, backup);
        Files.move(dir.resolve("checkpoint"), dir.resolve("latest"));
        Files.move(dir.resolve("copy"), dir.resolve("checkpoint"));

        assertThatThrownBy(() -> run(adding(events()))).hasMessageContaining("put back from a copy");

        FileUtils.deleteDirectory(dir.resolve("checkpoint").toFile());
        Files.move(dir.resolve("latest"), dir.resolve("checkpoint"));
        arrive(2);
        run(adding(events()));
        assertViews(12, 12);
    }

    @Test
    void aQueryGoesOnOnlyFromABackupThatHasItsEarlierBatches() throws Exception {
        create("stream-restored");
        String backup = dir.resolve("all.backup").toString();
        arrive(2);
        run(adding(events()));
        arrive(20);
        dieBeforeSaved(1);
        backUp(backup);

        cluster.tarn("restore", name, backup, "--confirm");
        assertThat(cluster.tarn("feeds", name).findValue("awaited").asBoolean()).isTrue();
        run(adding(events()));
        assertViews(11, 11);
        assertThat(cluster.tarn("feeds", name).findValue("awaited").asBoolean()).isFalse();

        arrive(2);
        run(adding(events()));
        cluster.tarn("restore", name, backup, "--confirm");
        arrive(4);
        String lacking = confirmationOf("may lack batches before 3");
        run(adding(events()).option("confirm", lacking));
        assertViews(13, 13);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBatchThatHasLostStoredRowsIsNotCalledSaved(boolean emptied) throws Exception {
        create("stream-emptied-" + emptied);
        arrive(2);
        dieBeforeSaved(0);
        Path part = Iterables.getOnlyElement(FileUtils.listFiles(
                        dir.resolve("checkpoint/tarn-rows").toFile(), new String[] {"parquet"}, true))
                .toPath();
        byte[] whole = Files.readAllBytes(part);
        Files.delete(part);
        if (emptied) {
            Files.createFile(part);
        }

        assertThatThrownBy(() -> run(adding(events()))).hasMessageContaining("stored rows of batch 0");
        Files.write(part, whole);
        run(adding(events()));
        assertViews(1, 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRandomShuffleThatLosesItsOutputLosesNoRow(boolean adaptive) throws Exception {
        create("stream-salted-" + adaptive);
        SparkSession session = spark.newSession();
        session.conf().set("spark.sql.adaptive.enabled", adaptive);
        session.conf().set("spark.sql.adaptive.coalescePartitions.enabled", false);
        // As Spark 4.0 and 4.1 have them.
        session.conf().set("spark.sql.shuffle.orderIndependentChecksum.enabled", false);
        session.conf().set("spark.sql.shuffle.orderIndependentChecksum.enableFullRetryOnMismatch", false);
        arrive(400);
        shuffleIsLost = true;
        UDF1<Long, Long> losing = views -> {
            if (TaskContext.getPartitionId() == 6 && shuffleIsLost) {
                shuffleIsLost = false;
                MapOutputTrackerMaster outputs =
                        (MapOutputTrackerMaster) SparkEnv.get().mapOutputTracker();
                int shuffle = CollectionConverters.asJava(
                                outputs.shuffleStatuses().keySet())
                        .stream()
                        .mapToInt(id -> (int) id)
                        .max()
                        .orElseThrow();
                throw new FetchFailedException(
                        SparkEnv.get().blockManager().blockManagerId(), shuffle, 0, 0, 6, "lost", null);
            }
            return views;
        };

        DataStreamWriter<Row> query = adding(events(session)
                .withColumn("id", col("recent"))
                .withColumn("salt", expr("java_method('java.lang.Math', 'random')"))
                .repartition(8, col("salt"))
                .drop("salt")
                .withColumn(
                        "views",
                        udf(losing, DataTypes.LongType).asNondeterministic().apply(col("views"))));
        if (adaptive) {
            assertThatThrownBy(() -> run(query)).hasMessageContaining("Start the query again");
        }
        run(query);

        assertThat(shuffleIsLost).isFalse();
        cluster.tarn("export", name, dir.resolve("rows.jsonl").toString());
        assertThat(Files.readAllLines(dir.resolve("rows.jsonl")))
                .filteredOn(row -> row.contains("\"views\":1,"))
                .size()
                .isEqualTo(400);
    }

    @Test
    void aQueryGoesOnFromABackupOfARestoreThatHadItsBatches() throws Exception {
        create("stream-restored-twice");
        String backup = dir.resolve("all.backup").toString();
        arrive(2);
        run(adding(events()));
        for (int restores = 0; restores < 2; restores++) {
            backUp(backup);
            cluster.tarn("restore", name, backup, "--confirm");
        }

        arrive(2);
        run(adding(events()));
        assertViews(2, 2);
    }

    @Test
    void aQueryGoesOnAfterRestoresThatWereUndone() throws Exception {
        create("stream-undone");
        String backup = dir.resolve("all.backup").toString();
        arrive(2);
        run(adding(events()));
        backUp(backup);
        arrive(2);
        run(adding(events()));
        arrive(20);
        dieBeforeSaved(2);

        for (int undone = 1; undone <= 2; undone++) {
            assertThat(cluster.run("restore", name, DamagedBackup.of(backup), "--confirm")
                            .stderr())
                    .contains("from now on are kept", "damaged.backup");
            arrive(2);
            run(adding(events()));
            assertViews(12 + undone, 12 + undone);
        }
    }

    @Test
    void aBackupOfARestoreThatLackedABatchLacksItToo() throws Exception {
        create("stream-restored-short");
        String backup = dir.resolve("all.backup").toString();
        arrive(2);
        run(adding(events()));
        backUp(backup);
        arrive(2);
        run(adding(events()));
        cluster.tarn("restore", name, backup, "--confirm");
        backUp(backup);
        cluster.tarn("restore", name, backup, "--confirm");

        arrive(2);
        assertThatThrownBy(() -> run(adding(events()))).hasMessageContaining("may lack batches before 2");
    }

    private String confirmationOf(String refusal) {
        return Advice.in(assertThatThrownBy(() -> run(adding(events())))
                .hasMessageContaining(refusal)
                .actual()
                .getMessage());
    }

    /** A backup vouches only for what is older than its replicas' lag. */
    private void backUp(String backup) {
        Instant sent = Instant.now();
        await().atMost(Duration.ofMinutes(1)).until(() -> {
            Files.deleteIfExists(Path.of(backup));
            long ageMs = Duration.between(sent, Instant.now()).toMillis();
            return cluster.tarn("export", name, backup).get("lag_ms").asLong() < ageMs;
        });
    }

    /** The driver fails as it marks the batch saved, when all of its rows have been sent. */
    private void dieBeforeSaved(int batch) throws IOException {
        Path blocked = Files.createDirectories(dir.resolve("checkpoint/tarn-1/." + batch + "-saved.crc/blocked"));
        assertThatThrownBy(() -> run(adding(events()))).hasMessageContaining(batch + "-saved");
        FileUtils.deleteDirectory(blocked.getParent().toFile());
        Files.deleteIfExists(dir.resolve("checkpoint/tarn-1/" + batch + "-saved"));
    }

    @Test
    void aStoredBatchIsFinishedUnderItsOwnOptions() throws Exception {
        create("stream-redeployed");
        cluster.runWithInput("id,views\n0,1000\n1,1000\n", "write", name, "-", "--replace");
        arrive(2);
        dieBeforeSending();

        run(writer(events().select("id")).option("merge", true));
        assertViews(1001, 1001);
    }

    @Test
    void aBatchThatWasStoredWithoutItsOptionsNeedsItsOwnColumns() throws Exception {
        create("stream-upgraded");
        arrive(2);
        dieBeforeSending();
        try (var rows = Files.list(dir.resolve("checkpoint/tarn-rows"))) {
            Files.delete(rows.findFirst().orElseThrow().resolve("options.properties"));
        }

        assertThatThrownBy(() -> run(writer(events().select("id")).option("merge", true)))
                .hasMessageContaining("Run the query as it was");
        run(adding(events()));
        assertViews(1, 1);
    }

    /** Leaves the first batch stored, in a dataset that has none of it. */
    private void dieBeforeSending() throws IOException {
        String fed = name;
        create(fed + "-before");
        dieBeforeSaved(0);
        name = fed;
        try (var notes = Files.list(dir.resolve("checkpoint/tarn-1"))) {
            for (Path note : notes.toList()) {
                if (note.getFileName().toString().matches("\\.?0-(round|to|by)-.*")) {
                    Files.delete(note);
                }
            }
        }
    }

    @Test
    void anAggregateIsPutAndKeepsItsStateWhenASavedBatchIsRunAgain() throws Exception {
        create("stream-state");
        arrive(10);
        run(counts());
        uncommit(0);
        arrive(4);
        run(counts());
        assertViews(7, 7);
    }

    @Test
    void wrongOptionsAndRowsAreRefusedWithTheirCause() throws Exception {
        create("stream-wrong");
        arrive(2);
        assertThatThrownBy(() -> run(writer(events()).option("adds", "views"))).hasMessageContaining("not adds");
        assertThatThrownBy(() -> run(counts().outputMode("complete"))).hasMessageContaining("outputMode(\"update\")");
        assertThatThrownBy(() -> run(writer(events()).option("add", "clicks")))
                .hasStackTraceContaining("'clicks' is none");
        assertThatThrownBy(() -> run(writer(events().withColumnRenamed("recent", "event"))
                        .options(Map.of("merge", "true", "id", "event"))))
                .hasMessageContaining("--id is refused");
        assertThatThrownBy(() -> run(adding(events()).option("deleteIf", "goen")))
                .hasStackTraceContaining("no column 'goen'");
        // Nothing of a refused batch is kept, so a corrected query goes on.
        run(adding(events()));
        assertViews(1, 1);
    }

    @Test
    void anEventThatTheClientWouldRefuseIsNotStored() throws Exception {
        create("stream-late-event");
        cluster.runWithInput("id,views\n0,1\n1,1\n", "write", name, "-", "--replace");
        String export = dir.resolve("export.jsonl").toString();
        cluster.tarn("export", name, export);
        cluster.tarn("push", name, export, "--as-of", cluster.cut(name));
        arrive(2);

        assertThatThrownBy(() -> run(adding(events().withColumn("time", expr("timestamp_seconds(1600000000)")))
                        .option("at", "time")))
                .hasStackTraceContaining("leave the event time out");
        run(adding(events().withColumn("time", expr("timestamp_seconds(4000000000)")))
                .option("at", "time"));
        assertViews(2, 2);
    }

    private DataStreamWriter<Row> counts() {
        return writer(events().groupBy("id").count().withColumnRenamed("count", "views"))
                .outputMode("update")
                .option("merge", true);
    }

    private DataStreamWriter<Row> adding(Dataset<Row> rows) {
        return writer(rows.drop("recent")).option("add", "views");
    }

    private DataStreamWriter<Row> writer(Dataset<Row> rows) {
        return rows.writeStream()
                .format("tarn")
                .trigger(Trigger.AvailableNow())
                .option("cluster", cluster.file().toString())
                .option("dataset", name)
                .option("checkpointLocation", dir.resolve("checkpoint").toString());
    }

    private static void run(DataStreamWriter<Row> writer) throws Exception {
        writer.start().awaitTermination();
    }

    private Dataset<Row> events() {
        return events(spark);
    }

    private Dataset<Row> events(SparkSession session) {
        return session.readStream()
                .schema("id long, views long, recent long")
                .csv(dir.resolve("events").toString());
    }

    /** For the keys 0 and 1 in turn. */
    private void arrive(int events) throws IOException {
        List<String> lines =
                IntStream.range(0, events).mapToObj(n -> n % 2 + ",1," + n).toList();
        Files.write(Files.createTempFile(Files.createDirectories(dir.resolve("events")), "part", ".csv"), lines);
    }

    /** As release 0.3.0 left the checkpoint when it stopped within the first batch. */
    private void noteOldAttempt() throws IOException {
        // A dataset without any write can't be the one that was fed.
        cluster.runWithInput("{\"id\":9}", "write", name, "-", "--delete");
        long nowMs = System.currentTimeMillis();
        Files.createFile(
                Files.createDirectories(dir.resolve("checkpoint/tarn-1")).resolve("0-" + nowMs + "-" + nowMs));
    }

    private void uncommit(int batch) throws IOException {
        Files.delete(dir.resolve("checkpoint/commits/" + batch));
        Files.deleteIfExists(dir.resolve("checkpoint/commits/." + batch + ".crc"));
    }

    /** An export shows all that was saved before it. */
    private void assertViews(long... views) throws IOException {
        Path file = Files.createTempDirectory(dir, "export").resolve("rows.jsonl");
        cluster.tarn("export", name, file.toString());
        rows = Files.readAllLines(file).stream().sorted().toList();
        assertThat(rows).hasSize(views.length);
        for (int key = 0; key < views.length; key++) {
            assertThat(rows.get(key)).startsWith("{\"id\":" + key + ",\"views\":" + views[key] + ",");
        }
    }

    private void create(String dataset) {
        name = dataset;
        cluster.tarn("dataset", "create", name, "--key", "id", "--partitions", "4", "--schema", SCHEMA);
    }
}
