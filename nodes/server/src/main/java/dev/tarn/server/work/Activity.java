package dev.tarn.server.work;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.runtime.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A chain of callbacks on a loop that can be abandoned. Once it or its parent has stopped, none of its callbacks
 * runs, so a reply that arrives after a change of role can do no harm. Call it on the loop alone.
 *
 * <p>A callback that throws has broken its chain, and <em>crashes</em> the
 * activity. That goes to the nearest handler above it, or else to the loop.
 */
public final class Activity {
    private final Loop loop;
    private final @Nullable Activity parent;
    private final Consumer<Throwable> onCrash;
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private final CompletableFuture<Void> stopping = new CompletableFuture<>();
    private boolean stopped;
    private int jobs;

    public Activity(Loop loop) {
        this(
                loop,
                null,
                cause -> loop.execute(() -> {
                    throw new IllegalStateException("A callback failed", cause);
                }));
    }

    private Activity(Loop loop, @Nullable Activity parent, Consumer<Throwable> onCrash) {
        this.onCrash = onCrash;
        this.loop = loop;
        this.parent = parent;
    }

    public Activity child() {
        return child(onCrash);
    }

    public Activity child(Consumer<Throwable> crashHandler) {
        return new Activity(loop, this, crashHandler);
    }

    public void crash(Throwable cause) {
        if (!stopped()) {
            onCrash.accept(cause);
        }
    }

    /** Runs a callback now, unless this has stopped. */
    public void guard(Runnable task) {
        if (!stopped()) {
            try {
                task.run();
            } catch (RuntimeException | Error e) {
                // The task may have stopped this very activity before it failed.
                onCrash.accept(e);
            }
        }
    }

    public boolean stopped() {
        return stopped || (parent != null && parent.stopped());
    }

    /** Cancels the future if this activity itself is stopped first. Any thread may call. */
    public void cancelAtStop(CompletableFuture<?> future) {
        CompletableFuture.anyOf(future, stopping).whenComplete((value, failure) -> future.cancel(false));
    }

    /** Completes once its blocking jobs and those of its children have ended, after which their files may go. */
    public CompletableFuture<Void> stop() {
        stopped = true;
        stopping.complete(null);
        count(0);
        return ended;
    }

    /** Stops, and runs a last job once all others have ended. Those above it count that as a job of their own. */
    public CompletableFuture<Boolean> stopThen(Executor executor, Runnable job) {
        if (parent != null) {
            parent.count(1);
        }
        return stop().thenRunAsync(job, executor)
                .thenApply(done -> true)
                .whenCompleteAsync(
                        (done, failure) -> {
                            if (parent != null) {
                                parent.count(-1);
                            }
                        },
                        loop);
    }

    /** Hands the outcome to one of the two on the loop. A TarnException from {@code done} goes to {@code failed}. */
    public <T> void when(CompletableFuture<T> future, Consumer<T> done, Consumer<TarnException> failed) {
        future.whenCompleteAsync(
                (value, failure) -> guard(() -> {
                    if (failure != null) {
                        failed.accept(TarnException.from(failure));
                        return;
                    }
                    try {
                        done.accept(value);
                    } catch (TarnException e) {
                        failed.accept(e);
                    }
                }),
                loop);
    }

    public void after(long delayMs, Runnable task) {
        loop.schedule(delayMs, () -> guard(task));
    }

    /** Runs the task when the clock next shows a multiple of the period, so that all periodic work shares a few wake-ups. */
    public void onBeat(long periodMs, Runnable task) {
        after(periodMs - Math.floorMod(loop.nowMs(), periodMs), task);
    }

    /** Runs the task now, and then {@linkplain #onBeat on each beat}. */
    public void repeat(long periodMs, Runnable task) {
        onBeat(periodMs, () -> repeat(periodMs, task));
        guard(task);
    }

    /** Starts something unless this has stopped. */
    public <T> CompletableFuture<T> start(Supplier<CompletableFuture<T>> step) {
        return stopped()
                ? CompletableFuture.failedFuture(new TarnException(ErrorCode.UNAVAILABLE, "The replica is closing"))
                : step.get();
    }

    /** Runs a blocking job. The result completes on the loop. */
    public <T> CompletableFuture<T> call(Executor executor, Supplier<T> job) {
        return start(() -> {
            count(1);
            return CompletableFuture.supplyAsync(job, executor).whenCompleteAsync((value, failure) -> count(-1), loop);
        });
    }

    /** The same for a job that shares its hand-overs with others. */
    public <T> CompletableFuture<T> call(JobBatches batches, long datasetId, long bytes, Supplier<T> job) {
        return start(() -> {
            count(1);
            return batches.submit(datasetId, bytes, job).whenComplete((value, failure) -> count(-1));
        });
    }

    public CompletableFuture<Boolean> run(Executor executor, Runnable job) {
        return call(executor, () -> {
            job.run();
            return true;
        });
    }

    private void count(int change) {
        jobs += change;
        if (parent != null) {
            parent.count(change);
        }
        if (stopped && jobs == 0) {
            ended.complete(null);
        }
    }
}
