package dev.tarn.client.read;

import static dev.tarn.client.FakeCluster.keys;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.FakeCluster;
import dev.tarn.client.ReadMetrics;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.TarnClient;
import dev.tarn.protocol.ErrorCode;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReadMetricsTest {
    private final FakeCluster cluster = new FakeCluster();
    private final TarnClient client = cluster.connect();

    /** What so many reads of 50 keys add. */
    private ReadMetrics read(int times, ReadOptions options) {
        ReadMetrics before = client.metrics().getOrDefault("d", new ReadCounters().snapshot());
        for (int i = 0; i < times; i++) {
            cluster.await(client.raw("d").getAllAsync(keys(50), options).exceptionally(failure -> null));
        }
        return client.metrics().get("d").minus(before);
    }

    @Test
    void countsReadsKeysAndWhatTheCachesSaved() {
        assertThat(read(3, ReadOptions.DEFAULT))
                .extracting("reads", "keys", "confirmedKeys", "cachedKeys", "calls", "repeatedCalls", "failures")
                .containsExactly(3L, 150L, 50L, 0L, 6L, 0L, Map.of());
        assertThat(read(2, ReadOptions.DEFAULT.withCache(client.newCache(1 << 20, Duration.ofSeconds(1)))))
                .extracting("reads", "cachedKeys", "calls")
                .containsExactly(2L, 50L, 2L);
    }

    @Test
    void countsFailoversStaleAnswersAndFailures() {
        cluster.nodes("east").forEach(node -> node.failure = ErrorCode.UNAVAILABLE);
        cluster.nodes("").forEach(node -> node.lagMs = 60_000);
        ReadMetrics abroad = read(1, ReadOptions.DEFAULT);
        assertThat(abroad.staleReads()).isEqualTo(1);
        assertThat(abroad.repeatedCalls()).isEqualTo(abroad.calls() - 2);
        assertThat(abroad.remoteCalls()).isEqualTo(abroad.calls() - cluster.gets("east"));

        cluster.nodes("").forEach(node -> node.silent = true);
        assertThat(read(2, ReadOptions.DEFAULT))
                .extracting("reads", "failures")
                .containsExactly(0L, Map.of(ErrorCode.UNAVAILABLE, 2L));
    }

    @Test
    void timesEachReadFromItsCall() {
        cluster.nodes("east").forEach(node -> node.delayMs = 3);
        assertThat(read(5, ReadOptions.DEFAULT).latencyMs(0.5)).isEqualTo(5);
    }

    @Test
    void unknownNamesShareOneEntry() {
        for (String name : new String[] {"a", "b"}) {
            cluster.assertFails(client.raw(name).getAllAsync(keys(1), ReadOptions.DEFAULT), ErrorCode.NOT_FOUND);
        }
        assertThat(client.metrics()).containsOnlyKeys("");
        assertThat(client.metrics().get("").failures()).isEqualTo(Map.of(ErrorCode.NOT_FOUND, 2L));
    }

    @Test
    void aQuantileIsTheBoundOfItsBucket() {
        ReadCounters meters = new ReadCounters();
        assertThat(meters.snapshot().latencyMs(0.99)).isZero();
        for (int i = 0; i < 98; i++) {
            meters.answered(1, 0, 500_000);
        }
        meters.answered(1, 0, 4_000_000);
        meters.answered(1, 0, Long.MAX_VALUE);
        ReadMetrics metrics = meters.snapshot();
        assertThat(metrics.latencyMs(0.5)).isEqualTo(0.5);
        assertThat(metrics.latencyMs(0.99)).isEqualTo(5);
        assertThat(metrics.latencyMs(1)).isInfinite();
    }
}
