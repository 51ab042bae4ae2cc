package dev.tarn.broker;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.Topic;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.Reply;
import dev.tarn.proto.Server;
import dev.tarn.proto.ServerReport;
import dev.tarn.proto.WitnessList;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.OldPrograms;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.WitnessRules;
import dev.tarn.protocol.rules.WitnessRules.Panel;
import dev.tarn.protocol.runtime.Transport;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * The only servers that a log node calls: each region's witnesses, and at a start those that read its own copies. It learns of
 * new witnesses from the servers' answers too, since its control state may stand still just while it needs them. Thread-safe.
 */
final class KnownWitnesses {
    private static final long TIMEOUT_MS = 2000;
    private static final int TIMEKEEPERS_IN_A_REGION = 32;
    private static final Call DESCRIBE =
            Call.newBuilder().setDescribeServer(Nothing.getDefaultInstance()).build();

    /** The servers and their lists of witnesses at one moment, by region. */
    record View(Map<String, List<Server>> servers, Map<String, WitnessList> lists) {
        static View of(Collection<Server> servers, Map<String, WitnessList> lists) {
            return new View(servers.stream().collect(groupingBy(Server::getRegion)), lists);
        }

        Set<String> regions() {
            return servers.keySet();
        }

        WitnessList list(String region) {
            return lists.getOrDefault(region, WitnessList.getDefaultInstance());
        }

        /** None for a region without servers. */
        List<Panel> panels(String region) {
            List<Server> local = servers.get(region);
            return local == null ? List.of() : WitnessRules.panels(list(region), local);
        }

        Stream<Server> witnesses() {
            return regions().stream()
                    .flatMap(region -> panels(region).stream())
                    .flatMap(panel -> panel.servers().stream());
        }

        boolean isOlderThan(WitnessList list) {
            return list(list.getRegion()).getOffset() < list.getOffset();
        }
    }

    private final ClusterConfig cluster;
    private final KafkaLayout layout;
    private final Supplier<ClusterState> state;
    private final Transport transport;
    private final Map<String, WitnessList> lists = new ConcurrentHashMap<>();

    KnownWitnesses(ClusterConfig cluster, Supplier<ClusterState> state, Transport transport) {
        this.cluster = cluster;
        this.state = state;
        this.transport = transport;
        layout = new KafkaLayout(cluster);
    }

    View view() {
        ClusterState known = state.get();
        known.getWitnessListsList().forEach(this::learn);
        return View.of(servers(known), ImmutableMap.copyOf(lists));
    }

    /** Those of the cluster file count only until the control state is known. */
    private Collection<Server> servers(ClusterState known) {
        if (known.getNextOffset() > 0) {
            return Servers.of(known).values();
        }
        return cluster.nodes(Role.SERVER).stream()
                .map(node -> Server.newBuilder()
                        .setName(node.name())
                        .setRegion(node.region())
                        .setAddress(node.address())
                        .build())
                .toList();
    }

    private void learn(WitnessList list) {
        lists.merge(list.getRegion(), list, BinaryOperator.maxBy(Comparator.comparingLong(WitnessList::getOffset)));
    }

    CompletableFuture<Reply> call(Server server, Call call) {
        // A list keeps the address that the server had when it was named.
        String address =
                Servers.of(state.get()).getOrDefault(server.getName(), server).getAddress();
        return transport.call(address, call, TIMEOUT_MS).thenApply(reply -> {
            learn(reply.getWitnesses());
            return reply;
        });
    }

    /** Empty if it doesn't answer in time. */
    CompletableFuture<Reply> describe(Server server) {
        return call(server, DESCRIBE).exceptionally(_ -> Reply.getDefaultInstance());
    }

    /**
     * Asks the witnesses, and the servers that read these copies.
     *
     * @param choice leaves out those that need not be asked
     */
    Testimony hear(Collection<TopicPartition> copies, UnaryOperator<List<Server>> choice) {
        View view = view();
        Map<Server, CompletableFuture<Reply>> replies =
                Maps.toMap(choice.apply(eachOnce(Stream.concat(view.witnesses(), readers(copies)))), this::describe);
        Map<Server, ServerReport> reports = new LinkedHashMap<>();
        for (var reply : replies.entrySet()) {
            Reply answer = reply.getValue().join();
            if (view.isOlderThan(answer.getWitnesses())) {
                return hear(copies, choice);
            }
            // An old server has kept no note.
            if (answer.hasServerReport()
                    && !OldPrograms.isOne(answer.getServerReport().getPosition())) {
                reports.put(reply.getKey(), answer.getServerReport());
            }
        }
        return new Testimony(layout, view, reports);
    }

    private Stream<Server> readers(Collection<TopicPartition> copies) {
        ClusterState known = state.get();
        return Multimaps.index(copies, TopicPartition::topic).asMap().entrySet().stream()
                .flatMap(ofTopic -> layout
                        .parse(ofTopic.getKey())
                        .filter(topic -> topic.kind() == Topic.Kind.STREAM)
                        .flatMap(topic -> States.dataset(known, topic.datasetId()))
                        .stream()
                        .flatMap(dataset -> ofTopic.getValue().stream()
                                .filter(copy ->
                                        copy.partition() < dataset.getSpec().getPartitions())
                                .flatMap(copy -> replicas(known, dataset, copy.partition()))));
    }

    /** In all regions, with those that are still being built. */
    static Stream<Server> replicas(ClusterState known, Dataset dataset, int partition) {
        return dataset.getPlacementsMap().keySet().stream()
                .flatMap(region -> Stream.iterate(
                                partition,
                                each -> each < Partitions.placed(dataset),
                                each -> each + dataset.getSpec().getPartitions())
                        .map(each -> States.placement(dataset, region, each)))
                .flatMap(line -> Stream.concat(line.getReplicasList().stream(), line.getJoiningList().stream()))
                .flatMap(name -> Stream.ofNullable(Servers.of(known).get(name)));
    }

    /** The witnesses, and some of each region's servers that expire values, since only those keep the log's time. */
    List<Server> timekeepers() {
        ClusterState known = state.get();
        Stream<Server> expiring = known.getDatasetsMap().values().stream()
                .filter(dataset -> dataset.getSpec().getTtlMs() > 0)
                .flatMap(dataset -> dataset.getPlacementsMap().values().stream())
                .flatMap(region -> region.getPartitionsList().stream()
                        .flatMap(line -> line.getReplicasList().stream())
                        .distinct()
                        .map(name -> Servers.named(known, name))
                        .filter(Server::getUp)
                        .limit(TIMEKEEPERS_IN_A_REGION));
        return eachOnce(Stream.concat(view().witnesses(), expiring));
    }

    private static List<Server> eachOnce(Stream<Server> servers) {
        Map<String, Server> byName = new LinkedHashMap<>();
        servers.forEach(server -> byName.putIfAbsent(server.getName(), server));
        return List.copyOf(byName.values());
    }
}
