package dev.tarn.verify.traffic;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tarn.client.Cut;
import dev.tarn.client.TarnClient;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.push.AsOf;
import dev.tarn.push.PushJob;
import dev.tarn.push.PushResult;
import dev.tarn.push.TaskResult;
import dev.tarn.push.TaskWriter;
import dev.tarn.records.DatasetCodec;
import dev.tarn.verify.history.Event;
import dev.tarn.verify.history.History;
import dev.tarn.verify.history.Keys;
import dev.tarn.verify.history.Tallies;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * A push of test rows, stage by stage, so that a fault can fall between any two. Start each stage when the
 * last has completed. A rollback needs no recording: the traffic notes every version that it sees.
 */
public final class RecordedPush {
    private static final long BUFFER_BYTES = 1 << 18;
    private static final long LARGEST_BUFFER_BYTES = 64 << 20;

    /** With much less, each row of a large dataset would be a block of its own. */
    private static final long BYTES_PER_PARTITION = 32 << 10;

    private static final int ROWS_PER_TURN = 200;

    private final PushJob job;
    private final Loop loop;
    private final History history;
    private final int keys;
    private final List<TaskResult> tasks = new ArrayList<>();
    private int nextKey = -Tallies.KEYS.size();

    /** An as-of that lies before the push. Its cut must fall between the two times, which are on the loop's clock. */
    public record Moment(AsOf asOf, long earliestMs, long latestMs) {
        /** A cut by time is made a second early, and the log's clock may be half a second off. */
        private static final long SLACK_MS = 1_500;

        /** The present, by this machine's wall clock, which must be right. */
        public static Moment byClock(long nowMs) {
            return new Moment(AsOf.time(Instant.now()), nowMs - SLACK_MS, nowMs);
        }

        public static CompletableFuture<Moment> byCut(TarnClient client, TrafficPlan plan, Loop loop) {
            long startMs = loop.nowMs();
            return Cut.take(client, plan.dataset()).thenApply(cut -> new Moment(AsOf.cut(cut), startMs, loop.nowMs()));
        }
    }

    private RecordedPush(PushJob job, Loop loop, History history, int keys) {
        this.job = job;
        this.loop = loop;
        this.history = history;
        this.keys = keys;
    }

    /** All stages, as of a cut that it takes first. */
    public static CompletableFuture<PushResult> run(TarnClient client, TrafficPlan plan, Loop loop, History history) {
        return begin(client, plan, loop, history, null).thenCompose(RecordedPush::finish);
    }

    /** Without a moment, the push is as of a cut that it takes first. */
    public static CompletableFuture<RecordedPush> begin(
            TarnClient client, TrafficPlan plan, Loop loop, History history, @Nullable Moment moment) {
        long startMs = loop.nowMs();
        CompletableFuture<Moment> known = moment != null
                ? completedFuture(moment)
                : FreshCut.take(client, plan.dataset()).thenApply(cut -> new Moment(cut, startMs, loop.nowMs()));
        return known.thenCompose(cut -> PushJob.begin(client, plan.dataset(), cut.asOf, 0)
                .thenApply(job -> {
                    history.add(new Event.PushBegun(job.target().pushId(), plan.keys(), cut.earliestMs, cut.latestMs));
                    return new RecordedPush(job, loop, history, plan.keys());
                }));
    }

    /** All stages after the first. */
    public CompletableFuture<PushResult> finish() {
        return writeUpTo(1).thenCompose(_ -> seal()).thenCompose(_ -> job.awaitDone());
    }

    /** For {@code awaitDone} and {@code abort}. */
    public PushJob job() {
        return job;
    }

    /** Writes the rows up to this share of the keys as one task. If that fails, it may be tried again. */
    public CompletableFuture<Void> writeUpTo(double share) {
        TaskWriter task = job.newTask(Math.clamp(
                BYTES_PER_PARTITION * job.dataset().getSpec().getPartitions(), BUFFER_BYTES, LARGEST_BUFFER_BYTES));
        int end = (int) (keys * share);
        CompletableFuture<TaskResult> result = new CompletableFuture<>();
        loop.execute(() -> writeRows(task, nextKey, end, result));
        return result.thenAccept(written -> {
            tasks.add(written);
            nextKey = end;
        });
    }

    /** Call it once {@code writeUpTo(1)} has completed. */
    public CompletableFuture<Void> seal() {
        history.add(new Event.PushSealed(job.target().pushId()));
        return job.seal(tasks, PushJob.Option.UNCHECKED);
    }

    /** All stages after the first, for a push that is loaded and not served. */
    public CompletableFuture<PushResult> hold() {
        return writeUpTo(1).thenCompose(_ -> {
            history.add(new Event.PushSealed(job.target().pushId()));
            return job.commit(tasks, PushJob.Option.UNCHECKED, PushJob.Option.HOLD);
        });
    }

    private void writeRows(TaskWriter task, int from, int end, CompletableFuture<TaskResult> result) {
        DatasetCodec codec = DatasetCodec.of(job.dataset());
        long pushId = job.target().pushId();
        CompletableFuture<Void> room = completedFuture(null);
        int key = from;
        for (; key < Math.min(end, from + ROWS_PER_TURN) && room.state() == Future.State.SUCCESS; key++) {
            if (key < 0 || Keys.inBase(key, pushId, keys)) {
                room = task.putAsync(
                        Keys.bytes(key),
                        codec.values().fromJava(key < 0 ? Rows.tally(pushId) : Rows.fields(key, -pushId)));
            }
        }
        int next = key;
        room.thenRunAsync(
                        () -> {
                            if (next < end) {
                                writeRows(task, next, end, result);
                            } else {
                                task.finish().thenAccept(result::complete).exceptionally(e -> fail(result, e));
                            }
                        },
                        loop)
                .exceptionally(e -> fail(result, e));
    }

    private static @Nullable Void fail(CompletableFuture<?> result, Throwable failure) {
        result.completeExceptionally(failure);
        return null;
    }
}
