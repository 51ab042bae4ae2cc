package dev.tarn.server.base;

import dev.tarn.proto.AbortCause;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.Push;
import dev.tarn.proto.PushFailure;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.Coding;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.PushKind;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.migrate.DoubtfulRewrites;
import dev.tarn.server.host.Halt;
import dev.tarn.server.host.Host;
import dev.tarn.server.host.HostedReplica;
import dev.tarn.server.host.Replicas;
import dev.tarn.server.work.Activity;
import dev.tarn.store.base.BadPushException;
import dev.tarn.store.base.Base;
import dev.tarn.store.base.SpareBase;
import dev.tarn.store.file.Residence;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One base of a replica. It is opened, takes blocks while the push writes them, is sealed and warmed once the manifest
 * is in, and is then whole; or the manifest doesn't fit, and it has failed. Damage sends it back to the start.
 */
public final class HostedBase {
    private static final Logger LOG = LoggerFactory.getLogger(HostedBase.class);
    private static final long RETRY_MS = 1_000;
    private static final long INDEX_RETRY_MS = 30_000;
    private static final long WARM_BYTES = 256L << 20;

    private static final String NO_DICTIONARY = "A partition of a compressed push lacks its dictionary";

    private enum Stage {
        OPENING,
        LOADING,
        SEALING,
        WHOLE,
        FAILED
    }

    private final HostedReplica replica;
    private final Host host;
    private final Executor slowWork;
    private final Path dir;
    private final KeyPlacement placement;
    private Push push;
    private Stage stage = Stage.OPENING;
    /** Of this copy of the base. */
    private Activity activity;
    /** Set by the job that opens it, so that it gets closed even if this stops meanwhile. */
    private volatile @Nullable Base store;

    private @Nullable BasePuller puller;
    private @Nullable PushFailure failure;
    private @Nullable LayerCheck check;
    private boolean syncing;

    HostedBase(HostedReplica replica, Push push) {
        this.replica = replica;
        this.push = push;
        host = replica.host();
        activity = replica.life().child(this::crashed);
        slowWork = host.resources().slowWork();
        placement = KeyPlacement.of(replica.dataset().getSpec());
        dir = host.disk().baseDir(replica.id(), push.getId());
        open(() -> {});
    }

    /** @param first prepares its directory, in the job */
    private void open(Runnable first) {
        long pushId = push.getId();
        Optional<SpareBase> spare = States.running(push) && PushKind.of(push) == PushKind.FULL
                ? replica.owner().spares().take(replica.id())
                : Optional.empty();
        Executor threads = States.running(push)
                ? host.resources().bulk().work()
                : host.resources().startWork();
        activity.when(
                replica.jobs().change(activity, threads, () -> {
                    first.run();
                    Path claimed = host.disk().claimBase(replica.id(), pushId);
                    Base opened = spare.isPresent() ? Base.openOver(claimed, spare.get()) : Base.open(claimed);
                    store = opened;
                    return opened;
                }),
                this::opened,
                cause -> {
                    if (Replicas.mustBeLeftAlone(cause)) {
                        stage = Stage.FAILED;
                        replica.halt(Halt.because(cause.getMessage()));
                    } else {
                        replica.troubles().note("can't open a base", cause.getMessage());
                        activity.after(RETRY_MS, () -> open(first));
                    }
                });
    }

    private void opened(Base opened) {
        if (opened.sealed()) {
            becomeWhole();
            return;
        }
        stage = Stage.LOADING;
        if (!replica.halted()) {
            puller = new BasePuller(replica, this, opened, activity.child());
        }
        sealIfComplete();
    }

    void update(Push latest) {
        push = latest;
        if (stage == Stage.WHOLE && (hasEarlierSeal() || endsBeforeItsDictionary())) {
            becomeWhole();
        }
        sealIfComplete();
    }

    void sealIfComplete() {
        Base base = store;
        if (stage != Stage.LOADING || base == null) {
            return;
        }
        int partition = replica.id().partition() % Partitions.of(replica.dataset(), push);
        Manifest manifest = push.getManifest();
        if (!push.hasManifest()
                || base.position() < manifest.getPartitions(partition).getEndOffset()) {
            syncIfDue(base);
            return;
        }
        stage = Stage.SEALING;
        leave();
        activity.when(
                replica.jobs().change(activity, slowWork, () -> seal(base, manifest, partition)),
                rejection -> rejection.ifPresentOrElse(this::reject, this::becomeWhole),
                this::notSealed);
    }

    private void syncIfDue(Base base) {
        if (!syncing && base.needsSync()) {
            syncing = true;
            activity.when(
                    replica.jobs().use(activity, slowWork, () -> {
                        base.sync();
                        return true;
                    }),
                    done -> syncing = false,
                    cause -> syncing = false);
        }
    }

    private Optional<PushFailure> seal(Base base, Manifest manifest, int partition) {
        host.room().takeForBase(base.indexBytes(manifest.getPartitions(partition)));
        try {
            base.seal(manifest, partition);
        } catch (BadPushException bad) {
            return Optional.of(bad.failure());
        }
        if (manifest.getCompressed()
                && manifest.getPartitions(partition).getEndOffset() > 0
                && base.coding().equals(Coding.PLAIN)) {
            return Optional.of(
                    PushFailure.newBuilder().setMessage(NO_DICTIONARY).build());
        }
        indexPrefixes(base);
        base.warm(WARM_BYTES);
        if (States.push(replica.dataset(), push.getRewrites())
                .filter(Push::getPatch)
                .isPresent()) {
            // Here it blocks neither the loop nor a read.
            var _ = base.filter();
        }
        return Optional.empty();
    }

