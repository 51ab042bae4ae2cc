package dev.tarn.protocol.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PoolTest {
    private final Set<AtomicBoolean> alive = ConcurrentHashMap.newKeySet();
    private final Pool<AtomicBoolean> pool = new Pool<>(
            3,
            () -> {
                AtomicBoolean isLent = new AtomicBoolean();
                alive.add(isLent);
                return isLent;
            },
            thing -> assertThat(alive.remove(thing)).isTrue());

    @Test
    void threadsThatComeOneAfterAnotherShareOneThing() throws InterruptedException {
        for (int i = 0; i < 20; i++) {
            Thread thread = new Thread(() -> pool.lend(AtomicBoolean::get));
            thread.start();
            thread.join();
        }
        assertThat(alive).hasSize(1);
    }

    @Test
    void whatDoesNotFitIsFreed() {
        assertThat(aliveWhileLending(10)).isEqualTo(10);
        assertThat(alive).hasSize(3);
    }

    private int aliveWhileLending(int count) {
        return count == 0 ? alive.size() : pool.lend(thing -> aliveWhileLending(count - 1));
    }

    @Test
    void aThingWhoseActionFailedIsFreed() {
        assertThatThrownBy(() -> pool.lend(thing -> {
                    throw new IllegalStateException("failed");
                }))
                .hasMessage("failed");
        assertThat(alive).isEmpty();
    }

    @Test
    void nothingIsLentTwiceAtOnceOrAfterItWasFreed() {
        assertThat(IntStream.range(0, 200_000)
                        .parallel()
                        .allMatch(i -> pool.lend(isLent -> isLent.compareAndSet(false, true)
                                && alive.contains(isLent)
                                && isLent.getAndSet(false))))
                .isTrue();
        assertThat(alive).hasSizeLessThanOrEqualTo(3);
    }
}
