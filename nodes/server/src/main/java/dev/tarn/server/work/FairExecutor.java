package dev.tarn.server.work;

import java.util.concurrent.Executor;

/** A pool whose threads serve datasets in turn, so that one with many partitions or jobs holds up no other. */
public final class FairExecutor implements Executor {
    /** No dataset has this id. The server's own jobs take their turns under it. */
    private static final long SERVER = 0;

    private final Executor pool;
    private final FairQueue<Runnable> waiting = new FairQueue<>();

    public FairExecutor(Executor pool) {
        this.pool = pool;
    }

    /** A dataset's way into an executor. One that isn't fair, such as a simulation's, keeps its own order. */
    public static Executor shareOf(Executor executor, long datasetId) {
        return executor instanceof FairExecutor fair ? job -> fair.execute(datasetId, job) : executor;
    }

    @Override
    public void execute(Runnable job) {
        execute(SERVER, job);
    }

    private void execute(long datasetId, Runnable job) {
        waiting.add(datasetId, job);
        pool.execute(() -> waiting.remove().run());
    }
}
