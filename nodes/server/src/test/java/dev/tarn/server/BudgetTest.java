package dev.tarn.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import dev.tarn.log.memory.VirtualLoop;
import dev.tarn.server.work.Budget;
import dev.tarn.server.work.Budget.Load;
import dev.tarn.server.work.Budget.Use;
import dev.tarn.server.work.ReadBaseline;
import dev.tarn.server.work.Resources;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Many copies that each move a mebibyte in 10 ms, and ask again at once. */
class BudgetTest {
    private static final int STEP_BYTES = 1 << 20;

    private final VirtualLoop loop = new VirtualLoop();
    private final Map<Use, Long> moved = new EnumMap<>(Use.class);
    private Load load = Load.IDLE;

    @Test
    void yieldsToReadsAndSpeedsUpAgain() {
        start(new Budget(loop, false, STEP_BYTES));
        assertThat(bytesPerSecond()).isGreaterThan(700L * STEP_BYTES);
        load = Load.SUFFERING;
        assertThat(bytesPerSecond()).isBetween(15L * STEP_BYTES, 17L * STEP_BYTES);
        assertThat(moved.get(Use.PUSH)).isPositive();
        assertThat(moved.get(Use.REBUILD)).isGreaterThan(2 * moved.get(Use.PUSH));
        load = Load.BUSY;
        assertThat(bytesPerSecond()).isGreaterThan(200L * STEP_BYTES);
    }

    @Test
    void anEndangeredPartitionGoesFirstAndNoUseStarves() {
        Budget budget = new Budget(loop, false, STEP_BYTES);
        load = Load.SUFFERING;
        start(budget);
        for (int i = 0; i < 8; i++) {
            copy(budget, Use.ENDANGERED);
        }
        bytesPerSecond();
        assertThat(moved.get(Use.ENDANGERED)).isGreaterThan(2 * moved.get(Use.REBUILD));
        assertThat(moved.get(Use.REBUILD)).isGreaterThan(2 * moved.get(Use.PUSH));
        assertThat(moved.get(Use.PUSH)).isPositive();
    }

    @Test
    void aBadPeriodNowAndThenLeavesTheRateSteady() {
        start(new Budget(loop, false, STEP_BYTES));
        loop.runFor(5_000);
        for (int period = 0; period < 100; period++) {
            load = period % 8 == 7 ? Load.SUFFERING : Load.BUSY;
            moved.clear();
            loop.runFor(500);
            assertThat(2 * (moved.get(Use.REBUILD) + moved.get(Use.PUSH))).isGreaterThan(550L * STEP_BYTES);
        }
    }

    @Test
    void besideReadsThatItDoesNotHarmARebuildIsAtFullSpeedWithinThreeSeconds() {
        Budget budget = new Budget(loop, false, STEP_BYTES);
        load = Load.BUSY;
        loop.repeat(500, () -> budget.adjust(load));
        loop.runFor(5_000);
        IntStream.range(0, 20).forEach(_ -> copy(budget, Use.REBUILD));
        loop.runFor(3_000);
        moved.clear();
        loop.runFor(1_000);
        assertThat(moved.get(Use.REBUILD)).isGreaterThan(700L * STEP_BYTES);
    }

    @Test
    void aServerWithSmallStepsSlowsDownFurther() {
        load = Load.SUFFERING;
        start(new Budget(loop, false, Resources.Sizes.forCores(1).bulkChunk()));
        assertThat(bytesPerSecond()).isBetween(3L * STEP_BYTES, 5L * STEP_BYTES);
    }

    @Test
    void pushesAloneKeepAHigherRate() {
        load = Load.SUFFERING;
        Budget budget = new Budget(loop, false, Resources.Sizes.forCores(1).bulkChunk());
        copy(budget, Use.PUSH);
        loop.repeat(500, () -> budget.adjust(load));
        assertThat(bytesPerSecond()).isBetween(30L * STEP_BYTES, 34L * STEP_BYTES);
    }

