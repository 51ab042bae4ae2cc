package dev.tarn.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.get.Priority;
import dev.tarn.server.read.AsideReads.Claim;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
            few.run(new Claim(dataset, 0), ReadTier.LARGE, done -> {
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
            reads.run(new Claim(1, 0), ReadTier.LARGE, done -> {
                order.add(1);
                done.run();
            });
        }
        reads.run(new Claim(2, 0), ReadTier.LARGE, done -> {
            order.add(2);
            done.run();
        });
        assertThat(threads).hasSize(3);
        while (!threads.isEmpty()) {
            threads.remove().run();
        }
        assertThat(order).hasSize(101).startsWith(1, 1, 2);
    }

    @Test
    void wideReadsWaitForRoomAndLeaveSomeToOtherDatasets() {
        AsideReads small = new AsideReads(Runnable::run, 256 << 20, () -> 0);
        Queue<Runnable> running = new ArrayDeque<>();
        for (int i = 0; i < 100; i++) {
            small.runAtDisk(heldIn(running, new Claim(1, 8 << 20)));
            small.run(new Claim(1, 8 << 20), ReadTier.WAITING, running::add);
        }
        assertThat(running).hasSize(4);
        small.runAtDisk(heldIn(running, new Claim(2, 8 << 20)));
        assertThat(running).hasSize(5);

        for (int dataset = 3; dataset < 100; dataset++) {
            small.runAtDisk(heldIn(running, new Claim(dataset, 8 << 20)));
        }
        int ended = 0;
        for (; !running.isEmpty(); ended++) {
            assertThat(running).hasSizeLessThanOrEqualTo(8);
            running.remove().run();
        }
        assertThat(ended).isEqualTo(200 + 98);
    }

    @Test
    void aReadThatNeedsMoreThanItClaimedGetsThatOnlyIfThereIsRoom() {
        AsideReads small = new AsideReads(Runnable::run, 256 << 20, () -> 0);
        Queue<Runnable> running = new ArrayDeque<>();
        Claim first = new Claim(1, 1 << 20);
        Claim second = new Claim(1, 1 << 20);
        small.runAtDisk(heldIn(running, second));
        small.runAtDisk(heldIn(running, first));
        assertThat(small.raise(first, 40 << 20)).isTrue();
        assertThat(small.raise(second, 40 << 20)).isFalse();

        running.remove().run();
        small.runAtDisk(heldIn(running, second));
        assertThat(running).hasSize(1);
        running.remove().run();
        assertThat(running).hasSize(1);
        assertThat(small.raise(second, 40 << 20)).isTrue();
    }

    private static AsideReads.DiskRead heldIn(Queue<Runnable> running, Claim claim) {
        return new AsideReads.DiskRead(claim, 1, Priority.NONE, 1000, Runnable::run) {
            @Override
            void start(long waitedNanos, int cutoff, Runnable done) {
                running.add(done);
            }

            @Override
            void refuse(int cutoff) {
                throw new AssertionError("The read was refused");
            }
        };
    }

    /** A read from the cache takes 50 µs. One of the disk takes 200 µs, but that stalls for 90 ms in every 150. */
    @ParameterizedTest
    @CsvSource({"3000, 0", "3000, 75", "4000, 80", "6000, 85", "6000, 90"})
    void aDiskThatStuttersButKeepsUpRefusesNothing(int readsPerSecond, int cachedPercent) {
        record Ending(long atNanos, Runnable done) {}
        Random random = new Random(1);
        Queue<Ending> atDisk = new ArrayDeque<>();
        Queue<Runnable> cached = new ArrayDeque<>();
        List<Integer> cutoffs = new ArrayList<>();
        for (nowNanos = 0; nowNanos < 12_000_000_000L; nowNanos += 50_000) {
            if (random.nextInt(20_000) < readsPerSecond) {
                int priority = Priority.draw(random.nextInt());
                reads.runAtDisk(new AsideReads.DiskRead(new Claim(1, 64 << 10), 1, priority, 200, Runnable::run) {
                    @Override
                    void start(long waitedNanos, int cutoff, Runnable done) {
                        if (random.nextInt(100) < cachedPercent) {
                            cached.add(done);
                        } else {
                            atDisk.add(new Ending(nowNanos + 200_000, done));
                        }
                        cutoffs.add(cutoff);
                    }

                    @Override
                    void refuse(int cutoff) {
                        throw new AssertionError("A read was refused");
                    }
                });
            }
            boolean stalled = nowNanos > 4_000_000_000L && nowNanos % 150_000_000 < 90_000_000;
            if (!cached.isEmpty()) {
                cached.remove().run();
            } else if (!stalled && !atDisk.isEmpty() && atDisk.element().atNanos <= nowNanos) {
                atDisk.remove().done.run();
            }
        }
        assertThat(cutoffs).hasSizeGreaterThan(11 * readsPerSecond);
        assertThat(Collections.max(cutoffs)).isZero();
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
            reads.runAtDisk(
                    new AsideReads.DiskRead(
                            new Claim(1, 64 << 10), 1, Priority.draw(random.nextInt()), 100, Runnable::run) {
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
