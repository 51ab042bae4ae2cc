package dev.tarn.spark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.udf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.TarnClient;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.ClusterFile;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.testing.Advice;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.CommandRunner;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.shuffle.FetchFailedException;
import org.apache.spark.sql.DataFrameWriter;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.util.TaskCompletionListener;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import scala.jdk.javaapi.CollectionConverters;

/** Real Spark, the shaded jar and a real cluster. */
@Tag("long")
class SparkWriteIT {
    private static final int ROWS_PER_TASK = 4_000;
    private static final Set<String> FAULTS = ConcurrentHashMap.newKeySet();
    private static final AtomicBoolean LOST = new AtomicBoolean();

    private static TestCluster cluster;
    private static SparkSession spark;

    @TempDir
    Path dir;

    @BeforeAll
    static void start() {
        spark = SparkSession.builder()
                .master("local[2,4]")
                .config("spark.ui.enabled", false)
                // It takes fewer classes than the default, which SparkExportsIT has.
                .config("spark.serializer", "org.apache.spark.serializer.KryoSerializer")
                .config("spark.driver.host", "127.0.0.1")
                .config("spark.sql.session.timeZone", "UTC")
                .getOrCreate();
        // The tests fail tasks on purpose, and Spark would log each with its stack.
        spark.sparkContext().setLogLevel("OFF");
    }

