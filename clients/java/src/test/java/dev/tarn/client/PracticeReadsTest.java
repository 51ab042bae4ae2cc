package dev.tarn.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.ErrorCode;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PracticeReadsTest {
    /** Its failures are ignored, so nothing else would show that it had stopped working. */
    @Test
    void thePracticeReadsValuesAndEnds() throws Exception {
        PracticeReads practice = new PracticeReads();
        practice.begin();
        var unused = PracticeReads.hurry();
        practice.over.get(1, TimeUnit.MINUTES);

        ReadMetrics reads = practice.client.metrics().get("practice");
        assertThat(reads.reads()).isGreaterThan(20);
        assertThat(reads.failures().keySet()).isSubsetOf(ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED);
    }
}
