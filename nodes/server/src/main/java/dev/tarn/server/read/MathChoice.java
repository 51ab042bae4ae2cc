package dev.tarn.server.read;

import dev.tarn.protocol.runtime.Loop;
import dev.tarn.records.FloatMath;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * The arithmetic for scores. Vector code is over a hundred times slower than scalar code until it is fully compiled, and
 * for good on some processors. So from the first score on it is exercised aside, and takes over once it is fast.
 */
final class MathChoice {
    private static final int MAX_ROUNDS = 300;
    private static final long ROUND_GAP_MS = 100;
    private static final int CALLS_A_ROUND = 100;
    private static final int MAX_FLOATS = 300;

    /** For both sums. Scalar code takes longer. A race against it could be won by a pause, or before either is compiled. */
    private static final double MOST_NANOS_A_FLOAT = 1;

    private final Loop loop;
    private final Executor mayBlock;
    private final LongSupplier nanoTime;
    private final AtomicBoolean untried = new AtomicBoolean(
            ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent());
    private volatile FloatMath chosen = new FloatMath();

    /** Keeps the compiler from dropping the sums that are timed. */
    @SuppressWarnings("UnusedVariable")
    private volatile double sum;

    MathChoice(Loop loop, Executor mayBlock, LongSupplier nanoTime) {
        this.loop = loop;
        this.mayBlock = mayBlock;
        this.nanoTime = nanoTime;
    }

    FloatMath get() {
        if (untried.get() && untried.getAndSet(false)) {
            mayBlock.execute(() -> exercise(new VectorFloatMath(), MAX_ROUNDS));
        }
        return chosen;
    }

    private void exercise(FloatMath vector, int roundsLeft) {
        if (time(vector) < MOST_NANOS_A_FLOAT * CALLS_A_ROUND * MAX_FLOATS) {
            chosen = vector;
        } else if (roundsLeft > 0) {
            loop.execute(() -> loop.schedule(ROUND_GAP_MS, () -> mayBlock.execute(() -> exercise(vector, roundsLeft - 1))));
        }
    }

    private long time(FloatMath math) {
        ByteBuffer floats = ByteBuffer.allocate(MAX_FLOATS * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        double[] query = new double[MAX_FLOATS];
        long start = nanoTime.getAsLong();
        for (int count = MAX_FLOATS; count > MAX_FLOATS - CALLS_A_ROUND; count--) {
            sum = math.dot(floats, 0, count, query, 0) + math.squares(floats, 0, count);
        }
        return nanoTime.getAsLong() - start;
    }
}
