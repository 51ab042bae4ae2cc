package dev.tarn.client.route;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.overload.Cutoff;
import dev.tarn.client.overload.DatasetLoad;
import dev.tarn.proto.Server;
import org.junit.jupiter.api.Test;

class KnownReplicaTest {
    /** With these bits, any reported wait puts a read off. */
    private static final int UNLUCKY = 0xFFFF;

    private final Latency region = new Latency(true);

    private KnownReplica replica(int id) {
        Peer peer = new Peer(id, Server.getDefaultInstance(), false, region, suspected -> {});
        return new KnownReplica(peer, new Cutoff(new DatasetLoad(0).common), new Standing(), new Standing());
    }

    @Test
    void reportedWaitsCountOnlyAgainstAServerThatTheClientIsNotStayingWith() {
        KnownReplica used = replica(0);
        KnownReplica idle = replica(1);
        used.waits.onAnswered(1000, false, 9, 10);
        assertThat(used.cost(UNLUCKY, 10)).isGreaterThan(idle.cost(UNLUCKY, 10));

        used.peer().inFlight.onSent(10);
        used.peer().inFlight.onSent(10);
        assertThat(used.cost(UNLUCKY, 10)).isLessThan(idle.cost(UNLUCKY, 10));
    }
}
