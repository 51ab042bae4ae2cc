package dev.tarn.records;

import static dev.tarn.records.Fixtures.codec;
import static dev.tarn.records.Fixtures.record;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.known.KnownBug;
import org.junit.jupiter.api.Test;

class ReleasedKeysTest {
    /** The dataset has no topic id, as one of release 0.1.0. */
    @Test
    @KnownBug(value = "W40", failsWith = "the key's bytes")
    void aDurationIsSpelledAsTheReleaseThatStoredItDid() {
        KeyCodec keys = codec(record("Row", "id {'type':'long','logicalType':'duration-millis'}"))
                .keys();
        assertThat(new String(keys.fromJava(60_000L), UTF_8))
                .as("the key's bytes")
                .isEqualTo("60000");
    }
}
