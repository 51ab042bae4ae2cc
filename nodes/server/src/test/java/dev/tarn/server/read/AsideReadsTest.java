package dev.tarn.server.read;

import static dev.tarn.protocol.get.GetQueue.NO_PREFIX;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tarn.protocol.get.Priority;
import dev.tarn.server.read.AsideReads.Claim;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.function.Consumer;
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
            few.run(ReadTier.LARGE, read(new Claim(dataset, 0), done -> {
                order.add(dataset);
                done.run();
            }));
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
            reads.run(ReadTier.LARGE, read(new Claim(1, 0), done -> {
                order.add(1);
                done.run();
            }));
        }
        reads.run(ReadTier.LARGE, read(new Claim(2, 0), done -> {
            order.add(2);
            done.run();
        }));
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
            small.run(ReadTier.DISK, heldIn(running, new Claim(1, 8 << 20)));
            small.run(ReadTier.WAITING, heldIn(running, new Claim(1, 8 << 20)));
        }
        assertThat(running).hasSize(4);
        small.run(ReadTier.DISK, heldIn(running, new Claim(2, 8 << 20)));
        assertThat(running).hasSize(5);

        for (int dataset = 3; dataset < 100; dataset++) {
            small.run(ReadTier.DISK, heldIn(running, new Claim(dataset, 8 << 20)));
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
        small.run(ReadTier.DISK, heldIn(running, second));
        small.run(ReadTier.DISK, heldIn(running, first));
        assertThat(small.raise(first, 40 << 20)).isTrue();
        assertThat(small.raise(second, 40 << 20)).isFalse();

        running.remove().run();
        small.run(ReadTier.DISK, heldIn(running, second));
        assertThat(running).hasSize(1);
        running.remove().run();
        assertThat(running).hasSize(1);
        assertThat(small.raise(second, 40 << 20)).isTrue();
    }

    private static AsideReads.Read heldIn(Queue<Runnable> running, Claim claim) {
        return read(claim, running::add);
    }

    private static AsideReads.Read read(Claim claim, Consumer<Runnable> job) {
        return new AsideReads.Read(claim, NO_PREFIX, 1, Priority.NONE, 1000, Runnable::run) {
            @Override
            void start(long waitedNanos, int cutoff, boolean ofPrefix, Runnable done) {
                job.accept(done);
            }

            @Override
            void refuse(int cutoff, boolean ofPrefix) {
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
                reads.run(
                        ReadTier.DISK,
                        new AsideReads.Read(new Claim(1, 64 << 10), NO_PREFIX, 1, priority, 200, Runnable::run) {
                            @Override
                            void start(long waitedNanos, int cutoff, boolean ofPrefix, Runnable done) {
                                if (random.nextInt(100) < cachedPercent) {
                                    cached.add(done);
                                } else {
                                    atDisk.add(new Ending(nowNanos + 200_000, done));
                                }
                                cutoffs.add(cutoff);
                            }

                            @Override
                            void refuse(int cutoff, boolean ofPrefix) {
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

    /**
     * The reads that are under way share two cores. Clients keep back what is below the latest cutoff. A quiet dataset and a quiet
     * prefix each ask for a fiftieth of the peak.
     */
    @ParameterizedTest
    @CsvSource({
        "RANKING, 5, 200, 2", "RANKING, 5, 1000, 10", "RANKING, 40, 1000, 2", "WAITING, 1, 100, 2",
                "WAITING, 5, 200, 3",
        "WAITING, 40, 1000, 10", "LARGE, 20, 200, 2", "LARGE, 300, 2000, 2", "LARGE, 100, 10000, 10", "DISK, 1, 200, 3"
    })
    void anOverloadOfAnyTierIsAnsweredAtNearlyThePeakAndSparesTheQuiet(
            ReadTier tier, int costMs, int timeoutMs, int times) {
        long loudPrefix = 7;
        class Running {
            double leftMs = costMs;
            Runnable end = () -> {};
        }
        AsideReads lanes = new AsideReads(Runnable::run, 8L << 30, () -> nowNanos);
        Random random = new Random(1);
        List<Running> running = new ArrayList<>();
        Multiset<String> asked = HashMultiset.create();
        Multiset<String> answered = HashMultiset.create();
        int cores = Math.min(2, tier.readsPerDataset);
        int[] told = {0};
        double stepMs = costMs / 50.0;
        int steps = 100_000;
        for (int step = 0; step < steps || !running.isEmpty(); step++) {
            nowNanos = (long) (step * stepMs * 1e6);
            double chance = random.nextDouble() * 50 / cores;
            String who = chance < 0.02 ? "dataset" : chance < 0.04 ? "prefix" : "loud";
            int priority = Priority.draw(random.nextInt());
            told[0] = running.isEmpty() ? 0 : told[0];
            if (step < steps && chance < times && (!who.equals("loud") || priority >= told[0])) {
                asked.add(who);
                long deadlineNanos = nowNanos + timeoutMs * 1_000_000L;
                Claim claim = new Claim(who.equals("dataset") ? 2 : 1, 1 << 10);
                long prefix = who.equals("loud") ? loudPrefix : 8;
                lanes.run(tier, new AsideReads.Read(claim, prefix, 0, priority, timeoutMs, Runnable::run) {
                    @Override
                    void start(long waitedNanos, int cutoff, boolean ofPrefix, Runnable done) {
                        Running read = new Running();
                        read.end = () -> {
                            refuse(cutoff, ofPrefix);
                            answered.add(who, nowNanos <= deadlineNanos ? 1 : 0);
                            done.run();
                        };
                        running.add(read);
                    }

                    @Override
                    void refuse(int cutoff, boolean ofPrefix) {
                        told[0] = who.equals("loud") ? cutoff : told[0];
                    }
                });
            }
            double shareMs = stepMs * Math.min(1, (double) cores / running.size());
            for (Running read : List.copyOf(running)) {
                read.leftMs -= shareMs;
                if (read.leftMs < stepMs / 100) {
                    running.remove(read);
                    read.end.run();
                }
            }
        }
        assertThat(answered.size()).isGreaterThan(steps / 50 * cores * 85 / 100);
        assertThat(answered.count("dataset")).isEqualTo(asked.count("dataset"));
        assertThat(answered.count("prefix")).isEqualTo(asked.count("prefix"));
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
            reads.run(
                    ReadTier.DISK,
                    new AsideReads.Read(
                            new Claim(1, 64 << 10), NO_PREFIX, 1, Priority.draw(random.nextInt()), 100, Runnable::run) {
                        @Override
                        void start(long waitedNanos, int cutoff, boolean ofPrefix, Runnable done) {
                            atDisk.add(done);
                            if (counts) {
                                waits.add(waitedNanos);
                                cutoffs.add(cutoff);
                            }
                        }

                        @Override
                        void refuse(int cutoff, boolean ofPrefix) {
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
