package dev.tarn.controller.plan;

/** A server, and what one run of the planner has given it over all datasets. */
final class Node {
    final Host host;
    /** Its place in a ring in which neighbours are in different zones. */
    final int index;

    final int zone;
    final boolean strained;
    private final boolean shunned;

    int replicas;
    int leaders;
    int rebuildsIn;
    int rebuildsOut;

    Node(Host host, int index, int zone, Readiness readiness) {
        this.host = host;
        this.index = index;
        this.zone = zone;
        strained = readiness.strained(host.name());
        shunned = readiness.shunned(host.name());
    }

    String name() {
        return host.name();
    }

    String machine() {
        return host.machine();
    }

    boolean up() {
        return host.status() == Host.Status.UP;
    }

    boolean takesReplicas() {
        return up() && !host.drained() && !shunned;
    }

    boolean keepsReplicas() {
        return host.status() != Host.Status.GONE && !host.drained();
    }
}
