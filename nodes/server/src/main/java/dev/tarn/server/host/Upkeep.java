package dev.tarn.server.host;

import com.google.common.collect.Collections2;
import dev.tarn.protocol.runtime.LiveSteps;
import dev.tarn.server.base.HostedBase;
import dev.tarn.server.replica.ReplicaId;
import dev.tarn.server.work.Activity;
import dev.tarn.server.work.Resources;
import dev.tarn.store.base.Base;
import dev.tarn.store.stream.StreamChunk;
import dev.tarn.store.stream.StreamStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Goes round a server's stores, one step at a time: to compact them, and slowly, to find damage before a read does. */
final class Upkeep {
    private static final long COMPACTION_ROUND_MS = 1_000;
    private static final int IDLE_COMPACTION_ROUNDS = 10;
    private static final long SCRUB_ROUND_MS = 10_000;

    /** A round takes a step or more for each store, however small, and so would keep a server with many from ever resting. */
    private static final long SCRUB_REST_MS_PER_REPLICA = 5_000;

    private static final long LONGEST_SCRUB_REST_MS = 600_000;

    private final Resources resources;
    private final Map<ReplicaId, HostedReplica> replicas;
    private final LongSupplier changes;
    private final Activity activity;

    /** {@code step} takes a cursor, which is 0 at first, and gives the next one or {@link Base#SCRUBBED}. */
    private record Scrub(HostedReplica replica, Activity owner, Step step) {}

    @FunctionalInterface
    private interface Step {
        long take(long cursor, int bytes);
    }

    Upkeep(Resources resources, Map<ReplicaId, HostedReplica> replicas, LongSupplier changes, Activity activity) {
        this.changes = changes;
        this.resources = resources;
        this.replicas = replicas;
        this.activity = activity;
    }

    void start() {
        activity.after(COMPACTION_ROUND_MS, this::compactAll);
        activity.after(SCRUB_ROUND_MS, this::scrubAll);
    }

    /** One job looks at all stores, since most have nothing to do. A store that has been closed meanwhile says so too. */
    private void compactAll() {
        List<HostedReplica> all = List.copyOf(Collections2.filter(replicas.values(), Upkeep::working));
        CompletableFuture<List<HostedReplica>> due = activity.call(
                resources.slowWork(),
                () -> LiveSteps.call(
                        () -> all.stream().filter(Upkeep::mayNeedCompaction).toList()));
        long seen = changes.getAsLong();
        Runnable rest = () -> compactOnceChanged(seen, IDLE_COMPACTION_ROUNDS);
        activity.when(
                due.thenCompose(this::compactInTurn),
                worked -> {
                    if (worked) {
                        compactAll();
                    } else {
                        rest.run();
                    }
                },
                failure -> rest.run());
    }

    private void compactOnceChanged(long seen, int roundsLeft) {
        activity.onBeat(COMPACTION_ROUND_MS, () -> {
            if (changes.getAsLong() != seen || roundsLeft == 0) {
                compactAll();
            } else {
                compactOnceChanged(seen, roundsLeft - 1);
            }
        });
    }

    private static boolean mayNeedCompaction(HostedReplica replica) {
        try {
            return streamStores(replica).stream().anyMatch(StreamStore::needsCompaction);
        } catch (RuntimeException fault) {
            // The replica's own job meets it again, and halts that replica alone.
            return true;
        }
    }

    private CompletableFuture<Boolean> compactInTurn(List<HostedReplica> due) {
        CompletableFuture<Boolean> round = CompletableFuture.completedFuture(false);
        for (HostedReplica replica : due) {
            round = round.thenCompose(worked -> compact(replica).thenApply(compacted -> worked || compacted));
        }
        return round;
    }

    private CompletableFuture<Boolean> compact(HostedReplica replica) {
        if (!working(replica)) {
            return CompletableFuture.completedFuture(false);
        }
        List<StreamStore> stores = streamStores(replica);
        return replica.jobs()
                .change(replica.activity(), resources.slowWork(), () -> compactEach(replica.host(), stores))
                .exceptionally(failure -> false);
    }

    private static boolean compactEach(Host host, List<StreamStore> stores) {
        boolean worked = false;
        for (StreamStore store : stores) {
            long before = store.compactedBytes();
            worked |= LiveSteps.call(store::needsCompaction) && store.compact();
            host.count(Count.COMPACTED, store.compactedBytes() - before);
        }
        return worked;
    }

    private static List<StreamStore> streamStores(HostedReplica replica) {
        return replica.hostedStream().map(HostedStream::stores).orElse(List.of());
    }

    /** A halted replica's files are left just as they are. */
    private static boolean working(HostedReplica replica) {
        return !replica.halted() && replica.openView().isPresent();
    }

    private void scrubAll() {
        List<Scrub> stores = new ArrayList<>();
        long bytes = 0;
        for (HostedReplica replica : Collections2.filter(replicas.values(), Upkeep::working)) {
            for (StreamStore stream : streamStores(replica)) {
                long end = stream.state().position();
                if (end == 0) {
                    continue;
                }
                bytes += stream.diskBytes();
                stores.add(new Scrub(replica, replica.activity(), (cursor, most) -> {
                    // A version's deltas are closed when it is retired.
                    StreamChunk chunk = stream.isClosed() ? null : stream.readChunk(cursor, most);
                    return chunk == null || chunk.to() >= end ? Base.SCRUBBED : chunk.to();
                }));
            }
            for (HostedBase hosted : replica.bases().whole()) {
                Base base = hosted.whole().orElseThrow();
                bytes += base.diskBytes();
                stores.add(new Scrub(replica, hosted.activity(), base::scrub));
            }
        }
        // Each process starts elsewhere, so that restarts leave no store out.
        Collections.rotate(stores, (int) resources.machine().processId());
        scrub(new ArrayDeque<>(stores), 0, ScrubPace.of(bytes));
    }

    private void scrub(Deque<Scrub> stores, long cursor, ScrubPace pace) {
        // On the beat, to share the wake-ups of other work.
        long nextMs = (Math.floorDiv(resources.loop().nowMs(), pace.stepMs()) + 1) * pace.stepMs();
        Scrub store = stores.peekFirst();
        if (store == null) {
            activity.after(
                    Math.clamp(replicas.size() * SCRUB_REST_MS_PER_REPLICA, SCRUB_ROUND_MS, LONGEST_SCRUB_REST_MS),
                    this::scrubAll);
            return;
        }
        store.replica()
                .jobs()
                .use(store.owner(), resources.slowWork(), () -> store.step().take(cursor, pace.stepBytes()))
                .exceptionally(failure -> Base.SCRUBBED)
                .thenAccept(next -> {
                    if (next == Base.SCRUBBED) {
                        stores.removeFirst();
                    }
                    activity.after(
                            Math.max(0, nextMs - resources.loop().nowMs()),
                            () -> scrub(stores, next == Base.SCRUBBED ? 0 : next, pace));
                });
    }
}
