package dev.tarn.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job asks for a few seconds' work within a second, and nothing else reads. All times are simulated. */
class PatientJobsTest {
    private static final List<byte[]> KEYS = FakeCluster.keys(24);

    private final FakeCluster cluster = new FakeCluster();
    private final Random random = new Random(1);
    private final RawDataset dataset = cluster.connect().raw("d");
    private int failed;

    private void offer(double perSecond, double seconds) {
        long beginMs = cluster.loop.nowMs();
        for (double atMs = 0; atMs < 1000 * seconds; atMs += random.nextExponential() * 1000 / perSecond) {
            cluster.loop.runFor(beginMs + (long) atMs - cluster.loop.nowMs());
            var unused = dataset.getAllAsync(KEYS, ReadOptions.DEFAULT)
                    .whenComplete((result, failure) -> failed += failure == null ? 0 : 1);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 200, 500})
    void itsPileUsesTheQuota(int getsPerSecond) {
        cluster.nodes("east").forEach(node -> node.allowedGetsPerSecond = getsPerSecond);
        offer(getsPerSecond, 3);
        offer(10 * getsPerSecond, 0.95);
        cluster.loop.runFor(10_000);
        assertThat(failed).as("the reads that failed").isZero();
    }
}
