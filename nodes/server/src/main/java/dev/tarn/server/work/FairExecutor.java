package dev.tarn.server.work;

import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A pool whose threads serve datasets in turn, so that one with many partitions or jobs holds up no other. While its threads get no CPU,
 * a stand-in runs its jobs for the share of the time that the {@link WorkOrder} grants.
 */
public final class FairExecutor implements Executor {
    /** No dataset has this id. The server's own jobs take their turns under it. */
    private static final long SERVER = 0;

    private final Executor pool;
    private final int size;
    private final @Nullable Share share;
    private final FairQueue<Runnable> waiting = new FairQueue<>();
    private final HungJobs hung = new HungJobs();
    private volatile boolean onlyShare;

    /** What a starved pool falls back on: its stand-in is one thread of the live rank. */
    public record Share(Executor standIn, Starvation starvation, LongSupplier clockNanos) {}

    /** @param share null for the live pool, which gives way to no other */
    public FairExecutor(Executor pool, int size, @Nullable Share share) {
        this.pool = pool;
        this.size = size;
        this.share = share;
    }

    /** A dataset's way into an executor. One that isn't fair, such as a simulation's, keeps its own order. */
    public static Executor shareOf(Executor executor, long datasetId) {
        return executor instanceof FairExecutor fair ? job -> fair.execute(datasetId, job) : executor;
    }

    static int threadsOf(Executor executor) {
        return executor instanceof FairExecutor fair ? fair.size : 1;
    }

    /**
     * Sees that a pool's waiting jobs get their share. Call it from one thread, about twice a second.
     *
     * @param onlyShare whether they should get no more than that, even if the pool's own threads could run
     */
    public static void keepShare(Executor executor, boolean onlyShare) {
        if (executor instanceof FairExecutor fair && fair.share != null) {
            boolean next = fair.share.starvation().look() || onlyShare;
            if (next != fair.onlyShare) {
                fair.onlyShare = next;
                for (int left = fair.waiting.size(); left > 0; left--) {
                    fair.callThread();
                }
            }
        }
    }

    /** Whether a job of the pool runs or waits. */
    public static boolean isBusy(Executor executor) {
        return executor instanceof FairExecutor fair && (fair.hung.anyRuns() || !fair.waiting.isEmpty());
    }

    /** Takes a {@linkplain HungJobs#look look} at a pool's jobs, and returns whether one hangs. */
    public static boolean hangs(Executor executor) {
        return executor instanceof FairExecutor fair && fair.hung.look();
    }

    @Override
    public void execute(Runnable job) {
        execute(SERVER, job);
    }

    private void execute(long datasetId, Runnable job) {
        if (share != null) {
            share.starvation().added();
        }
        waiting.add(datasetId, job);
        callThread();
    }

    /** A thread that finds that the other kind is now due does nothing, since the change has called one for each waiting job. */
    private void callThread() {
        if (share == null) {
            pool.execute(() -> hung.run(waiting.remove()));
        } else if (onlyShare) {
            share.standIn().execute(() -> standIn(share));
        } else {
            pool.execute(() -> {
                share.starvation().notePoolThread();
                if (!onlyShare) {
                    runNext(share);
                }
            });
        }
    }

    private void standIn(Share granted) {
        if (onlyShare) {
            long startNanos = granted.clockNanos().getAsLong();
            if (runNext(granted)) {
                LockSupport.parkNanos(WorkOrder.restNanos(granted.clockNanos().getAsLong() - startNanos));
            }
        }
    }

    private boolean runNext(Share granted) {
        Runnable job = waiting.poll();
        if (job == null) {
            return false;
        }
        try {
            hung.run(job);
            return true;
        } finally {
            granted.starvation().finished();
        }
    }
}
