package dev.tarn.controller.plan;

/** What servers have reported of their replicas. */
public interface Readiness {
    boolean serving(String server, long datasetId, int partition);

    /** Whether the replica could serve a version made from that push. */
    boolean holds(String server, long datasetId, int partition, long pushId);
}
