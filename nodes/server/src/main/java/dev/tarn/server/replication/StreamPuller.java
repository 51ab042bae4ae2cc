package dev.tarn.server.replication;

import dev.tarn.protocol.control.States;
import dev.tarn.server.host.Halt;
import dev.tarn.server.host.Host;
import dev.tarn.server.host.HostedReplica;
import dev.tarn.server.host.ReplicaState;
import dev.tarn.server.host.ReplicaState.Choosing;
import dev.tarn.server.host.ReplicaState.Copying;
import dev.tarn.server.host.ReplicaState.Following;
import dev.tarn.server.host.ReplicaState.Leading;
import dev.tarn.server.source.FailedDonors;
import dev.tarn.server.source.PeerSurvey;
import dev.tarn.server.source.Source;
import dev.tarn.server.source.SourceRule;
import dev.tarn.server.work.Activity;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks the {@link SourceRule} each second and whenever the source ends, and moves the replica to the state it names. */
public final class StreamPuller {
    private static final long REVIEW_MS = 1_000;

    private final HostedReplica replica;
    private final Host host;
    private final Activity activity;
    private final FailedDonors failedDonors;
    private @Nullable Activity asking;
    private long nextRetryMs = Long.MIN_VALUE;
    private long reviewedMs;
    /** The stream ran faster than a copy from another region, so the region's own log is the better source. */
    private boolean outrunAbroad;

    /** It runs until the activity stops. */
    public StreamPuller(HostedReplica replica, Activity activity) {
        this.replica = replica;
        this.activity = activity;
        host = replica.host();
        failedDonors = new FailedDonors(host.resources().loop(), replica.owner().slowDonors());
    }

    public void start() {
        activity.repeat(REVIEW_MS, () -> {
            if (replica.state() instanceof Following(PeerReader leader)) {
                leader.beat();
            }
            if (replica.lagMs() > Timing.STALE_MS) {
                // For its own followers that rest.
                replica.waiters().wake();
            }
            if (SourceRule.hasBestSource(replica)) {
                reviewedMs = host.nowMs();
                outrunAbroad &= replica.lagMs() > Timing.STALE_MS;
            } else if (!awaitsLog()) {
                reviewedMs = host.nowMs();
                review(new SourceRule(replica, failedDonors));
            }
        });
    }

    /** Whether no other source would help a reader of the log, because the log is late for all, or it leads and this server is too slow. */
    private boolean awaitsLog() {
        return replica.state() instanceof Leading
                && replica.view().serving()
                && !replica.predatesLoss()
                && !States.lossReported(host.state().get(), replica.id().datasetId())
                && ((replica.isHeldUp() && replica.peers().isSelfHead())
                        || host.nowMs() - reviewedMs < host.logEnds().stall.reviewGapMs(host.nowMs()));
    }

    private void review(SourceRule rule) {
        if (replica.predatesLoss()) {
            checkAgainstLog();
            return;
        }
        ReplicaState state = replica.state();
        if (asking != null
                || state instanceof Copying
                || (state instanceof Leading && replica.writer().holding())) {
            return;
        }
        if (state instanceof Following(PeerReader leader)
                && !replica.peers().ahead().contains(leader.address())) {
            enter(new Choosing());
        }
        ask(rule.forStream(), choice -> choice.ifPresent(source -> take(source, rule)));
    }

    private void checkAgainstLog() {
        if (asking != null && replica.state() instanceof Choosing) {
            return;
        }
        enter(new Choosing());
        ask(new LossCheck(replica).run(), matches -> {
            if (matches) {
                replica.view().setPredatesLoss(replica.predatesLoss());
                review(new SourceRule(replica, failedDonors));
            } else {
                replica.halt(Halt.logLost(replica, "it no longer has this replica's last one"));
            }
        });
    }

    private void take(Source source, SourceRule rule) {
        outrunAbroad &= replica.lagMs() > Timing.STALE_MS;
        switch (source) {
            case Source.Leader(PeerSurvey.Answer peer) -> enter(new Following(readPeer(peer, true)));
            case Source.Donor(PeerSurvey.Answer peer)
            when outrunAbroad && !rule.logAway() && !replica.peers().inRegion().contains(peer.address()) -> lead();
            case Source.Donor(PeerSurvey.Answer peer) -> enter(new Copying(readPeer(peer, false)));
            case Source.None(Halt halt) -> replica.halt(halt);
            case Source.TheLog _ -> {
                lead();
                if (!replica.view().caughtUp() && rule.logAway()) {
                    catchUpWithoutLog(rule);
                }
            }
        }
    }

    private void lead() {
        if (host.embedded()) {
            enter(new Choosing());
        } else if (!(replica.state() instanceof Leading)) {
            enter(new Leading(new LogReader(replica, activity.child(), this::logEnded)));
        }
    }

    private void logEnded() {
        outrunAbroad = false;
        failedDonors.retryAll();
        retry(new SourceRule(replica, failedDonors));
    }

    /** No peer has more. If the log is gone for good, nothing ever will, and these files are all that is left. */
    private void catchUpWithoutLog(SourceRule rule) {
        if (host.logLost().get().isPresent() && !replica.blank()) {
            replica.caughtUpWithoutLog();
            return;
        }
        ask(
                rule.servingEqual(),
                found -> found.ifPresent(peer -> {
                    replica.caughtUpWithoutLog();
                    replica.freshOnceAt(peer.position(), peer.freshAsOfMs());
                }));
    }

    private PeerReader readPeer(PeerSurvey.Answer peer, boolean leader) {
        return new PeerReader(
                replica, activity.child(), peer, leader, failedDonors, ending -> peerEnded(peer.address(), ending));
    }

    private void peerEnded(String address, PeerReader.Ending ending) {
        SourceRule rule = new SourceRule(replica, failedDonors);
        switch (ending) {
            case NEEDS_LOG -> lead();
            case COPIED, OUTRUN -> {
                outrunAbroad |= ending == PeerReader.Ending.OUTRUN;
                enter(new Choosing());
                review(rule);
            }
            case FAILED -> {
                rule.survey().skip(address);
                retry(rule);
            }
        }
    }

    /** Chooses again at once, unless sources keep failing, as they do on a full disk. */
    private void retry(SourceRule rule) {
        enter(new Choosing());
        if (host.nowMs() >= nextRetryMs) {
            nextRetryMs = host.nowMs() + REVIEW_MS;
            review(rule);
        }
    }

    private <T> void ask(CompletableFuture<T> question, Consumer<T> then) {
        asking = activity.child();
        asking.when(
                question,
                answer -> {
                    asking = null;
                    then.accept(answer);
                },
                failure -> {
                    enter(new Choosing());
                    replica.warn("can't start to read its stream", failure.getMessage());
                });
    }

    /** A question that is still open was asked in the last state, so its answer no longer counts. */
    private void enter(ReplicaState next) {
        if (asking != null) {
            asking.stop();
            asking = null;
        }
        replica.enter(next);
    }
}
