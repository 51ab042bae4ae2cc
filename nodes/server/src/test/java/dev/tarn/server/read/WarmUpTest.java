package dev.tarn.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;

class WarmUpTest {
    private static final long ROUND_MS = 20;

    private long nowMs;
    private long compiledMs;
    private long keys;

    /** The predicates say at which times the compiler works, and clients send many reads. */
    private long lastsMs(LongPredicate compiles, LongPredicate isRead) {
        WarmUp warmUp = new WarmUp(() -> nowMs, () -> compiledMs, () -> keys);
        for (int round = 0; warmUp.test(round); round++) {
            compiledMs += compiles.test(nowMs) ? ROUND_MS : 0;
            keys += isRead.test(nowMs) ? 10_000 : 1;
            nowMs += ROUND_MS;
        }
        return nowMs;
    }

    @Test
    void lastsUntilTheCompilerIsDoneThoughAFewReadsCome() {
        assertThat(lastsMs(ms -> ms < 12_000, _ -> false)).isEqualTo(12_000 + WarmUp.STRETCH_MS);
    }

    @Test
    void outlastsTheReadsOfClientsThatHaveYetToHearOfIt() {
        assertThat(lastsMs(ms -> ms < 12_000, ms -> ms < 1_500)).isGreaterThan(12_000);
    }

    @Test
    void givesWayToClientsThatKeepReading() {
        assertThat(lastsMs(_ -> true, _ -> true)).isLessThan(5_000);
    }

    @Test
    void endsEvenIfTheCompilerNeverRests() {
        assertThat(lastsMs(_ -> true, _ -> false)).isEqualTo(WarmUp.LONGEST_MS);
    }
}
