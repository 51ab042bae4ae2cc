package dev.tarn.upgrade;

import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.streaming.Trigger;

/**
 * Adds 1 to the keys 0 and 1 of "sparked" in turn. It ends after one batch if it is given an argument. Its source makes
 * the rows up, so its checkpoint holds no path.
 */
final class SparkJob {
    static final String CHECKPOINT = "spark";
    static final int ROWS_PER_BATCH = 10;

    private SparkJob() {}

    static void main(String[] args) throws Exception {
        try (SparkSession spark = SparkSession.builder()
                .master("local[2]")
                .config("spark.ui.enabled", false)
                .config("spark.driver.host", "127.0.0.1")
                .config("spark.log.level", "WARN")
                .getOrCreate()) {
            spark.readStream()
                    .format("rate-micro-batch")
                    .option("rowsPerBatch", ROWS_PER_BATCH)
                    .option("numPartitions", 2)
                    .load()
                    .selectExpr("value % 2 as id", "1L as n")
                    .writeStream()
                    .format("tarn")
                    .option("cluster", System.getenv("TARN_CLUSTER"))
                    .option("dataset", "sparked")
                    .option("add", "n")
                    .option("checkpointLocation", CHECKPOINT)
                    .trigger(args.length > 0 ? Trigger.AvailableNow() : Trigger.ProcessingTime(1_000))
                    .start()
                    .awaitTermination();
        }
    }
}
