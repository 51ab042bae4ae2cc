package dev.tarn.spark;

import java.io.IOException;
import java.net.URI;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapred.FileSplit;
import org.apache.hadoop.mapreduce.lib.input.CombineFileSplit;
import org.apache.spark.Partition;
import org.apache.spark.rdd.HadoopPartition;
import org.apache.spark.rdd.HadoopRDD;
import org.apache.spark.rdd.NewHadoopPartition;
import org.apache.spark.rdd.NewHadoopRDD;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationRef;
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.OneRowRelation;
import org.apache.spark.sql.catalyst.plans.logical.Range;
import org.apache.spark.sql.execution.ExternalRDD;
import org.apache.spark.sql.execution.FileRelation;
import org.apache.spark.sql.execution.LogicalRDD;
import org.apache.spark.sql.execution.datasources.FilePartition;
import org.apache.spark.sql.execution.datasources.FileScanRDD;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.apache.spark.sql.execution.datasources.PartitionedFile;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.datasources.v2.FileTable;
import org.slf4j.LoggerFactory;
import scala.jdk.javaapi.CollectionConverters;

/** Finds the files that a data frame is computed from. */
final class ReadFiles {
    private ReadFiles() {}

    static List<Path> of(Dataset<Row> rows) {
        return Stream.concat(
                        Arrays.stream(rows.inputFiles()),
                        files(rows.queryExecution().analyzed()))
                .distinct()
                .map(file -> new Path(URI.create(file)))
                .toList();
    }

    /** When each was written. Empty if the frame also has rows of a table, a database or the driver, which may be as new as the job. */
    static Stream<Instant> written(Dataset<Row> rows) {
        boolean onlyFiles = leaves(rows.queryExecution().analyzed())
                .allMatch(leaf -> isConstant(leaf) || ofLeaf(leaf).findAny().isPresent());
        Configuration hadoop = rows.sparkSession().sessionState().newHadoopConf();
        return onlyFiles ? of(rows).parallelStream().flatMap(file -> modified(file, hadoop).stream()) : Stream.empty();
    }

    /** A folder without files has no rows either. */
    private static boolean isConstant(LogicalPlan leaf) {
        return (leaf instanceof LocalRelation local && local.data().isEmpty())
                || leaf instanceof Range
                || leaf instanceof OneRowRelation
                || leaf instanceof CTERelationRef
                || (leaf instanceof LogicalRelation table && table.relation() instanceof FileRelation);
    }

    private static Optional<Instant> modified(Path file, Configuration hadoop) {
        try {
            return Optional.of(Instant.ofEpochMilli(
                    file.getFileSystem(hadoop).getFileStatus(file).getModificationTime()));
        } catch (IOException e) {
            // The job may have cached it, or read it with credentials that only its reader has.
            LoggerFactory.getLogger(ReadFiles.class)
                    .warn("Can't tell whether {} is older than asOf: {}", file, e.toString());
            return Optional.empty();
        }
    }

    /** Spark's own list lacks the files beneath a cached data frame, and those of subqueries. */
    private static Stream<String> files(LogicalPlan plan) {
        return leaves(plan).flatMap(ReadFiles::ofLeaf);
    }

    private static Stream<LogicalPlan> leaves(LogicalPlan plan) {
        return Stream.concat(Stream.of(plan), CollectionConverters.asJava(plan.subqueriesAll()).stream())
                .flatMap(part -> CollectionConverters.asJava(part.collectLeaves()).stream());
    }

    private static Stream<String> ofLeaf(LogicalPlan leaf) {
        if (leaf instanceof LogicalRelation table && table.relation() instanceof FileRelation read) {
            return Arrays.stream(read.inputFiles());
        }
        if (leaf instanceof LogicalRDD converted) {
            return files(converted.rdd(), new HashSet<>());
        }
        if (leaf instanceof ExternalRDD<?> converted) {
            return files(converted.rdd(), new HashSet<>());
        }
        return leaf instanceof DataSourceV2Relation source && source.table() instanceof FileTable read
                ? Arrays.stream(read.fileIndex().inputFiles())
                : Stream.empty();
    }

    /** A checkpoint has given up its lineage, and so has no files. */
    private static Stream<String> files(RDD<?> rdd, Set<Integer> seen) {
        if (!seen.add(rdd.id())) {
            return Stream.empty();
        }
        if (rdd instanceof FileScanRDD || rdd instanceof HadoopRDD || rdd instanceof NewHadoopRDD) {
            return Arrays.stream(rdd.partitions()).flatMap(ReadFiles::files);
        }
        return CollectionConverters.asJava(rdd.dependencies()).stream().flatMap(parent -> files(parent.rdd(), seen));
    }

    private static Stream<String> files(Partition partition) {
        if (partition instanceof FilePartition read) {
            return Arrays.stream(read.files()).map(PartitionedFile::urlEncodedPath);
        }
        Object split = partition instanceof HadoopPartition old
                ? old.inputSplit().value()
                : partition instanceof NewHadoopPartition recent
                        ? recent.serializableHadoopSplit().value()
                        : partition;
        if (split instanceof CombineFileSplit whole) {
            return Arrays.stream(whole.getPaths()).map(path -> path.toUri().toString());
        }
        Object file = split instanceof FileSplit old
                ? old.getPath()
                : split instanceof org.apache.hadoop.mapreduce.lib.input.FileSplit recent ? recent.getPath() : split;
        return file instanceof Path path ? Stream.of(path.toUri().toString()) : Stream.empty();
    }
}
