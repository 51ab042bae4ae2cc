package dev.tarn.controller.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Place;
import dev.tarn.proto.Placement;
import dev.tarn.proto.RegionPlacement;
import dev.tarn.protocol.control.States;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A region in which every plan is carried out at once, and which checks each step. */
final class PlannedRegion implements Readiness {
    static final String REGION = "east";

    final Map<String, PlannedServer> hosts = new TreeMap<>();
    final Set<String> notServing = new HashSet<>();
    final Set<String> strained = new HashSet<>();
    RebuildBudget budget = RebuildBudget.DEFAULT;
    Spread spread = Spread.SLICES;
    boolean rebuildsFinish = true;
    boolean fresh = true;
    int copies;
    private final Map<String, Dataset> datasets = new TreeMap<>();
    private final int zones;

    PlannedRegion(int servers, int zones, int... partitions) {
        this.zones = zones;
        addServers(servers);
        for (int count : partitions) {
            String name = "d" + datasets.size();
            datasets.put(
                    name,
                    Dataset.newBuilder()
                            .setId(datasets.size() + 1)
                            .setSpec(DatasetSpec.newBuilder().setName(name).setPartitions(count))
                            .build());
        }
    }

    void addServers(int count) {
        for (int i = 0; i < count; i++) {
            String name = "s" + hosts.size();
            hosts.put(name, new PlannedServer(name, name, "z" + hosts.size() % zones, PlannedServer.Status.UP, false));
        }
    }

    void setReplicas(int replicas) {
        datasets.replaceAll((_, dataset) -> dataset.toBuilder()
                .setSpec(dataset.getSpec().toBuilder().setReplicas(replicas))
                .build());
    }

    void askToScatter() {
        datasets.replaceAll(
                (_, dataset) -> dataset.toBuilder().addScatteringIn(REGION).build());
    }

    boolean scattering() {
        return datasets.values().stream().anyMatch(dataset -> dataset.getScatteringInCount() > 0);
    }

    void set(String name, PlannedServer.Status status, boolean drained) {
        hosts.put(
                name,
                new PlannedServer(
                        name, hosts.get(name).machine(), hosts.get(name).zone(), status, drained));
    }

    List<Place> plan() {
        return Planner.plan(REGION, List.copyOf(hosts.values()), datasets.values(), this, budget, spread);
    }

    boolean step() {
        List<Place> places = plan();
        places.forEach(this::apply);
        Map<String, Long> incoming =
                count(placements().stream().flatMap(placement -> placement.getJoiningList().stream()));
        assertThat(incoming.values()).allMatch(count -> count <= budget.perTarget());
        assertThat(incoming.values().stream().mapToLong(count -> count).sum()).isLessThanOrEqualTo(budget.perRegion());
        return !places.isEmpty();
    }

    PlannedRegion settle() {
        copies = 0;
        for (int round = 0; step(); round++) {
            assertThat(round).as("rounds until the plan settles").isLessThan(2000);
        }
        return this;
    }

    void apply(Place place) {
        Dataset dataset = datasets.get(place.getDataset());
        RegionPlacement.Builder placed = RegionPlacement.newBuilder();
        for (int partition = 0; partition < dataset.getSpec().getPartitions(); partition++) {
            Placement before = States.placement(dataset, REGION, partition);
            Placement after = place.getPartitionsOrDefault(partition, before);
            if (!after.equals(before)) {
                check(before, after, States.replicas(dataset.getSpec()));
            }
            placed.addPartitions(after);
        }
        Dataset.Builder after = dataset.toBuilder().putPlacements(REGION, placed.build());
        datasets.put(place.getDataset(), (place.getScattered() ? after.clearScatteringIn() : after).build());
    }

    private void check(Placement before, Placement after, int wanted) {
        assertThat(Iterables.concat(after.getReplicasList(), after.getJoiningList()))
                .doesNotHaveDuplicates();
        assertThat(live(after)).as("copy before drop").isGreaterThanOrEqualTo(Math.min(wanted, live(before)));
        if (before.getReplicasCount() > 0) {
            assertThat(after.getReplicasList())
                    .isSubsetOf(Iterables.concat(before.getReplicasList(), before.getJoiningList()));
        }
        copies += (int) after.getJoiningList().stream()
                .filter(name -> !before.getJoiningList().contains(name))
                .count();
    }

    private long live(Placement placement) {
        return placement.getReplicasList().stream()
                .filter(name -> hosts.containsKey(name) && hosts.get(name).status() != PlannedServer.Status.GONE)
                .count();
    }

    List<Placement> placements() {
        return datasets.values().stream()
                .flatMap(
                        dataset -> dataset
                                .getPlacementsOrDefault(REGION, RegionPlacement.getDefaultInstance())
                                .getPartitionsList()
                                .stream())
                .toList();
    }

    Map<String, Long> replicas() {
        return count(placements().stream().flatMap(placement -> placement.getReplicasList().stream()));
    }

    Map<String, Long> leaders() {
        return count(placements().stream().map(placement -> placement.getReplicas(0)));
    }

    /** The most less the fewest, over the servers that take replicas. */
    long spread(Map<String, Long> counts) {
        List<Long> all = hosts.values().stream()
                .filter(host -> host.status() == PlannedServer.Status.UP && !host.drained())
                .map(host -> counts.getOrDefault(host.name(), 0L))
                .toList();
        return Collections.max(all) - Collections.min(all);
    }

    private static Map<String, Long> count(Stream<String> names) {
        return names.collect(Collectors.groupingBy(name -> name, Collectors.counting()));
    }

    @Override
    public Standing standing(String server, long datasetId, int partition) {
        return serving(server, datasetId, partition) ? Standing.SERVING : Standing.LOADING;
    }

    @Override
    public boolean warming(String server) {
        return false;
    }

    @Override
    public boolean strained(String server) {
        return strained.contains(server);
    }

    @Override
    public boolean fresh(String server, long datasetId, int partition) {
        return fresh;
    }

    @Override
    public boolean shunned(String server) {
        return false;
    }

    private boolean serving(String server, long datasetId, int partition) {
        return !notServing.contains(server)
                && (rebuildsFinish
                        || States.placement(datasets.get("d" + (datasetId - 1)), REGION, partition)
                                .getReplicasList()
                                .contains(server));
    }

    @Override
    public boolean holds(String server, long datasetId, int partition, long pushId) {
        return true;
    }
}
