package dev.tarn.client.route;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.Server;
import org.junit.jupiter.api.Test;

class PeerTest {
    @Test
    void anOverdueCallThatIsLostLeavesNoBacklog() {
        Peer peer = new Peer(0, Server.getDefaultInstance(), false, new Latency(true), suspect -> {});
        peer.inFlight.onSent(0);
        peer.onOverdue(0);
        assertThat(peer.isBacklogged(100)).isTrue();
        peer.inFlight.onEnded(0);
        assertThat(peer.isBacklogged(3000)).isFalse();
    }

    @Test
    void aServerWhoseFirstAnswerAfterAnOutageIsLateIsSoonProbedAgain() {
        Peer peer = new Peer(0, Server.getDefaultInstance(), false, new Latency(true), suspect -> {});
        peer.suspect(Health.DOWN, 0);
        for (long nowMs = 1_000; nowMs < 10_000; nowMs += 1_000) {
            assertThat(peer.startProbe(nowMs)).isTrue();
            peer.probed(false, nowMs, nowMs);
        }
        assertThat(peer.startProbe(10_000)).isTrue();
        peer.probed(true, 10_000, 10_500);
        assertThat(peer.health()).isEqualTo(Health.SLOW);

        assertThat(peer.startProbe(10_550)).isTrue();
        peer.probed(true, 10_550, 10_550);
        assertThat(peer.health()).isEqualTo(Health.WELL);
    }
}
