package dev.tarn.server.work;

import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/** A pool whose threads serve datasets in turn, so that one with many partitions or jobs holds up no other. */
public final class FairExecutor implements Executor {
    /** No dataset has this id. The server's own jobs take their turns under it. */
    private static final long SERVER = 0;

    /** While it gives way, a thread rests so many times as long as its last job waited for a core or the disk. */
    private static final int REST_PER_WAIT = 7;

    private static final long LONGEST_REST_NANOS = 3_000_000_000L;
    private static final long REST_STEP_NANOS = 50_000_000;

    private final Executor pool;
    private final LongSupplier idleNanos;
    private final FairQueue<Runnable> waiting = new FairQueue<>();
    private final HungJobs hung = new HungJobs();
    private volatile boolean givingWay;

    /** @param idleNanos a clock that runs while the calling thread doesn't */
    public FairExecutor(Executor pool, LongSupplier idleNanos) {
        this.idleNanos = idleNanos;
        this.pool = pool;
    }

    /** A dataset's way into an executor. One that isn't fair, such as a simulation's, keeps its own order. */
    public static Executor shareOf(Executor executor, long datasetId) {
        return executor instanceof FairExecutor fair ? job -> fair.execute(datasetId, job) : executor;
    }

    /**
     * Has a pool leave most of a full machine to other threads, whether or not the kernel ranks them. Jobs that wait for nothing
     * take nothing from anyone, and go on as before. See journal/rebuilds.md.
     */
    public static void giveWay(Executor executor, boolean giveWay) {
        if (executor instanceof FairExecutor fair) {
            fair.givingWay = giveWay;
        }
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
        waiting.add(datasetId, job);
        pool.execute(() -> {
            if (givingWay) {
                runAndRest(waiting.remove());
            } else {
                hung.run(waiting.remove());
            }
        });
    }

    private void runAndRest(Runnable job) {
        long idleBefore = idleNanos.getAsLong();
        hung.run(job);
        long restNanos = Math.min(REST_PER_WAIT * (idleNanos.getAsLong() - idleBefore), LONGEST_REST_NANOS);
        for (; restNanos > 0 && givingWay; restNanos -= REST_STEP_NANOS) {
            LockSupport.parkNanos(Math.min(restNanos, REST_STEP_NANOS));
        }
    }
}
