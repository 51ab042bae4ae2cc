package dev.tarn.client.write;

import dev.tarn.proto.Call;
import dev.tarn.proto.CountWrites;
import dev.tarn.proto.Reply;
import dev.tarn.proto.SavedWrite;
import dev.tarn.proto.Server;
import dev.tarn.proto.WatchKeys;
import dev.tarn.proto.WriteCount;
import dev.tarn.proto.WriteCounts;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.Transport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * A watch of one partition's keys. All of the region's replicas keep it, and at least two, so that the counts outlast the loss of any
 * one. The others are asked only if none of those answers. All give the same counts, so the first answer is taken.
 */
final class PartitionWatch {
    private static final int LEAST_REPLICAS = 2;
    /** How long the writes wait for the region's other replicas, once one watches. A later one usually still sees them. */
    private static final long GRACE_MS = 20;

    private static final long ASK_OTHERS_MS = 500;
    /** Longer than a replica waits to catch up. */
    private static final long TIMEOUT_MS = 12_000;

    private record Asked(Server server, CompletableFuture<Reply> watching) {}

    private final Loop loop;
    private final Transport transport;
    private final String region;
    private final WatchKeys keys;
    private final CompletableFuture<Void> begun = new CompletableFuture<>();
    private final CompletableFuture<WriteCounts> counts = new CompletableFuture<>();
    /** The caller's, until it ends the watch. */
    private final CountWrites.Builder writes = CountWrites.newBuilder();

    // The loop's.
    private final Queue<Server> unasked;
    private final List<Asked> asked = new ArrayList<>();
    private int pending;
    private int pendingAtHome;
    private boolean watched;
    private TarnException failure = new TarnException(ErrorCode.UNAVAILABLE, "The partition has no replica");
    private Loop.Timer timer = () -> {};

    private PartitionWatch(Loop loop, Transport transport, String region, List<Server> replicas, WatchKeys keys) {
        this.loop = loop;
        this.transport = transport;
        this.region = region;
        this.keys = keys;
        unasked = new ArrayDeque<>(replicas.stream()
                .sorted(Comparator.comparing((Server server) -> !server.getUp())
                        .thenComparing(server -> !isAtHome(server)))
                .toList());
    }

    static PartitionWatch begin(Loop loop, Transport transport, String region, List<Server> replicas, WatchKeys keys) {
        PartitionWatch watch = new PartitionWatch(loop, transport, region, replicas, keys);
        loop.execute(watch::askFirst);
        return watch;
    }

    CompletableFuture<Void> begun() {
        return begun;
    }

    CompletableFuture<WriteCount> add(SavedWrite write) {
        int index = writes.getWritesCount();
        writes.addWrites(write);
        return counts.thenApply(all -> all.getCounts(index));
    }

    void end() {
        Call call = Call.newBuilder()
                .setCountWrites(writes.setWatchId(keys.getWatchId()))
                .build();
        loop.execute(() -> CompletableFuture.allOf(asked.stream()
                        .map(replica -> replica.watching
                                .thenCompose(watching -> transport.call(replica.server.getAddress(), call, TIMEOUT_MS))
                                .thenAccept(reply -> counts.complete(reply.getWriteCounts())))
                        .toArray(CompletableFuture<?>[]::new))
                .whenCompleteAsync(
                        (done, thrown) -> {
                            if (thrown != null) {
                                counts.completeExceptionally(thrown);
                            }
                        },
                        loop));
    }

    private void askFirst() {
        while (!unasked.isEmpty() && (asked.size() < LEAST_REPLICAS || isAtHome(unasked.element()))) {
            ask(unasked.remove());
        }
        timer = loop.schedule(ASK_OTHERS_MS, this::askOthers);
        review();
    }

    private void askOthers() {
        while (!unasked.isEmpty()) {
            ask(unasked.remove());
        }
    }

    private void ask(Server server) {
        int atHome = isAtHome(server) ? 1 : 0;
        pending++;
        pendingAtHome += atHome;
        CompletableFuture<Reply> watching = transport.call(
                server.getAddress(), Call.newBuilder().setWatchKeys(keys).build(), TIMEOUT_MS);
        asked.add(new Asked(server, watching));
        watching.whenCompleteAsync(
                (reply, thrown) -> {
                    pending--;
                    pendingAtHome -= atHome;
                    if (thrown != null) {
                        failure = TarnException.from(thrown);
                    } else if (!watched) {
                        watched = true;
                        timer.cancel();
                        timer = loop.schedule(GRACE_MS, () -> begun.complete(null));
                    }
                    review();
                },
                loop);
    }

    private void review() {
        if (!watched && pendingAtHome == 0 && asked.size() > pending) {
            askOthers();
        }
        if (watched ? pendingAtHome == 0 : pending == 0) {
            timer.cancel();
            if (watched) {
                begun.complete(null);
            } else {
                begun.completeExceptionally(failure);
            }
        }
    }

    private boolean isAtHome(Server server) {
        return server.getUp() && server.getRegion().equals(region);
    }
}
