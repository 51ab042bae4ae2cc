package dev.tarn.input.kafka;

import static dev.tarn.protocol.Check.BAD_RUN;
import static dev.tarn.protocol.Check.MISSED_DELETES;
import static dev.tarn.protocol.Check.PASSED_GROWTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.Confirmed;
import java.util.List;
import org.junit.jupiter.api.Test;

class IncidentsTest {
    private long era;
    private List<Long> ends = List.of(10L, 20L, 0L);

    /** For a topic of one partition that never changes. */
    static Incidents of(Confirmed confirmed) {
        return new Incidents(confirmed, List::of, () -> List.of(1_000L));
    }

    /** What the end of a refusal lifts. */
    static Confirmed advisedBy(String refusal) {
        return Confirmed.parse(refusal.substring(refusal.lastIndexOf('=') + 1));
    }

    @Test
    void aConfirmationCoversOneIncidentOfOneEra() {
        Incidents service = with(
                advisedBy(with(Confirmed.NONE).stopAt(PASSED_GROWTH, "first").orElseThrow()));
        assertThat(service.stopAt(PASSED_GROWTH, "first")).isEmpty();
        assertThat(service.stopAt(PASSED_GROWTH, "second")).isPresent();
        era++;
        assertThat(service.stopAt(PASSED_GROWTH, "first")).isPresent();
    }

    @Test
    void aConfirmationOfMessagesCoversWhatAllPartitionsHadAtTheRefusal() {
        String advice = with(Confirmed.NONE).stopAt(MISSED_DELETES, 0, 5).orElseThrow();
        assertThat(advice).startsWith("--confirm=missed-deletes@0:5-9+1:0-19/");
        Incidents service = with(advisedBy(advice));
        ends = List.of(99L, 99L, 99L);

        assertThat(service.stopAt(MISSED_DELETES, 0, 5)).isEmpty();
        assertThat(service.stopAt(MISSED_DELETES, 1, 19)).isEmpty();
        assertThat(service.stopAt(MISSED_DELETES, 0, 4)).isPresent();
        assertThat(service.stopAt(MISSED_DELETES, 1, 20)).isPresent();
        assertThat(service.stopAt(MISSED_DELETES, 2, 0)).isPresent();
        assertThat(service.stopAt(BAD_RUN, 0, 5)).isPresent();
        era++;
        assertThat(service.stopAt(MISSED_DELETES, 0, 5)).isPresent();
    }

    @Test
    void aUserMayNarrowTheRanges() {
        String advice = with(Confirmed.NONE).stopAt(BAD_RUN, 0, 5).orElseThrow();
        Incidents service = with(advisedBy(advice.replace("0:5-9+1:0-19", "0:5")));
        assertThat(service.stopAt(BAD_RUN, 0, 5)).isEmpty();
        assertThat(service.stopAt(BAD_RUN, 0, 6)).isPresent();
    }

    private Incidents with(Confirmed confirmed) {
        return new Incidents(confirmed, () -> List.of(era), () -> ends);
    }
}