    @BeforeEach
    void useOneRegion() {
        cluster = TestCluster.sharedOneRegion();
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @Test
    void failedKilledAndDoubledAttemptsLeaveNoDuplicateAndNoGap() throws IOException {
        create("faults");
        UDF1<Long, String> value = SparkWriteIT::valueWithFaults;
        Dataset<Row> rows = spark.range(0, 4 * ROWS_PER_TASK, 1, 4)
                .withColumn("text", udf(value, DataTypes.StringType).apply(col("id")));

        writer(rows, "faults").save();

        assertThat(FAULTS).containsExactlyInAnyOrder("failed", "killed", "finished in vain");
        List<String> expected = LongStream.range(0, 4 * ROWS_PER_TASK)
                .mapToObj(id -> "{\"id\":" + id + ",\"text\":\"" + text(id, id < 3 * ROWS_PER_TASK ? 1 : 0) + "\"}")
                .sorted()
                .toList();
        assertThat(export("faults").stream().sorted().toList()).isEqualTo(expected);
        cluster.tarn("verify", "faults");
    }

    @Test
    void tasksFindTheLogThoughTheClusterFileNamesOnlyRetiredLogNodes() throws Exception {
        create("moved");
        ClusterConfig real = ClusterFile.read(cluster.file());
        List<NodeConfig> nodes = real.nodes().stream()
                .map(node -> node.role() == Role.LOG
                        ? new NodeConfig(
                                "old-" + node.name(),
                                Role.LOG,
                                node.region(),
                                node.zone(),
                                "127.0.0.99",
                                "127.0.0.99",
                                node.port(),
                                node.dir())
                        : node)
                .toList();
        Path old = dir.resolve("old.toml");
        ClusterFile.write(old, new ClusterConfig(real.id(), nodes, real.security()));
        DataFrameWriter<Row> write =
                writer(spark.range(2).selectExpr("id", "'a' text"), "moved").option("cluster", old.toString());

        assertThat(CompletableFuture.runAsync(write::save, task -> new Thread(task).start()))
                .succeedsWithin(Duration.ofSeconds(90));
        assertThat(export("moved")).hasSize(2);
    }

    @Test
    void anAbortEndsTasksThatWaitForTheLog() {
        create("aborted");
        Dataset<Row> endless = spark.range(0, Long.MAX_VALUE / 2, 1, 1).selectExpr("id", "sha2(string(id), 512) text");
        CompletableFuture<Void> write =
                CompletableFuture.runAsync(writer(endless, "aborted")::save, task -> new Thread(task).start());
        Callable<Integer> running =
                () -> spark.sparkContext().statusTracker().getExecutorInfos()[0].numRunningTasks();
        Awaitility.await().atMost(Duration.ofSeconds(60)).until(running, tasks -> tasks > 0);

        cluster.tarn("abort", "aborted");

        // A task that is left to itself waits 180 s for the log, four times over.
        Awaitility.await().atMost(Duration.ofSeconds(60)).until(running, tasks -> tasks == 0);
        assertThatThrownBy(write::join).hasMessageContaining("The push was aborted");
    }

    @Test
    void anEmbeddingTakesNoNullUnlessItWasFirstWrittenSo() throws IOException {
        create("vectors");
        String pairs = "array(named_struct('item', id - 70, 'rank', 3, 'score', 0.5d)) pairs";
        Dataset<Row> rows = spark.range(2).selectExpr("id", "array(1.5f, if(id = 0, 2f, null)) v", pairs);

        assertThatThrownBy(() -> writer(rows, "vectors").save()).hasMessageContainingAll("'v[1]'", "nullItems");
        writer(rows, "vectors").option("nullItems", true).save();

        assertThat(export("vectors"))
                .containsExactlyInAnyOrder(
                        "{\"id\":0,\"v\":[1.5,2.0],\"pairs\":[{\"item\":-70,\"rank\":3,\"score\":0.5}]}",
                        "{\"id\":1,\"v\":[1.5,null],\"pairs\":[{\"item\":-69,\"rank\":3,\"score\":0.5}]}");
    }

    @Test
    void aJobThatReadsAnExportStopsAtAKeyThatWasErasedSince() throws IOException {
        Dataset<Row> rows = spark.range(2).selectExpr("id member", "'old' text");
        for (String name : List.of("erased-source", "erased-copy")) {
            cluster.tarn("dataset", "create", name, "--key", "member", "--partitions", "1");
        }
        writer(rows, "erased-source").save();
        String file = dir.resolve("members.jsonl").toString();
        cluster.tarn("export", "erased-source", file);
        cluster.tarn("erase", "erased-source", "0", "--only");

        DataFrameWriter<Row> copy = writer(spark.read().json(file), "erased-copy");
        Throwable refusal = assertThatThrownBy(copy::save)
                .hasMessageContaining("--take-over")
                .actual();
        cluster.tarn(
                "erase", "erased-copy", "--take-over", refusal.getMessage().replaceAll("(?s).*--leave (\\w+).*", "$1"));
        copy.save();
        assertThat(export("erased-copy")).containsExactly("{\"member\":1,\"text\":\"old\"}");
    }

    @Test
    void aPatchReplacesOnlyItsKeys() throws IOException {
        create("patched-by-spark");
        writer(spark.range(2).selectExpr("id", "'old' text"), "patched-by-spark")
                .option("label", "m1")
                .save();
        writer(spark.range(1).selectExpr("id", "'new' text"), "patched-by-spark")
                .option("patch", true)
                .option("asOf", cluster.cut("patched-by-spark"))
                .save();
        assertThat(export("patched-by-spark"))
                .containsExactlyInAnyOrder("{\"id\":0,\"text\":\"new\"}", "{\"id\":1,\"text\":\"old\"}");
        assertThat(cluster.tarn("get", "patched-by-spark", "0").path("label").asText())
                .isEqualTo("m1");

        // The second start of the run would delete the other key.
        for (int key = 0; key < 2; key++) {
            writer(spark.sql("SELECT " + key + "L id, cast(null as string) text, true gone"), "patched-by-spark")
                    .option("patch", true)
                    .option("asOf", cluster.cut("patched-by-spark"))
                    .option("deleteIf", "gone")
                    .option("run", "hour 9")
                    .save();
        }
        assertThat(export("patched-by-spark")).containsExactly("{\"id\":1,\"text\":\"old\"}");
    }

    @Test
    void aCompressedWriteIsSmallerAndReadsTheSame() throws IOException {
        create("packed");
        Dataset<Row> rows = spark.range(0, 600, 1, 6).selectExpr("id", "repeat(concat('row ', id), 100) text");
        writer(rows, "packed").save();
        List<String> plain = export("packed");

        writer(rows, "packed").option("compress", true).save();

        assertThat(export("packed")).hasSize(600).containsExactlyInAnyOrderElementsOf(plain);
        JsonNode versions = cluster.tarn("versions", "packed").get("versions");
        assertThat(versions.get(1).get("bytes").asLong())
                .isLessThan(versions.get(0).get("bytes").asLong() / 5);
    }

    /** Each fault strikes a task's first attempt at its last row, when most of its blocks are in the log. */
    private static String valueWithFaults(long id) throws InterruptedException {
        TaskContext task = TaskContext.get();
        if (task.attemptNumber() == 0 && id % ROWS_PER_TASK == ROWS_PER_TASK - 1) {
            if (task.partitionId() == 0) {
                FAULTS.add("failed");
                throw new IllegalStateException("injected");
            } else if (task.partitionId() == 1) {
                FAULTS.add("killed");
                spark.sparkContext().killTaskAttempt(task.taskAttemptId(), true, "injected");
                new CountDownLatch(1).await();
            } else if (task.partitionId() == 2) {
                // As with the loser of a speculative race, the attempt saves everything and its result is dropped.
                task.addTaskCompletionListener((TaskCompletionListener) finished -> {
                    FAULTS.add("finished in vain");
                    throw new IllegalStateException("injected");
                });
            }
        }
        return text(id, task.attemptNumber());
    }

    private static String text(long id, int attempt) {
        return id + " by attempt " + attempt + "x".repeat(1000);
    }

    @Test
    void typesReadTheSameFromSparkAndFromItsParquetFiles() throws IOException {
        Dataset<Row> rows = spark.sql("""
                SELECT 9007199254740993L id, 1Y tiny, float('NaN') nan, 0.1D fraction, 'é' text, X'00FF' bytes,
                  12345678901234567890.12BD wide, -1.5BD narrow, DATE'2030-01-31' day,
                  TIMESTAMP'9999-12-31 23:59:59.999999' utc, TIMESTAMP_NTZ'2030-01-31 02:00:00' wall,
                  array(array(1, null), array(), null) lists, map(7, named_struct('a b', true), 8, null) map,
                  cast(null AS array<int>) absent""");
        List<String> expected = List.of("{\"id\":9007199254740993,\"tiny\":1,\"nan\":\"NaN\",\"fraction\":0.1,"
                + "\"text\":\"é\",\"bytes\":\"AP8=\",\"wide\":\"12345678901234567890.12\",\"narrow\":\"-1.5\","
                + "\"day\":\"2030-01-31\",\"utc\":\"9999-12-31T23:59:59.999999Z\",\"wall\":\"2030-01-31T02:00:00\","
                + "\"lists\":[[1,null],[],null],\"map\":{\"7\":{\"a b\":true},\"8\":null},\"absent\":null}");
        create("types");
        writer(rows, "types").save();
        assertThat(export("types")).isEqualTo(expected);

        for (boolean legacy : new boolean[] {false, true}) {
            String folder = dir.resolve("legacy-" + legacy).toString();
            spark.conf().set("spark.sql.parquet.writeLegacyFormat", legacy);
            rows.write().parquet(folder);
            cluster.tarn("push", "types", folder);
            assertThat(export("types")).isEqualTo(expected);
        }
    }

    @Test
    void writesStreamedAfterTheCutWin() throws IOException {
        create("cut");
        cluster.runWithInput("{\"id\":0,\"n\":-1}", "write", "cut", "-");
        Map<String, String> options =
                new HashMap<>(Map.of("cluster", cluster.file().toString(), "dataset", "cut"));
        assertThatThrownBy(() -> TarnPush.begin(options)).hasMessageContaining("option asOf");
        options.put("asOf", TarnPush.cut(options));
        try (TarnPush push = TarnPush.begin(options)) {
            cluster.runWithInput("{\"id\":1,\"n\":-2}", "write", "cut", "-");
            spark.range(2)
                    .withColumn("n", col("id"))
                    .write()
                    .format("tarn")
                    .option("push", push.id())
                    .mode("overwrite")
                    .save();
            assertThat(push.version()).isEqualTo(1);
        }
        assertThat(export("cut")).containsExactlyInAnyOrder("{\"id\":0,\"n\":0}", "{\"id\":1,\"n\":-2}");
    }

    @Test
    void theTextOfACutIsAnAsOf() throws IOException {
        create("taken");
        cluster.runWithInput("{\"id\":0,\"n\":-1}", "write", "taken", "-");
        String cut = cluster.tarn("cut", "taken").get("cut").asText();
        cluster.runWithInput("{\"id\":1,\"n\":-2}", "write", "taken", "-");
        writer(spark.range(2).withColumn("n", col("id")), "taken")
                .option("asOf", cut)
                .save();
        assertThat(export("taken")).containsExactlyInAnyOrder("{\"id\":0,\"n\":0}", "{\"id\":1,\"n\":-2}");
    }

    @Test
    void aCanaryIsServedInItsRegionAlone() {
        cluster = TestCluster.shared();
        create("trial");
        writer(spark.range(1).selectExpr("id", "1 n"), "trial").save();
        Dataset<Row> next = spark.range(1).selectExpr("id", "2 n");
        assertThatThrownBy(() -> writer(next, "trial").option("canary", "north").save())
                .hasMessageContaining("north");

        writer(next, "trial").option("canary", "west").save();

        assertThat(cluster.tarn("get", "trial", "0", "--region", "west")
                        .at("/values/0/n")
                        .asInt())
                .isEqualTo(2);
        assertThat(cluster.tarn("get", "trial", "0", "--region", "east")
                        .at("/values/0/n")
                        .asInt())
                .isEqualTo(1);
    }

    @Test
    void keysAndColumnsConvertAsTheyDoFromFiles() throws IOException {
        create("drift");
        writer(spark.sql("SELECT 1L id, named_struct('score', 1.5D) s, null note"), "drift")
                .save();

        writer(spark.sql("SELECT 1.00BD ID, named_struct('SCORE', 2) S, 'a' note"), "drift")
                .save();

        assertThat(export("drift")).containsExactly("{\"id\":1,\"s\":{\"score\":2.0},\"note\":\"a\"}");
        assertThatThrownBy(writer(spark.sql("SELECT DATE'2030-01-31' id, null s, null note"), "drift")::save)
                .hasStackTraceContaining("'id' is a key column of long, not date");
    }

    @Test
    void manyPartitionsAreEachWrittenByOneTask() throws IOException {
        cluster.tarn("dataset", "create", "wide", "--key", "id", "--partitions", "40");
        Dataset<Row> rows = spark.range(0, 5000, 1, 50).toDF();

        writer(rows, "wide").option("compress", true).save();

        assertThat(export("wide"))
                .containsExactlyInAnyOrderElementsOf(LongStream.range(0, 5000)
                        .mapToObj(id -> "{\"id\":" + id + "}")
                        .toList());
    }

    @Test
    void rowsArePlacedByTheirLeadingColumn() {
        cluster.tarn(
                "dataset", "create", "placed", "--key", "member,item", "--place-by", "member", "--partitions", "33");

        writer(spark.range(100).selectExpr("id % 10 member", "id item", "id n"), "placed")
                .save();

        assertThat(cluster.tarn("get", "placed", "3,3", "3,93", "7,17").findValuesAsText("n"))
                .containsExactly("3", "93", "17");
    }

    @Test
    void aShuffleThatIsComputedAgainNeverLosesKeys() throws IOException {
        create("retried");
        List<String> checksums = List.of(
                "spark.sql.shuffle.orderIndependentChecksum.enabled",
                "spark.sql.shuffle.orderIndependentChecksum.enableFullRetryOnMismatch");
        try {
            checksums.forEach(setting -> spark.conf().set(setting, false));
            assertThatThrownBy(writer(losingAShuffle(true), "retried")::save)
                    .hasStackTraceContaining("keys may be missing");
            assertThat(cluster.tarn("status", "retried").get("version").asLong())
                    .isZero();

            writer(losingAShuffle(false), "retried")
                    .option("deterministic", true)
                    .save();
            assertThat(export("retried")).hasSize(1000);
        } finally {
            checksums.forEach(spark.conf()::unset);
        }
        assertThatThrownBy(writer(losingAShuffle(true), "retried")::save)
                .hasStackTraceContaining("indeterminate output");
        assertThat(export("retried")).hasSize(1000);
        writer(losingAShuffle(false), "retried").save();
        assertThat(export("retried")).hasSize(1000);
    }

    @Test
    void atFullSizeATaskHasAFewWholePartitions() {
        JavaRDD<Row> entries = spark.range(0, 100_000, 1, 4)
                .toJavaRDD()
                .map(id -> RowFactory.create(id.toString().getBytes(UTF_8), new byte[0]));
        PartitionShuffle shuffle = PartitionShuffle.of(4500, 4);

        List<Long> partitionsOfEachTask = shuffle.apply(spark, entries, SparkWriteIT::partition)
                .glom()
                .map(task -> task.stream()
                        .map(entry -> partition(RowEncoder.key(entry)))
                        .distinct()
                        .count())
                .collect();

        assertThat(partitionsOfEachTask).hasSize(141).allMatch(count -> count == 31 || count == 32);
        assertThat(partitionsOfEachTask.stream().mapToLong(count -> count).sum())
                .isEqualTo(4500);
    }

    private static int partition(byte[] key) {
        return Integer.parseInt(new String(key, UTF_8)) % 4500;
    }

    /** The last task reports the first mapper's output lost. If it drifts, that mapper then sends its rows elsewhere. */
    private static Dataset<Row> losingAShuffle(boolean drifts) {
        LOST.set(false);
        UDF1<Long, Long> bucket = id -> drifts && LOST.get() ? 0 : id;
        UDF1<Long, Long> lose = id -> {
            if (TaskContext.getPartitionId() == 3 && LOST.compareAndSet(false, true)) {
                MapOutputTrackerMaster outputs =
                        (MapOutputTrackerMaster) SparkEnv.get().mapOutputTracker();
                int shuffle = Streams.stream(CollectionConverters.asJava(
                                outputs.shuffleStatuses().keys()))
                        .mapToInt(Integer.class::cast)
                        .max()
                        .orElseThrow();
                throw new FetchFailedException(
                        SparkEnv.get().blockManager().shuffleServerId(), shuffle, 0, 0, 3, "injected", null);
            }
            return id;
        };
        return spark.range(0, 1000, 1, 4)
                .repartition(4, udf(bucket, DataTypes.LongType).apply(col("id")))
                .select(udf(lose, DataTypes.LongType).apply(col("id")).as("id"));
    }

    @Test
    void aBadWriteIsRefusedAndServesNothing() {
        create("bad");
        Dataset<Row> good = spark.range(3).toDF();
        assertThatThrownBy(writer(good.union(spark.range(1).toDF()), "bad")::save)
                .hasStackTraceContaining("the key 0 more than once");
        assertThatThrownBy(writer(spark.sql("SELECT cast(null AS long) id"), "bad")::save)
                .hasStackTraceContaining("can't be null");
        assertThatThrownBy(writer(good.limit(0), "bad")::save).hasStackTraceContaining("empty");
        assertThatThrownBy(writer(good, "bad").mode("append")::save).hasMessageContaining("overwrite");
        assertThatThrownBy(writer(good, "bad").option("held", true)::save).hasMessageContaining("not held");
        assertThat(cluster.tarn("status", "bad").get("version").asLong()).isZero();
    }

    @Test
    void refusesAColumnThatHasTurnedNull() {
        create("joined");
        writer(spark.range(300).selectExpr("id", "id as n"), "joined").save();
        Dataset<Row> broken = spark.range(300).selectExpr("id", "if(id < 30, id, null) as n");
        assertThatThrownBy(writer(broken, "joined")::save)
                .hasMessageContainingAll("'n' 90% (served: 0%)", "confirm=null-share@1");
        writer(broken, "joined").option("confirm", "null-share@1").save();
    }

    @Test
    void refusesAnotherCountOfRowsAndTheLossOfAStreamedColumn() throws IOException {
        create("guarded");
        Dataset<Row> night = spark.range(2).selectExpr("id", "1L as n");
        assertThatThrownBy(
                        () -> writer(night, "guarded").option("expectRows", 3).save())
                .hasMessageContaining("expects 3 rows");
        writer(night.selectExpr("*", "1L as trust"), "guarded")
                .option("expectRows", 2)
                .save();
        assertThatThrownBy(
                        () -> writer(night, "guarded").option("confirm", true).save())
                .hasMessageContaining("must name its check");
        assertThatThrownBy(writer(night.selectExpr("*", "1L as trust"), "guarded")::save)
                .hasMessageContaining("confirm=no-count@1");
        writer(night, "guarded")
                .option("confirm", "missing-column@1,no-count@1")
                .save();
        Path trust = Files.writeString(dir.resolve("trust.csv"), "id,trust\n1,5\n");
        cluster.tarn("write", "guarded", trust.toString(), "--merge");

        assertThatThrownBy(() -> writer(night, "guarded")
                        .option("asOf", cluster.cut("guarded"))
                        .save())
                .hasMessageContaining("lacks column 'trust'");
    }

    @Test
    void aJobHidesAWriteOnlyAsOfALaterTimeOrCut() throws IOException {
        create("stale");
        Dataset<Row> old = spark.range(1, 2).selectExpr("id", "1L as n");
        writer(old, "stale").save();
        assertThatThrownBy(writer(old, "stale").option("patch", true)::save).hasMessageContaining("option asOf");
        String close;
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            client.records("stale").write(List.of(RecordWrite.add(1, Map.of("n", 4))));
            close = Instant.now().minusMillis(500).toString();
        }

        assertThatThrownBy(writer(old, "stale").option("asOf", "now")::save)
                .hasMessageContainingAll("moves with the push", "tarn cut stale");
        String refusal =
                catchThrowable(writer(old, "stale").option("asOf", close)::save).getMessage();
        writer(old, "stale")
                .option("asOf", close)
                .option("confirm", Advice.in(refusal))
                .save();
        assertThat(export("stale")).containsExactly("{\"id\":1,\"n\":5}");

        writer(old, "stale").option("asOf", cluster.cut("stale")).save();
        assertThat(export("stale")).containsExactly("{\"id\":1,\"n\":1}");
    }

