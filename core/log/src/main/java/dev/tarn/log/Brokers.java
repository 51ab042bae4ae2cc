package dev.tarn.log;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import dev.tarn.proto.LogNode;
import dev.tarn.proto.Members;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ExistingKafka;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.jspecify.annotations.Nullable;

/**
 * The brokers that may hold the log's copies, at one moment.
 *
 * @param idsByRegion in the order of {@code regions}; those that are down count, so that topics can be made without a
 *     region
 * @param controlCopies of the control log in each region. Where the quorum outlasts a region and one more node, it must too
 */
record Brokers(List<String> regions, List<List<Integer>> idsByRegion, Set<Integer> up, int controlCopies) {
    /** With copies in so many regions, a majority is left when one is lost. */
    private static final int SAFE_REGIONS = 3;

    /** Log nodes come from the members, and an existing Kafka's brokers from their racks. */
    static Brokers of(Members members, @Nullable ExistingKafka existing, Collection<Node> registered) {
        List<String> regions = members.getLogRegionsList();
        return new Brokers(
                regions,
                regions.stream()
                        .map(region ->
                                existing == null ? logNodes(members, region) : inRacks(existing, region, registered))
                        .toList(),
                registered.stream()
                        .filter(broker -> !broker.isFenced())
                        .map(Node::id)
                        .collect(Collectors.toSet()),
                members.getLogNodesList().stream().filter(LogNode::getVoter).count() > regions.size() ? 2 : 1);
    }

    int copiesPerRegion(Topic topic) {
        return topic.kind() == Topic.Kind.CONTROL ? controlCopies : 1;
    }

    private static List<Integer> logNodes(Members members, String region) {
        return members.getLogNodesList().stream()
                .filter(node -> node.getRegion().equals(region))
                .map(LogNode::getName)
                .map(KafkaLayout::brokerId)
                .toList();
    }

    private static List<Integer> inRacks(ExistingKafka kafka, String region, Collection<Node> brokers) {
        List<Integer> ids = brokers.stream()
                .filter(broker ->
                        broker.hasRack() && region.equals(kafka.racks().get(broker.rack())))
                .map(Node::id)
                .sorted()
                .toList();
        if (ids.isEmpty()) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "No Kafka broker is in region " + region + ". Set broker.rack on its brokers, or map their racks in"
                            + " [kafka.racks]. The brokers' racks are "
                            + brokers.stream().map(Node::rack).distinct().toList());
        }
        return ids;
    }

    boolean contains(int id) {
        return idsByRegion.stream().anyMatch(ids -> ids.contains(id));
    }

    String regionOf(int id) {
        return regions.get(Iterables.indexOf(idsByRegion, ids -> ids.contains(id)));
    }

    /** Where a new partition goes: one broker of each region, and one that is up if the region has any. */
    List<Integer> place(Topic topic, int partition, String leadingRegion) {
        List<List<Integer>> candidates = idsByRegion.stream()
                .map(ids -> Collections.disjoint(ids, up)
                        ? ids
                        : ids.stream().filter(up::contains).toList())
                .toList();
        return KafkaLayout.replicas(candidates, topic, partition, regions.indexOf(leadingRegion));
    }

    List<String> regionsWithout(List<Integer> replicas) {
        return IntStream.range(0, regions.size())
                .filter(region -> Collections.disjoint(idsByRegion.get(region), replicas))
                .mapToObj(regions::get)
                .toList();
    }

    boolean safe(List<Integer> replicas) {
        return regions.size() - regionsWithout(replicas).size() >= Math.min(SAFE_REGIONS, regions.size());
    }

    /**
     * Moves copies from each region's fullest broker to its emptiest, until no two differ by more than one. A region
     * with a broker down is left alone.
     *
     * @param partitions each with exactly one broker in each region
     */
    List<List<Integer>> balance(List<List<Integer>> partitions) {
        List<List<Integer>> balanced =
                partitions.stream().<List<Integer>>map(ArrayList::new).toList();
        for (List<Integer> ids : idsByRegion) {
            if (!up.containsAll(ids)) {
                continue;
            }
            Multiset<Integer> copies = HashMultiset.create();
            balanced.forEach(copies::addAll);
            Comparator<Integer> byCopies = Comparator.comparingInt(copies::count);
            // Each pass lowers only the fullest, so one that started below them has to wait for the next.
            for (boolean moved = true; moved; ) {
                moved = false;
                for (List<Integer> replicas : balanced) {
                    int place = Iterables.indexOf(replicas, ids::contains);
                    int held = copies.count(replicas.get(place));
                    Integer emptiest = Collections.min(ids, byCopies);
                    if (held == copies.count(Collections.max(ids, byCopies)) && held > copies.count(emptiest) + 1) {
                        copies.remove(replicas.set(place, emptiest));
                        copies.add(emptiest);
                        moved = true;
                    }
                }
            }
        }
        return balanced;
    }

    /** Keeps each copy that is on a member, in its order, and adds those that a region lacks. */
    List<Integer> repair(Topic topic, int partition, List<Integer> replicas) {
        List<Integer> repaired =
                new ArrayList<>(replicas.stream().filter(this::contains).toList());
        List<Integer> fresh = place(topic, partition, "");
        for (List<Integer> ids : idsByRegion) {
            List<Integer> held = repaired.stream().filter(ids::contains).toList();
            if (topic.kind() == Topic.Kind.CONTROL && held.size() > controlCopies) {
                repaired.removeAll(held.subList(controlCopies, held.size()));
            }
            Stream.of(fresh.stream(), ids.stream().filter(up::contains), ids.stream())
                    .flatMap(preferred -> preferred)
                    .filter(id -> ids.contains(id) && !held.contains(id))
                    .distinct()
                    .limit(Math.max(0, copiesPerRegion(topic) - held.size()))
                    .forEach(repaired::add);
        }
        return repaired;
    }
}
