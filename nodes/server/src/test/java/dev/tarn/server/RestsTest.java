package dev.tarn.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.get.Priority;
import dev.tarn.protocol.get.Rests;
import dev.tarn.protocol.runtime.ThreadRank;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class RestsTest {
    private static final KernelThread PUSH = new KernelThread(1, "tarn-bulk-1", true);
    private static final KernelThread COMPILER = new KernelThread(2, "C2 CompilerThre", true);

    private List<KernelThread> threads = List.of();
    private boolean queueAtDisk;
    private int cutoff = 3 * Priority.HALVING;
    private long nowNanos;
    private long workedNanos;
    private Rests rests = oneOf(1);

    private Rests oneOf(int cores) {
        List<Rests> all = new ArrayList<>();
        all.add(new Rests(() -> RestingGets.neediest(threads), all, cores, 0));
        return all.getFirst();
    }

    private double shareRested(int ms, double busy) {
        long restedNanos = 0;
        for (int get = 0; get < ms * 10; get++) {
            nowNanos += 100_000;
            workedNanos += (long) (100_000 * busy);
            restedNanos += rests.dueNanos(nowNanos, workedNanos, cutoff, queueAtDisk);
        }
        return restedNanos / 1e6 / ms;
    }

    @Test
    void aThreadThatHasPausesOrABriefBacklogNeverRests() {
        threads = List.of(PUSH, COMPILER);
        assertThat(shareRested(5000, 0.9)).isZero();
        assertThat(shareRested(300, 1)).isZero();
        assertThat(shareRested(1000, 0.8)).isZero();
    }

    @Test
    void anOverloadedThreadRestsOnlyWhileSpareThreadsWait() {
        threads = List.of(new KernelThread(1, "tarn-bulk-1", false));
        assertThat(shareRested(5000, 1)).isZero();
        threads = List.of(PUSH);
        assertThat(shareRested(5000, 1)).isBetween(0.06, 0.1);
        assertThat(shareRested(250, 0.8)).isPositive();
        assertThat(shareRested(1000, 0.8)).isZero();
    }

    @Test
    void aFullThreadThatShedsNothingRestsLaterAndLess() {
        threads = List.of(PUSH, COMPILER);
        cutoff = 0;
        assertThat(shareRested(1900, 1)).isZero();
        assertThat(shareRested(5000, 1)).isBetween(0.02, 0.03);
    }

    @Test
    void aRestNeverTakesEnoughToCauseTheCutoffThatItRestsOn() {
        threads = List.of(PUSH, COMPILER);
        cutoff = Priority.HALVING;
        assertThat(shareRested(1900, 1)).isZero();
        assertThat(shareRested(5000, 1)).isBetween(0.02, 0.03);
        cutoff = 2 * Priority.HALVING;
        assertThat(shareRested(5000, 1)).isBetween(0.06, 0.1);
    }

    @Test
    void aQueueAtTheDiskTakesNoTimeThatAThreadNeeds() {
        threads = List.of(PUSH, COMPILER);
        cutoff = 0;
        queueAtDisk = true;
        assertThat(shareRested(5000, 0.8)).isBetween(0.06, 0.1);
        shareRested(500, 1);
        assertThat(shareRested(5000, 1)).isBetween(0.02, 0.03);
    }

    @Test
    void noThreadRestsWhileAnotherCoreHasPauses() {
        threads = List.of(PUSH, COMPILER);
        rests = oneOf(2);
        assertThat(shareRested(5000, 1)).isZero();
    }

    @Test
    void aStandingQueueAtTheDiskIsAnOverloadToo() {
        threads = List.of(PUSH);
        queueAtDisk = true;
        assertThat(shareRested(5000, 0.1)).isBetween(0.06, 0.1);
    }

    @Test
    void theCompilerGetsMoreOnlyOnceAnOverloadHasLasted() {
        threads = List.of(PUSH, COMPILER);
        assertThat(shareRested(990, 1)).isLessThan(0.1);
        assertThat(shareRested(1000, 1)).isBetween(0.25, 0.35);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void thisJvmsCompilerIsFound() {
        assertThat(KernelThread.all())
                .anyMatch(thread -> thread.name().startsWith("C1 Compiler") && thread.dueRank() == ThreadRank.LIVE)
                .noneMatch(KernelThread::isWaitingSpare);
    }
}
