package dev.tarn.spark;

import static org.apache.spark.sql.functions.col;

import com.google.common.math.IntMath;
import java.math.RoundingMode;
import java.util.BitSet;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.function.Function;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.hash.Murmur3_x86_32;

/**
 * Gives each task a few whole partitions of the dataset. If every task wrote to every partition, their blocks would
 * shrink to single keys, and their results would grow as tasks times partitions.
 *
 * @param tasks how many write
 */
record PartitionShuffle(int partitions, int tasks) {
    /** A task has the memory to fill a whole block for each of so many. */
    private static final int MAX_PARTITIONS_PER_TASK = 32;

    private static final int SPARK_HASH_SEED = 42;
    private static final StructType ENTRY = new StructType()
            .add("key", DataTypes.BinaryType, false)
            .add("value", DataTypes.BinaryType, false)
            .add("task", DataTypes.IntegerType, false);

    /** Keeps as many tasks as the data frame has, as far as the partitions allow. */
    static PartitionShuffle of(int partitions, int inputTasks) {
        int fewest = IntMath.divide(partitions, MAX_PARTITIONS_PER_TASK, RoundingMode.CEILING);
        return new PartitionShuffle(partitions, Math.max(fewest, Math.min(inputTasks, partitions)));
    }

    int partitionsPerTask() {
        return isNeeded() ? IntMath.divide(partitions, tasks, RoundingMode.CEILING) : partitions;
    }

    /** The shuffle is Spark SQL's, which has the compact rows and the checksums that an RDD's lacks. */
    JavaRDD<Row> apply(SparkSession spark, JavaRDD<Row> entries, Function<byte[], Integer> partitionOf) {
        return isNeeded() ? shuffle(spark, entries, partitionOf).toJavaRDD() : entries;
    }

    /** Always shuffles, and gives each task its entries in the order of their values. */
    JavaRDD<Row> sorted(SparkSession spark, JavaRDD<Row> entries, Function<byte[], Integer> partitionOf) {
        return shuffle(spark, entries, partitionOf)
                .sortWithinPartitions("value")
                .toJavaRDD();
    }

    private Dataset<Row> shuffle(SparkSession spark, JavaRDD<Row> entries, Function<byte[], Integer> partitionOf) {
        int[] labels = labels();
        JavaRDD<Row> labelled = entries.map(entry -> RowFactory.create(
                RowEncoder.key(entry),
                RowEncoder.value(entry),
                labels[partitionOf.call(RowEncoder.key(entry)) % labels.length]));
        return spark.createDataFrame(labelled, ENTRY).repartition(tasks, col("task"));
    }

    private boolean isNeeded() {
        return partitions > MAX_PARTITIONS_PER_TASK;
    }

    /** For each task, a number that Spark's hash sends to it. Plain numbers would leave a third of the tasks idle. */
    private int[] labels() {
        int[] labels = new int[tasks];
        BitSet found = new BitSet();
        for (int label = 0; found.nextClearBit(0) < tasks; label++) {
            int task = Math.floorMod(Murmur3_x86_32.hashInt(label, SPARK_HASH_SEED), tasks);
            labels[task] = label;
            found.set(task);
        }
        return labels;
    }
}
