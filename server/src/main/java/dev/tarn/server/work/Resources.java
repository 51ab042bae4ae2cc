package dev.tarn.server.work;

import dev.tarn.log.Log;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.Transport;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.Executor;

/**
 * All that a server's logic takes from the world, so that a simulation can supply it.
 *
 * @param live for the live feed and for control
 * @param bulk for rebuilds and pushes; it has connections and threads of its own, so large frames delay nothing
 * @param slowWork for blocking jobs that take seconds: opening stores, sealing bases, compacting and scrubbing
 * @param unlimitedBudgets lets copies run as fast as they can, to show what the budgets prevent
 */
public record Resources(
        Loop loop, Log log, Lane live, Lane bulk, Executor slowWork, MeterRegistry meters, boolean unlimitedBudgets) {

    /** A way to other nodes, and threads for short blocking jobs. */
    public record Lane(Transport transport, Executor work) {}
}
