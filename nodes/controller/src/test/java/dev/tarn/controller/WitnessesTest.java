package dev.tarn.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.Call;
import dev.tarn.proto.LogPosition;
import dev.tarn.proto.Reply;
import dev.tarn.proto.StateUpdate;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.runtime.Transport;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WitnessesTest {
    /** @param offsets of the states of those servers that answer, each named like its region */
    private static Optional<String> serverWithState(Map<String, Long> offsets) {
        ClusterConfig cluster = new ClusterConfig(
                "test",
                FakeCluster.REGIONS.stream()
                        .map(name -> new NodeConfig(name, Role.SERVER, name, name, name, name, 1, name))
                        .toList());
        Transport servers = new Transport() {
            @Override
            public CompletableFuture<Reply> call(String address, Call call, long timeoutMs) {
                Long offset = offsets.get(address.replace(":1", ""));
                return offset == null
                        ? CompletableFuture.failedFuture(new TarnException(ErrorCode.UNAVAILABLE, "No answer"))
                        : CompletableFuture.completedFuture(Reply.newBuilder()
                                .setStateUpdate(StateUpdate.newBuilder().setNextOffset(offset))
                                .build());
            }

            @Override
            public CompletableFuture<GetReply> get(String address, GetRequest request, long timeoutMs) {
                throw new UnsupportedOperationException();
            }
        };
        return Witnesses.of(LogPosition.getDefaultInstance(), cluster, servers)
                .ask()
                .thenApply(Founding::sign)
                .join();
    }

    @Test
    void silenceDoesNotShowThatThereWasNoLog() {
        assertThatThrownBy(() -> serverWithState(Map.of())).hasMessageContaining("half of the servers");
        assertThatThrownBy(() -> serverWithState(Map.of("east", 0L))).hasMessageContaining("half of the servers");
        assertThat(serverWithState(Map.of("east", 0L, "west", 0L))).isEmpty();
        assertThat(serverWithState(Map.of("west", 7L))).contains("server west holds a state from it");
    }
}
