package dev.tarn.client.route;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CallsInFlightTest {
    private final Latency region = new Latency(true);
    private final CallsInFlight used = new CallsInFlight(region);
    private final CallsInFlight idle = new CallsInFlight(region);

    private boolean isFavoured(long nowMs) {
        return used.burden(nowMs) < idle.burden(nowMs);
    }

    @Test
    void aClientWhoseCallsNeverMeetFavoursNoServer() {
        used.onSent(10);
        used.onEnded(10);
        assertThat(used.burden(10)).isEqualTo(idle.burden(10));
        used.onSent(10);
        assertThat(used.burden(10)).isGreaterThan(idle.burden(10));
    }

    @Test
    void aBusyClientStaysUntilTheServerIsLateOrHasManyOfItsCalls() {
        for (int call = 0; call < 4; call++) {
            used.onSent(10);
        }
        assertThat(isFavoured(11)).isTrue();
        assertThat(isFavoured(12)).isFalse();
        used.onSent(11);
        assertThat(isFavoured(11)).isFalse();
    }

    @Test
    void otherServersGetATurnSeveralTimesASecond() {
        used.onSent(10);
        LongStream turns = LongStream.range(10, 1010).filter(nowMs -> {
            used.onSent(nowMs);
            used.onEnded(nowMs);
            return !isFavoured(nowMs);
        });
        assertThat(turns.count()).isBetween(3L, 5L);
    }
}
