package dev.tarn.broker.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.message.BrokerHeartbeatRequestData;
import org.apache.kafka.common.message.BrokerRegistrationRequestData;
import org.apache.kafka.controller.BrokerIdAndEpoch;
import org.junit.jupiter.api.Test;

class PresumedSessionsTest {
    private static final BrokerIdAndEpoch FIRST = new BrokerIdAndEpoch(1, 10);
    private static final BrokerIdAndEpoch SECOND = new BrokerIdAndEpoch(2, 11);

    private final Map<BrokerIdAndEpoch, Long> contactNanos = new HashMap<>(Map.of(FIRST, 0L, SECOND, 0L));
    private final PresumedSessions sessions = new PresumedSessions(() -> contactNanos);

    @Test
    void aRegistrationEndsOnlyItsOwnBrokersUnheardSession() {
        sessions.see(new BrokerHeartbeatRequestData().setBrokerId(1).setBrokerEpoch(9));
        sessions.see(new BrokerRegistrationRequestData().setBrokerId(1));

        assertThat(contactNanos.get(FIRST)).isLessThan(-Duration.ofMinutes(1).toNanos());
        assertThat(contactNanos.get(SECOND)).isZero();
    }

    @Test
    void aProcessThatWasHeardKeepsItsSessionAgainstATwin() {
        sessions.see(new BrokerHeartbeatRequestData().setBrokerId(1).setBrokerEpoch(10));
        sessions.see(new BrokerRegistrationRequestData().setBrokerId(1));

        assertThat(contactNanos.get(FIRST)).isZero();
    }
}
