package dev.tarn.server.scan;

import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.proto.CheckpointPart;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyShare;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.BlockBuilder;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.Checkpoints;
import dev.tarn.protocol.runtime.LiveSteps;
import dev.tarn.records.DatasetCodec;
import dev.tarn.server.base.HostedBase;
import dev.tarn.server.host.HostedReplica;
import dev.tarn.server.layer.LayerRows;
import dev.tarn.server.layer.MergedPatches;
import dev.tarn.server.replica.HeldVersion;
import dev.tarn.server.replication.StreamWriter;
import dev.tarn.server.rows.Layers;
import dev.tarn.server.work.Activity;
import dev.tarn.server.work.Budget;
import dev.tarn.server.work.Resources;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Writes one partition's checkpoint or merge to its batch log, a step at a time under the budget. */
public final class CheckpointWriter {
    private static final long PATIENCE_MS = 60_000;

    private final HostedReplica replica;
    private final Resources resources;
    /** The jobs are the stream store's, and end early once the checkpoint's own base has stopped. */
    private final Activity activity;

    private final Activity target;
    private final BatchPartition batchLog;
    private final StreamWriter writer;
    private final Push push;
    private final HeldVersion source;
    private final BlockBuilder builder;
    private final KeyShare share;
    private final CompletableFuture<CheckpointPart> result = new CompletableFuture<>();
    private volatile @Nullable LayerRows rows;
    private volatile long snapshotPosition;
    private long endOffset;

    /** {@code last} is set in the last step, but for its position. */
    private record Step(List<byte[]> blocks, CheckpointPart.@Nullable Builder last) {
        long bytes() {
            return blocks.stream().mapToLong(block -> block.length).sum();
        }
    }

    /** @param attempt marks its blocks, so that those of a try that failed don't count */
    public CheckpointWriter(HostedReplica replica, HostedBase base, long attempt) {
        this.replica = replica;
        resources = replica.host().resources();
        activity = replica.activity();
        target = base.activity();
        writer = replica.writer();
        push = base.push();
        batchLog = BatchPartition.of(replica, push.getId());
        HeldVersion held = Checkpoints.source(replica.dataset(), push)
                .map(version -> replica.view().version(version.getNumber()))
                .filter(version -> patchesOf(version).size() == push.getCoversCount() + push.getMergesCount())
                .orElse(null);
        // A merge claims to omit what its patches' rewrites do, so it can't be made from the files before those.
        boolean lacksRewrite = push.getMergesList().stream()
                .anyMatch(id -> States.neededPushes(replica.dataset()).stream()
                        .filter(patch -> patch.getId() == id)
                        .findFirst()
                        .flatMap(replica.bases()::rowsOf)
                        .isEmpty());
        if (held == null
                || lacksRewrite
                || !replica.view().serving()
                || replica.position() < Math.max(cut(), held.minPosition())) {
            throw new TarnException(ErrorCode.UNAVAILABLE, replica + " is not ready to write that checkpoint");
        }
        source = held;
        share = replica.share(replica.dataset().getSpec().getDoublings());
        builder = new BlockBuilder(attempt);
    }

    public CompletableFuture<CheckpointPart> run() {
        step();
        return result;
    }

    private void step() {
        replica.host()
                .inbound()
                .run(
                        Budget.Use.PUSH,
                        replica.id().datasetId(),
                        PATIENCE_MS,
                        () -> target.start(() -> replica.jobs().use(activity, resources.slowWork(), this::nextBlocks))
                                .thenCompose(this::append),
                        Step::bytes)
                .whenCompleteAsync(this::stepped, resources.loop());
    }

    private void stepped(Step step, @Nullable Throwable failure) {
        if (failure != null) {
            cleanUp();
            result.completeExceptionally(TarnException.from(failure));
        } else if (replica.halted()
                || replica.openView().filter(view -> !view.stopped()).isEmpty()) {
            cleanUp();
            result.completeExceptionally(
                    new TarnException(ErrorCode.UNAVAILABLE, replica + " has halted or found damage meanwhile"));
        } else if (step.last() == null) {
            step();
        } else {
            cleanUp();
            finish(step.last().setManifest(builder.totals().toManifest(endOffset)));
        }
    }

    /** A mark lies past the snapshot's position, so a replica that has reached it has seen the deltas' stamp. */
    private void finish(CheckpointPart.Builder part) {
        Dataset dataset = replica.dataset();
        resources
                .log()
                .append(Topic.stream(dataset), replica.streamPartition(), StreamMarks.heartbeat(dataset))
                .whenCompleteAsync(
                        (mark, failure) -> {
                            if (failure != null) {
                                result.completeExceptionally(TarnException.from(failure));
                            } else if (mark < snapshotPosition) {
                                result.completeExceptionally(new TarnException(
                                        ErrorCode.UNAVAILABLE, "The log has lost records that " + replica + " holds"));
                            } else {
                                result.complete(part.setPosition(mark + 1)
                                        .setRowsEnd(snapshotPosition)
                                        .build());
                            }
                        },
                        resources.loop());
    }

    private void cleanUp() {
        LayerRows opened = rows;
        if (opened != null) {
            CompletableFuture.runAsync(opened::close, resources.slowWork());
        }
    }

    private CompletableFuture<Step> append(Step step) {
        CompletableFuture<Long> end = CompletableFuture.completedFuture(endOffset);
        for (byte[] block : step.blocks()) {
            end = end.thenCombine(batchLog.append(block), (highest, offset) -> Math.max(highest, offset + 1));
        }
        return end.thenApply(reached -> {
            endOffset = reached;
            return step;
        });
    }

    private Step nextBlocks() {
        LayerRows from = rows;
        if (from == null) {
            from = push.getMergesCount() > 0
                    ? new MergedPatches(
                            covered(),
                            DatasetCodec.of(replica.dataset()),
                            push.getId(),
                            resources.sizes().bulkChunk())
                    : LiveSteps.call(() -> writer.checkpoint(covered(), push.getId(), cut(), resources.sizes()));
            from.limitTo(share);
            snapshotPosition = from.position();
            rows = from;
        }
        List<byte[]> blocks = new ArrayList<>();
        boolean more;
        do {
            more = from.step((key, value) -> {
                if (!builder.fits(key, value)) {
                    blocks.add(builder.finish());
                }
                builder.add(key, value);
            });
        } while (more
                && !from.readsNext()
                && new Step(blocks, null).bytes() < resources.sizes().bulkChunk());
        if (more) {
            return new Step(blocks, null);
        }
        if (!builder.isEmpty()) {
            blocks.add(builder.finish());
        }
        return new Step(blocks, CheckpointPart.newBuilder().setAddedKeys(from.addedKeys()));
    }

    /** The version without the patches that go on reading the stream from their own cuts. */
    private Layers covered() {
        return source.layers().under(patchesOf(source));
    }

    /** A version's former layers may lack some. */
    private List<Layers> patchesOf(HeldVersion version) {
        List<Long> ids = push.getMergesCount() > 0 ? push.getMergesList() : push.getCoversList();
        return version.layers().patches().stream()
                .filter(patch -> ids.contains(patch.beneath().pushId()))
                .toList();
    }

    private long cut() {
        return push.getCut(replica.streamPartition());
    }
}
