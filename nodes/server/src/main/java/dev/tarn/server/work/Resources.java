package dev.tarn.server.work;

import dev.tarn.log.Log;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.Transport;
import dev.tarn.store.stream.StreamStore;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.Executor;

/**
 * All that a server's logic takes from the world, so that a simulation can supply it.
 *
 * @param live for the live stream and for control
 * @param bulk for rebuilds and pushes; it has connections and threads of its own, so large frames delay nothing
 * @param slowWork for blocking jobs that take seconds: sealing bases, compacting and scrubbing
 * @param startWork for the long jobs that end an outage, and so must not wait for an idle core: opening stores, and catching up
 *     with the log while no peer serves
 * @param unlimitedBudgets lets copies run as fast as they can, to show what the budgets prevent
 */
public record Resources(
        Loop loop,
        Log log,
        Lane live,
        Lane bulk,
        Executor slowWork,
        Executor startWork,
        MeterRegistry meters,
        boolean unlimitedBudgets,
        Sizes sizes,
        Machine machine,
        ClockWitness clockWitness) {

    /** Enough to fill 10 Gbit/s from a region that is 80 ms away. */
    private static final int MOST_REBUILD_STEPS = 48;

    /** For a log whose time no log node vouches for, and threads that have no ranks. */
    public Resources(
            Loop loop,
            Log log,
            Lane live,
            Lane bulk,
            Executor slowWork,
            MeterRegistry meters,
            boolean unlimitedBudgets,
            Sizes sizes,
            Machine machine) {
        this(
                loop,
                log,
                live,
                bulk,
                slowWork,
                live.work(),
                meters,
                unlimitedBudgets,
                sizes,
                machine,
                new ClockWitness(loop, null));
    }

    /** How many chunks a rebuild may await at once. Each has an array on the heap. */
    public int rebuildSteps() {
        return (int) Math.min(MOST_REBUILD_STEPS, machine.heapBytes() / 16 / sizes.pushChunk());
    }

    public Resources withLive(Transport transport) {
        Lane lane = new Lane(transport, live.work());
        return new Resources(
                loop, log, lane, bulk, slowWork, startWork, meters, unlimitedBudgets, sizes, machine, clockWitness);
    }

    public Resources withLog(Log other) {
        return new Resources(
                loop, other, live, bulk, slowWork, startWork, meters, unlimitedBudgets, sizes, machine, clockWitness);
    }

    /**
     * The process, and what it may use.
     *
     * @param processId random, and new at each start
     * @param diskBytes the most that the server's directory may hold, or 0 for as much as its disk does
     * @param indexBytes the memory beside the heap that stream stores may take
     */
    public record Machine(long processId, long diskBytes, long heapBytes, long indexBytes) {
        /** For tests and simulations, whose results must not depend on where they run. */
        public static Machine roomy(long processId) {
            return new Machine(processId, 0, 1L << 40, 1L << 40);
        }
    }

    /** A way to other nodes, and threads for short blocking jobs. */
    public record Lane(Transport transport, Executor work) {}

    /** In bytes: a stream store's largest segment, and a chunk of the live stream and of a copy. */
    public record Sizes(int segment, int liveChunk, int bulkChunk) {
        public static final Sizes DEFAULT = new Sizes(StreamStore.DEFAULT_SEGMENT_BYTES, 1 << 20, 2 << 20);

        /** Reads wait while a chunk of a copy passes, so with few cores the chunks are smaller. */
        public static Sizes forCores(int cores) {
            return new Sizes(DEFAULT.segment, DEFAULT.liveChunk, Math.min(DEFAULT.bulkChunk, cores * (256 << 10)));
        }

        /** A call costs both ends as much as half a MiB does, so a push comes in large chunks even to a lone core. */
        public int pushChunk() {
            return Math.max(bulkChunk, 2 * liveChunk);
        }
    }
}
