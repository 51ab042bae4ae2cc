package dev.tarn.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.server.work.FairExecutor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class FairExecutorTest {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Executor NEW_THREAD =
            job -> Thread.ofPlatform().daemon().start(job);

    @Test
    void aStandInRunsTheJobsOfThreadsThatNeverGetACore() {
        FairExecutor pool = new FairExecutor(_ -> {}, 2, NEW_THREAD, System::nanoTime);
        CompletableFuture<String> job = CompletableFuture.supplyAsync(() -> "done", pool);

        for (int look = 0; look < 3; look++) {
            assertThat(job).isNotDone();
            FairExecutor.keepShare(pool, false);
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
        }

        assertThat(job).succeedsWithin(PATIENCE);
    }

    @Test
    void aPoolThatHasOnlyItsShareRestsForSeveralTimesWhatItsJobTook() {
        FairExecutor pool = new FairExecutor(NEW_THREAD, 2, NEW_THREAD, System::nanoTime);
        FairExecutor.keepShare(pool, true);

        CompletableFuture<Long> ended = CompletableFuture.supplyAsync(
                () -> {
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
                    return System.nanoTime();
                },
                pool);
        CompletableFuture<Long> next = ended.thenApplyAsync(nanos -> System.nanoTime() - nanos, pool);

        assertThat(next).succeedsWithin(PATIENCE);
        assertThat(Duration.ofNanos(next.join())).isGreaterThan(Duration.ofMillis(150));
    }

    @Test
    void itsOwnThreadsTakeTheWaitingJobsOnceTheyMay() {
        List<Integer> ran = new ArrayList<>();
        FairExecutor pool = new FairExecutor(Runnable::run, 2, _ -> {}, System::nanoTime);
        FairExecutor.keepShare(pool, true);
        pool.execute(() -> ran.add(1));
        pool.execute(() -> ran.add(2));
        assertThat(ran).isEmpty();

        FairExecutor.keepShare(pool, false);

        assertThat(ran).containsExactly(1, 2);
    }
}
