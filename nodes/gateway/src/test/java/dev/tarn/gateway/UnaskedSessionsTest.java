package dev.tarn.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The client's {@code WriteTest} shows that a session which awaits the handover reads on when the log stops. */
class UnaskedSessionsTest {
    @Test
    void theirWritesEndOnlyOnceTheirReadsNoLongerNeedTheLog() throws IOException {
        try (TestGateway gateway = new TestGateway()) {
            assertThat(gateway.redis("SET blobs:k v\n")).isEqualTo("+OK");
            assertThat(gateway.http(TestGateway.post("members/write", "{'writes':[{'key':1,'delete':true}]}")))
                    .contains("'saved':1");

            assertThat(gateway.datasets.writeSessions)
                    .extracting("awaitsHandover")
                    .containsExactly(true, true);
        }
    }
}
