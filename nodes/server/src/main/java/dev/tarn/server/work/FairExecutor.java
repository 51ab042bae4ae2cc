package dev.tarn.server.work;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * A pool whose threads serve datasets in turn, so that one with many partitions or jobs holds up no other. While its threads get no CPU,
 * a stand-in runs its jobs for the share of the time that the {@link WorkOrder} grants.
 */
public final class FairExecutor implements Executor {
    /** No dataset has this id. The server's own jobs take their turns under it. */
    private static final long SERVER = 0;

    private static final long TURN_NANOS = 12_000_000;

    /** Threads that get less of a core than this, together, are starved. */
    private static final double STARVED_SHARE = 0.03;

    /** A stand-in delays reads more than a spare thread does, so a burst of those must not call it. */
    private static final int STARVED_LOOKS = 3;

    /** One job often leads to the next, so the stand-in stays for so many turns after its last. */
    private static final int IDLE_TURNS = 20;

    private final Executor pool;
    private final int size;
    private final Executor standIn;
    private final LongSupplier clockNanos;
    private final FairQueue<Runnable> waiting = new FairQueue<>();
    private final HungJobs hung = new HungJobs();
    private final Set<Thread> threads = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean standsIn = new AtomicBoolean();
    private volatile boolean onlyShare;

    /** Only the looks touch these. */
    private int starvedLooks;

    private long lookedNanos;
    private long cpuAtLookNanos;

    /** @param standIn one thread of the live rank */
    public FairExecutor(Executor pool, int size, Executor standIn, LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
        this.pool = pool;
        this.size = size;
        this.standIn = standIn;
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
     * @param onlyShare whether the pool's own threads should take no more jobs
     */
    public static void keepShare(Executor executor, boolean onlyShare) {
        if (executor instanceof FairExecutor fair) {
            boolean resumes = fair.onlyShare && !onlyShare;
            fair.onlyShare = onlyShare;
            for (int left = resumes ? fair.waiting.size() : 0; left > 0; left--) {
                fair.pool.execute(fair::runNext);
            }
            if (fair.hasStarved() || onlyShare) {
                fair.callStandIn();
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
        waiting.add(datasetId, job);
        pool.execute(this::runNext);
    }

    private void runNext() {
        if (onlyShare) {
            callStandIn();
        } else {
            threads.add(Thread.currentThread());
            var _ = runOne();
        }
    }

    private boolean runOne() {
        Runnable job = waiting.poll();
        if (job != null) {
            hung.run(job);
        }
        return job != null;
    }

    private boolean hasStarved() {
        if (waiting.isEmpty()) {
            starvedLooks = 0;
            return false;
        }
        long nowNanos = clockNanos.getAsLong();
        long cpuNanos = cpuNanos();
        starvedLooks = cpuNanos - cpuAtLookNanos < STARVED_SHARE * (nowNanos - lookedNanos) ? starvedLooks + 1 : 1;
        lookedNanos = nowNanos;
        cpuAtLookNanos = cpuNanos;
        return starvedLooks >= STARVED_LOOKS;
    }

    private void callStandIn() {
        if (!waiting.isEmpty() && standsIn.compareAndSet(false, true)) {
            standIn.execute(() -> {
                try {
                    takeTurns();
                } finally {
                    standsIn.set(false);
                }
                if (onlyShare) {
                    callStandIn();
                }
            });
        }
    }

    private void takeTurns() {
        long workedNanos = 0;
        for (int idleTurns = 0; idleTurns < IDLE_TURNS; idleTurns++) {
            long restNanos = WorkOrder.restNanos(Math.max(workedNanos, TURN_NANOS));
            long cpuBeforeNanos = cpuNanos();
            LockSupport.parkNanos(restNanos);
            boolean due = onlyShare || cpuNanos() - cpuBeforeNanos < STARVED_SHARE * restNanos;
            long startNanos = clockNanos.getAsLong();
            workedNanos = 0;
            while (due && workedNanos < TURN_NANOS && runOne()) {
                workedNanos = clockNanos.getAsLong() - startNanos;
                idleTurns = 0;
            }
        }
    }

    private long cpuNanos() {
        ThreadMXBean jvm = ManagementFactory.getThreadMXBean();
        return threads.stream()
                .mapToLong(thread -> jvm.getThreadCpuTime(thread.threadId()))
                .sum();
    }
}
