package dev.tarn.server.host;

import dev.tarn.proto.ReplicaReport;
import dev.tarn.server.base.HostedBase;
import dev.tarn.server.host.ReplicaState.Copying;
import dev.tarn.server.host.ReplicaState.Following;
import dev.tarn.server.host.ReplicaState.Halted;
import dev.tarn.server.host.ReplicaState.Leading;
import dev.tarn.server.replication.LogReader;
import dev.tarn.server.replication.PeerReader;
import dev.tarn.server.replication.Timing;
import dev.tarn.server.space.Room;
import dev.tarn.store.stream.StreamState;
import java.util.Optional;

/** Says how a replica stands, and why if it is stuck. */
final class ReplicaReports {
    /** The lag that a healthy region is promised not to pass. */
    private static final long FRESH_MS = 10_000;

    private ReplicaReports() {}

    static ReplicaReport of(HostedReplica replica) {
        Optional<HostedStream> stream = replica.hostedStream();
        Room room = replica.host().room();
        boolean loading = replica.bases().all().stream().anyMatch(HostedBase::growing);
        return ReplicaReport.newBuilder()
                .setDatasetId(replica.id().datasetId())
                .setPartition(replica.id().partition())
                .setStreamPartition(replica.streamPartition())
                .setState(replica.state().name())
                .setServing(replica.servesCurrentVersion())
                .addAllReadyPushes(replica.bases().readyPushes())
                .setHalted(replica.halted())
                .setLogLost(replica.state() instanceof Halted(Halt halt) && halt.logLost())
                .setHoldsLost(replica.state() instanceof Halted(Halt halt) && halt.logLost() && !halt.refuses())
                .setLossesAccepted(replica.lossesPerhapsSeen())
                .setTrouble(trouble(replica))
                .setOutOfRoom(room.streamsStalled() || (loading && room.basesStalled()))
                .setOutgrown(room.outgrown(replica.id().datasetId()))
                .setPosition(replica.position())
                .setEpoch(stream.map(open -> open.store().state().epoch()).orElse(StreamState.NO_EPOCH))
                .setLagMs(replica.lagMs())
                .setStreamedKeys(stream.map(open -> open.sizes().keys()).orElse(0L))
                .setDiskBytes(stream.map(open -> open.sizes().diskBytes()).orElse(0L)
                        + replica.bases().diskBytes())
                .putAllPushBytes(replica.bases().pushBytes())
                .build();
    }

    private static String trouble(HostedReplica replica) {
        if (replica.state() instanceof Halted(Halt halt)) {
            return Troubles.shorten(halt.cause());
        }
        boolean serving = replica.servesCurrentVersion();
        if (serving && replica.lagMs() <= FRESH_MS) {
            return "";
        }
        String cause = replica.troubles().recent();
        if (!serving) {
            // A copy takes time, which is no trouble unless something fails.
            return cause;
        }
        String why = cause.isEmpty() ? slowSource(replica.state()) : cause;
        replica.troubles().log("lags by more than " + FRESH_MS / 1000 + " s", why);
        return why;
    }

    private static String slowSource(ReplicaState state) {
        return switch (state) {
            case Leading(LogReader log) when log.silentMs() > Timing.STALE_MS -> "The log gives it no records";
            case Leading _ -> "It is catching up with the log";
            case Following(PeerReader peer) -> "It is catching up with " + peer.address();
            case Copying(PeerReader peer) -> "It is copying from " + peer.address();
            default -> "It has found no source";
        };
    }
}
