package dev.tarn.spark;

import static dev.tarn.client.TarnClient.await;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import dev.tarn.client.TarnClient;
import dev.tarn.client.Write;
import dev.tarn.client.WriteResult;
import dev.tarn.client.WriteSequence;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.SchemaPlan;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.CountedWrites;
import java.io.Serializable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.function.FlatMapFunction;
import org.apache.spark.sql.Row;
import org.jspecify.annotations.Nullable;

/**
 * The executors' side of an attempt at a micro-batch. A task gives no result if it has saved all of its writes.
 *
 * @param forgotten when earlier attempts wrote whose ids may no longer be known
 * @param confirmed whether to write again if the log can't tell what those saved
 * @param resumeAt by task, the lowest key whose writes may not all be saved
 */
record StreamTask(
        Target target,
        StreamRows rows,
        Attempt attempt,
        @Nullable Attempt forgotten,
        boolean confirmed,
        Map<Integer, byte[]> resumeAt)
        implements FlatMapFunction<Iterator<Row>, StreamTask.Unfinished> {
    private static final int BATCH_WRITES = 2_000;
    private static final long BATCH_BYTES = 1 << 20;

    /** The log was away or busy, or the attempt's time ran out. */
    record Unfinished(int task, byte[] resumeAt, String cause) implements Serializable {}

    private record Sent(byte[] lastKey, CompletableFuture<WriteResult> result) {}

    @Override
    public Iterator<Unfinished> call(Iterator<Row> entries) {
        int task = TaskContext.getPartitionId();
        Progress progress = new Progress(resumeAt.getOrDefault(task, new byte[0]));
        byte[] first = progress.key;
        Iterator<Change> changes = rows.changes(
                Iterators.filter(entries, entry -> Arrays.compareUnsigned(RowEncoder.key(entry), first) >= 0));
        try {
            return !changes.hasNext()
                    ? List.<Unfinished>of().iterator()
                    : Connection.use(target, connection -> {
                        progress.write(uncounted(changes, connection.client()), connection.sequence());
                        return List.<Unfinished>of().iterator();
                    });
        } catch (TarnException e) {
            StreamSink.requirePassing(e);
            return List.of(new Unfinished(task, progress.key, String.valueOf(e.getMessage())))
                    .iterator();
        }
    }

    private Iterator<Change> uncounted(Iterator<Change> changes, TarnClient client) {
        if (forgotten == null) {
            return changes;
        }
        List<Change> all = Lists.newArrayList(changes);
        all.removeIf(
                CountedWrites.find(client, rows.dataset(), all, forgotten.fromMs(), forgotten.untilMs(), confirmed));
        return all.iterator();
    }

    private final class Progress {
        private final Queue<Sent> inFlight = new ArrayDeque<>();
        private final SchemaPlan schemas = new SchemaPlan(rows.dataset(), Map.of());
        /** All writes of lower keys are saved. */
        private byte[] key;

        Progress(byte[] key) {
            this.key = key;
        }

        void write(Iterator<Change> changes, WriteSequence sequence) {
            while (changes.hasNext()) {
                List<Write> batch = new ArrayList<>();
                byte[] lastKey = key;
                for (long bytes = 0; changes.hasNext() && batch.size() < BATCH_WRITES && bytes < BATCH_BYTES; ) {
                    Change change = changes.next();
                    batch.add(change.toWrite().within(attempt.fromMs(), attempt.untilMs()));
                    bytes += change.bytes();
                    lastKey = change.key();
                }
                await(sequence.room());
                settle(false);
                inFlight.add(new Sent(lastKey, sequence.writeAsync(schemas.guard(batch))));
            }
            settle(true);
        }

        private void settle(boolean all) {
            while (!inFlight.isEmpty() && (all || inFlight.element().result.isDone())) {
                Sent sent = inFlight.remove();
                await(sent.result).requireSaved();
                key = sent.lastKey;
            }
        }
    }
}
