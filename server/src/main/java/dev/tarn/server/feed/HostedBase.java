package dev.tarn.server.feed;

import dev.tarn.proto.AbortCause;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.Push;
import dev.tarn.proto.PushFailure;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.server.work.Activity;
import dev.tarn.store.BadPushException;
import dev.tarn.store.Base;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One base of a replica. It is opened, takes blocks while the push writes them, is sealed and warmed once the manifest
 * is in, and is then whole; or the manifest doesn't fit, and it has failed.
 */
final class HostedBase {
    private static final long RETRY_MS = 1_000;
    private static final long WARM_BYTES = 256L << 20;

    private final HostedReplica replica;
    private final Activity activity;
    private final Executor slowWork;
    private final Path dir;
    private Push push;
    /** Set by the job that opens it, so that it gets closed even if this stops meanwhile. */
    private volatile @Nullable Base store;

    private @Nullable BasePuller puller;
    private @Nullable PushFailure failure;
    private boolean syncing;
    private boolean sealing;
    private boolean whole;

    HostedBase(HostedReplica replica, Push push) {
        this.replica = replica;
        this.push = push;
        activity = replica.activity().child();
        slowWork = replica.host().resources().slowWork();
        dir = replica.host().disk().baseDir(replica.id(), push.getId());
        open();
    }

    private void open() {
        activity.when(
                replica.use(activity, replica.host().resources().bulk().work(), this::openStore),
                this::opened,
                cause -> activity.after(RETRY_MS, this::open));
    }

    private Base openStore() {
        Base opened = Base.open(dir);
        store = opened;
        return opened;
    }

    private void opened(Base opened) {
        if (opened.sealed()) {
            becomeWhole();
            return;
        }
        puller = new BasePuller(replica, this, opened, activity.child());
        sealIfComplete();
    }

    void update(Push latest) {
        push = latest;
        sealIfComplete();
    }

    private void syncIfDue() {
        Base base = store;
        if (!syncing && !sealing && base != null && base.needsSync()) {
            syncing = true;
            activity.when(
                    replica.use(activity, slowWork, () -> {
                        base.sync();
                        return true;
                    }),
                    done -> syncing = false,
                    cause -> syncing = false);
        }
    }

    void sealIfComplete() {
        syncIfDue();
        Base base = store;
        int partition = replica.id().partition();
        Manifest manifest = push.getManifest();
        if (sealing
                || puller == null
                || base == null
                || !push.hasManifest()
                || base.position() < manifest.getPartitions(partition).getEndOffset()) {
            return;
        }
        sealing = true;
        leave();
        activity.when(
                replica.use(activity, slowWork, () -> seal(base, manifest, partition)),
                rejection -> rejection.ifPresentOrElse(this::reject, this::becomeWhole),
                this::notSealed);
    }

    private void notSealed(TarnException cause) {
        if (cause.code() != ErrorCode.NEWER_FORMAT) {
            activity.after(RETRY_MS, () -> {
                sealing = false;
                sealIfComplete();
            });
        } else if (States.running(push)) {
            reject(PushFailure.newBuilder().setMessage(cause.getMessage()).build());
        }
    }

    private static Optional<PushFailure> seal(Base base, Manifest manifest, int partition) {
        try {
            base.seal(manifest, partition);
        } catch (BadPushException bad) {
            return Optional.of(bad.failure());
        }
        base.warm(WARM_BYTES);
        return Optional.empty();
    }

    private void becomeWhole() {
        whole = true;
        replica.basesChanged();
    }

    private void reject(PushFailure cause) {
        if (States.running(push)) {
            failure = cause;
            replica.host().onNews().run();
        } else {
            // Other replicas sealed the same push, so the fault lies in this copy.
            replica.view().reportCorrupt(cause.getMessage());
        }
    }

    /** Stops taking blocks. */
    void leave() {
        if (puller != null) {
            puller.stop();
        }
    }

    void discard() {
        leave();
        // A job of the replica's, so that the replica's own files go only after this has ended.
        activity.stop()
                .thenRun(() -> replica.activity()
                        .when(
                                replica.activity().run(slowWork, () -> {
                                    close();
                                    replica.host().disk().discard(dir);
                                }),
                                done -> {},
                                cause -> replica.warn("can't delete a base", cause.getMessage())))
                .thenRun(this::closeIfReplicaStopped);
    }

    private void closeIfReplicaStopped() {
        if (replica.activity().stopped()) {
            slowWork.execute(this::close);
        }
    }

    /** Blocks. */
    void close() {
        store().ifPresent(Base::close);
    }

    Push push() {
        return push;
    }

    Activity activity() {
        return activity;
    }

    Optional<Base> store() {
        return Optional.ofNullable(store);
    }

    Optional<Base> whole() {
        return whole ? store() : Optional.empty();
    }

    Optional<AbortCause> failure() {
        return Optional.ofNullable(failure)
                .map(cause -> AbortCause.newBuilder()
                        .setDatasetId(replica.id().datasetId())
                        .setPushId(push.getId())
                        .setFailure(cause)
                        .build());
    }
}
