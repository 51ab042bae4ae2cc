package dev.tarn.client.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.FakeCluster;
import dev.tarn.protocol.runtime.Lane;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeReadsTest {
    private static final long SMALL = 2_500;
    private static final long LARGE = 6_000_000;

    private final FakeCluster cluster = new FakeCluster();
    private final LargeReads reads = new LargeReads(Lane.of(cluster.loop, cluster));

    @Test
    void aReadIsSetApartOnlyWhileMostAreFarSmaller() {
        for (int i = 1; i <= 200; i++) {
            assertThat(reads.laneFor(i % 5 == 0 ? LARGE : SMALL) != null).isEqualTo(i % 5 == 0);
        }
        IntStream.range(0, 100).forEach(i -> reads.laneFor(LARGE));
        assertThat(reads.laneFor(LARGE)).isNull();
    }
}
