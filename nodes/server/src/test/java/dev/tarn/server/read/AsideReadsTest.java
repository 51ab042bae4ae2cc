package dev.tarn.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class AsideReadsTest {
    private final Queue<Runnable> threads = new ArrayDeque<>();
    private final AsideReads reads = new AsideReads(threads::add, 8L << 30);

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
    void largeReadsOfAllDatasetsTakeTurnsOnASmallHeap() {
        AsideReads few = new AsideReads(threads::add, 1L << 30);
        List<Integer> order = new ArrayList<>();
        for (int dataset : List.of(1, 1, 1, 2, 3)) {
            few.run(dataset, ReadTier.LARGE, done -> {
                order.add(dataset);
                done.run();
            });
        }
        while (!threads.isEmpty()) {
            assertThat(threads).as("large reads at once").hasSize(1);
            threads.remove().run();
        }
        assertThat(order).containsExactly(1, 1, 2, 3, 1);
    }

    @Test
    void aBacklogOfLargeReadsDelaysAnotherDatasetByTwoOfThem() {
        List<Integer> order = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            reads.run(1, ReadTier.LARGE, done -> {
                order.add(1);
                done.run();
            });
        }
        reads.run(2, ReadTier.LARGE, done -> {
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
