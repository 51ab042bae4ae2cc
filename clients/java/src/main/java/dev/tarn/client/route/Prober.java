package dev.tarn.client.route;

import static java.util.Objects.requireNonNull;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.runtime.Lane;
import dev.tarn.protocol.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Sends the gets that no read should have to: those that open connections, at a set pace, and those that find a suspect well
 * again. Its state belongs to the client's loop, and it sleeps while it has nothing to do.
 */
final class Prober {
    private static final long PERIOD_MS = 20;
    /** So 1,500 servers take 2 s, and no read waits behind more handshakes than these. */
    private static final int CONNECTS_PER_PERIOD = 16;

    /** A probe of a server that is down opens a connection on the reads' thread. Those that succeed allow more. */
    private static final int RECONNECTS_PER_PERIOD = 2;

    private static final int PROBES_PER_PERIOD = 32;
    private static final long LONGEST_GAP_MS = 200;
    private static final int MOST_CONNECTING = 48;
    private static final long TIMEOUT_MS = 1500;

    private final Loop loop;
    private final List<Lane> lanes;
    private final Predicate<Peer> wanted;
    private final RegionSilence silence;
    private final Supplier<CompletableFuture<?>> callHome;
    private final Map<Peer, Watch> suspects = new LinkedHashMap<>();
    private final Deque<Peer> unconnected = new ArrayDeque<>();
    private final Map<Peer, CompletableFuture<Void>> connections = new HashMap<>();
    private int reconnected;
    private boolean ticking;

    /** The longer a server has been a suspect, the less often it is probed. */
    private static final class Watch {
        final long sinceMs;
        long nextProbeMs;

        Watch(long sinceMs) {
            this.sinceMs = sinceMs;
            nextProbeMs = sinceMs;
        }
    }

    /**
     * Starts with nothing to do.
     *
     * @param wanted false once the server has left, or the client is closed
     * @param silence of our region
     */
    Prober(
            Loop loop,
            List<Lane> lanes,
            Predicate<Peer> wanted,
            RegionSilence silence,
            Supplier<CompletableFuture<?>> callHome) {
        this.silence = silence;
        this.callHome = callHome;
        this.loop = loop;
        this.lanes = lanes;
        this.wanted = wanted;
    }

    /** Completes once the server has answered or failed to. */
    CompletableFuture<Void> connect(Peer peer) {
        if (peer.isConnected() || peer.isDown()) {
            return CompletableFuture.completedFuture(null);
        }
        tickIn(0);
        return connections.computeIfAbsent(peer, unused -> {
            unconnected.add(peer);
            return new CompletableFuture<>();
        });
    }

    void watch(Peer suspect) {
        suspects.putIfAbsent(suspect, new Watch(loop.nowMs()));
        tickIn(PERIOD_MS);
    }

    /** The second of two, since the first may include a handshake. Empty if the server didn't answer. */
    CompletableFuture<OptionalLong> roundTripMs(Peer peer) {
        return ask(lanes.get(0), peer).thenCompose(first -> {
            long sentMs = loop.nowMs();
            return (first ? ask(lanes.get(0), peer) : CompletableFuture.completedFuture(false))
                    .thenApply(answered -> answered ? OptionalLong.of(loop.nowMs() - sentMs) : OptionalLong.empty());
        });
    }

    private void tickIn(long delayMs) {
        if (!ticking) {
            ticking = true;
            loop.schedule(delayMs, this::tick);
        }
    }

    private void tick() {
        ticking = false;
        suspects.keySet().removeIf(peer -> !peer.isSuspect() || !wanted.test(peer));
        probeSuspects();
        if (!suspects.isEmpty() && silence.startCall(loop.nowMs())) {
            var unused = isAnswered(callHome.get()).thenAccept(answered -> silence.onCallEnded(answered, loop.nowMs()));
        }
        int room = Math.min(CONNECTS_PER_PERIOD, MOST_CONNECTING - (connections.size() - unconnected.size()));
        for (; room > 0 && !unconnected.isEmpty(); room--) {
            Peer peer = unconnected.remove();
            peer.connectingSinceMs = loop.nowMs();
            var unused = probe(peer)
                    .thenRunAsync(() -> requireNonNull(connections.remove(peer)).complete(null), loop);
        }
        if (!suspects.isEmpty() || !unconnected.isEmpty()) {
            tickIn(PERIOD_MS);
        }
    }

    /** In turn, and only a few at a time, since a whole zone may have died. */
    private void probeSuspects() {
        int reconnects = Math.min(CONNECTS_PER_PERIOD, RECONNECTS_PER_PERIOD * (1 + reconnected));
        reconnected = 0;
        long nowMs = loop.nowMs();
        List<Peer> due = new ArrayList<>();
        for (Map.Entry<Peer, Watch> suspect : suspects.entrySet()) {
            Peer peer = suspect.getKey();
            if (!peer.hasFailed() && peer.seemsDead(nowMs, nowMs)) {
                peer.onFailed(nowMs);
            }
            if (nowMs >= suspect.getValue().nextProbeMs
                    && peer.up
                    && due.size() < PROBES_PER_PERIOD
                    && (!peer.hasFailed() || reconnects-- > 0)) {
                due.add(peer);
            }
        }
        for (Peer peer : due) {
            Watch watch = requireNonNull(suspects.remove(peer));
            suspects.put(peer, watch);
            watch.nextProbeMs = Long.MAX_VALUE;
            boolean hadFailed = peer.hasFailed();
            var unused = probe(peer)
                    .thenRunAsync(
                            () -> {
                                reconnected += hadFailed && !peer.hasFailed() ? 1 : 0;
                                watch.nextProbeMs =
                                        loop.nowMs() + Math.min(LONGEST_GAP_MS, loop.nowMs() - watch.sinceMs);
                            },
                            loop);
        }
    }

    /** It goes on every lane, since each may have a connection of its own to open. */
    private CompletableFuture<?> probe(Peer peer) {
        long sentMs = loop.nowMs();
        if (!wanted.test(peer) || (peer.isConnected() && !peer.isSuspect())) {
            return CompletableFuture.completedFuture(null);
        }
        List<CompletableFuture<Boolean>> answers =
                lanes.stream().map(lane -> ask(lane, peer)).toList();
        return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                .thenRun(() -> {
                    if (answers.stream().allMatch(CompletableFuture::join)) {
                        peer.onHeard(sentMs, loop.nowMs());
                    } else {
                        peer.onProbeFailed(sentMs, loop.nowMs());
                    }
                });
    }

    private CompletableFuture<Boolean> ask(Lane lane, Peer peer) {
        return isAnswered(lane.get(
                peer.address(),
                GetRequest.PROBE,
                Math.max(TIMEOUT_MS, peer.latency.deadAfterMs(loop.nowMs(), loop.nowMs()))));
    }

    private static CompletableFuture<Boolean> isAnswered(CompletableFuture<?> request) {
        return request.handle((reply, failure) ->
                failure == null || TarnException.from(failure).code() != ErrorCode.UNAVAILABLE);
    }
}
