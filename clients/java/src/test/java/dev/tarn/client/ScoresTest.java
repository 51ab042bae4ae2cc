package dev.tarn.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.Scores.Ranked;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class ScoresTest {
    @Test
    void topSkipsKeysWithoutAScoreAndBreaksTiesByOrder() {
        Scores scores = new Scores(Arrays.asList(-1f, null, 2f, Float.NaN, 2f, 5f), 1, 0);
        assertThat(scores.top(3)).containsExactly(new Ranked(5, 5), new Ranked(2, 2), new Ranked(4, 2));
        assertThat(scores.top(Integer.MAX_VALUE)).hasSize(4);
        assertThat(scores.top(0)).isEmpty();
    }
}
