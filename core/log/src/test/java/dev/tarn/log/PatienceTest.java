package dev.tarn.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class PatienceTest {
    private static final List<TopicPartition> ONE = List.of(new TopicPartition("topic", 0));

    private final Patience patience = new Patience();

    @Test
    void aFarOrBusyLeaderHasTimeForItsAnswerUntilItIsQuickAgain() {
        assertThat(patience.begin("1", ONE, 2_000, 0)).isEqualTo(2_000);
        patience.ended("1", 1_800, 1_800);
        assertThat(patience.begin("1", ONE, 2_000, 1_800)).isBetween(2_300, 6_000);
        assertThat(patience.begin("2", ONE, 2_000, 1_800)).isEqualTo(2_000);
        patience.ended("1", 60_000, 2_000);
        assertThat(patience.begin("1", ONE, 2_000, 2_000)).isEqualTo(6_000);
        patience.ended("1", 100, 22_000);
        assertThat(patience.begin("1", ONE, 2_000, 22_000)).isEqualTo(2_000);
    }

    @Test
    void oneThatHasBeenReplacedGetsOnlyTheUsualTime() {
        patience.ended("1", 2_000, 0);
        assertThat(patience.begin("1", ONE, 2_000, 0)).isGreaterThan(4_000);
        assertThat(patience.replaced((partition, node) -> true, 1_999)).isEmpty();
        assertThat(patience.replaced((partition, node) -> false, 2_000)).isEmpty();
        assertThat(patience.replaced((partition, node) -> true, 2_000)).containsExactly("1");
        assertThat(patience.replaced((partition, node) -> true, 2_001)).isEmpty();
    }
}
