package dev.tarn.store.stream;

import static dev.tarn.store.Fixtures.applyPut;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.runtime.LiveSteps;
import dev.tarn.protocol.runtime.ThreadRank;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A spare thread may get no core for seconds. */
class CompactionRankTest {
    private final List<Thread> threads = new CopyOnWriteArrayList<>();

    @ParameterizedTest
    @CsvSource({"2, false", "20, true"})
    @Timeout(60)
    void aLiveThreadTakesTheWritersLockAndAllOfAnOverdueStep(int rounds, boolean overdue, @TempDir Path dir)
            throws Exception {
        LiveSteps.start(this::thread);
        try (StreamStore store = StreamStore.open(dir, 8192)) {
            IntStream.range(0, 50 * rounds + 20).forEach(i -> applyPut(store, i % 50, "x".repeat(1000)));
            FutureTask<Boolean> step = new FutureTask<>(store::compact);
            Thread spare = thread(ThreadRank.SPARE.runs(step));
            synchronized (store.table()) {
                spare.start();
                while (waitingForTheLock().findAny().isEmpty()) {
                    Thread.sleep(1);
                }
                Thread waiting = waitingForTheLock().findAny().orElseThrow();
                assertThat(waiting).isNotSameAs(spare);
                assertThat(Stream.of(waiting.getStackTrace())
                                .anyMatch(frame -> frame.getMethodName().equals("compactOnce")))
                        .isEqualTo(overdue);
            }
            assertThat(step.get()).isTrue();
        }
    }

    private Stream<Thread> waitingForTheLock() {
        return threads.stream()
                .filter(thread -> thread.getState() == Thread.State.BLOCKED
                        && thread.getStackTrace()[0].getClassName().startsWith("dev.tarn.store.stream.Stream"));
    }

    private Thread thread(Runnable task) {
        Thread thread = Thread.ofPlatform().daemon().unstarted(task);
        threads.add(thread);
        return thread;
    }
}
