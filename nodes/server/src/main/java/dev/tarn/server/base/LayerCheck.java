package dev.tarn.server.base;

import static java.util.Objects.requireNonNullElseGet;

import dev.tarn.proto.Push;
import dev.tarn.proto.PushFailure;
import dev.tarn.proto.Version;
import dev.tarn.protocol.KeyShare;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.PushKind;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.Checkpoints;
import dev.tarn.protocol.rules.Patches;
import dev.tarn.protocol.runtime.LiveSteps;
import dev.tarn.server.host.HostedReplica;
import dev.tarn.server.replication.StreamWriter;
import dev.tarn.server.rows.LayerComparison;
import dev.tarn.server.rows.Layers;
import dev.tarn.server.work.Activity;
import dev.tarn.server.work.Budget;
import dev.tarn.server.work.Resources;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica writes a checkpoint or a merge, and the log is then trimmed. So each server checks that it reads as the replica's own
 * layers do, before it reports that push as ready. Call it on the loop alone.
 */
final class LayerCheck {
    private static final Logger LOG = LoggerFactory.getLogger(LayerCheck.class);
    private static final long LOOK_MS = 50;
    private static final long RETRY_MS = 1_000;
    private static final long PATIENCE_MS = 600_000;

    private final HostedReplica replica;
    private final HostedBase base;
    private final Activity activity;
    private final Resources resources;
    /** Set by the job that opens it, so that it gets closed even if this stops meanwhile. */
    private volatile @Nullable LayerComparison open;

    private boolean passed;

    LayerCheck(HostedReplica replica, HostedBase base) {
        this.replica = replica;
        this.base = base;
        activity = base.activity();
        resources = replica.host().resources();
        PushKind kind = PushKind.of(base.push());
        // Nothing waits for an embedded reader, and a growth's new partition has a copy of its parent's layer.
        passed = (kind != PushKind.CHECKPOINT && kind != PushKind.MERGE)
                || replica.host().embedded()
                || replica.id().partition() >= Partitions.count(replica.dataset());
        if (!passed()) {
            activity.after(0, this::beginOnceReady);
        }
    }

    boolean passed() {
        return passed || !States.running(base.push());
    }

    private void beginOnceReady() {
        Push push = base.push();
        // Without its version, it is aborted once it is ready.
        Optional<Version> source = passed() ? Optional.empty() : Checkpoints.source(replica.dataset(), push);
        if (source.isEmpty()) {
            pass();
            return;
        }
        int partition = replica.streamPartition();
        Optional<Layers> before = replica.bases().ready(source.get());
        Optional<Layers> after = replica.bases().ready(Patches.prospect(replica.dataset(), push));
        long position = Math.max(
                source.get().getMinPosition(partition), States.minPosition(push).get(partition));
        if (before.isEmpty()
                || after.isEmpty()
                || !replica.canAnswer(source.get().getCut(partition), position)) {
            activity.after(LOOK_MS, this::beginOnceReady);
            return;
        }
        StreamWriter writer = replica.writer();
        KeyShare share = replica.share(replica.dataset().getSpec().getDoublings());
        step(
                replica.activity(),
                () -> LiveSteps.call(() -> writer.compare(before.get(), after.get(), share, resources.sizes())));
    }

    private void step(Activity stream, Supplier<LayerComparison> opening) {
        Supplier<Long> job = () -> {
            LayerComparison comparison = requireNonNullElseGet(open, opening);
            open = comparison;
            return comparison.step();
        };
        replica.host()
                .inbound()
                .run(
                        Budget.Use.PUSH,
                        replica.id().datasetId(),
                        PATIENCE_MS,
                        () -> activity.start(() -> replica.jobs().use(stream, resources.slowWork(), job)),
                        Long::longValue)
                .whenCompleteAsync(
                        (_, failure) -> stepped(failure == null, () -> step(stream, opening)), resources.loop());
    }

    private void stepped(boolean succeeded, Runnable goOn) {
        LayerComparison comparison = open;
        if (succeeded && comparison != null && !comparison.isDone() && !passed()) {
            goOn.run();
            return;
        }
        open = null;
        if (comparison != null) {
            CompletableFuture.runAsync(comparison::close, resources.slowWork());
        }
        if (activity.stopped() || passed()) {
            return;
        }
        if (!succeeded || comparison == null) {
            activity.after(RETRY_MS, this::beginOnceReady);
        } else if (comparison.differs()) {
            String cause = replica
                    + " reads otherwise with this checkpoint than without it. Find the faulty replica with `tarn verify`";
            LOG.error(cause);
            base.reject(PushFailure.newBuilder().setMessage(cause).build());
        } else {
            pass();
        }
    }

    private void pass() {
        passed = true;
        replica.owner().tellNews();
    }
}
