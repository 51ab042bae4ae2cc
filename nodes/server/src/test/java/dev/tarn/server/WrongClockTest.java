package dev.tarn.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.ExpiryLimit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Expiry on a log whose clock jumps, and for which no log node vouches. */
class WrongClockTest {
    private static final long TTL_MS = 60_000;
    private static final long HOUR_MS = 3_600_000;
    private static final List<String> KEYS = Rig.keys(3);

    private Rig rig;

    @BeforeEach
    void start(@TempDir Path dir) {
        rig = new Rig(dir, DatasetSpec.newBuilder().setTtlMs(TTL_MS));
        rig.brokerErrorMs = 10 * HOUR_MS;
        rig.loop.runFor(2_000);
        // The rig's topics are the first that its log makes.
        rig.change(dataset -> dataset.setTopicId(1));
        rig.loop.runFor(5_000);
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    @ParameterizedTest
    @ValueSource(longs = {HOUR_MS, 20_000})
    void aJumpAheadAgesNoValueAndDelaysNoLaterOne(long jumpMs) {
        put(0);
        rig.loop.runFor(10_000);
        rig.brokerErrorMs += jumpMs;
        put(1);
        rig.loop.runFor(TTL_MS - 11_000);
        expect(0, true);
        rig.loop.runFor(4_000);
        expect(0, false);
        rig.loop.runFor(6_000);
        expect(1, true);
        rig.loop.runFor(4_000);
        expect(1, false);
    }

    @Test
    void aValueThatASlowBrokerStampedLivesItsTime() {
        rig.brokerErrorMs -= HOUR_MS;
        put(0);
        rig.loop.runFor(3_000);
        rig.brokerErrorMs += HOUR_MS;
        put(1);
        rig.loop.runFor(TTL_MS - 4_000);
        expect(0, true);
        rig.loop.runFor(8_000);
        expect(0, false);
        expect(1, false);
    }

    @Test
    void aJumpWhileNoServerRunsExpiresNothing() {
        put(0);
        rig.loop.runFor(2_000);
        rig.replicas().forEach(TestServer::stop);
        rig.brokerErrorMs += HOUR_MS;
        put(1);
        rig.replicas().forEach(TestServer::start);
        rig.loop.runFor(TTL_MS - 3_000);
        expect(0, true);
        rig.loop.runFor(10_000);
        expect(0, false);
    }

    @Test
    void aReplayOfTheLogExpiresTheSame() throws IOException {
        put(0);
        rig.loop.runFor(TTL_MS - 20_000);
        put(1);
        rig.brokerErrorMs += HOUR_MS;
        rig.loop.runFor(25_000);
        for (TestServer server : rig.replicas()) {
            server.wipe();
        }
        rig.replicas().forEach(TestServer::start);
        rig.loop.runFor(30_000);
        expect(0, false);
        expect(1, true);
    }

    private void put(int key) {
        rig.append(Rig.record(KEYS.get(key))
                .setPut(ByteString.copyFromUtf8("value"))
                .setExpiry(ExpiryLimit.getDefaultInstance()));
    }

    private void expect(int key, boolean present) {
        for (TestServer server : rig.replicas()) {
            assertThat(server.bytes(0, KEYS.get(key)) != null)
                    .as("key %d is present", key)
                    .isEqualTo(present);
        }
    }
}
