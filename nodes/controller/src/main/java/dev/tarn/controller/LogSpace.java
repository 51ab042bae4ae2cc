package dev.tarn.controller;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.summingLong;

import com.google.common.collect.Maps;
import dev.tarn.log.BrokerDisk;
import dev.tarn.log.LogAdmin;
import dev.tarn.log.Topic;
import dev.tarn.proto.AbortPush;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.proto.PushFailure;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.runtime.Loop;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Keeps the log's disks from filling up, since Kafka stops on a full one, and freeing space needs the log. Pushes give
 * way first, and then streamed writes. What is left is for commands and heartbeats. Before that, a dataset that
 * passes its share is refused alone.
 */
final class LogSpace {
    private static final long PERIOD_MS = 1_000;

    /** A measurement lists every copy of every partition. */
    private static final long PARTITIONS_PER_MS = 3;

    private static final long LONGEST_PERIOD_MS = 5_000;

    /** From a disk's measurement until an aborted push's topic is gone. */
    private static final long REACTION_MS = 4_000;

    /** A stream that takes so many times the room that is left has had its share, unless it is a small part of the disk. */
    private static final int TIMES_THE_ROOM = 8;

    private static final int SMALL_PARTS = 50;

    private final Term term;
    private final Loop loop;
    private final ControlLog log;
    private final LogAdmin admin;
    private Map<String, Long> lastFreeBytes = Map.of();
    private long measuredMs;
    private List<BrokerDisk> measured = List.of();
    private Optional<String> full = Optional.empty();

    /** By disk. */
    private final Map<String, Relief> reliefs = new HashMap<>();

    /** What the abort of the largest push frees, and by when a measurement shows that. */
    private record Relief(long bytes, long dueMs) {}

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

    /** Why the dataset may take no writes, if there is a reason. */
    Optional<String> refusal(long datasetId) {
        long quota = States.dataset(log.state(), datasetId)
                .map(dataset -> dataset.getQuota().getLogBytes())
                .orElse(0L);
        String cure = ". Push a new version so that its stream can be trimmed, or ";
        if (full.isEmpty() && isOver(quota, topic -> topic.datasetId() == datasetId)) {
            return Optional.of("It has passed its quota of " + quota + " bytes of the log" + cure
                    + "raise that with `tarn dataset quota`");
        }
        return full.or(() -> inHalfTheRegions(disk -> isOutgrown(disk, datasetId))
                .map(names ->
                        "Its stream has used its share of the log's disk space on " + names + cure + "add log nodes"));
    }

    private static boolean isOutgrown(BrokerDisk disk, long datasetId) {
        long bytes = disk.topicBytes().getOrDefault(Topic.stream(datasetId), 0L);
        long room = disk.freeBytes() - BrokerDisk.writeReserveBytes(disk.totalBytes());
        return bytes > disk.totalBytes() / SMALL_PARTS && bytes / TIMES_THE_ROOM > room;
    }

    /** Whether those topics together take more than the quota in some region. */
    private boolean isOver(long quota, Predicate<Topic> counted) {
        return quota > 0
                && measured.stream()
                        .collect(groupingBy(
                                BrokerDisk::region,
                                summingLong(disk -> Maps.filterKeys(disk.topicBytes(), counted::test).values().stream()
                                        .mapToLong(bytes -> bytes)
                                        .sum())))
                        .values()
                        .stream()
                        .anyMatch(bytes -> bytes > quota);
    }

    /** Names such disks. The log outlives the loss of one region, so one region's are no reason to stop the others. */
    private Optional<String> inHalfTheRegions(Predicate<BrokerDisk> such) {
        List<BrokerDisk> found = measured.stream().filter(such).toList();
        long regions = measured.stream().map(BrokerDisk::region).distinct().count();
        return !found.isEmpty()
                        && 2 * found.stream().map(BrokerDisk::region).distinct().count() >= regions
                ? Optional.of(found.stream().map(BrokerDisk::name).sorted().collect(joining(", ")))
                : Optional.empty();
    }

    void tick() {
        if (loop.nowMs() - measuredMs >= periodMs()) {
            term.once("measure the log", () -> admin.disks().thenAcceptAsync(this::judge, loop));
        }
    }

    private long periodMs() {
        return Math.clamp(partitions(log.state()) / PARTITIONS_PER_MS, PERIOD_MS, LONGEST_PERIOD_MS);
    }

    /** About how many the log has. */
    static long partitions(ClusterState state) {
        return state.getDatasetsMap().values().stream()
                .mapToLong(dataset -> dataset.getSpec().getPartitions() * (1L + dataset.getPushesCount()))
                .sum();
    }

    private void judge(List<BrokerDisk> disks) {
        long elapsedMs = loop.nowMs() - measuredMs;
        Map<String, Long> freeBytes = new HashMap<>();
        for (BrokerDisk disk : disks) {
            freeBytes.put(disk.name(), disk.freeBytes());
            long takenBytes = Math.max(0, lastFreeBytes.getOrDefault(disk.name(), 0L) - disk.freeBytes());
            if (roomBytes(disk) < takenBytes * (REACTION_MS + periodMs() - PERIOD_MS) / elapsedMs) {
                makeRoom(disk);
            }
        }
        lastFreeBytes = freeBytes;
        measuredMs = loop.nowMs();

        measured = disks;
        full = inHalfTheRegions(disk -> disk.freeBytes() < BrokerDisk.writeReserveBytes(disk.totalBytes()))
                .map(names -> "The log is out of disk space on " + names);
        for (Dataset dataset : log.state().getDatasetsMap().values()) {
            long quota = dataset.getQuota().getLogBytes();
            // Without its stream, since only a push can trim that.
            if (isOver(quota, topic -> topic.datasetId() == dataset.getId() && topic.kind() == Topic.Kind.BATCH)) {
                abortPushes(
                        dataset,
                        _ -> true,
                        "The dataset's pushes have passed its quota of " + quota
                                + " bytes of the log. Retire a version, or raise that with `tarn dataset quota`");
            }
        }
    }

    /** The pushes that together take a small part of what the largest does go on, unless its end leaves the disk as full. */
    private void makeRoom(BrokerDisk disk) {
        List<Long> sizes = log.state().getDatasetsMap().values().stream()
                .flatMap(dataset -> dataset.getPushesList().stream()
                        .filter(push -> push.getStage() == Push.Stage.WRITING)
                        .map(push -> bytesOn(disk, dataset, push)))
                .toList();
        if (sizes.isEmpty()) {
            return;
        }
        Relief relief = reliefs.compute(
                disk.name(),
                (_, last) -> last != null && loop.nowMs() < last.dueMs
                        ? last
                        : new Relief(Collections.max(sizes), loop.nowMs() + REACTION_MS + periodMs()));
        long smallBytes = relief.bytes / TIMES_THE_ROOM / sizes.size();
        for (Dataset dataset : log.state().getDatasetsMap().values()) {
            abortPushes(
                    dataset,
                    push -> bytesOn(disk, dataset, push) >= smallBytes,
                    "The disk of " + disk.name() + " is about to be full");
        }
    }

    private static long bytesOn(BrokerDisk disk, Dataset dataset, Push push) {
        return disk.topicBytes().getOrDefault(Topic.batch(dataset.getId(), push.getId()), 0L);
    }

    private void abortPushes(Dataset dataset, Predicate<Push> which, String reason) {
        for (Push push : dataset.getPushesList()) {
            if (push.getStage() == Push.Stage.WRITING && which.test(push)) {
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
