package dev.tarn.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacerTest {
    private static final int BLOCK_BYTES = 512 << 10;
    private static final double SECONDS = 120;

    private record Sent(Pacer by, double at, double savedAt) {}

    @Test
    void aLogThatHasBecomeSlowerStillGetsWholeBatches() {
        Pacer pacer = new Pacer(Pacer.BACKLOG, 1);
        pacer.sent(BLOCK_BYTES);
        pacer.saved(BLOCK_BYTES, 50_000_000);
        int blocks = 0;
        for (int round = 0; round < 60; round++) {
            for (blocks = 0; pacer.hasRoom() && blocks < 1000; blocks++) {
                pacer.sent(BLOCK_BYTES);
            }
            for (int block = 0; block < blocks; block++) {
                pacer.saved(BLOCK_BYTES, 1_000_000_000);
            }
        }
        assertThat(blocks).as("blocks in flight").isGreaterThanOrEqualTo(8);
    }

    private record Run(double bytesPerSecond, double longestQueue, double smallestShare) {}

    @ParameterizedTest
    @CsvSource({"1, 10e6, 0.07", "1, 1e9, 0.07", "1, 200e6, 0.001", "4, 100e6, 0.07"})
    void fillsALinkAndKeepsItsQueueShort(int pushers, double bytesPerSecond, double roundTrip) {
        Run run = push(Duration.ofMillis(550), pushers, bytesPerSecond, now -> roundTrip);
        assertThat(run.bytesPerSecond).isGreaterThan(0.95 * bytesPerSecond);
        assertThat(run.longestQueue).isLessThan(0.8);
    }

    @ParameterizedTest
    @CsvSource({"1, 0.4, 0", "1, 1.2, 0", "4, 1.2, 0", "1, 0, 2"})
    void fillsALinkWhoseDelayHasRisenForAnotherReason(int pushers, double added, double noise) {
        Random random = new Random(1);
        Run run = push(Pacer.BACKLOG, pushers, 100e6, now -> now < 5 ? 0.01 : added + noise * random.nextDouble());
        assertThat(run.bytesPerSecond).isGreaterThan(95e6);
    }

    @ParameterizedTest
    @CsvSource({"1", "4", "32"})
    void pushersShareANarrowLinkEvenlyAndLeaveFollowersInSync(int pushers) {
        Run run = push(Pacer.BACKLOG, pushers, 60e6, now -> 0.08);
        assertThat(run.longestQueue).isLessThan(5);
        assertThat(run.smallestShare).isGreaterThan(0.8 / pushers);
    }

    /** Pushers that never run out of blocks share one link, which sends in the order of arrival. */
    private static Run push(Duration backlog, int pushers, double bytesPerSecond, DoubleUnaryOperator roundTripAt) {
        List<Pacer> pacers =
                Stream.generate(() -> new Pacer(backlog, 1)).limit(pushers).toList();
        Queue<Sent> inFlight = new PriorityQueue<>(Comparator.comparingDouble(Sent::savedAt));
        double linkFreeAt = 0;
        double longestQueue = 0;
        Multiset<Pacer> saved = HashMultiset.create();
        for (double now = 0; now < SECONDS; ) {
            while (pacers.stream().anyMatch(Pacer::hasRoom)) {
                for (Pacer pacer : pacers.stream().filter(Pacer::hasRoom).toList()) {
                    pacer.sent(BLOCK_BYTES);
                    linkFreeAt = Math.max(linkFreeAt, now) + BLOCK_BYTES / bytesPerSecond;
                    inFlight.add(new Sent(pacer, now, linkFreeAt + roundTripAt.applyAsDouble(now)));
                }
            }
            longestQueue = now < 10 ? 0 : Math.max(longestQueue, linkFreeAt - now);
            Sent first = inFlight.remove();
            now = first.savedAt;
            first.by.saved(BLOCK_BYTES, (long) ((now - first.at) * 1e9));
            saved.add(first.by);
        }
        int fewest = pacers.stream().mapToInt(saved::count).min().orElseThrow();
        return new Run(saved.size() / SECONDS * BLOCK_BYTES, longestQueue, (double) fewest / saved.size());
    }
}
