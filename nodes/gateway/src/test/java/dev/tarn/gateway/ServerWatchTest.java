package dev.tarn.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.log.memory.VirtualLoop;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Region;
import dev.tarn.proto.Reply;
import dev.tarn.proto.Server;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.runtime.Transport;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ServerWatchTest implements Transport {
    private final VirtualLoop loop = new VirtualLoop();
    private final Set<String> answering = new HashSet<>();

    private final ClusterState.Builder state = ClusterState.newBuilder();

    @BeforeEach
    void addRegions() {
        for (String region : List.of("east", "west")) {
            setDrained(region, false);
            for (int i = 0; i < 10; i++) {
                String name = region + i;
                Servers.put(
                        state,
                        name,
                        Server.newBuilder()
                                .setName(name)
                                .setRegion(region)
                                .setAddress(name)
                                .build());
            }
        }
    }

    private void setDrained(String region, boolean drained) {
        state.putRegions(
                region, Region.newBuilder().setTerm(1).setDrained(drained).build());
    }

    @Test
    void aDrainedGatewayGivesUpItsCallersOnlyWhileAnotherRegionCanTakeThem() {
        answering.addAll(List.of("east0", "west9"));
        Set<String> withGateways = new HashSet<>(List.of("east", "west"));
        ServerWatch standIns = ServerWatch.ofStandIns(loop, this, state::build, "east", withGateways);
        standIns.start();
        loop.runFor(5000);
        assertThat(standIns.reachesAServer()).isFalse();

        setDrained("east", true);
        loop.runUntil(3000, standIns::reachesAServer);
        answering.remove("west9");
        loop.runFor(10_000);
        assertThat(standIns.reachesAServer())
                .as("with west lost, which the state doesn't show")
                .isFalse();

        answering.add("west9");
        loop.runUntil(3000, standIns::reachesAServer);
        setDrained("west", true);
        assertThat(standIns.reachesAServer()).as("with no healthy region").isFalse();
        setDrained("west", false);
        withGateways.remove("west");
        assertThat(standIns.reachesAServer()).as("with no other gateway").isFalse();
        withGateways.add("west");
        assertThat(standIns.reachesAServer()).isTrue();
        setDrained("east", false);
        assertThat(standIns.reachesAServer()).as("once it is restored").isFalse();
    }

    @Test
    void aGatewayIsReadyWhileSomeServerOfAnyRegionAnswers() {
        ServerWatch watch = new ServerWatch(loop, this, state::build);
        watch.start();
        loop.runFor(5000);
        assertThat(watch.reachesAServer()).isFalse();

        for (String only : List.of("east0", "west9")) {
            answering.clear();
            answering.add(only);
            loop.runUntil(3000, watch::reachesAServer);
            for (int second = 0; second < 30; second++) {
                loop.runFor(1000);
                assertThat(watch.reachesAServer()).as("with " + only).isTrue();
            }
        }

        answering.clear();
        loop.runFor(10_000);
        assertThat(watch.reachesAServer()).isFalse();
    }

    @Override
    public CompletableFuture<Reply> call(String address, Call call, long timeoutMs) {
        throw new AssertionError("Only servers are asked, and only for a get");
    }

    @Override
    public CompletableFuture<GetReply> get(String address, GetRequest request, long timeoutMs) {
        CompletableFuture<GetReply> reply = new CompletableFuture<>();
        boolean answers = answering.contains(address);
        loop.schedule(
                answers ? 1 : timeoutMs,
                () -> reply.completeExceptionally(
                        new TarnException(answers ? ErrorCode.NOT_FOUND : ErrorCode.UNAVAILABLE, address)));
        return reply;
    }
}
