package dev.tarn.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.get.Priority;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;

class AsideReadsTest {
    private long nowNanos;
    private final Queue<Runnable> threads = new ArrayDeque<>();
    private final AsideReads reads = new AsideReads(threads::add, 8L << 30, () -> nowNanos);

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
        AsideReads few = new AsideReads(threads::add, 1L << 30, () -> 0);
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

    /** The disk takes 10,000 reads a second, and gets 30,000 from clients that keep nothing back. */
    @Test
    void anOverloadedDiskStaysBusyWithAShortQueueAndSaysSo() {
        Random random = new Random(1);
        Queue<Runnable> atDisk = new ArrayDeque<>();
        List<Long> waits = new ArrayList<>();
        List<Integer> cutoffs = new ArrayList<>();
        for (int arrived = 0; arrived < 120_000; arrived++) {
            nowNanos = arrived * 100_000L / 3;
            boolean counts = arrived >= 60_000;
            reads.runAtDisk(1, new AsideReads.DiskRead(1, Priority.draw(random.nextInt()), 100, Runnable::run) {
                @Override
                void start(long waitedNanos, int cutoff, Runnable done) {
                    atDisk.add(done);
                    if (counts) {
                        waits.add(waitedNanos);
                        cutoffs.add(cutoff);
                    }
                }

                @Override
                void refuse(int cutoff) {
                    assertThat(cutoff).isPositive();
                }
            });
            if (arrived % 3 == 0 && !atDisk.isEmpty()) {
                atDisk.remove().run();
            }
        }
        assertThat(waits.size()).isGreaterThan(19_000);
        assertThat(Collections.max(waits)).isLessThan(30_000_000);
        assertThat(cutoffs.getLast()).isBetween(Priority.HALVING, 2 * Priority.HALVING);
    }
}
