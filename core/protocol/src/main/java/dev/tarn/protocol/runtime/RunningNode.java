package dev.tarn.protocol.runtime;

/** A node of any role that has been started in this process. */
public interface RunningNode extends AutoCloseable {
    /** Whether it can do its role's work now. */
    boolean ready();

    /** Whether its load balancer should send callers elsewhere, though it can serve them. */
    default boolean drained() {
        return false;
    }

    @Override
    void close();
}
