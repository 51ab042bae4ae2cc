package dev.tarn.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Iterator;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.function.FlatMapFunction;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SaveMode;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.execution.adaptive.AdaptiveSparkPlanExec;
import org.apache.spark.sql.execution.datasources.DataSource;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.apache.spark.util.LongAccumulator;
import org.apache.spark.util.SerializableConfiguration;

/**
 * A micro-batch's entries in a folder of the checkpoint, from which every attempt sends them. Computed again, they could
 * differ: a column may be random, read the clock, or come from a table that has changed.
 */
final class StoredBatch {
    private static final StructType ENTRY =
            new StructType().add("key", DataTypes.BinaryType).add("value", DataTypes.BinaryType);

    private static final int MOST_TRIES = 3;
    /** Begins the name of an empty file, which ends in the number of entries. Release 0.4.0 wrote none. */
    private static final String COUNT = "count-";

    private final SparkSession spark;
    private final Path folder;
    private final Configuration hadoop;
    private final FileSystem files;
    private final Path entries;
    /** The query's columns may have changed by the time that the batch is read. */
    private final Path columns;
    /** So may its options. Release 0.6.0 and earlier stored none. */
    private final Path options;

    StoredBatch(SparkSession spark, Configuration hadoop, Path folder) throws IOException {
        this.spark = spark;
        this.hadoop = hadoop;
        this.folder = folder;
        files = folder.getFileSystem(hadoop);
        entries = new Path(folder, "entries");
        columns = new Path(folder, "columns.json");
        options = new Path(folder, "options.properties");
    }

    /** Computes the batch anew if Spark has lost a part of a shuffle meanwhile. See {@link StageRetries}. */
    void write(Dataset<Row> batch, SinkOptions meaning, FlatMapFunction<Iterator<InternalRow>, Row> toEntries)
            throws IOException {
        try (OutputStream out = files.create(columns)) {
            out.write(batch.schema().json().getBytes(UTF_8));
        }
        try (OutputStream out = files.create(options)) {
            Properties kept = new Properties();
            kept.putAll(meaning.ofRows());
            kept.store(out, null);
        }
        // An adaptive plan has been fitted to the shuffles' first output, and would skip the parts that were empty
        // then.
        int tries = batch.queryExecution().executedPlan() instanceof AdaptiveSparkPlanExec ? 1 : MOST_TRIES;
        for (; tries > 0; tries--) {
            try (StageRetries retries = new StageRetries(spark, false)) {
                long count = write(batch.queryExecution().toRdd().toJavaRDD().mapPartitions(toEntries));
                if (retries.keepIfSound()) {
                    files.create(new Path(folder, COUNT + count)).close();
                    return;
                }
            }
        }
        throw new TarnException(
                ErrorCode.UNAVAILABLE,
                "Spark lost shuffle output while it computed a batch, so rows could be missing or doubled. Nothing of that batch was sent."
                        + " Start the query again");
    }

    private long write(JavaRDD<Row> rows) {
        String file = files.makeQualified(columns).toString();
        SerializableConfiguration settings = new SerializableConfiguration(hadoop);
        // Spark adds up only one attempt of each task of a job's last stage.
        LongAccumulator count = spark.sparkContext().longAccumulator();
        JavaRDD<Row> checked = rows.mapPartitions(task -> {
                    requireShared(new Path(file), settings.value());
                    return task;
                })
                .map(row -> {
                    count.add(1);
                    return row;
                });
        spark.createDataFrame(checked, ENTRY).write().mode(SaveMode.Overwrite).parquet(entries.toString());
        return count.sum();
    }

    /** An executor that wrote to its own disk would leave the batch without its rows, and Spark would not notice. */
    private static void requireShared(Path file, Configuration hadoop) throws IOException {
        if (!file.getFileSystem(hadoop).exists(file)) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "An executor can't see " + file + ", which the driver has written. Move checkpointLocation to a"
                            + " file system that they share");
        }
    }

    StructType columns() throws IOException {
        try (InputStream in = files.open(columns)) {
            return (StructType) DataType.fromJson(new String(in.readAllBytes(), UTF_8));
        }
    }

    Optional<SinkOptions> options() throws IOException {
        if (!files.exists(options)) {
            return Optional.empty();
        }
        try (InputStream in = files.open(options)) {
            Properties kept = new Properties();
            kept.load(in);
            return Optional.of(new SinkOptions(new CaseInsensitiveStringMap(Maps.fromProperties(kept))));
        }
    }

    /** Empty if the file system has lost some, as a loss of power can empty a file. Spark would pass over that. */
    Optional<JavaRDD<Row>> entries() throws IOException {
        if (!files.exists(entries)
                || !files.exists(columns)
                || files.getFileStatus(columns).getLen() == 0
                || (files.exists(options) && files.getFileStatus(options).getLen() == 0)
                || Stream.of(files.listStatus(entries))
                        .anyMatch(file ->
                                file.getLen() == 0 && file.getPath().getName().startsWith("part-"))) {
            return Optional.empty();
        }
        Dataset<Row> rows = read();
        String counted = COUNT + rows.count();
        return Stream.of(files.listStatus(folder, path -> path.getName().startsWith(COUNT)))
                        .allMatch(file -> file.getPath().getName().equals(counted))
                ? Optional.of(rows.toJavaRDD())
                : Optional.empty();
    }

    private Dataset<Row> read() {
        // Whatever the session says, as the rows of such a file would be lost.
        return spark.read()
                .schema(ENTRY)
                .option("ignoreCorruptFiles", false)
                .option("ignoreMissingFiles", false)
                .option(DataSource.GLOB_PATHS_KEY(), false)
                .parquet(entries.toString());
    }
}
