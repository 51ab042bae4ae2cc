package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.broker.Timekeeping.Heard;
import dev.tarn.log.ClockReading;
import dev.tarn.proto.ClockError;
import dev.tarn.proto.ClockReport;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClockErrorsTest {
    private final ClockErrors errors = new ClockErrors();
    private long nowMs;
    private final SteeredTime time = new SteeredTime(() -> nowMs, 0);
    private Set<String> nodes = Set.of("a", "b", "c");

    /** Three rounds, with each region's wall clock so far ahead and read to within 30 ms. Returns the bound for then. */
    private int hear(long... aheadMs) {
        List<Heard> heard = IntStream.range(0, aheadMs.length)
                .mapToObj(i ->
                        new Heard("r" + i, new ClockReading(aheadMs[i], 30), null, ClockReport.getDefaultInstance()))
                .toList();
        for (int round = 0; round < 3; round++) {
            nowMs += 250;
            errors.note(time, heard, 2, nodes);
        }
        return errors.until(nowMs).getLast().getBehindMs();
    }

    @Test
    void theClockThatIsFurthestAheadAmongThoseThatAgreeSetsTheBound() {
        assertThat(hear(0, 0, 0)).isEqualTo(50);
        assertThat(hear(0, 400, 0)).isEqualTo(450);
        assertThat(hear(0, 60_000, -400)).isEqualTo(50);
        assertThat(hear(0, 60_000)).isEqualTo(ClockErrors.UNKNOWN_MS);
    }

    @Test
    void nothingIsKnownOfAPauseOrFromBeforeANodeLeft() {
        hear(0, 0, 0);
        nowMs += 5_000;
        assertThat(errors.until(nowMs).getLast().getUntilMs()).isEqualTo(750);
        hear(0, 0, 0);
        assertThat(errors.until(nowMs))
                .anyMatch(span -> span.getFromMs() == 750 && span.getBehindMs() == ClockErrors.UNKNOWN_MS);

        long leftMs = nowMs;
        nodes = Set.of("a", "b", "d");
        hear(0, 0, 0);
        assertThat(errors.until(nowMs).getFirst().getFromMs()).isGreaterThan(leftMs);
    }

    @Test
    void aLongRecordStaysShortAndUnderstatesNothing() {
        Random random = new Random(1);
        TreeMap<Long, Integer> bounds = new TreeMap<>();
        for (int i = 0; i < 500; i++) {
            int boundMs = hear(0, random.nextInt(500), 0);
            bounds.put(nowMs, boundMs);
        }
        List<ClockError> spans = errors.until(nowMs);
        assertThat(spans).hasSizeLessThan(20);
        bounds.forEach((atMs, boundMs) -> assertThat(spans)
                .anyMatch(
                        span -> span.getFromMs() < atMs && atMs <= span.getUntilMs() && span.getBehindMs() >= boundMs));
    }
}
