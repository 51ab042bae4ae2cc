package dev.tarn.server.replication;

import dev.tarn.protocol.control.Generations;
import dev.tarn.protocol.control.States;
import dev.tarn.server.host.HostedReplica;
import dev.tarn.server.work.Activity;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an idle follower fresh without its leader, so that their link can rest. One question to a log node then takes the place of
 * a poll of each leader. The follower takes the same evidence that its leader would: the control state's, for a dataset without a
 * stream, and else a log node's proof that the stream ends just where the follower stands. A beat without that evidence rouses the
 * link, so a silent leader that has records to give is passed over as soon as ever. See journal/resting-links.md. It lives on the loop.
 */
final class Vouching {
    /** After so many beats without a proof, it asks only on every so many. */
    private static final int BEATS_OF_PATIENCE = 8;

    private final HostedReplica replica;
    private final Activity activity;
    private final LeaderLinks.Link link;
    private final LogEnds logEnds;
    private LogEnds.@Nullable Watch watch;
    private boolean holds;
    private boolean awaited;
    private long askedMs;
    private int unanswered;

    Vouching(HostedReplica replica, Activity activity, LeaderLinks.Link link) {
        this.replica = replica;
        this.activity = activity;
        this.link = link;
        logEnds = replica.host().logEnds();
    }

    boolean holds() {
        return holds;
    }

    void beat() {
        if (!needsOnlyRecords()) {
            end();
        } else if (!States.usesStream(replica.dataset())) {
            holds = true;
            if (replica.lagMs() > LogReader.CONTROL_AWAY_MS) {
                end();
            }
        } else if ((holds || link.isQuiet()) && sparesCalls()) {
            ask();
        } else {
            end();
        }
    }

    /** Only a record expires values, or moves a digest on. A copy of a base learns of a silent leader from the polls. */
    private boolean needsOnlyRecords() {
        return replica.view().serving()
                && replica.dataset().getSpec().getTtlMs() == 0
                && !replica.blank()
                && !replica.predatesLoss()
                && !replica.writer().holding()
                && replica.bases().all().stream().allMatch(base -> base.whole().isPresent())
                && replica.dataset().getPushesList().stream().noneMatch(States::running);
    }

    private boolean sparesCalls() {
        return logEnds.nodesAtHome() > 0
                && replica.owner().leaderLinks().count() > logEnds.nodesAtHome()
                && !logEnds.stalls();
    }

    private void ask() {
        if (watch == null) {
            watch = logEnds.new Watch(LogReader.streamPartition(replica), activity, this::proven);
        }
        if (awaited) {
            watch.forgetQuickest();
            if (++unanswered > BEATS_OF_PATIENCE && unanswered % BEATS_OF_PATIENCE != 0) {
                return;
            }
        }
        awaited = true;
        askedMs = replica.host().nowMs();
        watch.askLightly();
        if (holds) {
            replica.owner().leaderLinks().expectProof(this);
        }
    }

    private void proven(long offset, long asOfMs) {
        if (asOfMs <= askedMs - LogEnds.CURRENT_PROOF_MS) {
            return;
        }
        awaited = false;
        unanswered = 0;
        long end = Generations.position(replica.dataset(), replica.streamPartition(), offset);
        // If the log ends sooner it may have lost records, which is for the leader to find out.
        if (end == replica.position() && needsOnlyRecords()) {
            holds = true;
            replica.owner().leaderLinks().stopExpecting(this);
            replica.freshOnceAt(end, asOfMs);
        } else {
            end();
        }
    }

    void end() {
        if (holds) {
            holds = false;
            replica.owner().leaderLinks().stopExpecting(this);
            link.rouse();
        }
    }
}
