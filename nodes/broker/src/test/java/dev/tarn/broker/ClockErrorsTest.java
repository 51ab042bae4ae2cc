package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.broker.Timekeeping.Heard;
import dev.tarn.log.ClockReading;
import dev.tarn.proto.ClockError;
import dev.tarn.proto.ClockReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClockErrorsTest {
    private ClockErrors errors = new ClockErrors(ClockReport.getDefaultInstance());
    private long nowMs;
    private final SteeredTime time = new SteeredTime(() -> nowMs, 0);
    private Set<Integer> leaders = Set.of(0);
    private final Map<Integer, ClockReport> reports = new HashMap<>();

    /** Three rounds, with each region's wall clock so far ahead and read to within 30 ms. Returns the bound for then. */
    private int hear(long... aheadMs) {
        List<Heard> heard = IntStream.range(0, aheadMs.length)
                .mapToObj(i ->
                        new Heard("r" + i, new ClockReading(aheadMs[i], 30), null, ClockReport.getDefaultInstance()))
                .toList();
        for (int round = 0; round < 3; round++) {
            nowMs += 250;
            errors.noteOwn(time, heard, 2);
            reports.put(0, behind(errors.behindMs(nowMs)));
            errors.noteAll(nowMs, reports, Optional.ofNullable(leaders));
        }
        return errors.until(nowMs).getLast().getBehindMs();
    }

    private static ClockReport behind(int ms) {
        return ClockReport.newBuilder().setBehindMs(ms).build();
    }

    @Test
    void aSilentNodeCountsForEverMoreUntilItIsFenced() {
        leaders = Set.of(0, 1);
        assertThat(hear(0, 0)).as("before it was heard").isEqualTo(ClockErrors.UNKNOWN_MS);
        reports.put(1, ClockReport.getDefaultInstance());
        assertThat(hear(0, 0)).as("of the last release").isEqualTo(ClockErrors.UNKNOWN_MS);
        reports.put(1, behind(200));
        assertThat(hear(0, 0)).isEqualTo(200);
        reports.remove(1);
        assertThat(hear(0, 0)).isEqualTo(275);
        leaders = Set.of(0);
        assertThat(hear(0, 0)).isEqualTo(50);
        leaders = null;
        assertThat(hear(0, 0)).as("with stale metadata").isEqualTo(ClockErrors.UNKNOWN_MS);
    }

    @Test
    void theRecordOutlastsARestartUnlessTheTimeWentBack() {
        hear(0, 0, 0);
        ClockReport saved =
                behind(50).toBuilder().addAllErrors(errors.until(nowMs)).build();
        errors = new ClockErrors(saved);
        hear(0, 0, 0);
        assertThat(errors.until(nowMs)).extracting(ClockError::getBehindMs).containsExactly(1_000, 50, 1_000, 50);

        errors = new ClockErrors(saved);
        nowMs = 100;
        hear(0, 0, 0);
        assertThat(errors.until(nowMs).getFirst().getFromMs()).isEqualTo(350);
    }

    @Test
    void theClockThatIsFurthestAheadAmongThoseThatAgreeSetsTheBound() {
        assertThat(hear(0, 0, 0)).isEqualTo(50);
        assertThat(hear(0, 400, 0)).isEqualTo(450);
        assertThat(hear(0, 60_000, -400)).isEqualTo(50);
        assertThat(hear(0, 60_000)).isEqualTo(ClockErrors.UNKNOWN_MS);
    }

    @Test
    void nothingIsKnownOfAPause() {
        hear(0, 0, 0);
        nowMs += 5_000;
        assertThat(errors.until(nowMs).getLast().getUntilMs()).isEqualTo(750);
        hear(0, 0, 0);
        assertThat(errors.until(nowMs))
                .anyMatch(span -> span.getFromMs() == 750 && span.getBehindMs() == ClockErrors.UNKNOWN_MS);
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
