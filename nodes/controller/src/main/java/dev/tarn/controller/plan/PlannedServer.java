package dev.tarn.controller.plan;

/** A server as the planner sees it. */
public record PlannedServer(String name, String machine, String zone, Status status, boolean drained) {
    public enum Status {
        UP,
        /** Expected back, so it keeps its replicas. */
        DOWN,
        /** Down for so long that its replicas are rebuilt elsewhere. */
        GONE
    }
}
