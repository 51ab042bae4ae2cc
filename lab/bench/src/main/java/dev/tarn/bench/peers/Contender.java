package dev.tarn.bench.peers;

import dev.tarn.bench.Target;
import java.util.List;
import java.util.function.IntConsumer;

/** One of the stores of a comparison. It stays up, and waits on other cores while it is another's turn. */
interface Contender extends AutoCloseable {
    String name();

    Target target();

    /** They share the measured cores evenly. */
    List<ProcessHandle> servers();

    /**
     * Replaces every row, and returns once the new ones are served.
     *
     * @param pace waits until so many more rows may be written
     */
    void reload(IntConsumer pace);

    default boolean runsOnJvm() {
        return false;
    }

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
