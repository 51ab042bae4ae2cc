package dev.tarn.client.changes;

import dev.tarn.client.control.Placements;
import dev.tarn.proto.Call;
import dev.tarn.proto.ChangePage;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.ReadChanges;
import dev.tarn.proto.Server;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.runtime.Freshness;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.Transport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Gets one partition's page from its replicas, one after another: first from those that keep up, at home before abroad. */
public final class PageSource {
    private static final long CALL_TIMEOUT_MS = 4_000;
    private static final long KEEPING_UP_MS = 5_000;

    /** A server that didn't answer in time is asked last for so long. */
    private static final long SHUNNED_MS = 30_000;

    private final Loop loop;
    private final Transport transport;
    private final String region;
    private final Map<String, Long> silentAtMs = new ConcurrentHashMap<>();

    record Answer(ChangePage page, long freshAsOfMs) {}

    private record Try(Server server, long maxLagMs, long endMs) {}

    public PageSource(Loop loop, Transport transport, String region) {
        this.loop = loop;
        this.transport = transport;
        this.region = region;
    }

    CompletableFuture<Answer> page(ClusterState state, Dataset dataset, ReadChanges call, long deadlineMs) {
        List<Server> servers = new ArrayList<>(Placements.replicas(state, dataset, call.getPartition()));
        // Spreads the partitions and the parts over the replicas.
        Collections.rotate(servers, call.getPartition() + call.getPart() % Math.max(1, servers.size()));
        servers.sort(Comparator.comparing(server -> !server.getRegion().equals(region)));
        Queue<Try> tries = new ArrayDeque<>();
        // A region that is cut off must have time left to ask its own lagging replicas.
        long halfTimeMs = loop.nowMs() + (deadlineMs - loop.nowMs()) / 2;
        servers.stream()
                .filter(server -> seemsUp(state, server))
                .forEach(server -> tries.add(
                        new Try(server, KEEPING_UP_MS, server.getRegion().equals(region) ? deadlineMs : halfTimeMs)));
        servers.sort(Comparator.comparing(server -> !seemsUp(state, server)));
        servers.forEach(server -> tries.add(new Try(server, 0, deadlineMs)));
        return ask(tries, call, new TarnException(ErrorCode.UNAVAILABLE, "It has none"));
    }

    private boolean seemsUp(ClusterState state, Server server) {
        return server.getUp()
                && States.alive(state, server.getRegion())
                && !state.getRegionsOrThrow(server.getRegion()).getDrained()
                && loop.nowMs() - silentAtMs.getOrDefault(server.getName(), Freshness.NEVER) > SHUNNED_MS;
    }

    private CompletableFuture<Answer> ask(Queue<Try> tries, ReadChanges call, TarnException last) {
        long sentMs = loop.nowMs();
        tries.removeIf(late -> sentMs >= late.endMs());
        Try next = tries.poll();
        if (next == null || isDenial(last)) {
            return CompletableFuture.failedFuture(new TarnException(
                    last.code(),
                    "No replica gave the changes of partition " + call.getPartition() + ". " + last.getMessage(),
                    last));
        }
        Call message = Call.newBuilder()
                .setReadChanges(call.toBuilder().setMaxLagMs(next.maxLagMs()))
                .build();
        return transport
                .call(next.server().getAddress(), message, Math.min(CALL_TIMEOUT_MS, next.endMs() - sentMs))
                .thenApply(reply -> {
                    ChangePage page = reply.getChangePage();
                    silentAtMs.remove(next.server().getName());
                    requireNames(page);
                    return new Answer(page, page.hasFreshMs() ? sentMs + page.getFreshMs() : Freshness.NEVER);
                })
                .exceptionallyComposeAsync(
                        thrown -> {
                            TarnException cause = TarnException.from(thrown);
                            if (loop.nowMs() - sentMs >= CALL_TIMEOUT_MS) {
                                silentAtMs.put(next.server().getName(), loop.nowMs());
                            }
                            // A load that the region can't carry must not spill into the others.
                            if (cause.code() == ErrorCode.OVERLOADED) {
                                tries.removeIf(other -> other.maxLagMs() < next.maxLagMs()
                                        || !other.server()
                                                .getRegion()
                                                .equals(next.server().getRegion()));
                            }
                            boolean saysLess = last.code() == ErrorCode.OVERLOADED && !isDenial(cause);
                            return ask(tries, call, saysLess ? last : cause);
                        },
                        loop);
    }

    /** A server of release 0.6.0 blanks the rows of a user who can't read all datasets. */
    private static void requireNames(ChangePage page) {
        if (page.getRowsList().stream().anyMatch(row -> !row.hasKey() && !row.hasErased())) {
            throw new TarnException(
                    ErrorCode.UNAVAILABLE, "The server sent rows without keys. Call again once it has been upgraded");
        }
    }

    static boolean isDenial(TarnException failure) {
        return failure.code() == ErrorCode.FORBIDDEN || failure.code() == ErrorCode.UNAUTHENTICATED;
    }
}
