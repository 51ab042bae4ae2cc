package dev.tarn.server.scan;

import dev.tarn.log.Log;
import dev.tarn.log.Topic;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.server.base.HostedBase;
import dev.tarn.server.host.HostedReplica;
import dev.tarn.server.work.Activity;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Where a server appends to a push. Its appends end with its own base of that push, as after an abort: the log would try
 * a deleted topic for minutes, while each keeps a step of the budget.
 *
 * @param base null if the replica has none
 */
record BatchPartition(
        Log log, Topic topic, int partition, @Nullable Activity base) {
    static BatchPartition of(HostedReplica replica, long pushId) {
        return new BatchPartition(
                replica.host().resources().log(),
                Topic.batch(replica.id().datasetId(), pushId),
                replica.id().partition(),
                replica.base(pushId).map(HostedBase::activity).orElse(null));
    }

    /** Any thread may call. */
    CompletableFuture<Long> append(byte[] block) {
        CompletableFuture<Long> appended = log.append(topic, partition, block);
        if (base != null) {
            base.cancelAtStop(appended);
        }
        return appended.exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                appended.isCancelled()
                        ? new TarnException(ErrorCode.UNAVAILABLE, "The replica has closed its copy of that push")
                        : failure));
    }
}
