package dev.tarn.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.Scores.Ranked;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScoresTest {
    @Test
    void topSkipsKeysWithoutAScoreAndBreaksTiesByOrder() {
        Scores scores = new Scores(Arrays.asList(-1f, null, 2f, Float.NaN, 2f, 5f), keys("abcdef"), 1, 0);
        assertThat(scores.top(3)).containsExactly(new Ranked(5, 5), new Ranked(2, 2), new Ranked(4, 2));
        assertThat(scores.top(Integer.MAX_VALUE)).hasSize(4);
        assertThat(scores.top(0)).isEmpty();
    }

    @Test
    void topNamesEachKeyOnce() {
        Scores scores = new Scores(List.of(5f, 5f, 4f, 5f, 4f), keys("aabac"), 1, 0);
        assertThat(scores.top(3)).containsExactly(new Ranked(0, 5), new Ranked(2, 4), new Ranked(4, 4));
    }

    private static List<ByteBuffer> keys(String letters) {
        return letters.chars()
                .mapToObj(letter -> ByteBuffer.wrap(new byte[] {(byte) letter}))
                .toList();
    }
}
