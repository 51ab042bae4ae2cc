package dev.tarn.gateway;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Region;
import dev.tarn.proto.Server;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.Transport;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Whether any server of some regions answers this gateway. It asks neither the controllers nor the log, since reads outlive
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
    private final Function<ClusterState, Collection<String>> regions;
    private volatile @Nullable Answer latest;
    private int turn;

    private record Answer(Server server, long atMs) {}

    /** Watches all regions. */
    ServerWatch(Loop loop, Transport transport, Supplier<ClusterState> state) {
        this(loop, transport, state, now -> now.getRegionsMap().keySet());
    }

    /**
     * Watches the regions that could take this one's callers, and only while it is drained. The control state alone won't do, since it
     * stands still once the other regions are lost.
     */
    static ServerWatch ofStandIns(
            Loop loop, Transport transport, Supplier<ClusterState> state, String region, Set<String> withGateways) {
        return new ServerWatch(
                loop,
                transport,
                state,
                now -> now.getRegionsOrDefault(region, Region.getDefaultInstance())
                                .getDrained()
                        ? States.healthyRegions(now).stream()
                                .filter(withGateways::contains)
                                .toList()
                        : List.of());
    }

    private ServerWatch(
            Loop loop,
            Transport transport,
            Supplier<ClusterState> state,
            Function<ClusterState, Collection<String>> regions) {
        this.loop = loop;
        this.transport = transport;
        this.state = state;
        this.regions = regions;
    }

    void start() {
        loop.execute(this::ask);
    }

    boolean reachesAServer() {
        return answeredWithin(PATIENCE_MS).isPresent();
    }

    private Optional<Server> answeredWithin(long ms) {
        return Optional.ofNullable(latest)
                .filter(answer -> loop.nowMs() - answer.atMs < ms)
                .map(Answer::server)
                .filter(server -> regions.apply(state.get()).contains(server.getRegion()));
    }

    private void ask() {
        loop.schedule(PERIOD_MS, this::ask);
        answeredWithin(DOUBT_MS).ifPresentOrElse(this::ask, this::askOthers);
    }

    private void askOthers() {
        ClusterState now = state.get();
        for (String region : regions.apply(now)) {
            List<Server> servers = States.servers(now, region);
            for (int i = 0; i < Math.min(ASKED_PER_REGION, servers.size()); i++) {
                ask(servers.get(Math.floorMod(turn + i, servers.size())));
            }
        }
        turn += ASKED_PER_REGION;
    }

    /** A get of no keys takes the same path as a real one. */
    private void ask(Server server) {
        var _ = transport
                .get(server.getAddress(), GetRequest.PROBE, TIMEOUT_MS)
                .whenCompleteAsync(
                        (reply, failure) -> {
                            if (failure == null
                                    || isAnswer(TarnException.from(failure).code())) {
                                latest = new Answer(server, loop.nowMs());
                            }
                        },
                        loop);
    }

    private static boolean isAnswer(ErrorCode code) {
        return code == ErrorCode.NOT_FOUND || code == ErrorCode.OVERLOADED;
    }
}
