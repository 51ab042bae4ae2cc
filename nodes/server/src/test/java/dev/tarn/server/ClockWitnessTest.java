package dev.tarn.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.log.memory.VirtualLoop;
import dev.tarn.proto.ClockReport;
import dev.tarn.server.work.ClockWitness;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ClockWitnessTest {
    private static final long EPOCH_MS = 1_800_000_000_000L;

    private final VirtualLoop loop = new VirtualLoop();
    private long errorMs;
    private long unmeasuredUntilMs;
    private final ClockWitness witness = new ClockWitness(
            loop,
            _ -> CompletableFuture.completedFuture(ClockReport.newBuilder()
                    .setLogMs(EPOCH_MS + loop.nowMs() + errorMs)
                    .setUnmeasuredUntilMs(unmeasuredUntilMs)
                    .setConfirmed(errorMs == 0)
                    .build()));

    @Test
    void keepsTheConfirmedTimeForAsLongAsItIsUsed() {
        assertThat(witness.keptMs()).isEmpty();
        use();
        errorMs = 3_600_000;
        for (int i = 0; i < 100; i++) {
            use();
        }
        assertThat(witness.keptMs().orElseThrow() - loop.nowMs()).isBetween(EPOCH_MS - 10, EPOCH_MS + 10);
        loop.runFor(600_000);
        assertThat(witness.keptMs()).isEmpty();
    }

    /** Leaders then count only the time that they see pass. */
    @Test
    void vouchesForNoSpanThatReachesIntoAnOutageThatNothingMeasured() {
        unmeasuredUntilMs = EPOCH_MS + loop.nowMs();
        use();
        witness.undoubtedFor(1);
        loop.runFor(100);

        assertThat(witness.undoubtedFor(31_000)).isEmpty();
        assertThat(witness.undoubtedFor(29_000)).isPresent();
    }

    private void use() {
        witness.undoubtedFor(1);
        loop.runFor(30_000);
    }
}
