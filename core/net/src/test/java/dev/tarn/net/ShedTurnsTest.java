package dev.tarn.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.get.Priority;
import dev.tarn.protocol.get.Shedder;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A {@link Shedder} on the estimates of {@link Turns}, in simulated time. Clients hear of its cutoff 40 ms late. */
class ShedTurnsTest {
    private static final long MS = 1_000_000;
    private static final long GET_NANOS = 100_000;

    private final Turns turns = new Turns();
    private final Shedder shedder = new Shedder();
    private final Random random = new Random(1);
    private final TreeMap<Long, Integer> cutoffs = new TreeMap<>(Map.of(Long.MIN_VALUE, 0));
    private long nowNanos;
    private long nextGetNanos;
    private long offered;
    private long answered;
    private boolean oldClients;
    private long longestWaitNanos;

    private void run(double load, long forMs) {
        for (long endNanos = nowNanos + forMs * MS; nowNanos < endNanos; ) {
            nowNanos = Math.max(nowNanos, nextGetNanos);
            long polledNanos = nowNanos;
            for (; nextGetNanos <= polledNanos; nextGetNanos += (long) (random.nextExponential() * GET_NANOS / load)) {
                offer(oldClients ? Priority.NONE : Priority.draw(random.nextInt()));
            }
            if (nowNanos > polledNanos) {
                turns.end(nowNanos);
            }
        }
    }

    private void offer(int priority) {
        offered++;
        if (oldClients || priority >= cutoffs.floorEntry(nextGetNanos - 40 * MS).getValue()) {
            turns.onGet(task -> {}, nowNanos);
            boolean admitted = shedder.admit(
                    priority, oldClients ? 10_000 : 100, turns.queuedNanos(), turns.workedNanos(), nowNanos);
            longestWaitNanos = Math.max(longestWaitNanos, nowNanos - nextGetNanos);
            answered += admitted ? 1 : 0;
            nowNanos += admitted ? GET_NANOS : GET_NANOS / 2;
            cutoffs.put(nowNanos, shedder.cutoff());
        }
    }

    private void runWithHiccups(double load, long hiccupMs, int times) {
        for (int i = 0; i < times; i++) {
            run(load, 200 + random.nextInt(100));
            turns.onGet(task -> {}, nowNanos);
            nowNanos += hiccupMs * MS;
            turns.end(nowNanos);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 20, 40})
    void hiccupsLeaveAnOverloadedServerBusy(long hiccupMs) {
        run(3, 3000);
        answered = 0;
        long startNanos = nowNanos;
        runWithHiccups(3, hiccupMs, 40);
        double busy = (double) answered * GET_NANOS / (nowNanos - startNanos - 40 * hiccupMs * MS);
        assertThat(busy).isGreaterThan(0.85);
    }

    @Test
    void aStandingQueueIsCutForClientsThatSendNoPriority() {
        oldClients = true;
        run(1.5, 10_000);
        longestWaitNanos = 0;
        answered = 0;
        run(1.5, 10_000);
        assertThat(longestWaitNanos / MS).as("the longest wait in ms").isLessThan(250);
        // Refusals leave time for 50,000.
        assertThat(answered).isGreaterThan(40_000);
    }

    @Test
    void hiccupsAtHalfTheCapacityCostNoRead() {
        runWithHiccups(0.55, 40, 40);
        assertThat(answered).isEqualTo(offered);
    }
}
