package dev.tarn.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OutageTest {
    private final Outage outage = new Outage();

    @Test
    void threeThatDiedTogetherSpeakBrieflyForOthersThatClosedThen() {
        outage.onRefused(10_000);
        outage.onRefused(10_020);
        assertThat(outage.explains(10_010, 10_100)).isFalse();
        outage.onRefused(9_990);
        assertThat(outage.explains(10_010, 10_100)).isTrue();
        assertThat(outage.explains(10_010, 13_000)).isFalse();
        assertThat(outage.explains(12_000, 12_001)).isFalse();
    }

    @Test
    void serversThatDieInTurnSayNothingOfOthers() {
        for (long closedMs : new long[] {0, 5_000, 10_000, 2_000, 3_000}) {
            outage.onRefused(closedMs);
        }
        assertThat(outage.explains(10_000, 10_001)).isFalse();
    }
}
