package dev.tarn.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.embedded.StaleCopy.Advice;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StaleCopyTest {
    private final StaleCopy stale = new StaleCopy();

    private Advice whileRationed(long lagMs) {
        return stale.advice(() -> 0, () -> lagMs, lagMs);
    }

    @Test
    void aRationedReaderKeepsItsReadsUntilFreshIsAboutToBreak() {
        assertThat(whileRationed(8_000)).isEqualTo(Advice.READ_HERE);
        assertThat(whileRationed(9_900)).isEqualTo(Advice.ASK_SERVERS);
    }

    @Test
    void itLeavesServersAloneThatCantTakeThem() {
        stale.learnFrom(CompletableFuture.failedFuture(new TarnException(ErrorCode.OVERLOADED, "Busy")));
        assertThat(whileRationed(9_900)).isEqualTo(Advice.PROBE_SERVERS);
        assertThat(whileRationed(10_000)).isEqualTo(Advice.READ_HERE);
    }
}
