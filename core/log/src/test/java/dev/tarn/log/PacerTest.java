package dev.tarn.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.known.KnownBug;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacerTest {
    private static final int BLOCK_BYTES = 512 << 10;
    private static final double SECONDS = 120;

    private record Sent(Pacer by, double at, double savedAt) {}

    @Test
    @KnownBug(value = "H240", failsWith = "blocks in flight")
    void aLogThatHasBecomeSlowerStillGetsWholeBatches() {
        Pacer pacer = new Pacer();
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

    /** Pushers that never run out of blocks share one link, which sends in the order of arrival. */
    @ParameterizedTest
    @CsvSource({"1, 10e6, 0.07", "1, 1e9, 0.07", "1, 200e6, 0.001", "4, 100e6, 0.07"})
    void fillsALinkAndKeepsItsQueueShort(int pushers, double bytesPerSecond, double roundTrip) {
        List<Pacer> pacers = Stream.generate(Pacer::new).limit(pushers).toList();
        Queue<Sent> inFlight = new PriorityQueue<>(Comparator.comparingDouble(Sent::savedAt));
        double linkFreeAt = 0;
        double longestQueue = 0;
        double savedBytes = 0;
        for (double now = 0; now < SECONDS; ) {
            while (pacers.stream().anyMatch(Pacer::hasRoom)) {
                for (Pacer pacer : pacers.stream().filter(Pacer::hasRoom).toList()) {
                    pacer.sent(BLOCK_BYTES);
                    linkFreeAt = Math.max(linkFreeAt, now) + BLOCK_BYTES / bytesPerSecond;
                    inFlight.add(new Sent(pacer, now, linkFreeAt + roundTrip));
                }
            }
            longestQueue = now < 10 ? 0 : Math.max(longestQueue, linkFreeAt - now);
            Sent first = inFlight.remove();
            now = first.savedAt;
            first.by.saved(BLOCK_BYTES, (long) ((now - first.at) * 1e9));
            savedBytes += BLOCK_BYTES;
        }
        assertThat(savedBytes / SECONDS).isGreaterThan(0.95 * bytesPerSecond);
        assertThat(longestQueue).isLessThan(0.8);
    }
}
