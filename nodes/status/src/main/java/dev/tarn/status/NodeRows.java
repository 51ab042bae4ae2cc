package dev.tarn.status;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Maps;
import dev.tarn.proto.ClockReport;
import dev.tarn.proto.DiskHealth;
import dev.tarn.proto.LogVitals;
import dev.tarn.proto.NodeReport;
import dev.tarn.proto.Server;
import dev.tarn.proto.ServerVitals;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.States;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The nodes of one region: those of the cluster file, and servers that have joined without being in it. */
final class NodeRows {
    /** What the Fresh promise allows. */
    private static final long FRESH_MS = 10_000;

    private static final long CLOCK_SKEW_MS = 1_000;

    private enum State {
        UP(false),
        ACTIVE(false),
        STANDBY(false),
        DRAINED(false),
        /** As likely removed since the cluster file was read as yet to start. */
        NOT_JOINED(false),
        CATCHING_UP(true),
        LAGGING(true),
        NOT_READY(true),
        WAITING(true),
        REFUSING(true),
        DAMAGED(true),
        BENCHED(true),
        SLOW(true),
        NO_QUORUM(true),
        OUT_OF_SYNC(true),
        NEARLY_FULL(true),
        WRONG_CLOCK(true),
        TIME_IN_DOUBT(true),
        UNKNOWN(true),
        DOWN(true);

        final boolean troubled;

        State(boolean troubled) {
            this.troubled = troubled;
        }
    }

    private final Overview overview;
    private final String region;
    private final LogRows log;
    private final ArrayNode rows = JsonNodeFactory.instance.arrayNode();

    NodeRows(Overview overview, String region) {
        this.overview = overview;
        this.region = region;
        log = LogRows.of(overview.reports().values());
    }

    ArrayNode toJson() {
        for (NodeConfig node : overview.cluster().nodes()) {
            if (node.region().equals(region) && !Servers.has(overview.state(), node.name())) {
                ObjectNode row = add(node.name(), node.role(), state(node));
                NodeReport report = overview.reports().get(node.name());
                if (report != null && report.hasVitals()) {
                    row.put("cause", log.cause(node.name()))
                            .put("sync_micros", report.getVitals().getSyncMicros())
                            .put("copies_behind", report.getVitals().getCopiesBehind())
                            .put("free_disk_bytes", report.getVitals().getFreeBytes());
                }
            }
        }
        Map<String, ServerVitals> vitals =
                Maps.uniqueIndex(overview.report(region).getServersList(), ServerVitals::getName);
        States.servers(overview.state(), region).forEach(server -> add(server, vitals.get(server.getName())));
        return rows;
    }

    private State state(NodeConfig node) {
        NodeReport report = overview.reports().get(node.name());
        return switch (node.role()) {
            case GATEWAY -> state(report, State.UP);
            case SERVER -> State.NOT_JOINED;
            case LOG -> logState(node.name(), report);
            case CONTROLLER ->
                state(
                        report,
                        overview.recorded(region).getController().equals(node.name()) ? State.ACTIVE : State.STANDBY);
        };
    }

    private State logState(String name, @Nullable NodeReport report) {
        if (log.supervision().containsBenched(name)) {
            return State.BENCHED;
        }
        if (report == null) {
            return State.DOWN;
        }
        DiskHealth disk = report.getDisk();
        if (!disk.getWaiting().isEmpty()) {
            return State.WAITING;
        }
        if (disk.getRefusingCount() > 0) {
            return State.REFUSING;
        }
        if (disk.getDamagedCount() > 0) {
            return State.DAMAGED;
        }
        LogVitals vitals = report.getVitals();
        if (vitals.getQuorumSilent()) {
            return State.NO_QUORUM;
        }
        // This is the cause of the next two, if they come with it.
        if (LogRows.isNearlyFull(vitals)) {
            return State.NEARLY_FULL;
        }
        if (log.supervision().containsSlow(name)) {
            return State.SLOW;
        }
        return vitals.getCopiesBehind() > 0 ? State.OUT_OF_SYNC : state(report, state(report.getClock()));
    }

    private static State state(@Nullable NodeReport report, State ifReady) {
        if (report == null) {
            return State.DOWN;
        }
        return report.getReady() ? ifReady : State.NOT_READY;
    }

    private static State state(ClockReport clock) {
        if (!clock.hasLogMs()) {
            return State.UP;
        }
        if (!clock.getConfirmed()) {
            return State.TIME_IN_DOUBT;
        }
        return Math.abs(clock.getWallMs() - clock.getLogMs()) > CLOCK_SKEW_MS ? State.WRONG_CLOCK : State.UP;
    }

    private static State state(Server server, @Nullable ServerVitals vitals) {
        if (!server.getUp()) {
            return State.DOWN;
        }
        if (vitals == null) {
            return State.UNKNOWN;
        }
        if (server.getDrained()) {
            return State.DRAINED;
        }
        if (vitals.getServing() < vitals.getReplicas()) {
            return State.CATCHING_UP;
        }
        return vitals.getLagMs() > FRESH_MS ? State.LAGGING : State.UP;
    }

    private void add(Server server, @Nullable ServerVitals vitals) {
        ObjectNode row =
                add(server.getName(), Role.SERVER, state(server, vitals)).put("zone", server.getZone());
        if (vitals != null) {
            row.put("replicas", vitals.getReplicas())
                    .put("serving", vitals.getServing())
                    .put("lag_ms", vitals.getLagMs())
                    .put("read_p99_micros", vitals.getReadP99Micros())
                    .put("keys_per_second", vitals.getKeysPerSecond())
                    .put("free_disk_bytes", vitals.getFreeDiskBytes());
        }
    }

    private ObjectNode add(String name, Role role, State state) {
        return rows.addObject()
                .put("name", name)
                .put("role", role.toString())
                .put("state", state.name().toLowerCase(Locale.ROOT).replace('_', ' '))
                .put("troubled", state.troubled);
    }
}
