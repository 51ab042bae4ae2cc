package dev.tarn.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.log.memory.VirtualLoop;
import org.junit.jupiter.api.Test;

class CoreWaitTest {
    private final VirtualLoop loop = new VirtualLoop();
    private long stolenMs;
    private long readP99Micros = 100;
    private final CoreWait wait = new CoreWait(loop, () -> (loop.nowMs() + stolenMs) * 1_000_000, () -> readP99Micros);

    @Test
    void repeatedWaitsCountAndOneDoesNot() {
        assertThat(wait.readDelayMicros()).isEqualTo(100);
        stall(30);
        assertThat(wait.readDelayMicros()).isEqualTo(100);
        stall(30);
        stall(5);
        assertThat(wait.readDelayMicros()).isEqualTo(5000);
        assertThat(wait.readDelayMicros()).isEqualTo(100);
    }

    @Test
    void aServerWithoutReadsIsIdleHoweverBusy() {
        wait.readDelayMicros();
        stall(30);
        stall(30);
        readP99Micros = 0;
        assertThat(wait.readDelayMicros()).isZero();
    }

    private void stall(long ms) {
        stolenMs += ms;
        loop.runFor(100);
    }
}
