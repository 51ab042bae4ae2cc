package dev.tarn.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.log.memory.VirtualLoop;
import dev.tarn.net.ThreadLoop;
import dev.tarn.server.work.JobBatches;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class JobBatchesTest {
    @Test
    void theJobsOfOneTurnShareOneHandOverAndFailAlone() {
        VirtualLoop loop = new VirtualLoop();
        AtomicInteger handOvers = new AtomicInteger();
        JobBatches batches = new JobBatches(loop, job -> {
            handOvers.incrementAndGet();
            loop.schedule(1, job);
        });

        CompletableFuture<Integer> failing = batches.submit(1, 0, () -> Integer.parseInt("x"));
        CompletableFuture<Integer> sound = batches.submit(2, 0, () -> 2);
        loop.runFor(100);

        assertThat(failing.exceptionNow()).isInstanceOf(NumberFormatException.class);
        assertThat(sound).isCompletedWithValue(2);
        assertThat(handOvers).hasValue(1);
    }

    @Test
    void aJobThatIsStuckHoldsUpNeitherThoseBeforeItNorThoseAfter() throws Exception {
        CompletableFuture<Integer> disk = new CompletableFuture<>();
        try (ThreadLoop loop = new ThreadLoop("loop");
                ExecutorService pool = Executors.newFixedThreadPool(2)) {
            JobBatches batches = new JobBatches(loop, pool);
            List<CompletableFuture<Integer>> results = CompletableFuture.supplyAsync(
                            () -> List.of(
                                    batches.submit(1, 0, () -> 1),
                                    batches.submit(2, 0, disk::join),
                                    batches.submit(3, 0, () -> 3)),
                            loop)
                    .get();
            try {
                assertThat(results.get(0).get(1, TimeUnit.MINUTES)).isEqualTo(1);
                assertThat(results.get(2).get(1, TimeUnit.MINUTES)).isEqualTo(3);
            } finally {
                disk.complete(2);
            }
            assertThat(results.get(1).get(1, TimeUnit.MINUTES)).isEqualTo(2);
        }
    }
}
