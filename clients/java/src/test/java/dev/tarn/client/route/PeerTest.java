package dev.tarn.client.route;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.overload.DatasetLoad;
import dev.tarn.client.overload.Tenant;
import dev.tarn.proto.Server;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeerTest {
    private static final Tenant TENANT = new DatasetLoad(0).tenantOf(0, 0);

    private final List<Peer> watched = new ArrayList<>();
    private final Peer peer = new Peer(0, Server.getDefaultInstance(), false, new Latency(true), watched::add);

    @Test
    void anOverdueCallThatIsLostLeavesNoBacklog() {
        peer.onOverdue(TENANT, 0, 2);
        assertThat(peer.lateForMs(100)).isEqualTo(100);
        assertThat(watched).as("so that a probe follows").containsExactly(peer);
        peer.onAnswered(100, 101);
        assertThat(peer.lateForMs(3000)).isZero();
    }

    @Test
    void answersToOldCallsEndTheSilenceButNotTheBacklog() {
        peer.onOverdue(TENANT, 0, 2);
        peer.onOverdue(TENANT, 50, 52);
        peer.onAnswered(10, 100);
        assertThat(peer.silentForMs(101)).isEqualTo(1);
        assertThat(peer.lateForMs(101)).isEqualTo(91);
        peer.onAnswered(50, 102);
        assertThat(peer.isSuspect()).isFalse();
    }

    @Test
    void anyAnswerEndsAnOutageHoweverLateItIs() {
        peer.onFailed(0);
        peer.onAnswered(10_000, 10_500);
        assertThat(peer.isSuspect()).isFalse();
    }
}
