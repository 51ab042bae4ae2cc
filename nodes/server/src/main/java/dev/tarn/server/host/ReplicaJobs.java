package dev.tarn.server.host;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.server.base.HostedBase;
import dev.tarn.server.replica.Replica;
import dev.tarn.server.work.Activity;
import dev.tarn.server.work.FairExecutor;
import dev.tarn.store.base.Base;
import dev.tarn.store.base.DamagedBaseException;
import dev.tarn.store.lookup.Lookup;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs blocking jobs on a replica's files, and has the one store rebuilt that a job or a read finds damaged. */
public record ReplicaJobs(HostedReplica replica) {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaJobs.class);

    /** For a job that may change a store. An unexpected exception leaves that in doubt, and crashes the activity. */
    public <T> CompletableFuture<T> change(Activity by, Executor executor, Supplier<T> job) {
        return changing(by, use(by, executor, job), replica.owner()::changed);
    }

    /** The same for a job of the live stream, on about so many bytes. */
    public <T> CompletableFuture<T> changeLive(Activity by, long bytes, Supplier<T> job) {
        return changing(by, useLive(by, bytes, job), () -> replica.owner().streamed(bytes));
    }

    private <T> CompletableFuture<T> changing(Activity by, CompletableFuture<T> job, Runnable note) {
        return job.whenComplete((result, failure) -> {
            replica.hostedStream().ifPresent(HostedStream::forgetSizes);
            note.run();
            if (failure == null) {
                replica.life().guard(replica::advanced);
            } else if (TarnException.from(failure).code() == ErrorCode.INTERNAL) {
                by.crash(TarnException.from(failure));
            }
        });
    }

    /** For a job that only reads. */
    public <T> CompletableFuture<T> use(Activity by, Executor executor, Supplier<T> job) {
        return using(by, by.call(FairExecutor.shareOf(executor, replica.id().datasetId()), job));
    }

    public <T> CompletableFuture<T> useLive(Activity by, long bytes, Supplier<T> job) {
        return using(by, by.call(replica.owner().liveJobs(), replica.id().datasetId(), bytes, job));
    }

    private <T> CompletableFuture<T> using(Activity by, CompletableFuture<T> job) {
        return job.whenComplete((result, failure) -> {
            if (failure != null) {
                by.guard(() -> failed(TarnException.from(failure)));
            }
        });
    }

    private void failed(TarnException cause) {
        if (cause instanceof DamagedBaseException damage) {
            rebuildBase(base -> base.dir().equals(damage.directory()), cause.getMessage());
        } else if (cause instanceof Lookup.Failed lookup && lookup.damagedBase() != null) {
            rebuildBase(lookup.damagedBase(), cause.getMessage());
        } else if (cause.code() == ErrorCode.CORRUPT) {
            replica.openView().ifPresent(view -> view.reportCorrupt(cause.getMessage()));
        } else {
            replica.warn("can't use its files", cause.getMessage());
        }
    }

    /** A store that has been replaced since the report is left alone. */
    void damaged(Replica.Damage damage) {
        Base base = damage.base();
        if (base != null) {
            rebuildBase(base, damage.cause());
        } else {
            replica.hostedStream()
                    .filter(stream -> stream.view.equals(damage.replica()))
                    .filter(stream -> mayRebuild("its stream store", damage.cause()))
                    .ifPresent(replica::rebuildStream);
        }
        replica.advanced();
    }

    private void rebuildBase(Base store, String cause) {
        rebuildBase(base -> base.store().filter(store::equals).isPresent(), cause);
    }

    private void rebuildBase(Predicate<HostedBase> damaged, String cause) {
        replica.bases().all().stream().filter(damaged).findFirst().ifPresent(base -> base.damaged(cause));
    }

    /** Takes note of damage. A halted replica could fetch nothing in the place of what it deleted. */
    public boolean mayRebuild(String what, String cause) {
        boolean may = !replica.halted();
        replica.host().count(Count.CORRUPT_REPLICAS, 1);
        LOG.warn("{} has found damage in {}, which {}: {}", replica, what, may ? "is copied again" : "it keeps", cause);
        return may;
    }
}
