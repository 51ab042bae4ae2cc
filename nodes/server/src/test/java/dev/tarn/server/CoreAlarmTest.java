package dev.tarn.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.get.GetService;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class CoreAlarmTest {
    private final List<Long> dueNanos = new ArrayList<>();
    private final CoreAlarm alarm = new CoreAlarm(this::set, 0);
    private long nowNanos;

    private void set(long delayNanos) {
        dueNanos.add(nowNanos + delayNanos);
    }

    private void getsForASecond(long gapNanos, Runnable afterEach) {
        for (long end = nowNanos + 1_000_000_000; nowNanos < end; ) {
            nowNanos += gapNanos;
            alarm.onGet(nowNanos);
            afterEach.run();
        }
    }

    @Test
    void theAlarmIsAlwaysJustAheadOfABusyThread() {
        getsForASecond(100_000, () -> {});
        dueNanos.subList(0, dueNanos.size() - 1).clear();
        getsForASecond(100_000, () -> assertThat(dueNanos.getLast() - nowNanos).isBetween(500_000L, 1_500_000L));
        assertThat(dueNanos).hasSizeLessThan(1100);
    }

    @Test
    void aThreadThatHasCalmedDownSetsItSeldomAndNeverLetsItRing() {
        getsForASecond(100_000, () -> {});
        getsForASecond(2_000_000, () -> {});
        dueNanos.subList(0, dueNanos.size() - 1).clear();
        getsForASecond(
                2_000_000, () -> assertThat(dueNanos.getLast() - nowNanos).isBetween(10_000_000L, 20_000_000L));
        assertThat(dueNanos).hasSizeLessThan(110);
    }

    @Test
    void aThreadThatWorksButReadsNoGetIsStoppedUntilItDoes() {
        AtomicInteger safepoints = new AtomicInteger();
        CoreAlarm.endSpin(
                () -> safepoints.get() < 3, () -> false, () -> nowNanos += 2_000_000, safepoints::incrementAndGet);
        assertThat(safepoints).hasValue(3);
    }

    @Test
    void aSpinningThreadThatLosesTheCoreForAMomentIsStillStopped() {
        AtomicInteger safepoints = new AtomicInteger();
        AtomicInteger looks = new AtomicInteger();
        CoreAlarm.endSpin(
                () -> safepoints.get() < 3,
                () -> false,
                () -> nowNanos += looks.incrementAndGet() % 3 == 0 ? 0 : 1_400_000,
                safepoints::incrementAndGet);
        assertThat(safepoints).hasValue(3);
    }

    @Test
    void aTurnThatIsDrawnOutOnASharedCoreStopsNobody() {
        AtomicInteger safepoints = new AtomicInteger();
        CoreAlarm.endSpin(
                () -> nowNanos < 8_000_000, () -> false, () -> nowNanos += 600_000, safepoints::incrementAndGet);
        assertThat(safepoints).hasValue(0);
    }

    @Test
    void anIdleThreadIsLeftAlone() {
        AtomicInteger safepoints = new AtomicInteger();
        CoreAlarm.endSpin(() -> true, () -> true, () -> 0, safepoints::incrementAndGet);
        assertThat(safepoints).hasValue(0);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void itsThreadEndsWithTheReadThread() throws InterruptedException {
        List<Thread> started = new ArrayList<>();
        GetService gets = CoreAlarm.between((_, _) -> {}, task -> {
            started.add(Thread.ofPlatform().daemon().unstarted(task));
            return started.getLast();
        });
        Thread reader = new FastThreadLocalThread(() -> gets.serve(Unpooled.EMPTY_BUFFER, null));
        reader.start();
        reader.join();
        assertThat(started).hasSize(1);
        assertThat(started.getFirst().join(Duration.ofMinutes(1))).isTrue();
    }
}
