package dev.tarn.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.luben.zstd.Zstd;
import dev.tarn.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.streaming.DataStreamWriter;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Jobs and queries that read Tarn's own exports. */
@Tag("long")
class SparkExportsIT {
    @TempDir
    Path dir;

    /** A checkpoint has given up its lineage, so only the erasure itself can reach the copy. */
    @Test
    void anExportBehindACheckpointLosesAnErasedKeyInEachDatasetThatTheErasureNamed() throws Exception {
        TestCluster cluster = TestCluster.sharedOneRegion();
        for (String name : List.of("lineage-source", "lineage-copy", "lineage-apart")) {
            cluster.tarn("dataset", "create", name, "--key", "subscriber", "--partitions", "1");
        }
        Path rows = Files.writeString(dir.resolve("rows.csv"), "subscriber,text\n7,old\n8,old\n");
        cluster.tarn("push", "lineage-source", rows.toString());
        Path export = dir.resolve("rows.jsonl");
        cluster.tarn("export", "lineage-source", export.toString());
        assertThat(cluster.run("erase", "lineage-source", "7").stderr())
                .contains("lineage-apart", "lineage-copy", "Nothing was erased");
        cluster.tarn("erase", "lineage-source", "7", "--also=lineage-copy");

        try (SparkSession spark = SparkSession.builder()
                .master("local[2]")
                .config("spark.ui.enabled", false)
                .config("spark.driver.host", "127.0.0.1")
                .getOrCreate()) {
            spark.sparkContext().setLogLevel("OFF");
            Dataset<Row> read = spark.read().json(export.toString()).localCheckpoint();
            for (String name : List.of("lineage-source", "lineage-copy", "lineage-apart")) {
                read.write()
                        .format("tarn")
                        .mode("overwrite")
                        .option("cluster", cluster.file().toString())
                        .option("dataset", name)
                        .save();
                JsonNode values = cluster.tarn("get", name, "7", "8").get("values");
                assertThat(values.get(0).isNull())
                        .as("whether %s lacks the key", name)
                        .isEqualTo(!name.equals("lineage-apart"));
                assertThat(values.get(1).get("text").asText()).isEqualTo("old");
            }
        }
    }

    @Test
    void aQueryAndACachedJobStopAtAKeyThatWasErasedSinceTheExport() throws Exception {
        TestCluster cluster = TestCluster.sharedOneRegion();
        for (String name : List.of("query-source", "query-copy")) {
            cluster.tarn("dataset", "create", name, "--key", "subscriber", "--partitions", "1");
        }
        Path rows = Files.writeString(dir.resolve("rows.csv"), "subscriber,text\n1,old\n2,old\n");
        cluster.tarn("push", "query-source", rows.toString());
        Path input = Files.createDirectory(dir.resolve("input"));
        cluster.tarn("export", "query-source", input.resolve("rows.jsonl").toString());
        cluster.tarn("erase", "query-source", "1", "--only");

        try (SparkSession spark = SparkSession.builder()
                .master("local[2]")
                .config("spark.ui.enabled", false)
                .config("spark.driver.host", "127.0.0.1")
                .getOrCreate()) {
            spark.sparkContext().setLogLevel("OFF");
            Path packed = Files.write(
                    dir.resolve("rows.jsonl.zst"), Zstd.compress(Files.readAllBytes(input.resolve("rows.jsonl"))));
            Dataset<Row> read = spark.read().json(input.toString());
            Dataset<String> lines =
                    spark.createDataset(spark.sparkContext().textFile(input.toString(), 1), Encoders.STRING());
            Dataset<String> whole = spark.createDataset(
                    JavaSparkContext.fromSparkContext(spark.sparkContext())
                            .wholeTextFiles(input.toString())
                            .values()
                            .flatMap(text -> text.lines().iterator())
                            .rdd(),
                    Encoders.STRING());
            for (Dataset<Row> export : List.of(
                    spark.read().json(whole),
                    spark.createDataFrame(read.javaRDD(), read.schema()),
                    spark.read().json(lines),
                    read.cache(),
                    spark.read().json(packed.toString()).cache())) {
                assertThatThrownBy(() -> export.write()
                                .format("tarn")
                                .mode("overwrite")
                                .option("cluster", cluster.file().toString())
                                .option("dataset", "query-copy")
                                .save())
                        .hasMessageContaining("--take-over");
            }
            DataStreamWriter<Row> query = spark.readStream()
                    .schema("subscriber long, text string")
                    .json(input.toString())
                    .writeStream()
                    .format("tarn")
                    .trigger(Trigger.AvailableNow())
                    .option("cluster", cluster.file().toString())
                    .option("dataset", "query-copy")
                    .option("checkpointLocation", dir.resolve("checkpoint").toString());
            String refusal = assertThatThrownBy(() -> query.start().awaitTermination())
                    .hasMessageContaining("--take-over")
                    .actual()
                    .getMessage();
            cluster.tarn("erase", "query-copy", "--take-over", refusal.replaceAll("(?s).*--leave (\\w+).*", "$1"));
            query.start().awaitTermination();
        }
        Path served = dir.resolve("served.jsonl");
        cluster.tarn("export", "query-copy", served.toString());
        assertThat(Files.readAllLines(served))
                .map(String::strip)
                .containsExactly("{\"subscriber\":2,\"text\":\"old\"}");
    }

