package dev.tarn.broker;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.Topic;
import dev.tarn.proto.LogNote;
import dev.tarn.proto.ReplicaReport;
import dev.tarn.proto.Server;
import dev.tarn.proto.ServerReport;
import dev.tarn.protocol.LogNotes;
import dev.tarn.protocol.control.Generations;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;

/**
 * How far the servers have read the log. They read only saved records, so they are witnesses against disks that were
 * rolled back. The control log grows every second, so it dates even a disk that lacks the newest topics.
 */
record Testimony(KafkaLayout layout, KnownWitnesses.View witnesses, Map<Server, ServerReport> reports) {

    /**
     * Why a log node of the region may not go on, if there is a reason. Its own region's servers were the ones sure to be
     * reading while it ran.
     *
     * @param ends by folder, the furthest that a copy at hand reaches. They must have been taken after this testimony
     */
    Optional<String> objection(String region, Map<String, Long> ends) {
        for (var witness : reports.entrySet()) {
            for (var read : positions(witness.getValue(), _ -> true).entrySet()) {
                // A server may still have a replica of a dataset that was deleted.
                if (ends.getOrDefault(read.getKey().toString(), Long.MAX_VALUE) < read.getValue()) {
                    return Optional.of(witness.getKey().getName() + " has read saved records of " + read.getKey()
                            + " that no disk at hand holds");
                }
            }
        }
        if (!areEnough(region, _ -> true)) {
            return Optional.of("too few servers of " + region + " are up to show that this disk isn't old");
        }
        return mostRemember(region)
                ? Optional.empty()
                : Optional.of("the servers of " + region
                        + " have lost their disks, so nothing shows that this disk isn't old");
    }

    /** An emptied disk is no witness, nor is it made one by the control state of a server that was cut off. */
    private boolean mostRemember(String region) {
        return areEnough(region, report -> report.getControlOffset() > 0 && !report.getMayHaveLostNote());
    }

    private boolean areEnough(String region, Predicate<ServerReport> counts) {
        Set<String> names = Maps.filterValues(reports, counts::test).keySet().stream()
                .map(Server::getName)
                .collect(Collectors.toSet());
        return witnesses.panels(region).stream()
                .allMatch(panel -> panel.isHeard(server -> names.contains(server.getName())));
    }

    /** @param atHand the furthest that the committed metadata on any disk at hand reaches */
    Optional<String> objection(LogNote atHand) {
        return objection(atHand, List.of());
    }

    /** @param stored where epochs end in the files at hand. Those records may not be committed, so they show nothing of other epochs */
    Optional<String> objection(LogNote atHand, List<LogNote> stored) {
        Set<String> regions = witnesses.regions();
        List<String> unheard = regions.stream()
                .filter(region -> !mostRemember(region))
                .sorted()
                .toList();
        if (unheard.size() >= Notes.majority(regions.size())) {
            return Optional.of(
                    "most servers of " + unheard + " are down or empty, and they may have a note against this disk");
        }
        Map<String, LogNote> notes = new LinkedHashMap<>();
        reports.forEach((server, report) -> notes.put(server.getName(), report.getLogNote()));
        regions.forEach(region -> notes.put(
                "the list of witnesses of " + region, witnesses.list(region).getNote()));
        return notes.entrySet().stream()
                .filter(kept -> LogNotes.ORDER.compare(kept.getValue(), atHand) > 0)
                .filter(kept -> stored.stream()
                        .noneMatch(end -> end.getMetadataEpoch()
                                        == kept.getValue().getMetadataEpoch()
                                && end.getMetadataEnd() >= kept.getValue().getMetadataEnd()))
                .findFirst()
                .map(kept -> kept.getKey()
                        + " has a note that the log saved without a region, later than any disk at hand knows of");
    }

    boolean showsNoNoteAfter(String region, LogNote place) {
        return isWitnessed(region) && objection(place).isEmpty();
    }

    /**
     * A region without servers keeps no note, so what it saved with the absent regions alone is noted only there.
     *
     * @param majority of regions, which a save needs
     */
    Optional<String> objection(String region, Set<String> absent, int majority) {
        Set<String> unheard = new TreeSet<>(Sets.filter(absent, other -> !other.equals(region) && !isWitnessed(other)));
        return witnesses.regions().isEmpty() || witnesses.regions().contains(region) || 1 + unheard.size() < majority
                ? Optional.empty()
                : Optional.of(
                        region + " has no servers, so only those of " + unheard + " can show that this disk isn't old");
    }

    private boolean isWitnessed(String region) {
        return witnesses.regions().contains(region) && mostRemember(region);
    }

    /** How far any server has read, by its control state and by those of its replicas that count. */
    Map<TopicPartition, Long> furthest(Predicate<ReplicaReport> counts) {
        Map<TopicPartition, Long> furthest = new HashMap<>();
        reports.values()
                .forEach(report ->
                        positions(report, counts).forEach((partition, at) -> furthest.merge(partition, at, Math::max)));
        return furthest;
    }

    private Map<TopicPartition, Long> positions(ServerReport report, Predicate<ReplicaReport> counts) {
        Map<TopicPartition, Long> positions = new LinkedHashMap<>();
        positions.put(new TopicPartition(layout.name(Topic.CONTROL), 0), report.getControlOffset());
        report.getReplicasList().stream()
                .filter(counts)
                .forEach(replica -> positions.put(partitionOf(replica), Generations.ownOffset(replica.getPosition())));
        return positions;
    }

    TopicPartition partitionOf(ReplicaReport replica) {
        return new TopicPartition(
                layout.name(Topic.stream(replica.getDatasetId())),
                replica.hasStreamPartition() ? replica.getStreamPartition() : replica.getPartition());
    }

    /** Until then its position is 0, whatever its files hold. */
    static boolean hasOpened(ReplicaReport replica) {
        return !replica.getState().equals("opening");
    }
}
