package dev.tarn.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.log.memory.VirtualLoop;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.server.work.WorkOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

/** Three stores gain on their streams, each in four steps of 100 ms. */
class WorkOrderTest {
    private final VirtualLoop loop = new VirtualLoop();
    private final List<String> steps = new ArrayList<>();
    private long workedMs;

    private final Loop withWork = new Loop() {
        @Override
        public long nowMs() {
            return loop.nowMs() + workedMs;
        }

        @Override
        public Timer schedule(long delayMs, Runnable task) {
            return loop.schedule(delayMs, task);
        }

        @Override
        public void execute(Runnable task) {
            loop.execute(task);
        }
    };

    private final WorkOrder order = new WorkOrder(withWork, loop, loop, loop);

    private void gain(String store, Executor claim, int stepsLeft) {
        if (stepsLeft > 0) {
            claim.execute(() -> {
                steps.add(store);
                workedMs += 100;
                loop.execute(() -> gain(store, claim, stepsLeft - 1));
            });
        }
    }

    private long msToGain(boolean behind) {
        order.judge(behind, false);
        long startMs = withWork.nowMs();
        List.of("a", "b", "c").forEach(store -> gain(store, order.claimToGain(), 4));
        loop.runUntil(60_000, () -> steps.size() == 12);
        assertThat(String.join("", steps)).startsWith("abacaba");
        return withWork.nowMs() - startMs;
    }

    @Test
    void theyGetAFifthOfAThreadWhileAReplicaIsBehind() {
        assertThat(msToGain(true)).isBetween(5_500L, 6_000L);
    }

    @Test
    void otherwiseTheyNeverRest() {
        assertThat(msToGain(false)).isLessThan(1_400);
    }
}