    private boolean indexPrefixes(Base base) {
        if (placement.columns() > 0) {
            base.indexPrefixes(placement, host.room()::takeForBase);
        }
        return true;
    }

    /** For a base that an earlier release sealed, or that a crash left so. Gets are answered meanwhile. */
    private void indexPrefixesLate() {
        Base base = store;
        if (placement.columns() > 0 && base != null && base.prefixes() == null) {
            activity.when(
                    replica.jobs().use(activity, slowWork, () -> indexPrefixes(base)),
                    _ -> {},
                    _ -> activity.after(INDEX_RETRY_MS, this::indexPrefixesLate));
        }
    }

    private void notSealed(TarnException cause) {
        if (cause.code() == ErrorCode.NEWER_FORMAT) {
            giveUp(cause.getMessage());
        } else {
            activity.after(RETRY_MS, () -> {
                stage = Stage.LOADING;
                sealIfComplete();
            });
        }
    }

    private void becomeWhole() {
        if (hasEarlierSeal()) {
            unseal();
        } else if (endsBeforeItsDictionary()) {
            // The replica doesn't halt, since it must load the push that mends this.
            stage = Stage.FAILED;
            replica.basesChanged();
            replica.warn("can't serve a version", NO_DICTIONARY + ". Push the dataset again");
        } else {
            stage = Stage.WHOLE;
            check = new LayerCheck(replica, this);
            indexPrefixesLate();
            replica.basesChanged();
        }
    }

    /** Then no copy of this partition has the dictionary. See {@link DoubtfulRewrites}. */
    private boolean endsBeforeItsDictionary() {
        Manifest manifest = push.getManifest();
        return manifest.getCompressed()
                && Partitions.at(manifest.getPartitionsList(), replica.id().partition())
                                .getEndOffset()
                        == 0;
    }

    /** Whether the push has been sealed anew, with other deletes in this partition, or mended. */
    private boolean hasEarlierSeal() {
        return (push.getSealId() != 0 || push.getManifest().getCountsDictionary())
                && store().filter(base -> !base.sealedWith(Partitions.at(
                                push.getManifest().getPartitionsList(),
                                replica.id().partition())))
                        .isPresent();
    }

    private void unseal() {
        stage = Stage.OPENING;
        syncing = false;
        reopen(close(), () -> Base.unseal(dir));
    }

    boolean isChecked() {
        return check != null && check.passed();
    }

    void reject(PushFailure cause) {
        if (States.running(push)) {
            stage = Stage.FAILED;
            failure = cause;
            replica.owner().tellNews();
        } else {
            // Other replicas sealed the same push, so the fault lies in this copy.
            damaged(cause.getMessage());
        }
    }

    private void crashed(Throwable cause) {
        LOG.error("{} failed on the base of push {}", replica, Long.toHexString(push.getId()), cause);
        activity.stop();
        giveUp("A server failed unexpectedly on a push: " + cause);
    }

    /** What a running push causes ends that push, and nothing else. */
    private void giveUp(String cause) {
        leave();
        if (States.running(push)) {
            reject(PushFailure.newBuilder().setMessage(cause).build());
        } else {
            stage = Stage.FAILED;
            replica.halt(Halt.because(cause));
        }
    }

    /** Deletes this copy, and makes another. */
    public void damaged(String cause) {
        if (activity.stopped()) {
            return;
        }
        stage = Stage.OPENING;
        syncing = false;
        replica.basesChanged();
        CompletableFuture<Boolean> closed = close();
        if (replica.jobs().mayRebuild("a base", cause)) {
            reopen(closed, () -> host.disk().discard(dir));
        }
    }

    private void reopen(CompletableFuture<Boolean> closed, Runnable first) {
        Runnable again = () -> {
            if (replica.base(push.getId()).filter(this::equals).isPresent()) {
                activity = replica.life().child(this::crashed);
                open(first);
            }
        };
        replica.life().when(closed, done -> again.run(), failure -> again.run());
    }

    /** Stops taking blocks. */
    public void leave() {
        if (puller != null) {
            puller.stop();
            puller = null;
        }
    }

    /** Completes once its jobs have ended and its files are closed. They stay on disk. */
    CompletableFuture<Boolean> close() {
        return close(() -> {});
    }

    /** The same for a base that is needed no more. Its files may become the replica's spare. */
    CompletableFuture<Boolean> retire() {
        // A base that isn't in memory has no pages to hand on, and wiping it would slow reads from the disk.
        boolean spare = whole().filter(base -> base.dataResidence().state() == Residence.State.MAPPED)
                        .isPresent()
                && !push.hasOver()
                && !push.getPatch()
                && replica.owner().spares().offer(replica.id(), push.getId(), diskBytes());
        long pushId = push.getId();
        return spare ? close(() -> host.disk().keepAsSpare(replica.id(), pushId)) : close();
    }

    private CompletableFuture<Boolean> close(Runnable then) {
        leave();
        return activity.stopThen(slowWork, () -> {
            store().ifPresent(Base::close);
            store = null;
            then.run();
        });
    }

    public Push push() {
        return push;
    }

    public Path dir() {
        return dir;
    }

    public Activity activity() {
        return activity;
    }

    public Optional<Base> store() {
        return Optional.ofNullable(store);
    }

    public Optional<Base> whole() {
        return stage == Stage.WHOLE ? store() : Optional.empty();
    }

    /** Whether it still has to write to the disk. */
    public boolean growing() {
        return stage != Stage.WHOLE && stage != Stage.FAILED;
    }

    long diskBytes() {
        return store().map(Base::diskBytes).orElse(0L);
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
