package dev.tarn.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tarn.server.work.FairExecutor;
import dev.tarn.server.work.HungJobs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HungJobsTest {
    private final FairExecutor pool =
            new FairExecutor(job -> Thread.ofPlatform().daemon().start(job), 1, null);

    private boolean hangsWithin(int looks) {
        return IntStream.range(0, looks).anyMatch(_ -> FairExecutor.hangs(pool));
    }

    @Test
    void aJobHangsOnceItHasStayedInTheKernelAndUntilItReturns() throws IOException {
        Pipe pipe = Pipe.open();
        try (Pipe.SourceChannel source = pipe.source();
                Pipe.SinkChannel sink = pipe.sink()) {
            pool.execute(() -> {
                try {
                    source.read(ByteBuffer.allocate(1));
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
            assertThat(hangsWithin(HungJobs.LOOKS)).isFalse();
            await().atMost(Duration.ofMinutes(1)).until(() -> hangsWithin(HungJobs.LOOKS));

            sink.write(ByteBuffer.allocate(1));
            await().atMost(Duration.ofMinutes(1)).until(() -> !FairExecutor.hangs(pool));
        }
    }

    @Test
    void aJobThatWaitsForItsTurnDoesNot() {
        CompletableFuture<Boolean> turn = new CompletableFuture<>();
        CompletableFuture<Thread> worker = new CompletableFuture<>();
        pool.execute(() -> {
            worker.complete(Thread.currentThread());
            turn.join();
        });
        await().atMost(Duration.ofMinutes(1)).until(() -> worker.join().getState() == Thread.State.WAITING);
        assertThat(hangsWithin(2 * HungJobs.LOOKS)).isFalse();
        turn.complete(true);
    }
}
