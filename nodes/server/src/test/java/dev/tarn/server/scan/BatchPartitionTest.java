package dev.tarn.server.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.log.Log;
import dev.tarn.log.Topic;
import dev.tarn.log.memory.VirtualLoop;
import dev.tarn.server.work.Activity;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BatchPartitionTest implements Log {
    private final List<CompletableFuture<Long>> unanswered = new ArrayList<>();

    @Test
    void appendsEndWithTheBaseOfTheirPush() {
        Activity base = new Activity(new VirtualLoop());
        BatchPartition partition = new BatchPartition(this, Topic.batch(1, 2), 0, base);
        CompletableFuture<Long> before = partition.append(new byte[1]);
        assertThat(before).isNotDone();

        base.stop();

        for (CompletableFuture<Long> append : List.of(before, partition.append(new byte[1]))) {
            assertThatThrownBy(() -> append.getNow(0L)).hasMessageContaining("closed its copy");
        }
        assertThat(unanswered).hasSize(2).allMatch(CompletableFuture::isCancelled);
    }

    @Override
    public CompletableFuture<Long> append(Topic topic, int partition, byte[] value) {
        unanswered.add(new CompletableFuture<>());
        return unanswered.getLast();
    }

    @Override
    public Cursor open(Topic topic, int partition, long from, int lastEpoch) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
}
