package dev.tarn.server.space;

import dev.tarn.proto.AskErasures;
import dev.tarn.proto.ReplicaErasures;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.TarnException;
import dev.tarn.server.host.HostedReplica;
import dev.tarn.server.host.Replicas;
import dev.tarn.server.replica.ReplicaId;
import dev.tarn.store.erasure.StreamErasures;
import dev.tarn.store.erasure.WriteNotes;
import java.util.concurrent.CompletableFuture;

/** Tells a controller what a replica's stream knows of erasures, even if the replica has halted. Call it on the loop. */
public final class ErasureAnswers {
    private static final int PAGE_BYTES = 1 << 20;

    private ErasureAnswers() {}

    public static CompletableFuture<Reply> answer(Replicas replicas, AskErasures call) {
        HostedReplica replica = replicas.get(new ReplicaId(call.getDatasetId(), call.getPartition()))
                .orElseThrow(() -> new TarnException(ErrorCode.UNAVAILABLE, "This server has no such replica"));
        StreamErasures erasures = new StreamErasures(
                replica.stream(), KeyPlacement.of(replica.dataset().getSpec()));
        return replica.jobs()
                .use(replica.activity(), replica.host().resources().slowWork(), () -> look(erasures, call))
                .thenApply(found -> Reply.newBuilder().setReplicaErasures(found).build());
    }

    private static ReplicaErasures.Builder look(StreamErasures erasures, AskErasures call) {
        ReplicaErasures.Builder found = ReplicaErasures.newBuilder()
                .setPosition(erasures.store().state().position());
        if (call.hasWritten()) {
            return found.setWrittenEnd(call.getWritten().getPrintsList().stream()
                    .mapToLong(new WriteNotes(erasures)::writtenEnd)
                    .max()
                    .orElse(0));
        }
        long next = erasures.scan(call.getListFrom(), PAGE_BYTES, found.getListedBuilder()::addPrints);
        return next < found.getPosition() ? found.setNext(next) : found;
    }
}
