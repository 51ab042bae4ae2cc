package dev.tarn.broker.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.server.purgatory.DelayedOperation;
import org.apache.kafka.server.purgatory.TopicPartitionOperationKey;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class WaitingFetchesTest {
    private static final List<TopicPartitionOperationKey> PARTITIONS = IntStream.range(0, 2_000)
            .mapToObj(i -> new TopicPartitionOperationKey("topic", i))
            .toList();
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    private final WaitingFetches waiting = new WaitingFetches(1);
    private final AtomicInteger moved = new AtomicInteger();
    private final AtomicInteger looks = new AtomicInteger();
    private final CompletableFuture<Boolean> answered = new CompletableFuture<>();

    @AfterEach
    void stop() throws Exception {
        waiting.shutdown();
    }

    @Test
    void aFewLooksCoverManyMovesAndTheLastIsNotMissed() {
        fetchUntilAllHaveMoved(600_000);
        for (TopicPartitionOperationKey partition : PARTITIONS) {
            moved.incrementAndGet();
            waiting.checkAndComplete(partition);
        }
        assertThat(answered).succeedsWithin(PATIENCE);
        assertThat(looks).hasValueLessThan(PARTITIONS.size() / 10);
    }

    @Test
    void aFetchIsAnsweredWhenItsTimeIsUp() {
        fetchUntilAllHaveMoved(50);
        assertThat(answered).succeedsWithin(PATIENCE);
    }

    private void fetchUntilAllHaveMoved(long waitMs) {
        waiting.tryCompleteElseWatch(
                new DelayedOperation(waitMs) {
                    @Override
                    public boolean tryComplete() {
                        looks.incrementAndGet();
                        return moved.get() == PARTITIONS.size() && forceComplete();
                    }

                    @Override
                    public void onComplete() {
                        answered.complete(true);
                    }

                    @Override
                    public void onExpiration() {}
                },
                PARTITIONS);
    }
}
