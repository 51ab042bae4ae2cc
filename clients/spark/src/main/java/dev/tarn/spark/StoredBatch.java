package dev.tarn.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.datasources.DataSource;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.util.SerializableConfiguration;

/**
 * A micro-batch's entries in a folder of the checkpoint, from which every attempt sends them. Computed again, they could
 * differ: a column may be random, read the clock, or come from a table that has changed.
 */
final class StoredBatch {
    private static final StructType ENTRY =
            new StructType().add("key", DataTypes.BinaryType).add("value", DataTypes.BinaryType);

    private final SparkSession spark;
    private final Configuration hadoop;
    private final FileSystem files;
    private final Path entries;
    /** The query's columns may have changed by the time that the batch is read. */
    private final Path columns;

    StoredBatch(SparkSession spark, Configuration hadoop, Path folder) throws IOException {
        this.spark = spark;
        this.hadoop = hadoop;
        files = folder.getFileSystem(hadoop);
        entries = new Path(folder, "entries");
        columns = new Path(folder, "columns.json");
    }

    void write(JavaRDD<Row> rows, StructType type) throws IOException {
        try (OutputStream out = files.create(columns)) {
            out.write(type.json().getBytes(UTF_8));
        }
        String file = files.makeQualified(columns).toString();
        SerializableConfiguration settings = new SerializableConfiguration(hadoop);
        JavaRDD<Row> checked = rows.mapPartitions(task -> {
            requireShared(new Path(file), settings.value());
            return task;
        });
        spark.createDataFrame(checked, ENTRY).write().parquet(entries.toString());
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

    JavaRDD<Row> entries() {
        // Whatever the session says, as the rows of such a file would be lost.
        return spark.read()
                .schema(ENTRY)
                .option("ignoreCorruptFiles", false)
                .option("ignoreMissingFiles", false)
                .option(DataSource.GLOB_PATHS_KEY(), false)
                .parquet(entries.toString())
                .toJavaRDD();
    }
}
