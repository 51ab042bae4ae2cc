package dev.tarn.controller;

import com.google.common.primitives.Longs;
import dev.tarn.controller.Witnesses.Witness;
import dev.tarn.log.Log;
import dev.tarn.log.Topic;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.ControlRecord;
import dev.tarn.proto.LogPosition;
import dev.tarn.proto.SnapshotPart;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Lineage;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.state.Snapshots;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a control log that lost its end go on from the furthest state that a server or this controller holds, once an
 * operator allows it. It pads the log past every offset that was read, and appends that state, which then replaces the
 * state of whoever reads it. Several controllers may do so at once: the first in the log counts. For the loop's thread.
 */
final class Resumption {
    private static final Logger LOG = LoggerFactory.getLogger(Resumption.class);

    /** The log nodes may need a while to start after their own override. */
    private static final long ALLOWED_MS = 600_000;

    /** About ten minutes of records, for a node that can't be asked and has read further than all that can. */
    private static final int MARGIN_RECORDS = 4_096;

    /** A state that is fresher than this shows that the log goes on for others. */
    private static final long STALE_MS = 3_000;

    private static final Comparator<LogPosition> PROGRESS =
            Comparator.comparingLong(LogPosition::getResumedOffset).thenComparingLong(LogPosition::getNextOffset);

    private final Loop loop;
    private final Log log;
    private final Witnesses witnesses;
    private final List<ControlRecord> parts = new ArrayList<>();
    private long allowedUntilMs = Long.MIN_VALUE;
    private boolean running;

    Resumption(Loop loop, Log log, Witnesses witnesses) {
        this.loop = loop;
        this.log = log;
        this.witnesses = witnesses;
    }

    void allow() {
        allowedUntilMs = loop.nowMs() + ALLOWED_MS;
    }

    /** Call it now and then. A controller that has started since the loss may not have noticed it, and the servers tell. */
    void resumeIfAllowed(Topic topic, ClusterState own, boolean noticed) {
        if (running || loop.nowMs() >= allowedUntilMs) {
            return;
        }
        running = true;
        Witnesses asked = witnesses.with(own);
        asked.ask()
                .thenCompose(servers -> noticed || isDisowned(own, servers)
                        ? furthestOfAll(topic, own, asked, servers)
                                .thenComposeAsync(state -> append(topic, state, own), loop)
                        : CompletableFuture.completedFuture(null))
                .whenCompleteAsync(
                        (_, failure) -> {
                            running = false;
                            if (failure != null) {
                                LOG.warn(
                                        "The control log can't go on yet: {}",
                                        TarnException.from(failure).getMessage());
                            }
                        },
                        loop);
    }

    private static boolean isDisowned(ClusterState own, Witnesses.Survey servers) {
        long differing = servers.holders().stream()
                .filter(holder ->
                        Lineage.conflict(own, holder.standing().getPosition()).isPresent())
                .count();
        return 2 * differing > servers.holders().size();
    }

    /** The furthest state may name servers that haven't been asked. */
    private CompletableFuture<ClusterState> furthestOfAll(
            Topic topic, ClusterState own, Witnesses asked, Witnesses.Survey servers) {
        return furthest(topic, own, servers).thenCompose(state -> {
            Witnesses all = asked.with(state);
            if (all.servers().size() > asked.servers().size()) {
                return all.ask().thenCompose(more -> furthestOfAll(topic, own, all, more));
            }
            if (!servers.isConclusive(state)) {
                throw new TarnException(ErrorCode.UNAVAILABLE, "Half of the servers in most regions must answer");
            }
            return CompletableFuture.completedFuture(state);
        });
    }

    private CompletableFuture<ClusterState> furthest(Topic topic, ClusterState own, Witnesses.Survey servers) {
        List<Witness> ofThisLog = servers.holders().stream()
                .filter(holder -> holder.standing().getPosition().getLogId() == topic.identity())
                .toList();
        if (ofThisLog.stream().map(Witness::standing).anyMatch(it -> it.hasFreshMs() && it.getFreshMs() > -STALE_MS)) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "Servers have followed it until just now");
        }
        Optional<Witness> best = ofThisLog.stream()
                .max(Comparator.comparing(holder -> holder.standing().getPosition(), PROGRESS));
        boolean ownCounts = own.getLogId() == topic.identity() && !own.getRewound();
        if (best.isEmpty()) {
            if (!ownCounts) {
                throw new TarnException(ErrorCode.UNAVAILABLE, "No server holds a state from it");
            }
            return CompletableFuture.completedFuture(own);
        }
        LogPosition theirs = best.get().standing().getPosition();
        return ownCounts
                        && PROGRESS.compare(Lineage.position(own), theirs) > 0
                        && Lineage.conflict(own, theirs).isEmpty()
                ? CompletableFuture.completedFuture(own)
                : witnesses.stateOf(best.get());
    }

    private CompletableFuture<Long> append(Topic topic, ClusterState state, ClusterState own) {
        if (loop.nowMs() >= allowedUntilMs) {
            return CompletableFuture.completedFuture(null);
        }
        LOG.warn(
                "The control log goes on from the state at offset {}, as an operator has asked", state.getNextOffset());
        long read = Longs.max(
                state.getNextOffset(), own.getNextOffset(), witnesses.lastSeen().getNextOffset());
        byte[] filler = ControlFold.padding(state).toByteArray();
        CompletableFuture<Long> appended = log.append(topic, 0, filler)
                .thenCompose(offset -> new Padding(loop, log)
                        .pad(topic, 0, filler, offset + 1, read + MARGIN_RECORDS)
                        .thenApply(_ -> offset));
        for (ControlRecord part : Snapshots.resumption(state)) {
            appended = appended.thenCompose(_ -> log.append(topic, 0, part.toByteArray()));
        }
        return appended;
    }

    /** Takes each record of the log, and gives the state after it if that replaces the one that is held. */
    Optional<ClusterState> take(long offset, ControlRecord record, ClusterState held) {
        SnapshotPart part = record.getSnapshotPart();
        if (!part.getResumes()) {
            return Optional.empty();
        }
        parts.add(record);
        if (part.getIndex() < part.getCount() - 1) {
            return Optional.empty();
        }
        Optional<ClusterState> resumed = Snapshots.assemble(parts, record)
                .filter(state -> state.getResumedOffset() >= held.getResumedOffset() && offset >= held.getNextOffset())
                .map(state -> state.toBuilder()
                        .setRewound(false)
                        .setNextOffset(offset + 1)
                        .setResumedOffset(offset + 1)
                        .build());
        if (resumed.isPresent()) {
            parts.clear();
            allowedUntilMs = Long.MIN_VALUE;
        }
        return resumed;
    }
}
