package dev.tarn.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.server.work.FairExecutor;
import dev.tarn.server.work.Starvation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class FairExecutorTest {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Executor NEW_THREAD =
            job -> Thread.ofPlatform().daemon().start(job);

    private final List<Runnable> probes = new ArrayList<>();
    private final List<Runnable> ownThreads = new ArrayList<>();
    private final List<Runnable> standIn = new ArrayList<>();
    private long nowNanos;

    private final FairExecutor watched = new FairExecutor(
            ownThreads::add,
            2,
            new FairExecutor.Share(standIn::add, new Starvation(probes::add, () -> nowNanos), () -> nowNanos));

    private static FairExecutor unranked(Executor threads, Executor standIn) {
        return new FairExecutor(
                threads, 2, new FairExecutor.Share(standIn, new Starvation(null, System::nanoTime), System::nanoTime));
    }

    private void look(int times, boolean probesGetACore) {
        for (int look = 0; look < times; look++) {
            nowNanos += 500_000_000;
            FairExecutor.keepShare(watched, false);
            while (probesGetACore && !probes.isEmpty()) {
                probes.removeFirst().run();
            }
        }
    }

    @Test
    void aStandInRunsTheJobsOfThreadsThatGetNoCoreUntilTheyDo() {
        CompletableFuture<String> job = CompletableFuture.supplyAsync(() -> "done", watched);

        look(2, false);
        ownThreads.removeFirst().run();
        assertThat(job).as("a job that would crawl on a starved thread").isNotDone();
        standIn.removeFirst().run();
        assertThat(job).isCompleted();

        look(3, true);
        watched.execute(() -> {});
        assertThat(standIn).isEmpty();
        assertThat(ownThreads).hasSize(1);
    }

    @Test
    void threadsThatWaitForTheDiskGetNoStandIn() {
        watched.execute(() -> {});

        look(5, true);

        assertThat(standIn).isEmpty();
    }

    @Test
    void anIdlePoolIsNotProbed() {
        look(5, false);

        assertThat(probes).isEmpty();
    }

    @Test
    void aPoolThatHasOnlyItsShareRestsForSeveralTimesWhatItsJobTook() {
        ExecutorService oneThread = Executors.newSingleThreadExecutor();
        FairExecutor pool = unranked(NEW_THREAD, oneThread);
        FairExecutor.keepShare(pool, true);

        CompletableFuture<Long> ended = CompletableFuture.supplyAsync(
                () -> {
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
                    return System.nanoTime();
                },
                pool);
        CompletableFuture<Long> next = ended.thenApplyAsync(nanos -> System.nanoTime() - nanos, pool);

        assertThat(next).succeedsWithin(PATIENCE);
        oneThread.shutdown();
        assertThat(Duration.ofNanos(next.join())).isGreaterThan(Duration.ofMillis(150));
    }

    @Test
    void itsOwnThreadsTakeTheWaitingJobsOnceTheyMay() {
        List<Integer> ran = new ArrayList<>();
        FairExecutor pool = unranked(Runnable::run, _ -> {});
        FairExecutor.keepShare(pool, true);
        pool.execute(() -> ran.add(1));
        pool.execute(() -> ran.add(2));
        assertThat(ran).isEmpty();

        FairExecutor.keepShare(pool, false);

        assertThat(ran).containsExactly(1, 2);
    }
}
