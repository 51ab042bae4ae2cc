package dev.tarn.store.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.Limits;
import dev.tarn.store.Fixtures;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LogClockTest {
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

    private static LogClock throughAChunk(LogClock clock) {
        StreamChunk sent =
                new StreamChunkBuilder(0).add(Fixtures.put(0, 0, "value")).finish(1, 1, clock);
        StreamChunk received = StreamChunk.parse(sent.encoded());
        assertThat(received.entries()).hasSize(1);
        return received.end().clock();
    }
}
