package dev.tarn.controller.plan;

/** What follows from the servers' reports. */
public interface Readiness {
    enum Standing {
        SERVING,
        /** Opening its files, catching up, or copying. */
        LOADING,
        /** It has stopped getting closer to serving, and is to be replaced. */
        STUCK,
        /** It has stopped for good, and its files must stay. */
        HALTED
    }

    Standing standing(String server, long datasetId, int partition);

    /** Whether the replica could serve a version made from that push. */
    boolean holds(String server, long datasetId, int partition, long pushId);

    /** Whether the replica has lately had all that the log has saved. */
    boolean fresh(String server, long datasetId, int partition);

    /** Whether it has just started and is still slow, or is about to stop. */
    boolean warming(String server);

    /** Whether its reads have lately been slow, or its live stream behind. */
    boolean strained(String server);

    /** Whether it lately had a stuck replica or is out of room, and so gets no new one. */
    boolean shunned(String server);
}
