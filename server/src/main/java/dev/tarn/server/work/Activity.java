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
 */
public final class Activity {
    private final Loop loop;
    private final @Nullable Activity parent;
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private boolean stopped;
    private int jobs;

    public Activity(Loop loop) {
        this(loop, null);
    }

    private Activity(Loop loop, @Nullable Activity parent) {
        this.loop = loop;
        this.parent = parent;
    }

    public Activity child() {
        return new Activity(loop, this);
    }

    public boolean stopped() {
        return stopped || (parent != null && parent.stopped());
    }

    /** Completes once its blocking jobs and those of its children have ended, after which their files may go. */
    public CompletableFuture<Void> stop() {
        stopped = true;
        count(0);
        return ended;
    }

    /** Hands the outcome to one of the two on the loop. What {@code done} throws goes to {@code failed}. */
    public <T> void when(CompletableFuture<T> future, Consumer<T> done, Consumer<TarnException> failed) {
        future.whenCompleteAsync(
                (value, failure) -> {
                    if (stopped()) {
                        return;
                    }
                    if (failure != null) {
                        failed.accept(TarnException.from(failure));
                        return;
                    }
                    try {
                        done.accept(value);
                    } catch (RuntimeException e) {
                        failed.accept(TarnException.from(e));
                    }
                },
                loop);
    }

    public void after(long delayMs, Runnable task) {
        loop.schedule(delayMs, () -> {
            if (!stopped()) {
                task.run();
            }
        });
    }

    /** Runs the task now, and then each period. */
    public void repeat(long periodMs, Runnable task) {
        after(periodMs, () -> repeat(periodMs, task));
        task.run();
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
