package dev.tarn.controller.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.Place;
import dev.tarn.proto.Placement;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Decides the next step of a region's placement. It is a pure function of its input, and running it again after each
 * step leads to a placement that it leaves alone.
 *
 * <p>Each run plans every move, but starts only those that the budget admits. Had it planned within the budget, a busy
 * server's share would go to others, and would have to be moved a second time.
 */
public final class Planner {
    private final Map<String, Node> nodes = new HashMap<>();
    private final List<Node> targets = new ArrayList<>();
    private final List<DraftPlacement> layouts = new ArrayList<>();
    private final RebuildAdmission admission;
    private final Spread spread;
    /** Whether there are several machines, and some have several servers. */
    private final boolean mixed;

    private record Copy(Line line, Node target) {}

    private Planner(List<PlannedServer> hosts, Readiness readiness, RebuildBudget budget, Spread spread) {
        this.spread = spread;
        admission = new RebuildAdmission(budget);
        // In the order of their names, a machine's servers would all share their slices with the same two machines,
        // which would each get half its load when it dies.
        long machines = hosts.stream().map(PlannedServer::machine).distinct().count();
        mixed = machines > 1 && machines < hosts.size();
        Map<String, List<PlannedServer>> byZone = hosts.stream()
                .sorted(Comparator.comparingLong((PlannedServer host) -> mixed ? scatter(host) : 0)
                        .thenComparing(PlannedServer::name))
                .collect(Collectors.groupingBy(PlannedServer::zone, TreeMap::new, Collectors.toList()));
        List<List<PlannedServer>> zones = List.copyOf(byZone.values());
        for (int rank = 0; nodes.size() < hosts.size(); rank++) {
            List<Integer> order =
                    new ArrayList<>(IntStream.range(0, zones.size()).boxed().toList());
            if (mixed) {
                mixInner(order, rank);
            }
            for (int zone : order) {
                if (rank < zones.get(zone).size()) {
                    addNode(new Node(zones.get(zone).get(rank), nodes.size(), zone, readiness));
                }
            }
        }
    }

    private static long scatter(PlannedServer host) {
        return KeyHash.of(host.name().getBytes(UTF_8));
    }

    /** Gives each zone other neighbours in each lap of the ring. The ends stay, so that none is near itself. */
    private static void mixInner(List<Integer> zones, int lap) {
        if (zones.size() > 3) {
            Collections.shuffle(zones.subList(1, zones.size() - 1), new Random(lap));
        }
    }

    /**
     * The changes to make now: one for each dataset that has any.
     *
     * @param hosts the region's servers, with distinct names; one that isn't listed has been removed
     */
    public static List<Place> plan(
            String region,
            List<PlannedServer> hosts,
            Collection<Dataset> datasets,
            Readiness readiness,
            RebuildBudget budget,
            Spread spread) {
        Planner planner = new Planner(hosts, readiness, budget, spread);
        datasets.stream()
                .sorted(Comparator.comparing(dataset -> dataset.getSpec().getName()))
                .forEach(dataset -> planner.load(region, dataset, readiness));
        planner.fillLines();
        planner.balance();
        planner.chooseLeaders();
        return planner.layouts.stream()
                .map(Planner::changes)
                .filter(place -> place.getPartitionsCount() > 0 || place.getScattered())
                .toList();
    }

    private void addNode(Node node) {
        nodes.put(node.name(), node);
        if (node.takesReplicas()) {
            targets.add(node);
        }
    }

    private void load(String region, Dataset dataset, Readiness readiness) {
        DraftPlacement layout = new DraftPlacement(dataset, nodes.size(), targets);
        layout.scattering = dataset.getScatteringInList().contains(region);
        for (int partition = 0; partition < Partitions.placed(dataset); partition++) {
            Line line = new Line(layout, partition, States.placement(dataset, region, partition), nodes, readiness);
            line.finishRebuilds();
            layout.lines.add(line);
        }
        for (Line line : layout.lines) {
            line.dropSurplus();
            admission.countRunning(line);
        }
        layouts.add(layout);
    }

