package dev.tarn.client.changes;

import dev.tarn.client.read.ReplicaSelector;
import dev.tarn.client.route.KnownReplica;
import dev.tarn.client.route.Peer;
import dev.tarn.client.route.Rank;
import dev.tarn.client.route.Route;
import dev.tarn.client.route.Router;
import dev.tarn.proto.Call;
import dev.tarn.proto.ChangePage;
import dev.tarn.proto.ReadChanges;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.runtime.Freshness;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.Transport;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gets one partition's page from the replica that a get would choose, on the client's loop.
 *
 * <p>A sound server may take seconds over a page, so a late page says nothing of it. The server is probed instead, and the next replica is
 * asked once gets would leave it too. The first page to arrive counts.
 */
public final class PageSource {
    private static final long CALL_TIMEOUT_MS = 4_000;
    private static final long KEEPING_UP_MS = 5_000;
    private static final long REVIEW_MS = 50;

    /** By then a server that is only busy has refused the call. */
    private static final long STUCK_MS = 2_600;

    /** The lowest, so that pages keep away from servers that are warming or overloaded. */
    private static final int PRIORITY = 0;

    final PageRoom room = new PageRoom(Runtime.getRuntime().maxMemory() / 8);

    private final Loop loop;
    private final Transport transport;
    private final Router router;
    private final int salt;

    record Answer(ChangePage page, long freshAsOfMs) {}

    /** The salt spreads clients over the replicas. */
    public PageSource(Loop loop, Transport transport, Router router, int salt) {
        this.loop = loop;
        this.transport = transport;
        this.router = router;
        this.salt = salt;
    }

    CompletableFuture<Answer> page(String dataset, ReadChanges call, long deadlineMs) {
        Fetch fetch = new Fetch(dataset, call, deadlineMs);
        fetch.askNext();
        return fetch.result;
    }

    /** Whether no other replica, and no later try, would do better. */
    static boolean isFinal(TarnException failure) {
        return failure.code() == ErrorCode.INVALID
                || failure.code() == ErrorCode.FORBIDDEN
                || failure.code() == ErrorCode.UNAUTHENTICATED;
    }

    private final class Fetch {
        final CompletableFuture<Answer> result = new CompletableFuture<>();

        private final String dataset;
        private final ReadChanges call;
        private final long deadlineMs;
        private final ReplicaSelector selector;
        private final Set<Peer> asked = new HashSet<>();
        private final Set<Peer> unanswered = new HashSet<>();

        /** Until then a replica that lags is to refuse. The rest of the time is for taking its page anyway. */
        private long choosyUntilMs;

        /** A load that this region can't carry must not spill into the others. */
        private @Nullable String overloadedRegion;

        private TarnException cause = new TarnException(ErrorCode.UNAVAILABLE, "None answered in time");
        private @Nullable Peer latest;
        private Loop.Timer review = () -> {};

        Fetch(String dataset, ReadChanges call, long deadlineMs) {
            this.dataset = dataset;
            this.call = call;
            this.deadlineMs = deadlineMs;
            // A consumer keeps to one of equally good replicas, since another may have to catch up with its cursor
            // first.
            int ownSalt = Objects.hash(salt, call.getPart(), call.getPartition());
            selector = new ReplicaSelector(0, loop.nowMs(), deadlineMs, ownSalt);
            choosyUntilMs = loop.nowMs() + (deadlineMs - loop.nowMs()) / 2;
        }

        /** By the newest control state. */
        private KnownReplica[] replicas() {
            Route route = router.find(dataset);
            if (route == null
                    || route.dataset.getId() != call.getDatasetId()
                    || call.getPartition() >= Partitions.placed(route.dataset)) {
                return new KnownReplica[0];
            }
            var unused = router.connect(route);
            selector.at(route, PRIORITY, loop.nowMs());
            return route.replicas(call.getPartition());
        }

