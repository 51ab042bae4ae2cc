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
import org.junit.jupiter.api.Test;

class ServerWatchTest implements Transport {
    private final VirtualLoop loop = new VirtualLoop();
    private final Set<String> answering = new HashSet<>();

    @Test
    void aGatewayIsReadyWhileSomeServerOfAnyRegionAnswers() {
        ClusterState.Builder state = ClusterState.newBuilder();
        for (String region : List.of("east", "west")) {
            state.putRegions(region, Region.getDefaultInstance());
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
