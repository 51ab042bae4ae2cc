package dev.tarn.client;

import java.util.ArrayList;
import java.util.List;

/**
 * Collects where a read's time went. Pass it to {@link ReadOptions#withTrace}, and look at it once the read has ended, be it
 * answered or failed. Any thread may use it.
 */
public final class ReadTrace {
    /** So that a trace which is left in long-lived options can't fill the heap. */
    private static final int MOST_CALLS = 10_000;

    /**
     * One message to a server. A server that gave no answer has 0 for its own times.
     *
     * @param outcome ANSWERED; UNANSWERED if the read ended first; NOT_SERVING, NO_VERSION or BEHIND if a key was refused; or an
     *     error code
     * @param startMicros from the read's start until this call was sent
     * @param totalMicros from then until the client had the reply
     * @param queueMicros for how long it waited at the server for a thread, or for a replica to reach its session. The wait in the
     *     server's socket is an estimate
     */
    public record Call(
            String server,
            String region,
            int keys,
            String outcome,
            long startMicros,
            long totalMicros,
            long queueMicros,
            long diskMicros,
            long workMicros) {
        /** The rest of the total: the way there and back, and any wait for the client's own thread. */
        public long networkMicros() {
            return Math.max(0, totalMicros - queueMicros - diskMicros - workMicros);
        }
    }

    private final List<Call> calls = new ArrayList<>();

    /** The first 10,000, in the order in which they ended. Keys that a cache or an embedded reader answered have none. */
    public synchronized List<Call> calls() {
        return List.copyOf(calls);
    }

    @Internal
    public synchronized void add(Call call) {
        if (calls.size() < MOST_CALLS) {
            calls.add(call);
        }
    }

    @Override
    public String toString() {
        return calls().toString();
    }
}
