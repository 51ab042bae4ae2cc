package dev.tarn.controller;

import dev.tarn.proto.Region;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.runtime.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a region's active controller is gone. Its heartbeats also stop when the log does, so a standby first
 * appends a record of its own, and takes over only if they stay away after that has come back.
 */
final class Standby {
    private static final long SUSPECT_AFTER_MS = 1_500;
    private static final long CONFIRM_AFTER_MS = 1_000;

    /** Keeps several standbys from claiming at once. */
    private static final long STAGGER_MS = 100;

    private final NodeConfig node;
    private final int rank;
    private final Loop loop;
    private final ControlLog log;
    private Region watched = Region.getDefaultInstance();
    private long silentSinceMs;
    private @Nullable CompletableFuture<Long> logWorkedAtMs;

    /** @param rank its place among the region's controllers */
    Standby(NodeConfig node, int rank, Loop loop, ControlLog log) {
        this.node = node;
        this.rank = rank;
        this.loop = loop;
        this.log = log;
        assumeNothing();
    }

    void assumeNothing() {
        silentSinceMs = loop.nowMs();
        logWorkedAtMs = null;
    }

    boolean shouldClaim(Region region) {
        if (region.getTerm() == 0 ? rank == 0 : region.getController().equals(node.name())) {
            return true;
        }
        if (region.getTerm() != watched.getTerm() || region.getLastHeartbeat() != watched.getLastHeartbeat()) {
            watched = region;
            assumeNothing();
        }
        if (loop.nowMs() - silentSinceMs < SUSPECT_AFTER_MS) {
            return false;
        }
        if (logWorkedAtMs == null || logWorkedAtMs.isCompletedExceptionally()) {
            logWorkedAtMs = log.catchUp().thenApply(_ -> loop.nowMs());
        }
        return logWorkedAtMs.state() == Future.State.SUCCESS
                && loop.nowMs() - logWorkedAtMs.resultNow() >= CONFIRM_AFTER_MS + rank * STAGGER_MS;
    }
}
