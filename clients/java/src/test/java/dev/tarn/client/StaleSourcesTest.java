package dev.tarn.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.log.memory.VirtualLoop;
import dev.tarn.proto.Call;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.runtime.Transport;
import dev.tarn.protocol.state.StateFollower;
import dev.tarn.protocol.state.StateRelay;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each source that a client asks for the control state costs a handshake, and keeps a connection. */
class StaleSourcesTest implements Transport {
    private static final List<String> SOURCES =
            IntStream.range(0, 600).mapToObj(String::valueOf).toList();

    private final VirtualLoop loop = new VirtualLoop();
    private final StateRelay stale = new StateRelay(loop, ControlFold.EMPTY);
    private final StateRelay fresh = new StateRelay(loop, ControlFold.EMPTY);
    private final StateFollower follower =
            new StateFollower(loop, this, () -> SOURCES, ControlFold.EMPTY).preferringDatasets();
    private final Set<String> asked = new HashSet<>();
    private String freshSource = "";

    @BeforeEach
    void start() {
        loop.repeat(100, () -> fresh.freshness().advanceTo(loop.nowMs()));
        follower.start();
    }

    @Test
    void aLateLogDoesNotSendAClientToEveryServer() {
        loop.runFor(60_000);
        assertThat(asked).hasSizeBetween(20, 32);
    }

    @Test
    void norDoControllersThatAreDown() {
        loop.repeat(100, () -> stale.datasetsFreshness().advanceTo(loop.nowMs()));
        loop.runFor(60_000);
        assertThat(asked).hasSizeBetween(20, 32);
    }

    @Test
    void aFreshSourceFarDownTheListIsStillFound() {
        freshSource = "25";
        loop.runFor(60_000);
        assertThat(follower.freshness().asOfMs()).isGreaterThan(loop.nowMs() - 2_000);
    }

    @Override
    public CompletableFuture<Reply> call(String address, Call call, long timeoutMs) {
        asked.add(address);
        return (address.equals(freshSource) ? fresh : stale).answer(call.getSyncState());
    }

    @Override
    public CompletableFuture<GetReply> get(String address, GetRequest request, long timeoutMs) {
        throw new UnsupportedOperationException();
    }
}