    @Test
    void aQueryRemembersAnExportForAsLongAsItMaySendItsRows() throws Exception {
        TestCluster cluster = TestCluster.sharedOneRegion();
        for (String name : List.of("state-source", "state-copy")) {
            cluster.tarn("dataset", "create", name, "--key", "patron", "--partitions", "1");
        }
        cluster.tarn(
                "push",
                "state-source",
                Files.writeString(dir.resolve("rows.csv"), "patron,text\n1,old\n2,old\n")
                        .toString());
        Path input = Files.createDirectory(dir.resolve("input"));
        Path events = Files.createDirectory(dir.resolve("events"));
        Path export = input.resolve("rows.jsonl");
        cluster.tarn("export", "state-source", export.toString());
        cluster.tarn("erase", "state-source", "1", "--only");

        try (SparkSession spark = SparkSession.builder()
                .master("local[2]")
                .config("spark.ui.enabled", false)
                .config("spark.driver.host", "127.0.0.1")
                .config("spark.sql.shuffle.partitions", 1)
                .getOrCreate()) {
            spark.sparkContext().setLogLevel("OFF");
            Dataset<Row> rows =
                    spark.readStream().schema("patron long, text string").json(input.toString());
            Dataset<Row> joined =
                    rows.join(spark.readStream().schema("patron long").json(events.toString()), "patron");
            feed(joined, "joined", cluster);
            Files.writeString(events.resolve("1.json"), "{\"patron\":1}\n");
            assertThatThrownBy(() -> feed(joined, "joined", cluster))
                    .as("from its state")
                    .hasMessageContaining("--take-over");

            assertThatThrownBy(() -> feed(rows, "plain", cluster)).hasMessageContaining("--take-over");
            Files.writeString(export, "{\"patron\":2,\"text\":\"new\"}\n");
            feed(rows, "plain", cluster);
            assertThat(dir.resolve("plain/tarn-exports")).doesNotExist();
        }
        Path fed = dir.resolve("fed.jsonl");
        cluster.tarn("export", "state-copy", fed.toString());
        assertThat(Files.readAllLines(fed)).singleElement().asString().startsWith("{\"patron\":2,\"text\":\"new\"}");
    }

    private void feed(Dataset<Row> rows, String checkpoint, TestCluster cluster) throws Exception {
        rows.writeStream()
                .format("tarn")
                .trigger(Trigger.AvailableNow())
                .option("cluster", cluster.file().toString())
                .option("dataset", "state-copy")
                .option("checkpointLocation", dir.resolve(checkpoint).toString())
                .start()
                .awaitTermination();
    }
}
