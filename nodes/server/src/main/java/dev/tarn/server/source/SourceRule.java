package dev.tarn.server.source;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tarn.protocol.control.States;
import dev.tarn.server.host.HostedReplica;
import dev.tarn.server.host.ReplicaState.Choosing;
import dev.tarn.server.host.ReplicaState.Following;
import dev.tarn.server.host.ReplicaState.Leading;
import dev.tarn.server.replication.LogReader;
import dev.tarn.server.replication.PeerReader;
import dev.tarn.server.replication.Timing;
import dev.tarn.server.source.PeerSurvey.Answer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The one rule by which a replica chooses its source:
 *
 * <ol>
 *   <li>the first replica ahead in line that is fresh;
 *   <li>else, if this one is far behind or lacks part of a copy, the nearest peer that has more, unless that is
 *       in another region and the stream has outrun a copy from there, or this one serves and that peer is stale;
 *   <li>else the log, for which an embedded reader has no right: it waits.
 * </ol>
 *
 * <p>The first two steps pass over the {@link FailedDonors}, so a copy that no peer can supply comes from the log.
 *
 * <p>It takes none if a peer has halted over records that the log has lost: see {@link LossWitnesses}.
 *
 * <p>Its bases come the same way, except that one which is late for its push takes the second step first.
 *
 * <p>Freshness starts only at the log and can only age on its way, so replicas that follow each other in a circle go
 * stale, and one of them turns to the log. A wrong choice costs time and nothing else.
 */
public record SourceRule(HostedReplica replica, PeerSurvey survey, FailedDonors failed) {
    private static final long LOG_AWAY_MS = 3_000;
    private static final Optional<Source> LOG = Optional.of(new Source.TheLog());

    public SourceRule(HostedReplica replica, FailedDonors failed) {
        this(replica, new PeerSurvey(replica), failed);
    }

    /** Whether the rule would leave the replica as it is without asking anyone, as it does nearly always. Cheap. */
    public static boolean hasBestSource(HostedReplica replica) {
        if (replica.predatesLoss()
                || States.lossReported(
                        replica.host().state().get(), replica.id().datasetId())) {
            return false;
        }
        return switch (replica.state()) {
            case Following(PeerReader leader) -> replica.peers().isHead(leader.address());
            case Leading _ ->
                replica.peers().isSelfHead() && replica.view().serving() && replica.lagMs() <= Timing.STALE_MS;
            default -> false;
        };
    }

    /** Empty if the replica should stay as it is. */
    public CompletableFuture<Optional<Source>> forStream() {
        return witnesses().reported() ? unlessLost(this::best) : best();
    }

    private CompletableFuture<Optional<Source>> unlessLost(Supplier<CompletableFuture<Optional<Source>>> otherwise) {
        return witnesses()
                .ask()
                .thenCompose(halt -> halt.isPresent() ? completedFuture(halt.map(Source.None::new)) : otherwise.get());
    }

    private LossWitnesses witnesses() {
        return new LossWitnesses(replica, survey);
    }

    private CompletableFuture<Optional<Source>> best() {
        List<String> ahead = replica.peers().ahead();
        int current = leader().map(ahead::indexOf).orElse(-1);
        List<String> better = current < 0 ? ahead : ahead.subList(0, current);
        int near = Math.min(better.size(), replica.peers().inRegion().size());
        return survey.nearest(better.subList(0, near), better.subList(near, better.size()), this::canLead)
                .thenCompose(found -> found.isPresent() || current >= 0
                        ? completedFuture(found.map(Source.Leader::new))
                        : withoutLeader());
    }

    private CompletableFuture<Optional<Source>> withoutLeader() {
        if (replica.view().serving() && replica.lagMs() <= Timing.FAR_BEHIND_MS) {
            return completedFuture(canAwaitLeader() ? Optional.empty() : LOG);
        }
        return survey.nearest(replica.peers(), this::worthCopying)
                .thenCompose(donor -> donor.isPresent()
                        ? completedFuture(donor.map(Source.Donor::new))
                        : unlessLost(() -> completedFuture(logUnlessInDoubt())));
    }

