package dev.tarn.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.Session;
import dev.tarn.client.session.SessionToken;
import dev.tarn.known.KnownBug;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Version;
import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each exchange has a connection of its own, as in a pool. */
class RedisSessionsTest {
    private static final Dataset BLOBS = Dataset.newBuilder()
            .setId(2)
            .addVersions(Version.getDefaultInstance())
            .setSpec(DatasetSpec.newBuilder().setPartitions(2))
            .build();

    @AutoClose
    private final TestGateway gateway = new TestGateway();

    @BeforeEach
    void define() {
        gateway.datasets.put("blobs", BLOBS);
    }

    @Test
    void aConnectionKeepsToWhatTheUsersOthersWroteAndSaw() throws IOException {
        connect("").observe(0, 0, 5);
        connect("").observe(BLOBS, 3, new int[] {1}, new long[] {7});

        assertThat(floors(connect(""))).containsExactly(5, 7, 3);
        assertThat(floors(Session.fromToken(connect("").token()))).containsExactly(5, 7, 3);
        assertThat(floors(connect("TARN.UNSHARE\n"))).containsExactly(0, 0, 0);
    }

    @Test
    @KnownBug(value = "W1961", failsWith = "what the client had seen")
    void aClientThatMovesToAnotherGatewayKeepsToWhatItSaw() throws IOException {
        connect("").observe(0, 0, 5);

        try (TestGateway other = new TestGateway()) {
            other.datasets.put("blobs", BLOBS);
            assertThat(other.redis("SET blobs:k v\n")).isEqualTo("+OK");
            Session moved = other.datasets.writeSessions.getLast();
            moved.bind(BLOBS);
            assertThat(floors(moved)[0]).as("what the client had seen").isGreaterThanOrEqualTo(5);
        }
    }

    @Test
    void aTokenBindsOnlyItsConnectionWhichGoesOnSharing() throws IOException {
        Session given = connect("TARN.SESSION blobs " + new SessionToken(2, 9, new long[] {100}).encode() + "\n");
        given.observe(0, 0, 5);
        given.observe(BLOBS, 9, new int[] {0}, new long[] {5});
        connect("").observe(0, 1, 7);

        assertThat(floors(given)).containsExactly(100, 7, 9);
        assertThat(floors(connect(""))).containsExactly(5, 7, 0);
    }

    @Test
    void aCallThatFindsItsDatasetMadeAgainJoinsTheSuccessorsSession() throws IOException {
        Session waiting = connect("");
        waiting.observe(0, 1, 99);
        Session late = connect("");
        Dataset successor = BLOBS.toBuilder().setId(8).build();
        gateway.datasets.put("blobs", successor);

        waiting.bind(successor);
        waiting.observe(0, 0, 5);
        late.observe(BLOBS, 0, new int[] {0}, new long[] {98});

        assertThat(gateway.redis("SET blobs:k v\n")).isEqualTo("+OK");
        long[] positions = new long[2];
        gateway.datasets.writeSessions.getLast().floors(successor, new int[] {0, 1}, positions);
        assertThat(positions).containsExactly(5, 0);
    }

    @Test
    void andAnHttpWriteWithoutASessionIsNotRefused() throws Exception {
        gateway.http(TestGateway.post("members/write", "{'writes':[{'key':1,'delete':true}]}"));
        Session session = gateway.datasets.writeSessions.getLast();
        session.bind(BLOBS);

        assertThat(session.fits(BLOBS.toBuilder().setId(8).build())).isTrue();
    }

    private Session connect(String commands) throws IOException {
        assertThat(gateway.redis(commands + "SET blobs:k v\n")).doesNotContain("-");
        Session session = gateway.datasets.writeSessions.getLast();
        session.bind(BLOBS);
        return session;
    }

    /** Those of the two partitions, and then the version's. */
    private static long[] floors(Session session) {
        long[] positions = new long[2];
        long version = session.floors(BLOBS, new int[] {0, 1}, positions);
        return new long[] {positions[0], positions[1], version};
    }
}
