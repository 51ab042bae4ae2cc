package dev.tarn.log;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import dev.tarn.proto.LogNode;
import dev.tarn.proto.Members;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;

/**
 * The brokers that may hold the log's copies, at one moment.
 *
 * @param regions those of the members that have a broker which Kafka knows. It can place no copy on any other
 * @param idsByRegion in the order of {@code regions}; those that are down count, so that topics can be made without a
 *     region
 * @param racks the region of each broker whose copies count, which a retired log node's do until they have moved
 * @param fewestRegions in so many, each partition must have copies
 * @param controlCopies of the control log in each region. Where the quorum outlasts a region and one more node, it must too
 */
record Brokers(
        List<String> regions,
        List<List<Integer>> idsByRegion,
        Map<Integer, String> racks,
        Set<Integer> up,
        int fewestRegions,
        int controlCopies) {
    /** With copies in so many regions, a majority is left when one is lost. */
    private static final int SAFE_REGIONS = 3;

    static Brokers of(Members members, Collection<Node> registered) {
        Map<Integer, String> racks = new HashMap<>();
        registered.stream().filter(Node::hasRack).forEach(broker -> racks.put(broker.id(), broker.rack()));
        Map<String, List<Integer>> byRegion = new LinkedHashMap<>();
        for (String region : members.getLogRegionsList()) {
            List<Integer> ids = logNodes(members, region).stream()
                    .filter(racks::containsKey)
                    .toList();
            ids.forEach(id -> racks.put(id, region));
            if (!ids.isEmpty()) {
                byRegion.put(region, ids);
            }
        }
        int regions = members.getLogRegionsCount();
        return new Brokers(
                List.copyOf(byRegion.keySet()),
                List.copyOf(byRegion.values()),
                racks,
                registered.stream()
                        .filter(broker -> !broker.isFenced())
                        .map(Node::id)
                        .collect(Collectors.toSet()),
                Math.min(SAFE_REGIONS, regions),
                members.getLogNodesList().stream().filter(LogNode::getVoter).count() > regions ? 2 : 1);
    }

    /** Fails with CONFLICT if a change to those would leave the log less able to outlast a region than it is now. */
    void checkChangeTo(Brokers next, List<String> nextRegions) {
        for (String region : nextRegions) {
            if (regions.contains(region) && !next.regions.contains(region)) {
                throw unsafe("None of the log nodes that " + region + " would have has ever run");
            }
            if (runsIn(region) && !next.runsIn(region)) {
                throw unsafe("None of the log nodes that " + region + " would have is up");
            }
        }
        if (next.regions.size() < Math.min(regions.size(), next.fewestRegions)
                || next.regionsUp().size() < Math.min(regionsUp().size(), next.fewestRegions)) {
            throw unsafe("Of the regions that would be left, only " + next.regionsUp() + " have a log node that is up");
        }
    }

    private static TarnException unsafe(String why) {
        return new TarnException(
                ErrorCode.CONFLICT, why + ". Add the successor and start it, and only then retire what it replaces");
    }

    private boolean runsIn(String region) {
        return regionsUp().contains(region);
    }

    private List<String> regionsUp() {
        return regions.stream()
                .filter(region -> !Collections.disjoint(idsByRegion.get(regions.indexOf(region)), up))
                .toList();
    }

    /**
     * How many copies must be in sync for a topic to save. A new region, or a second copy, raises that only once every
     * partition has it, since until then the loss of a region would leave too few.
     *
     * @param partitions the replicas of each, without those that are still being copied
     */
    int inSyncNeeded(Topic topic, List<List<Integer>> partitions) {
        int held = regions.size();
        int copies = copiesPerRegion(topic);
        for (List<Integer> replicas : partitions) {
            Multiset<String> byRegion = regionsOf(replicas);
            held = Math.min(held, byRegion.elementSet().size());
            copies = byRegion.stream().mapToInt(byRegion::count).reduce(copies, Math::min);
        }
        // So many copies can't all be in a minority of the regions.
        return Math.max(held, fewestRegions) / 2 * copies + 1;
    }

    private Multiset<String> regionsOf(List<Integer> replicas) {
        Multiset<String> found = HashMultiset.create();
        replicas.stream().map(racks::get).filter(Objects::nonNull).forEach(found::add);
        return found;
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

    /** Without a home, the region leads that would lead a new partition. */
    List<Integer> ledFrom(String home, Topic topic, int partition, List<Integer> replicas) {
        String region =
                home.isEmpty() ? racks.getOrDefault(place(topic, partition, "").get(0), "") : home;
        return replicas.stream()
                .sorted(Comparator.comparing(id -> !region.equals(racks.get(id))))
                .toList();
    }

    List<String> regionsWithout(List<Integer> replicas) {
        return regions.stream()
                .filter(region -> !regionsOf(replicas).contains(region))
                .toList();
    }

    boolean safe(List<Integer> replicas) {
        return regionsOf(replicas).elementSet().size() >= fewestRegions;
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