        private @Nullable KnownReplica choose() {
            KnownReplica[] replicas = replicas();
            long tried = 0;
            for (int i = 0; i < replicas.length; i++) {
                Peer peer = replicas[i].peer();
                boolean spared = overloadedRegion != null && !overloadedRegion.equals(peer.region);
                tried |= spared || asked.contains(peer) ? 1L << i : 0;
            }
            return selector.choose(replicas, call.getPartition(), tried);
        }

        private boolean mayKeepUp(@Nullable KnownReplica replica) {
            return replica != null
                    && loop.nowMs() < choosyUntilMs
                    && (asked.isEmpty()
                            || (selector.chosenPlace() <= Rank.ABROAD
                                    && replica.mayBeFresh(call.getPartition(), loop.nowMs())));
        }

        void askNext() {
            review.cancel();
            KnownReplica replica = choose();
            if (choosyUntilMs != Freshness.NEVER && overloadedRegion == null && !mayKeepUp(replica)) {
                choosyUntilMs = Freshness.NEVER;
                asked.retainAll(unanswered);
                replica = choose();
            }
            latest = replica == null || loop.nowMs() >= deadlineMs ? null : replica.peer();
            if (latest != null) {
                ask(latest);
            } else if (unanswered.isEmpty()) {
                fail();
            }
        }

        private void ask(Peer peer) {
            long sentMs = loop.nowMs();
            asked.add(peer);
            unanswered.add(peer);
            review = loop.schedule(REVIEW_MS + peer.latency.distanceMs(), () -> review(peer, sentMs));
            Call message = Call.newBuilder()
                    .setReadChanges(call.toBuilder().setMaxLagMs(choosyUntilMs == Freshness.NEVER ? 0 : KEEPING_UP_MS))
                    .build();
            var unused = transport
                    .call(peer.address(), message, Math.min(CALL_TIMEOUT_MS, deadlineMs - sentMs))
                    .thenApply(reply -> answer(reply.getChangePage(), sentMs))
                    .whenCompleteAsync(
                            (answer, thrown) -> {
                                unanswered.remove(peer);
                                if (thrown == null) {
                                    review.cancel();
                                    result.complete(answer);
                                } else if (!result.isDone()) {
                                    failed(peer, TarnException.from(thrown));
                                }
                            },
                            loop);
        }

        private void review(Peer peer, long sentMs) {
            long nowMs = loop.nowMs();
            // Its neighbours too, so that a silent region costs one wait and not one for each server.
            for (KnownReplica replica : replicas()) {
                if (replica.peer().region.equals(peer.region)) {
                    replica.peer().probeUnlessHeard(nowMs - REVIEW_MS, nowMs);
                }
            }
            if (peer.isDown() || selector.hasGivenUpOn(peer) || nowMs - sentMs >= STUCK_MS) {
                askNext();
            } else {
                review = loop.schedule(REVIEW_MS, () -> review(peer, sentMs));
            }
        }

        private void failed(Peer peer, TarnException failure) {
            if (failure.code() == ErrorCode.OVERLOADED) {
                overloadedRegion = peer.region;
            }
            if (failure.code() != ErrorCode.UNAVAILABLE || cause.code() == ErrorCode.UNAVAILABLE) {
                cause = failure;
            }
            if (isFinal(failure)) {
                fail();
            } else if (latest == null || peer.equals(latest)) {
                askNext();
            }
        }

        private void fail() {
            review.cancel();
            result.completeExceptionally(new TarnException(
                    cause.code(),
                    "No replica gave the changes of partition " + call.getPartition() + ". " + cause.getMessage(),
                    cause));
        }
    }

    private static Answer answer(ChangePage page, long sentMs) {
        // A server of release 0.6.0 blanks the rows of a user who can't read all datasets.
        if (page.getRowsList().stream().anyMatch(row -> !row.hasKey() && !row.hasErased())) {
            throw new TarnException(
                    ErrorCode.UNAVAILABLE, "The server sent rows without keys. Call again once it has been upgraded");
        }
        return new Answer(page, page.hasFreshMs() ? sentMs + page.getFreshMs() : Freshness.NEVER);
    }
}