    /** Gives each partition its replicas, the most endangered first. */
    private void fillLines() {
        List<Copy> copies = new ArrayList<>();
        layouts.stream()
                .flatMap(layout -> layout.lines.stream())
                .filter(line -> line.goal.size() < line.layout.copies)
                .sorted(Comparator.comparingInt(Line::servingCount))
                .toList()
                .forEach(line -> fill(line, copies));
        copies.replaceAll(Planner::reconsider);
        copies.forEach(copy -> admission.admit(copy.line(), copy.target()));
    }

    private static void fill(Line line, List<Copy> copies) {
        if (line.isNew() && line.goal.isEmpty()) {
            line.layout.sliceOf(line).forEach(node -> line.layout.add(line, node));
            line.replicas.addAll(line.goal);
        }
        while (line.goal.size() < line.layout.copies) {
            Node target = line.layout.bestTarget(line, null);
            if (target == null) {
                return;
            }
            line.layout.add(line, target);
            if (line.isNew()) {
                line.replicas.add(target);
            } else {
                copies.add(new Copy(line, target));
            }
        }
    }

    /** Later partitions may have had no choice but the same target. Changing it now saves a move afterwards. */
    private static Copy reconsider(Copy copy) {
        Line line = copy.line();
        Node other = line.layout.betterTarget(line, copy.target());
        if (other == null) {
            return copy;
        }
        line.layout.move(line, copy.target(), other);
        return new Copy(line, other);
    }

    private void balance() {
        int zones = (int) targets.stream().map(node -> node.zone).distinct().count();
        for (DraftPlacement layout : layouts) {
            if (!admission.full()) {
                Balancer balancer = new Balancer(layout, admission);
                balancer.spreadOverZones(zones);
                balancer.evenOut();
            }
        }
        layouts.forEach(this::scatter);
        if (mixed) {
            layouts.stream()
                    .filter(layout -> layout.sliced() && !layout.scattering)
                    .forEach(this::mix);
        }
    }

    /** Partitions are scattered when they are new, or when an operator asks. So a region that changes size moves nothing for it. */
    private void scatter(DraftPlacement layout) {
        int ways = spread.ways(targets.size(), layout.lines.size(), layout.copies);
        List<Line> fresh = layout.lines.stream().filter(Line::isNew).toList();
        if (ways > 1 && !fresh.isEmpty()) {
            new Scatterer(layout, admission, ways, fresh).scatter();
        } else if (layout.scattering && !admission.full()) {
            // A region that is small only while servers are away has not finished.
            layout.scattered = ways > 1
                    ? new Scatterer(layout, admission, ways, layout.lines).scatter()
                    : layout.lines.stream().allMatch(Line::settled);
        }
    }

    /** A new dataset has nothing to copy, so it makes all its trades at once. */
    private void mix(DraftPlacement layout) {
        boolean isNew = layout.lines.stream().allMatch(Line::isNew);
        boolean again = isNew || !admission.full();
        while (again) {
            again = new Mixer(layout, admission).mix() && isNew;
        }
    }

    private void chooseLeaders() {
        List<Leaders> all = layouts.stream()
                .map(layout -> new Leaders(layout, nodes.size()))
                .toList();
        all.forEach(Leaders::moveUnfitBack);
        all.forEach(Leaders::balance);
    }

    private static Place changes(DraftPlacement layout) {
        Place.Builder place = Place.newBuilder()
                .setDataset(layout.dataset.getSpec().getName())
                .setDatasetId(layout.dataset.getId())
                .setScattered(layout.scattered);
        for (Line line : layout.lines) {
            Placement after = line.after();
            if (!after.equals(line.before)) {
                place.putPartitions(line.partition, after);
            }
        }
        return place.build();
    }
}
