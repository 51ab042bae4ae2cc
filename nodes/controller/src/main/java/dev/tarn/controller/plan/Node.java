package dev.tarn.controller.plan;

/** A server, and what one run of the planner has given it over all datasets. */
final class Node {
    final PlannedServer host;
    /** Its place in a ring in which neighbours are in different zones. */
    final int index;

    final int zone;
    final boolean strained;
    final boolean warming;
    private final boolean shunned;

    int replicas;
    int leaders;
    int rebuildsIn;
    int rebuildsOut;

    Node(PlannedServer host, int index, int zone, Readiness readiness) {
        this.host = host;
        this.index = index;
        this.zone = zone;
        strained = readiness.strained(host.name());
        warming = readiness.warming(host.name());
        shunned = readiness.shunned(host.name());
    }

    String name() {
        return host.name();
    }

    String machine() {
        return host.machine();
    }

    boolean up() {
        return host.status() == PlannedServer.Status.UP;
    }

    boolean takesReplicas() {
        return up() && !host.drained() && !shunned;
    }

    boolean keepsReplicas() {
        return host.status() != PlannedServer.Status.GONE && !host.drained();
    }
}
