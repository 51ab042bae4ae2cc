package dev.tarn.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyPlacementTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0 | a,b,c | a,b,c
            1 | a,b,c | a
            2 | a,b,c | a,b
            1 | a\\,b,c | a\\,b
            1 | a\\\\,b | a\\\\
            1 | ,b | ''
            1 | a\\ | a\\
            """)
    void hashesTheLeadingColumnsAlone(int columns, String key, String hashed) {
        KeyPlacement placement = new KeyPlacement(Limits.PARTITIONS, columns);
        int expected = KeyHash.partition(KeyHash.of(hashed.getBytes(UTF_8)), Limits.PARTITIONS);
        byte[] bytes = key.getBytes(UTF_8);
        assertThat(placement.partition(bytes)).isEqualTo(expected);
        assertThat(placement.partition((",," + key + ",").getBytes(UTF_8), 2, bytes.length, KeyHash.of(bytes)))
                .isEqualTo(expected);
    }
}
