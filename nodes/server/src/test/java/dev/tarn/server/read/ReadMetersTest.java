package dev.tarn.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MockClock;
import io.micrometer.core.instrument.simple.SimpleConfig;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import org.junit.jupiter.api.Test;

class ReadMetersTest {
    private final ReadMeters meters = new ReadMeters(new SimpleMeterRegistry(SimpleConfig.DEFAULT, new MockClock()));

    private void record(int reads, long micros) {
        for (int i = 0; i < reads; i++) {
            meters.record(1, 1, 1, meters.nanoTime() - 1000 * micros, 0);
        }
    }

    @Test
    void oneSlowReadAmongFewIsNoStrainAndTwoInAHundredAre() {
        record(19, 100);
        record(1, 30_000);
        assertThat(meters.p99Micros()).isBetween(90L, 110L);
        record(980, 100);
        record(20, 30_000);
        assertThat(meters.p99Micros()).isGreaterThan(25_000);
    }
}
