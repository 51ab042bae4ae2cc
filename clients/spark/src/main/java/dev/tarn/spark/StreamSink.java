package dev.tarn.spark;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.client.Cut;
import dev.tarn.client.TarnClient;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Exported;
import dev.tarn.proto.Feed;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.FeedRules;
import dev.tarn.push.Inheritance;
import dev.tarn.push.SchemaPlan;
import dev.tarn.push.feed.FeedEpoch;
import dev.tarn.push.feed.FeedMarks;
import dev.tarn.push.feed.Resender;
import dev.tarn.push.write.IdRules;
import dev.tarn.push.write.Restore;
import dev.tarn.push.write.Sendable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.avro.Schema;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.streaming.Sink;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/**
 * Feeds a dataset's stream from a query, and counts each row once however often Spark tries a task or a batch.
 *
 * <p>A batch is first kept as a {@link StoredBatch}. Each write has a mark from its row's place there, by which replicas
 * ignore a repeat. A stored batch is finished under its own columns and options, whatever the query has become. It is Spark's older kind of sink, which alone runs on the driver before a
 * batch's tasks.
 */
final class StreamSink implements Sink {

    private static final String QUERY_ID = "sql.streaming.queryId";
    private static final int SOURCES = 1 << 20;

    private final Target target;
    private final SinkOptions options;
    private final String checkpoint;
    private final Confirmed confirmed;
    private @Nullable Round round;
    /** The last whose marks were compared with the checkpoint. */
    private @Nullable FeedEpoch checked;

    StreamSink(SinkOptions options) {
        target = options.target();
        this.options = options;
        var unused = options.rules();
        checkpoint = options.checkpoint();
        confirmed = options.confirmed();
    }

