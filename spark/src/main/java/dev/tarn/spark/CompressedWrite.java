package dev.tarn.spark;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.push.Sample;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.function.FlatMapFunction;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.write.V1Write;
import org.apache.spark.sql.sources.InsertableRelation;

/**
 * Trains a push's dictionary on the data frame's first rows, and then writes it like any other. Only Spark's older kind
 * of write is shown the data frame before its tasks run.
 */
record CompressedWrite(WriteOptions options) implements V1Write {
    /** Tasks that run at a time to fill the sample. Each may bring a whole one to the driver. */
    private static final int TASKS_AT_ONCE = 4;

    @Override
    public InsertableRelation toInsertableRelation() {
        return (rows, overwrite) -> {
            try (TarnPush push = options.push()) {
                await(push.job.compress(sample(rows, push)));
                push.offer();
                rows.write()
                        .format("tarn")
                        .mode("overwrite")
                        .options(options.forBegun(push))
                        .save();
            }
        };
    }

    private static Sample sample(Dataset<Row> rows, TarnPush push) {
        TaskFactory tasks = new TaskFactory(
                push, push.plan(SparkType.row(rows.schema()).schema()).dataset(), rows.schema());
        FlatMapFunction<Iterator<InternalRow>, Sample> ofTask =
                partition -> List.of(tasks.sample(partition)).iterator();
        JavaRDD<Sample> samples = rows.queryExecution().toRdd().toJavaRDD().mapPartitions(ofTask);
        Sample all = new Sample();
        boolean wantsMore = true;
        for (int first = 0; wantsMore && first < samples.getNumPartitions(); first += TASKS_AT_ONCE) {
            int end = Math.min(first + TASKS_AT_ONCE, samples.getNumPartitions());
            for (List<Sample> one :
                    samples.collectPartitions(IntStream.range(first, end).toArray())) {
                wantsMore = all.addAll(one.get(0));
            }
        }
        return all;
    }
}
