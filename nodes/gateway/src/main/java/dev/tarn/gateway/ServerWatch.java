package dev.tarn.gateway;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Server;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.Transport;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Whether any server answers this gateway, in any region. It asks neither the controllers nor the log, since reads outlive
 * those. Its work runs on the loop.
 */
final class ServerWatch {
    private static final long PERIOD_MS = 500;
    private static final long TIMEOUT_MS = 3000;
    /** After this long without an answer it asks others too. */
    private static final long DOUBT_MS = 1500;
    /** Long enough for a pause or a lost region not to take a sound gateway out of its load balancer. */
    private static final long PATIENCE_MS = 10_000;

    private static final int ASKED_PER_REGION = 3;

    private final Loop loop;
    private final Transport transport;
    private final Supplier<ClusterState> state;
    private volatile long answeredMs;
    private @Nullable String latest;
    private int turn;

    ServerWatch(Loop loop, Transport transport, Supplier<ClusterState> state) {
        this.loop = loop;
        this.transport = transport;
        this.state = state;
        answeredMs = loop.nowMs() - PATIENCE_MS;
    }

    void start() {
        loop.execute(this::ask);
    }

    boolean reachesAServer() {
        return loop.nowMs() - answeredMs < PATIENCE_MS;
    }

    private void ask() {
        loop.schedule(PERIOD_MS, this::ask);
        if (latest != null && loop.nowMs() - answeredMs < DOUBT_MS) {
            ask(latest);
            return;
        }
        ClusterState now = state.get();
        for (String region : now.getRegionsMap().keySet()) {
            List<Server> servers = States.servers(now, region);
            for (int i = 0; i < Math.min(ASKED_PER_REGION, servers.size()); i++) {
                ask(servers.get(Math.floorMod(turn + i, servers.size())).getAddress());
            }
        }
        turn += ASKED_PER_REGION;
    }

    /** A get of no keys takes the same path as a real one. */
    private void ask(String address) {
        var _ = transport
                .get(address, GetRequest.PROBE, TIMEOUT_MS)
                .whenCompleteAsync(
                        (reply, failure) -> {
                            if (failure == null
                                    || isAnswer(TarnException.from(failure).code())) {
                                latest = address;
                                answeredMs = loop.nowMs();
                            }
                        },
                        loop);
    }

    private static boolean isAnswer(ErrorCode code) {
        return code == ErrorCode.NOT_FOUND || code == ErrorCode.OVERLOADED;
    }
}
