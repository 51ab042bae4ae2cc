package dev.tarn.spark;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.client.TarnClient;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.Compression;
import dev.tarn.push.DuplicateKeyException;
import dev.tarn.push.PushChecks;
import dev.tarn.push.PushJob;
import dev.tarn.push.PushResult;
import dev.tarn.push.Sample;
import dev.tarn.push.TaskResult;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.connector.write.V1Write;
import org.apache.spark.sql.sources.InsertableRelation;

/**
 * The driver's side of a write. It is Spark's older kind of write, which alone gets the data frame before any of its
 * stages has run: the cut must come first, and a dictionary and a shuffle need jobs of their own.
 */
record PushWrite(WriteOptions options) implements V1Write {
    /** Tasks that run at a time to fill the sample. Each may bring a whole one to the driver. */
    private static final int SAMPLING_TASKS = 4;

    /** A result of over 1 MiB goes through Spark's block manager, which the driver may be unable to reach. */
    private static final int SAMPLE_BYTES_OF_A_TASK = 896 << 10;

    private static final Duration SERVE_TIMEOUT = Duration.ofMinutes(5);

    @Override
    public InsertableRelation toInsertableRelation() {
        return (rows, overwrite) -> {
            Schema columns = SparkType.columns(rows.schema(), options.nullItems());
            if (isRepeat()) {
                return;
            }
            try (TarnPush push = options.push()) {
                try {
                    write(rows, columns, push);
                } catch (TarnException e) {
                    push.abort(e.getMessage());
                    throw e;
                }
            } catch (TarnException e) {
                // Another start of the run may have got there first.
                if (e.code() != ErrorCode.CONFLICT || !isRepeat()) {
                    throw e;
                }
            }
        };
    }

    /** Whether an earlier start of the run has written the rows. If so, it waits for that push in place of its own. */
    private boolean isRepeat() {
        if (options.run().isEmpty()) {
            return false;
        }
        Target target = Target.of(options.given());
        try (TarnClient client = TarnClient.connect(target.cluster(), target.region())) {
            Optional<PushResult> earlier = PushJob.resultOf(
                            client, await(client.admin().describe(target.dataset())), options.run())
                    .map(TarnClient::await);
            String canary = options.canary();
            if (canary != null && earlier.filter(PushResult::held).isPresent()) {
                await(client.admin().tryPush(target.dataset(), earlier.get().pushId(), canary, SERVE_TIMEOUT));
            }
            return earlier.isPresent();
        }
    }

    private void write(Dataset<Row> rows, Schema columns, TarnPush push) {
        PushJob.Option sealOptions = options.toSeal();
        String canary = options.canary();
        if (canary != null && !push.job.dataset().containsPlacements(canary)) {
            throw new TarnException(ErrorCode.INVALID, "No region named " + canary + " serves the dataset");
        }
        options.expectRows().ifPresent(push.job::expectRows);
        push.job.checkWritten(ReadFiles.written(rows), sealOptions);
        Map<Schema, String> inputs = Map.of(columns, "The data frame");
        String deleteIf = options.deleteIf();
        if (deleteIf != null && !push.job.target().patch()) {
            throw new TarnException(ErrorCode.INVALID, "The option deleteIf goes with patch");
        }
        PushChecks checks = new PushChecks(push.job, inputs, inputs, deleteIf, sealOptions);
        List<TaskResult> results = run(
                rows, new RowEncoder(checks.planned(), checks.hidesRemovedColumns(), deleteIf, rows.schema()), push);
        try {
            PushResult done = await(checks.commit(results));
            push.succeed(canary == null ? done : tryIn(canary, push, done));
        } catch (DuplicateKeyException e) {
            Object key = checks.codec().keys().toJson(e.key());
            throw new TarnException(ErrorCode.INVALID, "The data frame has the key " + key + " more than once", e);
        }
    }

    private static PushResult tryIn(String region, TarnPush push, PushResult held) {
        String name = push.job.dataset().getSpec().getName();
        long version = await(push.client.admin().tryPush(name, held.pushId(), region, SERVE_TIMEOUT));
        return new PushResult(held.pushId(), version, held.keys(), held.bytes());
    }

    /** Spark gives one result for each task, and those attempts alone count. */
    private List<TaskResult> run(Dataset<Row> rows, RowEncoder encoder, TarnPush push) {
        try (StageRetries retries = new StageRetries(rows.sparkSession(), options.deterministic());
                AbortWatch unused = new AbortWatch(rows.sparkSession().sparkContext(), push.job.whenStopped())) {
            JavaRDD<Row> entries = rows.queryExecution().toRdd().toJavaRDD().mapPartitions(encoder);
            ExportedInputs.check(rows, entries, push, options.toSeal().confirmed());
            Compression when = options.compression();
            await(push.job.compress(when, () -> sample(entries, when)));
            KeyPlacement placement = push.job.target().placement();
            PartitionShuffle shuffle = PartitionShuffle.of(placement.partitions(), entries.getNumPartitions());
            WriteTask task = new WriteTask(
                    push.cluster,
                    push.client.admin().state().getMembers(),
                    push.region,
                    push.job.target(),
                    shuffle.partitionsPerTask());
            return retries
                    .collect(shuffle.apply(rows.sparkSession(), entries, placement::partition)
                            .mapPartitions(task))
                    .stream()
                    .map(result -> Results.unpack(result, TaskResult.class))
                    .toList();
        }
    }

    /** Runs the first tasks, each until it has enough. It runs further ones only if the push may be compressed. */
    private static Sample sample(JavaRDD<Row> entries, Compression when) {
        JavaRDD<byte[]> samples = entries.mapPartitions(task -> {
            Sample sample = new Sample();
            boolean wantsMore = true;
            while (wantsMore && task.hasNext()) {
                Row entry = task.next();
                wantsMore = sample.add(RowEncoder.key(entry), RowEncoder.value(entry));
            }
            return List.<byte[]>of(Results.pack(sample.thinned(SAMPLE_BYTES_OF_A_TASK)))
                    .iterator();
        });
        Sample all = new Sample();
        boolean wantsMore = true;
        for (int first = 0; wantsMore && first < samples.getNumPartitions(); first += SAMPLING_TASKS) {
            int end = Math.min(first + SAMPLING_TASKS, samples.getNumPartitions());
            for (List<byte[]> one :
                    samples.collectPartitions(IntStream.range(first, end).toArray())) {
                wantsMore = all.addAll(Results.unpack(one.get(0), Sample.class));
            }
            wantsMore &= when == Compression.ALWAYS || all.hasLargeValues();
        }
        return all;
    }
}