    @Test
    void aLowRateSpacesItsStepsOut() {
        load = Load.SUFFERING;
        start(new Budget(loop, false, STEP_BYTES));
        loop.runFor(10_000);
        for (int i = 0; i < 100; i++) {
            moved.clear();
            loop.runFor(20);
            assertThat(moved.values().stream().mapToLong(Long::longValue).sum()).isLessThanOrEqualTo(STEP_BYTES);
        }
    }

    @Test
    void anUnlimitedBudgetHoldsNothingBack() {
        load = Load.SUFFERING;
        start(new Budget(loop, true, STEP_BYTES));
        assertThat(bytesPerSecond()).isEqualTo(40L * 100 * STEP_BYTES);
    }

    @Test
    void readsThatAreSlowAnywayHoldNoCopyBack() {
        Random noise = new Random(1);
        assertThat(mebibytesPerSecondBeside(rate -> 3_000 + noise.nextInt(1_000)))
                .isGreaterThan(300);
    }

    @Test
    void readsThatCopiesSlowDownStillDo() {
        // Past 2 ms from 100 MiB/s on.
        assertThat(mebibytesPerSecondBeside(rate -> 1_000 + 10 * rate)).isBetween(50L, 110L);
    }

    @Test
    void slowReadsAreNotMadeMuchSlower() {
        // A quarter slower than at the floor from about 60 MiB/s on.
        assertThat(mebibytesPerSecondBeside(rate -> 3_000 + 20 * rate)).isBetween(25L, 70L);
    }

    @Test
    void aDatasetWithManyCopiesTakesNoMoreTurnsThanOneWithFew() {
        Budget budget = new Budget(loop, false, STEP_BYTES);
        List<Long> order = new ArrayList<>();
        for (long dataset : Longs.concat(new long[100], new long[] {1, 1})) {
            budget.run(Use.PUSH, dataset, 60_000, this::step, bytes -> bytes).thenRun(() -> order.add(dataset));
        }
        loop.runFor(1_000);
        assertThat(order).hasSize(102);
        assertThat(order.lastIndexOf(1L)).isLessThan(12);
    }

    /** Over two minutes, beside reads whose p99 in microseconds follows from the copies' MiB/s. */
    private long mebibytesPerSecondBeside(LongUnaryOperator p99Micros) {
        Budget budget = new Budget(loop, false, STEP_BYTES);
        ReadBaseline baseline = new ReadBaseline();
        IntStream.range(0, 20).forEach(i -> copy(budget, Use.REBUILD));
        long total = 0;
        for (int period = 0; period < 240; period++) {
            moved.clear();
            loop.runFor(500);
            long mebibytes = moved.getOrDefault(Use.REBUILD, 0L) / STEP_BYTES;
            total += mebibytes;
            boolean slowed =
                    baseline.slowedByCopies(p99Micros.applyAsLong(2 * mebibytes), budget.aboveFloor(), loop.nowMs());
            budget.adjust(slowed ? Load.SUFFERING : Load.BUSY);
        }
        return total / 120;
    }

    private void start(Budget budget) {
        loop.repeat(500, () -> budget.adjust(load));
        for (int i = 0; i < 20; i++) {
            copy(budget, Use.REBUILD);
            copy(budget, Use.PUSH);
        }
    }

    private void copy(Budget budget, Use use) {
        budget.run(use, 1, 60_000, this::step, bytes -> bytes).thenAccept(bytes -> {
            moved.merge(use, bytes, Long::sum);
            copy(budget, use);
        });
    }

    private CompletableFuture<Long> step() {
        CompletableFuture<Long> step = new CompletableFuture<>();
        loop.schedule(10, () -> step.complete((long) STEP_BYTES));
        return step;
    }

    /** Once the rate has had time to settle. */
    private long bytesPerSecond() {
        loop.runFor(5_000);
        moved.clear();
        loop.runFor(10_000);
        return moved.values().stream().mapToLong(Long::longValue).sum() / 10;
    }
}
