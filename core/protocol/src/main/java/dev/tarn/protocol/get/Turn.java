package dev.tarn.protocol.get;

/** What a queue of gets needs of the thread that reads them from its sockets. Only that thread may call. */
public interface Turn {
    /** About how long a get that was just read has waited for the thread, by {@link System#nanoTime}. */
    long waitedNanos(long nowNanos);

    /**
     * Runs the task once, when the thread has next read all that its sockets hold.
     *
     * @param backlogNanos how long the gets that are left to the task have waited
     */
    void afterSockets(Runnable task, long backlogNanos);

    /** Notes the cutoff with which a queued get is being answered, for the thread's {@link Rests}. */
    default void noteCutoff(int cutoff) {}

    /** Writes the replies that such a task has made so far, in one piece for each connection. */
    void sendReplies();
}
