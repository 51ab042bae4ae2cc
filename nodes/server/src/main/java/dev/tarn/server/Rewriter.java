package dev.tarn.server;

import dev.tarn.proto.Call;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.PartitionManifest;
import dev.tarn.proto.Push;
import dev.tarn.proto.Reply;
import dev.tarn.proto.SealPush;
import dev.tarn.proto.WriteCheckpoint;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.Rewrites;
import dev.tarn.server.work.Activity;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has the replicas fill each {@linkplain Rewrites rewrite} that a controller begins, and seals it. */
final class Rewriter {
    private static final Logger LOG = LoggerFactory.getLogger(Rewriter.class);
    private static final long PART_TIMEOUT_MS = Duration.ofHours(6).toMillis();
    private static final long REVIEW_MS = 1_000;
    private static final int PARTITIONS_AT_ONCE = 16;

    private final Errands errands;
    private final Activity activity;
    private final Set<Long> busy = new HashSet<>();

    private record Task(long attempt, PartitionManifest saved) {}

    Rewriter(Errands errands, Activity activity) {
        this.errands = errands;
        this.activity = activity;
    }

    void start() {
        activity.repeat(
                REVIEW_MS,
                () -> errands.state().getDatasetsMap().values().stream()
                        .filter(dataset -> Rewrites.running(dataset).isPresent() && errands.inCharge(dataset))
                        .forEach(dataset -> Rewrites.running(dataset)
                                .filter(push -> push.getStage() == Push.Stage.WRITING && push.getCarriesErasures())
                                .filter(push -> busy.add(push.getId()))
                                .ifPresent(push -> fill(dataset, push.getId()))));
    }

    private void fill(Dataset dataset, long pushId) {
        Activity touching = activity.child();
        touching.repeat(
                States.TOUCH_PUSH_MS,
                () -> errands.send(dataset, Command.newBuilder().setTouchPush(pushId)));
        // Another server may have been in charge before, and its attempts must not count.
        long firstAttempt = KeyHash.of(
                (errands.node().name() + "/" + errands.resources().machine().processId() + "/"
                                + errands.resources().loop().nowMs())
                        .getBytes(StandardCharsets.UTF_8));
        CompletableFuture<Reply> sealed = errands.inEachPartition(
                        dataset, pushId, PARTITIONS_AT_ONCE, (address, partition, turn) -> {
                            long attempt = firstAttempt + (long) turn * Limits.PARTITIONS + partition;
                            WriteCheckpoint.Builder write = WriteCheckpoint.newBuilder()
                                    .setAttempt(attempt)
                                    .setDatasetId(dataset.getId())
                                    .setPartition(partition)
                                    .setPushId(pushId);
                            return errands.call(address, Call.newBuilder().setWriteRewrite(write), PART_TIMEOUT_MS)
                                    .thenApply(reply -> new Task(
                                            attempt, reply.getCheckpointPart().getManifest()));
                        })
                .thenCompose(tasks -> seal(dataset, pushId, tasks));
        Runnable end = () -> {
            touching.stop();
            activity.after(States.TOUCH_PUSH_MS, () -> busy.remove(pushId));
        };
        activity.when(sealed, _ -> end.run(), cause -> {
            LOG.warn("Rewriting a push of {} failed: {}", dataset.getSpec().getName(), cause.getMessage());
            errands.abort(dataset, pushId, cause.getMessage());
            end.run();
        });
    }

    private CompletableFuture<Reply> seal(Dataset dataset, long pushId, List<Task> tasks) {
        SealPush.Builder seal = SealPush.newBuilder().setPushId(pushId).setConfirmed(true);
        tasks.forEach(
                task -> seal.getManifestBuilder().addAttempts(task.attempt()).addPartitions(task.saved()));
        seal.getManifestBuilder().setCountsDictionary(true);
        States.push(dataset, pushId)
                .flatMap(rewrite -> States.push(dataset, rewrite.getRewrites()))
                .map(original -> Rewrites.storage(dataset, original).getManifest())
                .filter(Manifest::hasCompressed)
                .ifPresent(rows -> seal.getManifestBuilder().setCompressed(rows.getCompressed()));
        return errands.send(dataset, Command.newBuilder().setSealPush(seal));
    }
}