    /** A new dataset has nothing to read, and half of its followers start before their leaders. */
    private boolean canAwaitLeader() {
        return replica.state() instanceof Choosing
                && !replica.dataset().getStreamed()
                && replica.dataset().getPushesCount() == 0
                && !replica.peers().isSelfHead()
                && !replica.writer().holding();
    }

    /** The control state doesn't say which partition has lost records, and the peers that know may be out of reach. */
    private Optional<Source> logUnlessInDoubt() {
        if (replica.blank() && witnesses().reported()) {
            replica.warn("waits for a peer to copy", "the log has lost records of its dataset");
            return Optional.empty();
        }
        return LOG;
    }

    /** A peer that holds the base whole, or one in the region that has more of it than this position. */
    public CompletableFuture<Optional<Source>> donorOfBase(long pushId, long position) {
        List<String> neighbours = replica.peers().inRegion();
        Predicate<Answer> hasMore = peer -> holds(pushId).test(peer)
                || (neighbours.contains(peer.address())
                        && !failed.passesOver(peer.address())
                        && peer.reply().getPartialBasesOrDefault(pushId, 0) > position);
        // A follower leaves other regions to its leader, so that the base crosses to this one once.
        return (leader().filter(peer -> !failed.contains(peer)).isPresent()
                        ? survey.first(neighbours, hasMore)
                        : survey.nearest(replica.peers(), hasMore))
                .thenApply(donor -> donor.map(Source.Donor::new));
    }

    /** The peers in the region that hold the base whole. */
    public CompletableFuture<List<Answer>> holdersAtHome(long pushId) {
        return survey.all(replica.peers().inRegion(), holds(pushId));
    }

    public CompletableFuture<List<Answer>> holdersAbroad(long pushId) {
        return survey.all(replica.peers().elsewhere(), holds(pushId));
    }

    private Predicate<Answer> holds(long pushId) {
        return peer -> peer.reply().getWholeBasesList().contains(pushId) && !failed.passesOver(peer.address());
    }

    /** Whether the replica can't read the log, or reads it and has got no record for a while. */
    public boolean logAway() {
        return replica.host().embedded()
                || (replica.state() instanceof Leading(LogReader log) && log.silentMs() >= LOG_AWAY_MS);
    }

    /** A serving peer that has no more than this replica, which is therefore as good as that peer. */
    public CompletableFuture<Optional<Answer>> servingEqual() {
        return survey.nearest(
                replica.peers(), peer -> peer.reply().getServing() && peer.position() <= replica.position());
    }

    private Optional<String> leader() {
        return replica.state() instanceof Following(PeerReader leader)
                ? Optional.of(leader.address())
                : Optional.empty();
    }

    private boolean canLead(Answer peer) {
        // A poll of a server that has caught up has a fixed time, and so finds out by itself whether a slow peer will
        // do.
        boolean polls = replica.view().caughtUp() && !replica.host().embedded();
        return !lacksWrites(peer)
                && !(polls ? failed.isPaused(peer.address()) : failed.passesOver(peer.address()))
                && replica.host().nowMs() - peer.freshAsOfMs() <= Timing.STALE_MS;
    }

    private boolean lacksWrites(Answer peer) {
        return peer.reply().getIncomplete() || peer.reply().getDoublings() > replica.doublings();
    }

    private boolean worthCopying(Answer peer) {
        if (peer.position() <= replica.position() || lacksWrites(peer)) {
            return false;
        }
        if (logAway()) {
            return true;
        }
        if (failed.passesOver(peer.address())) {
            return false;
        }
        if (replica.view().serving()) {
            // A stale peer is short of CPU or of a source, and would answer more slowly than the log does.
            return canLead(peer);
        }
        // Two that both make their way through the log gain nothing by taking turns to copy from each other.
        return !(replica.state() instanceof Leading) || peer.reply().getServing();
    }
}
