package dev.tarn.client.changes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PageRoomTest {
    private static final long LOUD = 1;
    private static final long QUIET = 2;

    private final PageRoom room = new PageRoom(100);

    @Test
    void oneDatasetLeavesRoomForAnother() {
        PageRoom.Share loud = room.open(LOUD);
        assertThat(loud.tryTake(10) && loud.tryTake(40)).isTrue();
        assertThat(room.open(LOUD).tryTake(1)).isFalse();

        PageRoom.Share quiet = room.open(QUIET);
        assertThat(quiet.tryTake(10) && quiet.tryTake(15)).isTrue();
        assertThat(quiet.tryTake(1)).isFalse();
    }

    @Test
    void aPageOverTheLimitGetsItsTurnAndOnlyOneDoesAtATime() {
        PageRoom.Share small = room.open(LOUD);
        PageRoom.Share large = room.open(LOUD);
        assertThat(small.tryTake(10)).isTrue();
        CompletableFuture<Void> granted = large.await(500);
        assertThat(room.open(LOUD).tryTake(1)).as("past a waiter").isFalse();

        small.settle(10, 0);

        assertThat(granted).isCompleted();
        PageRoom.Share other = room.open(QUIET);
        assertThat(other.tryTake(500)).isFalse();
        CompletableFuture<Void> next = other.await(500);
        large.release();
        assertThat(next).isCompleted();
    }

    @Test
    void aWaiterThatLeavesHoldsUpNobody() {
        assertThat(room.open(LOUD).tryTake(30)).isTrue();
        PageRoom.Share leaving = room.open(LOUD);
        CompletableFuture<Void> first = leaving.await(30);
        CompletableFuture<Void> second = room.open(LOUD).await(10);

        leaving.release();

        assertThat(first).isNotDone();
        assertThat(second).isCompleted();
    }
}
