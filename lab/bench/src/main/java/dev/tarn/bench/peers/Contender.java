package dev.tarn.bench.peers;

import dev.tarn.bench.Target;
import java.util.List;

/** One of the stores of a comparison. It stays up, and waits on other cores while it is another's turn. */
interface Contender extends AutoCloseable {
    String name();

    Target target();

    /** They share the measured cores evenly. */
    List<ProcessHandle> servers();

    /** Replaces every row at this pace, and returns once the new ones are served. */
    void reload(double rowsPerSecond);

    /** The requests so far that reads have sent to the servers. */
    long readMessages();

    /** The keys so far that were read from servers whose cores aren't counted. */
    default long keysReadElsewhere() {
        return 0;
    }

    /** The CPU time so far of the processes that the servers depend on. */
    default long supportCpuNanos() {
        return 0;
    }

    @Override
    void close();
}
