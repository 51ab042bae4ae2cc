package dev.tarn.controller;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import dev.tarn.log.BrokerDisk;
import dev.tarn.log.LogAdmin;
import dev.tarn.log.Topic;
import dev.tarn.proto.AbortPush;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.proto.PushFailure;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.runtime.Loop;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Keeps the log's disks from filling up, since Kafka stops on a full one, and freeing space needs the log. Pushes give
 * way first, and then streamed writes. What is left is for commands and heartbeats.
 */
final class LogSpace {
    private static final long PERIOD_MS = 1_000;

    /** From a disk's measurement until an aborted push's topic is gone. */
    private static final long REACTION_MS = 4_000;

    private final Term term;
    private final Loop loop;
    private final ControlLog log;
    private final LogAdmin admin;
    private Map<String, Long> lastFreeBytes = Map.of();
    private long measuredMs;
    private Optional<String> full = Optional.empty();

    private record Abort(long pushId) {}

    LogSpace(Term term, Loop loop, ControlLog log, LogAdmin admin) {
        this.term = term;
        this.loop = loop;
        this.log = log;
        this.admin = admin;
        measuredMs = loop.nowMs();
    }

    /** Throws TOO_LARGE unless each region can take a copy. Partitions go round a region's brokers evenly. */
    static void checkPush(List<BrokerDisk> disks, long bytes, int partitions) {
        disks.stream().collect(groupingBy(BrokerDisk::region)).forEach((region, brokers) -> {
            BrokerDisk fullest = Collections.min(brokers, Comparator.comparingLong(LogSpace::roomBytes));
            long room = Math.max(0, roomBytes(fullest)) * Math.min(partitions, brokers.size());
            if (bytes >= room) {
                throw new TarnException(
                        ErrorCode.TOO_LARGE,
                        "The push needs about " + bytes + " bytes, but the log has room for " + room + " in region "
                                + region + ". Free some disk space on " + fullest.name() + ", or add log nodes");
            }
        });
    }

    private static long roomBytes(BrokerDisk disk) {
        return disk.freeBytes() - BrokerDisk.pushReserveBytes(disk.totalBytes());
    }

    /** Why no dataset may take writes, if none may. */
    Optional<String> full() {
        return full;
    }

    void tick() {
        if (loop.nowMs() - measuredMs >= PERIOD_MS) {
            term.once("measure the log", () -> admin.disks().thenAcceptAsync(this::judge, loop));
        }
    }

    private void judge(List<BrokerDisk> disks) {
        long elapsedMs = loop.nowMs() - measuredMs;
        Map<String, Long> freeBytes = new HashMap<>();
        for (BrokerDisk disk : disks) {
            freeBytes.put(disk.name(), disk.freeBytes());
            long takenBytes = Math.max(0, lastFreeBytes.getOrDefault(disk.name(), 0L) - disk.freeBytes());
            if (roomBytes(disk) < takenBytes * REACTION_MS / elapsedMs) {
                abortPushes("The disk of " + disk.name() + " is about to be full");
            }
        }
        lastFreeBytes = freeBytes;
        measuredMs = loop.nowMs();

        // The log outlives the loss of one region, so one region's full disk is no reason to stop the others.
        List<BrokerDisk> tight = disks.stream()
                .filter(disk -> disk.freeBytes() < BrokerDisk.writeReserveBytes(disk.totalBytes()))
                .toList();
        long regions = disks.stream().map(BrokerDisk::region).distinct().count();
        boolean most = 2 * tight.stream().map(BrokerDisk::region).distinct().count() >= regions && !tight.isEmpty();
        full = most
                ? Optional.of("The log is out of disk space on "
                        + tight.stream().map(BrokerDisk::name).sorted().collect(joining(", ")))
                : Optional.empty();
    }

    private void abortPushes(String reason) {
        for (Dataset dataset : log.state().getDatasetsMap().values()) {
            for (Push push : dataset.getPushesList()) {
                if (push.getStage() == Push.Stage.WRITING) {
                    AbortPush.Builder abort = AbortPush.newBuilder()
                            .setPushId(push.getId())
                            .setFailure(PushFailure.newBuilder().setMessage(reason));
                    term.once(
                            new Abort(push.getId()),
                            () -> term.command(Command.newBuilder()
                                            .setDataset(dataset.getSpec().getName())
                                            .setDatasetId(dataset.getId())
                                            .setAbortPush(abort))
                                    .thenCompose(_ -> admin.delete(Topic.batch(dataset.getId(), push.getId()))));
                }
            }
        }
    }
}
