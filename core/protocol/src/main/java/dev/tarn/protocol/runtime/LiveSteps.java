package dev.tarn.protocol.runtime;

import com.google.common.base.Throwables;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes the steps of {@linkplain ThreadRank#SPARE spare} threads that must not wait for an idle core, such as those under
 * a lock that the stream needs. Linux lets no thread raise its own rank, so a live one stands in.
 */
public final class LiveSteps {
    /** One may be compacting for a while. */
    private static final int THREADS = 2;

    private static volatile @Nullable Executor standIns;

    private LiveSteps() {}

    /** Until then, each thread takes its own steps. */
    public static void start(ThreadFactory threads) {
        standIns = ThreadRank.LIVE.pool(THREADS, threads);
    }

    /** Waits for the step, and throws what that does. The caller must hold no lock that the step takes. */
    public static <T> T call(Supplier<T> step) {
        Executor pool = standIns;
        if (pool == null || ThreadRank.ofThisThread() != ThreadRank.SPARE) {
            return step.get();
        }
        try {
            return CompletableFuture.supplyAsync(step, pool).join();
        } catch (CompletionException e) {
            Throwables.throwIfUnchecked(e.getCause() == null ? e : e.getCause());
            throw e;
        }
    }

    public static void run(Runnable step) {
        call(() -> {
            step.run();
            return true;
        });
    }
}
