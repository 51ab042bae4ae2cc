package dev.tarn.broker;

import com.google.common.collect.Sets;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.Topic;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.LogNote;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.ReplicaReport;
import dev.tarn.proto.Reply;
import dev.tarn.proto.Server;
import dev.tarn.proto.ServerReport;
import dev.tarn.protocol.LogNotes;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.OldPrograms;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.runtime.Transport;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;

/**
 * How far the servers have read the log. They read only saved records, so they are witnesses against disks that were
 * rolled back. The control log grows every second, so it dates even a disk that lacks the newest topics.
 */
record Testimony(KafkaLayout layout, List<Server> servers, Map<Server, ServerReport> reports) {
    private static final long TIMEOUT_MS = 2000;

    /** Those of the cluster file count only until the control state is known. */
    static List<Server> servers(ClusterConfig cluster, ClusterState state) {
        if (state.getNextOffset() > 0) {
            return List.copyOf(Servers.of(state).values());
        }
        return cluster.nodes(Role.SERVER).stream()
                .map(node -> Server.newBuilder()
                        .setName(node.name())
                        .setRegion(node.region())
                        .setAddress(node.address())
                        .build())
                .toList();
    }

    static Testimony gather(KafkaLayout layout, List<Server> servers, Transport transport) {
        Call call = Call.newBuilder()
                .setDescribeServer(Nothing.getDefaultInstance())
                .build();
        Map<Server, CompletableFuture<Reply>> replies = new LinkedHashMap<>();
        servers.forEach(server -> replies.put(server, transport.call(server.getAddress(), call, TIMEOUT_MS)));
        Map<Server, ServerReport> reports = new LinkedHashMap<>();
        replies.forEach((server, reply) -> {
            Reply answer = reply.exceptionally(_ -> Reply.getDefaultInstance()).join();
            // An old server has kept no note.
            if (answer.hasServerReport()
                    && !OldPrograms.isOne(answer.getServerReport().getPosition())) {
                reports.put(server, answer.getServerReport());
            }
        });
        return new Testimony(layout, servers, reports);
    }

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
        List<Server> local = in(region);
        List<Server> up = local.stream().filter(reports::containsKey).toList();
        if (!local.isEmpty() && up.size() <= local.size() / 2) {
            return Optional.of("too few servers of " + region + " are up to show that this disk isn't old");
        }
        return local.isEmpty() || mostRemember(local)
                ? Optional.empty()
                : Optional.of("the servers of " + region
                        + " have lost their disks, so nothing shows that this disk isn't old");
    }

    /** An emptied disk is no witness, nor is it made one by the control state of a server that was cut off. */
    private boolean mostRemember(List<Server> region) {
        long witnesses = region.stream()
                .map(server -> reports.getOrDefault(server, ServerReport.getDefaultInstance()))
                .filter(report -> report.getControlOffset() > 0 && !report.getMayHaveLostNote())
                .count();
        return witnesses > region.size() / 2;
    }

    /** @param atHand the furthest that the metadata on any disk at hand reaches */
    Optional<String> objection(LogNote atHand) {
        Map<String, List<Server>> regions = servers.stream().collect(Collectors.groupingBy(Server::getRegion));
        List<String> unheard = regions.entrySet().stream()
                .filter(region -> !mostRemember(region.getValue()))
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
        if (unheard.size() >= Notes.majority(regions.size())) {
            return Optional.of(
                    "most servers of " + unheard + " are down or empty, and they may have a note against this disk");
        }
        return reports.entrySet().stream()
                .filter(witness -> LogNotes.ORDER.compare(witness.getValue().getLogNote(), atHand) > 0)
                .findFirst()
                .map(witness -> witness.getKey().getName()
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
        return servers.isEmpty() || !in(region).isEmpty() || 1 + unheard.size() < majority
                ? Optional.empty()
                : Optional.of(
                        region + " has no servers, so only those of " + unheard + " can show that this disk isn't old");
    }

    private boolean isWitnessed(String region) {
        return mostRemember(in(region));
    }

    private List<Server> in(String region) {
        return servers.stream()
                .filter(server -> server.getRegion().equals(region))
                .toList();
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
                .forEach(replica -> positions.put(partitionOf(replica), replica.getPosition()));
        return positions;
    }

    TopicPartition partitionOf(ReplicaReport replica) {
        return new TopicPartition(layout.name(Topic.stream(replica.getDatasetId())), replica.getPartition());
    }

    /** Until then its position is 0, whatever its files hold. */
    static boolean hasOpened(ReplicaReport replica) {
        return !replica.getState().equals("opening");
    }
}
