package dev.tarn.server.replication;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tarn.proto.LogFault;
import dev.tarn.server.host.Halt;
import dev.tarn.server.host.HostedReplica;
import dev.tarn.server.source.LossWitnesses;
import dev.tarn.server.source.PeerSurvey.Answer;
import dev.tarn.server.space.ServerDisk;
import dev.tarn.server.work.Activity;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Ends a halt over lost records once the log has them again, as when its right disks return. It only reads the log.
 *
 * <ol>
 *   <li>A replica must first <em>know what was missed</em>. It has seen the log without its own last record, or a peer
 *       has found the records again. So no halt ends merely because the replicas that had the records are gone.
 *   <li>It has <em>found</em> the records once the log has its last record, by content and time. It then halts no peer.
 *   <li>It goes on once every peer answers, and each that has halted has found its records too.
 * </ol>
 *
 * An embedded reader can't read the log. It goes on once the servers that it has seen halted follow the log again.
 */
public final class HaltReview {
    private static final long REVIEW_MS = 10_000;
    private static final long AWAIT_PEERS_MS = 1_000;

    private final HostedReplica replica;
    private final Halt halt;
    private final Activity activity;
    private final Runnable onEnd;
    private final ServerDisk disk;
    private final Executor work;
    private boolean knowsWhatWasMissed;
    private boolean found;

    /** @param halt must be noted on disk */
    public HaltReview(HostedReplica replica, Halt halt, Activity activity, Runnable onEnd) {
        this.replica = replica;
        this.halt = halt;
        this.activity = activity;
        this.onEnd = onEnd;
        disk = replica.host().disk();
        work = replica.host().resources().live().work();
    }

    public void start() {
        activity.when(
                activity.call(work, () -> disk.isMissNoted(replica.id(), halt)),
                noted -> {
                    knowsWhatWasMissed = noted;
                    review();
                },
                _ -> activity.after(REVIEW_MS, this::start));
    }

    public boolean hasFoundRecords() {
        return found;
    }

    private void review() {
        if (!mayEnd()) {
            activity.after(REVIEW_MS, this::review);
            return;
        }
        Executor loop = replica.host().resources().loop();
        activity.when(
                LossWitnesses.askAll(replica)
                        .thenComposeAsync(
                                peers -> activity.start(() -> learnWhatWasMissed(peers)
                                        .thenComposeAsync(_ -> activity.start(this::findRecords), loop)
                                        .thenApplyAsync(has -> isOver(has, peers), loop)),
                                loop),
                over -> {
                    if (over) {
                        activity.when(
                                activity.run(work, () -> disk.forgetHalt(replica.id())),
                                _ -> onEnd.run(),
                                _ -> activity.after(REVIEW_MS, this::review));
                    } else {
                        activity.after(found ? AWAIT_PEERS_MS : REVIEW_MS, this::review);
                    }
                },
                _ -> activity.after(REVIEW_MS, this::review));
    }

    private boolean mayEnd() {
        return replica.hostedStream().isPresent()
                && !halt.acceptedIn(replica.dataset())
                && replica.dataset().getLogFault().getKind() != LogFault.Kind.STREAM_LOST;
    }

    private CompletableFuture<Boolean> learnWhatWasMissed(List<Answer> peers) {
        if (knowsWhatWasMissed) {
            return completedFuture(true);
        }
        CompletableFuture<Boolean> learns;
        if (replica.host().embedded()) {
            learns =
                    completedFuture(peers.stream().anyMatch(peer -> peer.reply().hasLost()));
        } else if (peers.stream().anyMatch(peer -> peer.reply().getLost().getFound())) {
            learns = completedFuture(true);
        } else {
            learns = new LossCheck(replica).lacksLastRecord();
        }
        return learns.thenComposeAsync(
                learnt -> learnt
                        ? activity.run(work, () -> disk.noteMiss(replica.id(), halt))
                                .thenApply(_ -> knowsWhatWasMissed = true)
                        : completedFuture(false),
                replica.host().resources().loop());
    }

    private CompletableFuture<Boolean> findRecords() {
        return knowsWhatWasMissed && !replica.host().embedded()
                ? new LossCheck(replica).showsLastRecord()
                : completedFuture(knowsWhatWasMissed);
    }

    private boolean isOver(boolean logHasRecords, List<Answer> peers) {
        found = logHasRecords;
        int all = replica.peers().all().size();
        return found && mayEnd() && peers.size() == all && peers.stream().allMatch(this::lacksNothing);
    }

    private boolean lacksNothing(Answer peer) {
        return replica.host().embedded()
                ? !peer.reply().getIncomplete()
                : !peer.reply().hasLost() || peer.reply().getLost().getFound();
    }
}
