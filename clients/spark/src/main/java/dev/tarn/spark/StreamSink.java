package dev.tarn.spark;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.client.Cut;
import dev.tarn.client.TarnClient;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.SchemaPlan;
import dev.tarn.push.write.IdRules;
import dev.tarn.push.write.Restore;
import dev.tarn.push.write.WriteRules;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.streaming.Sink;
import org.apache.spark.sql.types.StructType;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds a dataset's stream from a query, and counts each row once however often Spark tries a task or a batch.
 *
 * <p>A batch is first kept as a {@link StoredBatch}. Each write has an id, by which replicas ignore a repeat for ten minutes. Before an {@link Attempt}, the driver
 * notes in the checkpoint when its writes can count. An attempt that comes too late for the ids reads that stretch of
 * the log, and leaves out what counted there. It is Spark's older kind of sink, which alone runs on the driver before a
 * batch's tasks.
 */
final class StreamSink implements Sink {
    private static final Logger LOG = LoggerFactory.getLogger(StreamSink.class);
    private static final String QUERY_ID = "sql.streaming.queryId";
    private static final long RETRY_MS = 1_000;
    private static final Set<ErrorCode> PASSING =
            Set.of(ErrorCode.OUTCOME_UNKNOWN, ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED);

    private final Target target;
    private final WriteRules rules;
    private final String checkpoint;
    private final boolean nullItems;
    private final boolean confirmed;

    StreamSink(SinkOptions options) {
        target = options.target();
        rules = options.rules();
        checkpoint = options.checkpoint();
        nullItems = options.nullItems();
        confirmed = options.confirm();
    }

    /** Throws a failure that waiting won't cure. */
    static void requirePassing(TarnException failure) {
        if (!PASSING.contains(failure.code()) || Thread.currentThread().isInterrupted()) {
            throw failure;
        }
    }

    @Override
    public void addBatch(long batchId, Dataset<Row> batch) {
        SparkSession spark = batch.sparkSession();
        try {
            String query = spark.sparkContext().getLocalProperty(QUERY_ID);
            Configuration hadoop = spark.sessionState().newHadoopConf();
            BatchNotes notes = new BatchNotes(checkpoint, hadoop, query, batchId, confirmed || !rules.merges());
            if (notes.saved()) {
                compute(batch);
                return;
            }
            Path folder = notes.storedRows();
            StructType columns = folder == null ? batch.schema() : new StoredBatch(spark, hadoop, folder).columns();
            String plan = notes.plan();
            String name = plan != null ? plan : query + "/" + batchId;
            dev.tarn.proto.Dataset dataset = patiently(target, client -> register(client, columns));
            notes.feed(dataset.getId(), Restore.of(dataset), confirmed);
            StreamRows rows = new StreamRows(forTasks(dataset), rules, columns, name, plan == null);
            if (folder == null) {
                JavaRDD<Row> entries = entries(batch, rows, notes.tried());
                folder = notes.storeRows(path -> new StoredBatch(spark, hadoop, path).write(entries, columns));
            } else {
                compute(batch);
            }
            write(spark, new StoredBatch(spark, hadoop, folder).entries(), rows, notes);
            notes.markSaved();
            notes.savedBy(logTimeMs(rows));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A query with state must compute each batch, or the next one finds none. */
    private static void compute(Dataset<Row> batch) {
        batch.queryExecution().toRdd().count();
    }

    /** @param begun whether a release that stored no batch has sent some of this one */
    private JavaRDD<Row> entries(Dataset<Row> batch, StreamRows rows, boolean begun) {
        if (!begun) {
            IdRules.of(rows.dataset(), rules).requireSafe();
        } else if (rules.merges()
                && !confirmed
                && !batch.queryExecution().analyzed().deterministic()) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "An earlier release stopped within a batch of " + checkpoint + ", and the query has an expression"
                            + " that isn't deterministic, such as uuid(). Additions and appends of that batch could"
                            + " count twice. To accept that, run once with the option confirm");
        }
        return batch.queryExecution().toRdd().toJavaRDD().mapPartitions(task -> rows.entries(task, begun));
    }

    /** The dataset with the batch's columns. */
    private dev.tarn.proto.Dataset register(TarnClient client, StructType type) {
        Schema columns = SparkType.columns(type, nullItems);
        SchemaPlan plan = SchemaPlan.forWrites(
                await(client.admin().describe(target.dataset())), rules, () -> Map.of(columns, "The data frame"));
        plan.register(client.admin());
        return plan.dataset();
    }

    /** Without the state that tasks don't need. */
    private static dev.tarn.proto.Dataset forTasks(dev.tarn.proto.Dataset dataset) {
        return dataset.toBuilder()
                .clearPlacements()
                .clearVersions()
                .clearPushes()
                .build();
    }

    private void write(SparkSession spark, JavaRDD<Row> entries, StreamRows rows, BatchNotes notes) throws IOException {
        KeyPlacement placement = KeyPlacement.of(rows.dataset().getSpec());
        JavaRDD<Row> sorted = PartitionShuffle.of(placement.partitions(), entries.getNumPartitions())
                .sorted(spark, entries, placement::partition);
        Map<Integer, byte[]> unfinished = new HashMap<>();
        IntStream.range(0, sorted.getNumPartitions()).forEach(task -> unfinished.put(task, new byte[0]));
        while (!unfinished.isEmpty()) {
            Attempt attempt = Attempt.startingAt(logTimeMs(rows));
            Attempt forgotten = attempt.forgotten(notes.add(attempt)).orElse(null);
            List<StreamTask.Unfinished> left = Arrays.stream(sorted.mapPartitions(
                                    new StreamTask(target, rows, attempt, forgotten, confirmed, Map.copyOf(unfinished)))
                            .collectPartitions(unfinished.keySet().stream()
                                    .mapToInt(task -> task)
                                    .toArray()))
                    .flatMap(List::stream)
                    .toList();
            unfinished.clear();
            left.forEach(task -> unfinished.put(task.task(), task.resumeAt()));
            if (!left.isEmpty()) {
                pause(target, left.get(0).cause());
            }
        }
    }

    private long logTimeMs(StreamRows rows) {
        return patiently(
                target, client -> await(Cut.logTime(client, rows.dataset())).toEpochMilli());
    }

    /** Waits while the cluster is away, as nothing can be written then. */
    private static <T> T patiently(Target target, Function<TarnClient, T> call) {
        while (true) {
            try {
                return Connection.use(target, connection -> call.apply(connection.client()));
            } catch (TarnException e) {
                requirePassing(e);
                pause(target, String.valueOf(e.getMessage()));
            }
        }
    }

    private static void pause(Target target, String cause) {
        LOG.warn("The batch for {} is not saved yet, and will be tried again: {}", target.dataset(), cause);
        try {
            Thread.sleep(RETRY_MS);
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
            // Spark takes a failure with this cause for the end that it asked for.
            throw new UncheckedIOException(new InterruptedIOException("The query was stopped"));
        }
    }

    @Override
    public String toString() {
        return "tarn[" + target.dataset() + "]";
    }
}
