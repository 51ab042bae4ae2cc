package dev.tarn.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class AsideReadsTest {
    private final Queue<Runnable> threads = new ArrayDeque<>();
    private final AsideReads reads = new AsideReads(threads::add);

    @Test
    void aDatasetThatTakesAllThatItCanLeavesRoomForAnother() {
        int taken = 0;
        while (reads.reserve(1, 1 << 20)) {
            taken++;
        }
        assertThat(taken).isEqualTo(8);
        assertThat(reads.reserve(2, 1 << 20)).isTrue();
        reads.release(2, 1 << 20);
        reads.release(1, 1 << 20);
        assertThat(reads.reserve(1, 1 << 20)).isTrue();
    }

    @Test
    void aBacklogOfLargeReadsDelaysAnotherDatasetByTwoOfThem() {
        List<Integer> order = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            reads.run(1, Lane.LARGE, done -> {
                order.add(1);
                done.run();
            });
        }
        reads.run(2, Lane.LARGE, done -> {
            order.add(2);
            done.run();
        });
        assertThat(threads).hasSize(3);
        while (!threads.isEmpty()) {
            threads.remove().run();
        }
        assertThat(order).hasSize(101).startsWith(1, 1, 2);
    }
}