    @Test
    void refusesATimeThatIsLaterThanAllFilesThatTheJobReads() throws IOException {
        create("stalled");
        Path file = Files.writeString(dir.resolve("stalled.json"), "{\"id\":1,\"n\":1}\n");
        Instant written = Instant.now().minusSeconds(7200);
        Files.setLastModifiedTime(file, FileTime.from(written));
        Dataset<Row> old = spark.read().json(file.toString());
        String later = written.plusSeconds(3600).toString();

        for (Dataset<Row> rows :
                List.of(old, old.join(spark.range(5), "id"), spark.createDataFrame(old.rdd(), old.schema()))) {
            assertThatThrownBy(writer(rows, "stalled").option("asOf", later)::save)
                    .hasMessageContaining("confirm=hidden-writes@0");
        }
        writer(old, "stalled").option("asOf", written.toString()).save();
        writer(old, "stalled")
                .option("asOf", later)
                .option("confirm", "hidden-writes@1")
                .save();

        old.createOrReplaceTempView("stalled");
        spark.read()
                .json(Files.writeString(dir.resolve("fresh.json"), "{\"m\":1}\n")
                        .toString())
                .createOrReplaceTempView("fresh");
        for (String fresh : List.of(
                "id, (select max(m) from fresh) n from stalled",
                "id, n from stalled join (values (1L) live(id)) using (id)")) {
            writer(spark.sql("select " + fresh), "stalled")
                    .option("asOf", later)
                    .save();
        }
    }