    @Override
    public void addBatch(long batchId, Dataset<Row> batch) {
        SparkSession spark = batch.sparkSession();
        try {
            String query = spark.sparkContext().getLocalProperty(QUERY_ID);
            Configuration hadoop = spark.sessionState().newHadoopConf();
            BatchNotes notes = new BatchNotes(
                    checkpoint, hadoop, query, batchId, options.rules().merges(), confirmed);
            ReadExports read = new ReadExports(checkpoint, hadoop);
            List<Exported> exports = read.add(ExportedInputs.of(batch));
            if (notes.saved()) {
                compute(batch);
                return;
            }
            Stored stored = stored(batch, hadoop, notes);
            StructType columns = stored == null ? batch.schema() : stored.columns;
            SinkOptions meaning = stored == null ? options : stored.options;
            dev.tarn.proto.Dataset dataset = patiently(target, client -> register(client, columns, meaning));
            notes.feed(dataset.getId(), Restore.of(dataset));
            notes.requireNoOldAttempt();
            ClusterState state =
                    patiently(target, client -> Sendable.neededOf(client.admin().state(), target.dataset()));
            StreamRows rows = new StreamRows(forTasks(dataset), state, meaning.rules(), columns);
            JavaRDD<Row> entries;
            if (stored == null) {
                entries = store(batch, hadoop, rows, notes);
            } else {
                compute(batch);
                entries = stored.entries.mapPartitions(rows::rekeyed);
            }
            try {
                if (!exports.isEmpty()) {
                    ExportedInputs.check(
                            entries,
                            patiently(target, client -> Inheritance.ofJob(client, dataset, exports, confirmed)));
                }
            } catch (TarnException refusal) {
                // Erased rows don't stay in the checkpoint, and an input without them gets the query on.
                if (stored == null) {
                    notes.discardRows();
                    read.forgetUnlessInState();
                }
                throw refusal;
            }
            write(spark, entries, rows, notes, FeedRules.SPARK_PREFIX + query, batchId);
            notes.savedBy(logTimeMs(rows));
            notes.markSaved();
            read.forgetUnlessInState();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private record Stored(JavaRDD<Row> entries, StructType columns, SinkOptions options) {}

    /** Null if the batch is to be computed. */
    private @Nullable Stored stored(Dataset<Row> batch, Configuration hadoop, BatchNotes notes) throws IOException {
        Path folder = notes.storedRows();
        if (folder == null) {
            return null;
        }
        StoredBatch stored = new StoredBatch(batch.sparkSession(), hadoop, folder);
        JavaRDD<Row> entries = stored.entries().orElse(null);
        if (entries == null) {
            notes.discardRows();
            return null;
        }
        SinkOptions own = stored.options().orElse(null);
        if (own == null && !stored.columns().sameType(batch.schema())) {
            notes.requireSameQuery();
        } else if (own != null && own.rules().merges()) {
            notes.noteMerges();
        }
        return new Stored(entries, stored.columns(), own == null ? options : own);
    }

    /** A query with state must compute each batch, or the next one finds none. */
    private static void compute(Dataset<Row> batch) {
        batch.queryExecution().toRdd().count();
    }

    private JavaRDD<Row> store(Dataset<Row> batch, Configuration hadoop, StreamRows rows, BatchNotes notes)
            throws IOException {
        IdRules.of(rows.dataset(), rows.rules()).requireSafe();
        Path folder = notes.storeRows(
                path -> new StoredBatch(batch.sparkSession(), hadoop, path).write(batch, options, rows::entries));
        return new StoredBatch(batch.sparkSession(), hadoop, folder)
                .entries()
                .orElseThrow(
                        () -> new TarnException(
                                ErrorCode.UNAVAILABLE,
                                folder
                                        + " lacks rows that were just stored there. None of them was sent. Check its file system, and start the query again"));
    }

    /** The dataset with the batch's columns. */
    private dev.tarn.proto.Dataset register(TarnClient client, StructType type, SinkOptions meaning) {
        Schema columns = SparkType.columns(type, meaning.nullItems());
        SchemaPlan plan = SchemaPlan.forWrites(
                await(client.admin().describe(target.dataset())),
                meaning.rules(),
                () -> Map.of(columns, "The data frame"));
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

    private void write(
            SparkSession spark, JavaRDD<Row> entries, StreamRows rows, BatchNotes notes, String feedName, long batch)
            throws IOException {
        KeyPlacement placement = KeyPlacement.of(rows.dataset().getSpec());
        JavaRDD<Row> sorted = PartitionShuffle.of(placement.partitions(), entries.getNumPartitions())
                .sorted(spark, entries, placement::partition);
        FeedEpoch feed;
        do {
            FeedEpoch opened = open(rows, feedName, notes);
            Round noted = notes.round(opened, () -> ownRound(rows, opened));
            sorted.foreachPartition(new StreamTask(target, rows, noted, opened.generation(), batch));
            feed = opened;
            // No write counts after one that the log has lost.
        } while (!feed.holdsIn(patiently(target, client -> FeedEpoch.current(client.admin(), rows.dataset()))));
        reportCaughtUp(rows, feed);
    }

    /** After a restore or a loss a query sends no batch again but its current one. */
    private void reportCaughtUp(StreamRows rows, FeedEpoch feed) {
        patiently(target, client -> {
            // The state at hand is as new as the batch's last check.
            if (States.dataset(client.admin().state(), rows.dataset().getId())
                    .filter(dev.tarn.proto.Dataset::hasResends)
                    .isPresent()) {
                feed.reportCaughtUp(client.admin(), rows.dataset());
            }
            return true;
        });
    }

    /** Throws if the dataset's rows and the checkpoint disagree on how far the query has come. */
    private FeedEpoch open(StreamRows rows, String name, BatchNotes notes) throws IOException {
        FeedEpoch feed = change(rows, name, unchanged -> {});
        if (checked != null && checked.epoch() == feed.epoch() && checked.generation() == feed.generation()) {
            return feed;
        }
        notes.requireInBackup(rows.dataset().getId(), feed);
        notes.requirePastPush(feed.feed().getPushedMarkList());
        notes.requireNoLoss(rows.dataset().getId(), feed);
        boolean isLost = feed.feed().getTrust() == Feed.Trust.LOST;
        if (feed.feed().getRounds() > 0) {
            FeedMarks marks = patiently(target, client -> FeedMarks.ask(client.admin(), rows.dataset(), feed));
            if (notes.hasRound()) {
                requireKnown(marks, notes.incident(List.of(rows.dataset().getId(), feed.epoch(), feed.generation())));
            }
            notes.requirePast(marks.highest());
        }
        checked = !isLost
                ? feed
                : change(rows, name, now -> {
                    if (now.getEpoch() != feed.epoch() && now.getRestored()) {
                        throw new TarnException(
                                ErrorCode.CONFLICT, "The dataset was restored as the query began. Start it again");
                    }
                    FeedEpoch.nextEpoch(now);
                });
        return checked;
    }

    private void requireKnown(FeedMarks marks, String incident) {
        try {
            var unused = marks.require(
                    source(),
                    "Or add " + Check.UNFINISHED_BATCH.sparkOption(incident)
                            + ", which sends all of the unfinished batch");
        } catch (TarnException unknown) {
            if (!confirmed.has(Check.UNFINISHED_BATCH, incident)) {
                throw unknown;
            }
        }
    }

    private FeedEpoch change(StreamRows rows, String name, Consumer<Feed.Builder> change) {
        return patiently(target, client -> FeedEpoch.open(client.admin(), rows.dataset(), name, change));
    }

    private int source() {
        return Math.floorMod(checkpoint.hashCode(), SOURCES);
    }

    private Round ownRound(StreamRows rows, FeedEpoch feed) {
        if (round == null || !round.isOf(feed) || round.number() > feed.feed().getRounds()) {
            FeedEpoch drawn = change(rows, feed.feed().getName(), next -> next.setRounds(next.getRounds() + 1));
            // If the epoch has changed meanwhile, the batch is sent again once that has been checked.
            round = new Round(feed.index(), feed.epoch(), source(), drawn.feed().getRounds());
        }
        return round;
    }

    private long logTimeMs(StreamRows rows) {
        return patiently(
                target, client -> await(Cut.logTime(client, rows.dataset())).toEpochMilli());
    }

    /** Waits while the cluster is away, as nothing can be written then. */
    private static <T> T patiently(Target target, Function<TarnClient, T> call) {
        return Resender.patiently(() -> PooledClient.use(target, connection -> call.apply(connection.client())));
    }

    @Override
    public String toString() {
        return "tarn[" + target.dataset() + "]";
    }
}
