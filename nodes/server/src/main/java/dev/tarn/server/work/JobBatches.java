package dev.tarn.server.work;

import dev.tarn.protocol.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Hands short blocking jobs to a pool together, and takes their results back together, since waking a thread costs more
 * than such a job. A batch that takes long is broken up, so a job that is stuck holds the others up only briefly. Call it
 * on the loop alone.
 */
public final class JobBatches {
    private static final long PATIENCE_MS = 10;

    /** A job on more bytes than this is worth a thread of its own. */
    private static final long SHORT_JOB_BYTES = 256 << 10;

    private final Loop loop;
    private final Executor pool;
    private List<Job<?>> gathered = new ArrayList<>();

    public JobBatches(Loop loop, Executor pool) {
        this.loop = loop;
        this.pool = pool;
    }

    /** The result completes on the loop. */
    public <T> CompletableFuture<T> submit(long datasetId, long bytes, Supplier<T> work) {
        Job<T> job = new Job<>(datasetId, work);
        if (bytes > SHORT_JOB_BYTES) {
            job.goAlone();
        } else {
            if (gathered.isEmpty()) {
                loop.execute(this::start);
            }
            gathered.add(job);
        }
        return job.result;
    }

    private void start() {
        List<Job<?>> batch = gathered;
        gathered = new ArrayList<>();
        if (batch.size() == 1) {
            batch.getFirst().goAlone();
            return;
        }
        Loop.Timer breakUp = loop.schedule(PATIENCE_MS, () -> batch.forEach(Job::goAlone));
        pool.execute(() -> {
            batch.forEach(Job::run);
            loop.execute(() -> {
                breakUp.cancel();
                batch.forEach(Job::report);
            });
        });
    }

    private final class Job<T> {
        final CompletableFuture<T> result = new CompletableFuture<>();
        private final long datasetId;
        private final Supplier<T> work;
        private final AtomicBoolean taken = new AtomicBoolean();

        /** Completes on the pool's thread. */
        private final CompletableFuture<T> outcome = new CompletableFuture<>();

        Job(long datasetId, Supplier<T> work) {
            this.datasetId = datasetId;
            this.work = work;
        }

        void run() {
            if (taken.compareAndSet(false, true)) {
                long startNanos = loop.nowNanos();
                outcome.completeAsync(work, Runnable::run);
                ShortTurns.giveWayAfter(loop.nowNanos() - startNanos);
            }
        }

        void goAlone() {
            outcome.whenCompleteAsync((_, _) -> report(), loop);
            if (!taken.get()) {
                FairExecutor.shareOf(pool, datasetId).execute(this::run);
            }
        }

        void report() {
            if (outcome.isCompletedExceptionally()) {
                result.completeExceptionally(outcome.exceptionNow());
            } else if (outcome.isDone()) {
                result.complete(outcome.resultNow());
            }
        }
    }
}
