package dev.tarn.controller;

import dev.tarn.proto.ServerReport;
import dev.tarn.protocol.control.States;
import java.util.HashMap;
import java.util.Map;

/**
 * Says which rebuilding servers may read bases from the region's log, to spare their busy peers: one for each log node,
 * at a capped rate. A server keeps its turn while its reports ask for it. The others go on copying from their peers.
 */
final class LogTurns {
    static final long BYTES_PER_SECOND = 512L << 20;

    private final Map<String, Long> askedMs = new HashMap<>();

    /** The rate that the server gets for the next {@link States#LOG_TURN_MS}, or 0. */
    long grant(ServerReport report, long logNodes, long nowMs) {
        String server = report.getServer().getName();
        askedMs.remove(server);
        askedMs.values().removeIf(lastMs -> nowMs - lastMs > States.LOG_TURN_MS);
        if (!report.getWantsLogTurn() || askedMs.size() >= logNodes) {
            return 0;
        }
        askedMs.put(server, nowMs);
        return BYTES_PER_SECOND;
    }
}
