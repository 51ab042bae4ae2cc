package dev.tarn.store.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.known.KnownBug;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.Limits;
import dev.tarn.store.Fixtures;
import dev.tarn.store.ids.RecentIds;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LogClockTest {
    private static final long HOUR_MS = 3_600_000;
    private static final StreamRecord WRITE = StreamRecord.getDefaultInstance();
    private static final StreamRecord STEADY =
            StreamRecord.newBuilder().setHeartbeat(true).setSteady(true).build();

    @Test
    void itGivesTheHighestTimeFromEachOffsetOnWhereverItBegan() {
        Random random = new Random(1);
        for (int run = 0; run < 200; run++) {
            long[] times = random.longs(30, 0, 20).toArray();
            int first = random.nextInt(times.length);
            LogClock clock = LogClock.at(random.nextLong(40));
            for (int next = first; next < times.length; next++) {
                clock = throughAChunk(clock.then(next, times[next]));
                for (int offset = first; offset <= next; offset++) {
                    assertThat(clock.highestMsSince(offset))
                            .isEqualTo(
                                    Arrays.stream(times, offset, next + 1).max().orElseThrow());
                }
            }
        }
    }

    @Test
    void aPeakGoesOnceTimeHasPassedIt() {
        LogClock steppedBack = LogClock.at(10).then(1, 5);
        assertThat(steppedBack.peaks()).hasSize(1);
        assertThat(steppedBack.then(2, 10)).isEqualTo(LogClock.at(10));
    }

    /** Each recorded step takes up to its length off what its record adds to an age. Times go back too. */
    @Test
    void anAgeLeavesOutRecordedStepsAndNeverFallsWhereverItBegan() {
        Random random = new Random(1);
        long tickMs = Limits.ID_WINDOW_MS / 5;
        for (int run = 0; run < 500; run++) {
            long[] times = random.longs(20, 0, 20).map(ticks -> ticks * tickMs).toArray();
            long[] highest = times.clone();
            long[] ages = new long[times.length];
            int first = random.nextInt(times.length);
            LogClock clock = LogClock.at(random.nextLong(40) * tickMs);
            for (int next = first; next < times.length; next++) {
                long skippedMs = random.nextInt(3) == 0 ? random.nextLong(15) * tickMs : 0;
                StreamRecord record =
                        StreamRecord.newBuilder().setSkippedMs(skippedMs).build();
                clock = throughAChunk(clock.then(next, times[next], record, 1));
                for (int offset = first; offset <= next; offset++) {
                    ages[offset] += Math.max(0, times[next] - highest[offset] - skippedMs);
                    highest[offset] = Math.max(highest[offset], times[next]);
                    assertThat(Math.min(clock.ageMs(offset, times[offset]), Limits.ID_WINDOW_MS + 1))
                            .isEqualTo(Math.min(ages[offset], Limits.ID_WINDOW_MS + 1));
                }
            }
        }
    }

    @Test
    void aGapSoonAfterASteadyHeartbeatAgesNoId() {
        LogClock clock = throughAChunk(LogClock.at(0).then(0, 1_000, STEADY, 1).then(1, 1_500, WRITE, 1));
        clock = throughAChunk(clock.then(2, HOUR_MS, WRITE, 1)).then(3, 2 * HOUR_MS, WRITE, 1);
        assertThat(clock.ageMs(1, 1_500)).isZero();

        for (int second = 1; second <= 601; second++) {
            assertThat(RecentIds.isInWindow(1, 1_500, clock)).isTrue();
            clock = throughAChunk(clock.then(3 + second, 2 * HOUR_MS + 1_000L * second, STEADY, 1));
        }
        assertThat(RecentIds.isInWindow(1, 1_500, clock)).isFalse();
    }

    @Test
    @KnownBug(value = "W90", failsWith = "an id of 590 s ago")
    void norDoesAStepOfUnderTwentySeconds() {
        LogClock clock = LogClock.at(0).then(0, 0, STEADY, 1);
        for (int second = 1; second <= 590; second++) {
            clock = clock.then(second, 15_000 + 1_000L * second, STEADY, 1);
        }
        assertThat(RecentIds.isInWindow(0, 0, clock)).as("an id of 590 s ago").isTrue();
    }

    @Test
    @KnownBug(value = "W90", failsWith = "the id before the step")
    void norDoesOneWhileNoServerHasLedForAMinute() {
        LogClock clock = LogClock.at(0).then(0, 0, STEADY, 1);
        for (int second = 1; second <= 70; second++) {
            clock = clock.then(second, 1_000L * second, WRITE, 1);
        }
        assertThat(RecentIds.isInWindow(70, 70_000, clock.then(71, HOUR_MS, WRITE, 1)))
                .as("the id before the step")
                .isTrue();
    }

    @Test
    void gapAfterGapKeepsNoIdForEver() {
        LogClock clock = LogClock.at(0);
        for (int minute = 0; minute < 100; minute++) {
            clock = throughAChunk(clock.then(minute, 60_000L * minute, STEADY, 1));
        }
        assertThat(RecentIds.isInWindow(0, 0, clock)).isFalse();
        assertThat(clock.storedPeaks()).hasSizeLessThan(70);
    }

    /** A cut keeps that much more than the window. Times go back too. */
    @Test
    void aClockThatBeganAtATrimMarkAgreesOnIdsFromAMinuteLaterAndNoAgeFalls() {
        Random random = new Random(1);
        int compared = 0;
        for (int run = 0; run < 100; run++) {
            long[] times = new long[200];
            boolean[] forgotten = new boolean[times.length];
            int first = 1 + random.nextInt(50);
            int firstKept = times.length;
            long steadyMs = 0;
            LogClock whole = LogClock.at(0);
            LogClock trimmed = LogClock.at(0);
            times[0] = 100 * HOUR_MS;
            for (int next = 1; next < times.length; next++) {
                long gapMs = random.nextInt(2 + run % 20) == 0
                        ? random.nextLong(-HOUR_MS / 4, HOUR_MS)
                        : random.nextLong(20_000);
                times[next] = times[next - 1] + gapMs;
                StreamRecord record = random.nextInt(4) == 0 ? STEADY : WRITE;
                whole = throughAChunk(whole.then(next, times[next], record, 1));
                trimmed = next < first ? trimmed : trimmed.then(next, times[next], record, 1);
                steadyMs += next > first && gapMs <= Limits.STEADY_GAP_MS ? Math.max(0, gapMs) : 0;
                firstKept = steadyMs >= Limits.STEADY_FOR_MS ? Math.min(firstKept, next) : firstKept;
                for (int offset = firstKept; offset <= next; offset++, compared++) {
                    boolean known = RecentIds.isInWindow(offset, times[offset], whole);
                    assertThat(RecentIds.isInWindow(offset, times[offset], trimmed))
                            .isEqualTo(known);
                    assertThat(known && forgotten[offset]).isFalse();
                    forgotten[offset] = !known;
                }
            }
        }
        assertThat(compared).isGreaterThan(500_000);
    }

    private static LogClock throughAChunk(LogClock clock) {
        StreamChunk sent =
                new StreamChunkBuilder(0).add(Fixtures.put(0, 0, "value")).finish(1, 1, clock);
        StreamChunk received = StreamChunk.parse(sent.encoded());
        assertThat(received.entries()).hasSize(1);
        return received.end().clock();
    }
}
