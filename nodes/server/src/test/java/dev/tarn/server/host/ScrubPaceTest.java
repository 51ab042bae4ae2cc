package dev.tarn.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScrubPaceTest {
    @ParameterizedTest
    @ValueSource(longs = {100, 600, 1_800, 30_000})
    void aRoundOfALargeServerTakesAboutEightHours(long gigabytes) {
        long bytes = gigabytes * 1_000_000_000;
        ScrubPace pace = ScrubPace.of(bytes);
        assertThat(Duration.ofMillis(bytes / pace.stepBytes() * pace.stepMs()))
                .isBetween(Duration.ofHours(6), Duration.ofHours(8));
    }
}
