package dev.tarn.server.source;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tarn.proto.LostRecords;
import dev.tarn.protocol.control.States;
import dev.tarn.server.host.Halt;
import dev.tarn.server.host.HostedReplica;
import dev.tarn.server.source.PeerSurvey.Answer;
import dev.tarn.store.stream.StreamState;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Only a replica that applied some records can tell that the log has lost them. To any other the log looks whole, and it
 * would read their keys as absent or older, with a small lag. So it halts on its peers' word.
 */
public record LossWitnesses(HostedReplica replica, PeerSurvey survey) {
    /** What a replica that has halted over a loss tells its peers. */
    public static LostRecords testimony(HostedReplica halted, Halt halt) {
        Optional<StreamState> held = halted.hostedStream()
                .filter(_ -> !halt.refuses())
                .map(stream -> stream.store().state());
        return LostRecords.newBuilder()
                .setLoss(halt.loss())
                .setFound(halted.hasFoundLostRecords())
                .setHighestMs(held.map(state -> state.clock().highestMsSince(0)).orElse(0L))
                .setPosition(held.map(StreamState::position).orElse(-1L))
                .setEpoch(held.map(StreamState::epoch).orElse(StreamState.NO_EPOCH))
                .build();
    }

    /** The answers of all the replica's peers that give one. */
    public static CompletableFuture<List<Answer>> askAll(HostedReplica replica) {
        return new PeerSurvey(replica).all(replica.peers().all(), _ -> true);
    }

    /** Whether the control state tells of a loss in some partition of the dataset, so that it is worth asking. */
    boolean reported() {
        return States.lossReported(replica.host().state().get(), replica.id().datasetId());
    }

    /** The halt that is due, if a peer knows of a loss that nobody has accepted. */
    CompletableFuture<Optional<Halt>> ask() {
        return survey.nearest(replica.peers(), this::isWitness)
                .thenCompose(witness -> witness.isEmpty()
                        ? completedFuture(Optional.empty())
                        : survey.nearest(replica.peers(), this::vouches)
                                .thenApply(voucher -> Optional.of(Halt.witnessed(witness.get(), voucher.isEmpty()))));
    }

    private boolean isWitness(Answer peer) {
        LostRecords lost = peer.reply().getLost();
        return lost.getLoss() > replica.dataset().getLossesAccepted() && !lost.getFound();
    }

    /** The log goes on in a later epoch or at a later time after a loss. A replica that has no such record is only stale, and may answer. */
    private boolean vouches(Answer peer) {
        LostRecords lost = peer.reply().getLost();
        return isWitness(peer)
                && lost.getPosition() > 0
                && replica.stream().state().epoch() <= lost.getEpoch()
                && (!lost.hasHighestMs() || replica.stream().state().clock().latestMs() <= lost.getHighestMs())
                && (replica.view().caughtUp() || replica.position() >= lost.getPosition());
    }
}
