package dev.tarn.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.server.work.FairExecutor;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class FairExecutorTest {
    @Test
    void aPoolThatGivesWayRestsForSeveralTimesWhatItsJobWaited() {
        AtomicLong idleNanos = new AtomicLong();
        FairExecutor pool = new FairExecutor(Runnable::run, idleNanos::get);
        FairExecutor.giveWay(pool, true);
        long startNanos = System.nanoTime();

        pool.execute(() -> idleNanos.addAndGet(30_000_000));

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(150));
    }
}
