package dev.tarn.spark;

import static java.util.stream.Collectors.joining;
import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.expr;
import static org.apache.spark.sql.functions.udf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tarn.client.Cut;
import dev.tarn.protocol.config.Role;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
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
    void aBatchThatAnEarlierReleasePartlySavedCountsOnceThoughItsRowsComeInOtherTasksAndOrder() throws Exception {
        create("stream-retry");
        arrive(3_000);
        noteOldAttempt(0);
        run(adding(events().filter("recent % 3 = 0")));
        assertViews(500, 500);

        forgetBatch(0);
        run(adding(events().repartition(3)));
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

        // As a release that stored no batch would have left it.
        forgetBatch(0);
        assertThatThrownBy(() -> run(writer(events().withColumn("recent", expr("cast(rand() * 1e9 as long)")))
                        .options(options)))
                .hasMessageContaining("isn't deterministic");
    }

    @Test
    void aBatchOlderThanTheIdsIsLookedUpInTheLog() throws Exception {
        create("stream-late");
        arrive(3_000);
        noteOldAttempt(3_600_000);
        run(adding(events().filter("recent < 2990")));
        forgetBatch(0);
        long before = streamLength();

        run(adding(events()));

        assertViews(1_500, 1_500);
        assertThat(streamLength() - before).as("ten writes and some heartbeats").isLessThan(1_000);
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
        run(adding(events()));
        assertViews(13, 13);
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
        return spark.readStream()
                .schema("id long, views long, recent long")
                .csv(dir.resolve("events").toString());
    }

    /** For the keys 0 and 1 in turn. */
    private void arrive(int events) throws IOException {
        List<String> lines =
                IntStream.range(0, events).mapToObj(n -> n % 2 + ",1," + n).toList();
        Files.write(Files.createTempFile(Files.createDirectories(dir.resolve("events")), "part", ".csv"), lines);
    }

    /** Leaves the checkpoint as a driver of release 0.3.0 does that dies in the middle of the batch. */
    private void forgetBatch(int batch) throws IOException {
        uncommit(batch);
        Files.delete(dir.resolve("checkpoint/tarn-1/" + batch + "-saved"));
        try (var rounds = Files.newDirectoryStream(dir.resolve("checkpoint/tarn-1"), batch + "-round-*")) {
            for (Path round : rounds) {
                Files.delete(round);
            }
        }
        noteOldAttempt(0);
    }

    /** The first batch is then sent under the ids of release 0.3.0. */
    private void noteOldAttempt(long ageMs) throws IOException {
        // A dataset without any write can't be the one that was fed.
        cluster.runWithInput("{\"id\":9}", "write", name, "-", "--delete");
        long nowMs = System.currentTimeMillis();
        Files.createFile(Files.createDirectories(dir.resolve("checkpoint/tarn-1"))
                .resolve("0-" + (nowMs - ageMs) + "-" + nowMs));
    }

    private void uncommit(int batch) throws IOException {
        Files.delete(dir.resolve("checkpoint/commits/" + batch));
        Files.deleteIfExists(dir.resolve("checkpoint/commits/." + batch + ".crc"));
    }

    private long streamLength() {
        return Cut.parse(cluster.tarn("cut", name).get("cut").asText()).offsets().stream()
                .mapToLong(offset -> offset)
                .sum();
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
