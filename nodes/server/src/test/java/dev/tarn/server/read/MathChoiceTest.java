package dev.tarn.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.log.memory.VirtualLoop;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class MathChoiceTest {
    @Test
    void vectorCodeWaitsUntilItIsFastHoweverSlowScalarCodeSeems() {
        VirtualLoop loop = new VirtualLoop();
        AtomicLong nanos = new AtomicLong();
        AtomicLong stepNanos = new AtomicLong(10_000_000);
        MathChoice choice = new MathChoice(loop, Runnable::run, () -> nanos.addAndGet(stepNanos.incrementAndGet()));
        assertThat(choice.get()).isNotInstanceOf(VectorFloatMath.class);

        stepNanos.set(10_000);
        loop.runFor(200);
        assertThat(choice.get()).isInstanceOf(VectorFloatMath.class);
    }
}