    @Test
    void theExampleRuns() throws IOException {
        cluster.tarn("dataset", "create", "example", "--key", "member_id", "--partitions", "2");
        Path edges = Files.writeString(dir.resolve("edges"), "{\"from\":1,\"to\":3}\n{\"from\":1,\"to\":2}\n");
        ProcessBuilder java = new ProcessBuilder(System.getProperty("java.home") + "/bin/java");
        java.command().addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        java.command()
                .addAll(List.of(
                        "-Dspark.master=local[2]", "-Dspark.ui.enabled=false", "-Dspark.driver.host=127.0.0.1"));
        java.command()
                .addAll(List.of(
                        "../../examples/SparkPush.java",
                        cluster.file().toString(),
                        "east",
                        "example",
                        "2024-01-31T00:00:00Z",
                        edges.toString()));
        java.environment().put("CLASSPATH", System.getProperty("java.class.path"));

        CommandResult result = CommandRunner.run(java, "");

        assertThat(result.stdout()).as(result.stderr()).contains("Version 1 is served");
        assertThat(export("example")).containsExactly("{\"member_id\":1,\"connections\":2,\"friends\":[2,3]}");
    }

    private static void create(String dataset) {
        cluster.tarn("dataset", "create", dataset, "--key", "id", "--partitions", "2");
    }

    private static DataFrameWriter<Row> writer(Dataset<Row> rows, String dataset) {
        return rows.write()
                .format("tarn")
                .option("cluster", cluster.file().toString())
                .option("dataset", dataset)
                .mode("overwrite");
    }

    private List<String> export(String dataset) throws IOException {
        Path file = Files.createTempDirectory(dir, dataset).resolve("rows.jsonl");
        cluster.tarn("export", dataset, file.toString());
        String withoutId = Files.readString(file).replaceFirst("[ \t]{64}\t \t \n", "\t \n");
        return withoutId.replace("\t \n", "\n").lines().toList();
    }
}
