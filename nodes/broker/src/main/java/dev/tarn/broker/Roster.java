package dev.tarn.broker;

import dev.tarn.broker.kafka.EmbeddedKafka;
import dev.tarn.broker.kafka.Placement;
import dev.tarn.broker.supervisor.Lineup;
import dev.tarn.log.KafkaLayout;
import dev.tarn.proto.DiskReport;
import dev.tarn.proto.KnownBroker;
import dev.tarn.proto.Members;
import dev.tarn.proto.VoterList;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.LogNodes;
import dev.tarn.protocol.config.NodeConfig;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.image.MetadataImage;
import org.jspecify.annotations.Nullable;

/**
 * The log nodes that count, as far as this one knows. The record of the members says who should hold copies and vote.
 * Kafka's metadata says who does, and while a change is under way only that may be relied on. Any thread may call.
 */
final class Roster {
    private static final int SAFE_REGIONS = 3;

    private final NodeConfig self;
    private final LogNodes members;
    private final Supplier<Optional<EmbeddedKafka>> kafka;
    /** By broker id. A node that is retired keeps its name here, and one that was retired earlier has none. */
    private final Map<Integer, NodeConfig> known = new HashMap<>();

    private VoterList own = VoterList.getDefaultInstance();
    private VoterList heard = VoterList.getDefaultInstance();
    private List<KnownBroker> holders = List.of();
    private @Nullable MetadataImage image;

    Roster(ClusterConfig cluster, NodeConfig self, Supplier<Optional<EmbeddedKafka>> kafka) {
        this.self = self;
        this.kafka = kafka;
        members = new LogNodes(cluster);
        rememberMembers();
    }

    synchronized void follow(Members recorded) {
        if (members.follow(recorded)) {
            rememberMembers();
        }
    }

    private void rememberMembers() {
        members().forEach(node -> known.put(KafkaLayout.brokerId(node), node));
    }

    /** What this node's disk says, while Kafka is stopped. */
    synchronized void read(VoterList onDisk) {
        own = onDisk;
    }

    /** For a node that is starting, whose own metadata may be old or missing. */
    synchronized void hear(Collection<DiskReport> reports) {
        heard = reports.stream()
                .filter(Judge::remembers)
                .max(Comparator.comparing(DiskReport::hasLeadsEpoch)
                        .thenComparingLong(report -> report.getVoters().getOffset()))
                .map(DiskReport::getVoters)
                .orElse(VoterList.getDefaultInstance());
        if (kafka.get().isEmpty()) {
            holders = reports.stream()
                    .flatMap(report -> report.getMetadata().getHoldersList().stream())
                    .distinct()
                    .toList();
        }
    }

    /** From now on this node's own metadata is as good as any. */
    synchronized void caughtUp() {
        heard = VoterList.getDefaultInstance();
    }

    /** As this node's metadata has them. */
    synchronized VoterList ownVoters() {
        kafka.get().flatMap(EmbeddedKafka::quorum).ifPresent(quorum -> own = quorum.voters());
        return own;
    }

    /** The latest that it knows of. It is empty before the log is founded, or if only earlier releases could tell. */
    synchronized VoterList voterList() {
        return ownVoters().getVotersCount() == 0 || heard.getOffset() > own.getOffset() ? heard : own;
    }

    /** Those that do vote. */
    synchronized List<NodeConfig> voters() {
        List<KnownBroker> voters = voterList().getVotersList();
        holders().forEach(this::node);
        return voters.isEmpty() ? wanted() : voters.stream().map(this::node).toList();
    }

    /** Those that should vote. */
    List<NodeConfig> wanted() {
        return withSelf(members.voters());
    }

    /** The same, unless some member is missing for lack of its address. */
    synchronized Optional<List<NodeConfig>> allWanted() {
        return Optional.of(wanted()).filter(_ -> members.isComplete());
    }

    List<NodeConfig> members() {
        return withSelf(members.get());
    }

    /** If this node was retired and taken back, the record's entry for it is not equal to its own. */
    private List<NodeConfig> withSelf(List<NodeConfig> nodes) {
        return nodes.stream()
                .map(node -> node.name().equals(self.name()) ? self : node)
                .toList();
    }

    /** The members, and the retired nodes that still vote or hold copies. */
    synchronized List<NodeConfig> nodes() {
        return Stream.of(
                        members().stream(),
                        voters().stream(),
                        holders().stream().map(this::node))
                .flatMap(nodes -> nodes)
                .distinct()
                .toList();
    }

    /** Without the members that have never started. */
    synchronized Lineup lineup() {
        List<NodeConfig> voters = voters();
        List<NodeConfig> joined = nodes().stream()
                .filter(node -> voters.contains(node)
                        || image == null
                        || image.cluster().broker(KafkaLayout.brokerId(node)) != null)
                .toList();
        return new Lineup(joined, voters);
    }

    /** Of the regions. A new one counts once it has a vote. */
    int majority() {
        long regions = Math.max(regions(voters()), Math.min(SAFE_REGIONS, regions(members())));
        return (int) regions / 2 + 1;
    }

    boolean canOutlastARegion() {
        return regions(members()) >= SAFE_REGIONS;
    }

    private static long regions(List<NodeConfig> nodes) {
        return nodes.stream()
                .map(NodeConfig::region)
                .filter(region -> !region.isEmpty())
                .distinct()
                .count();
    }

    private List<KnownBroker> holders() {
        kafka.get().flatMap(EmbeddedKafka::image).ifPresent(next -> {
            if (image == null || !isSame(next.topics(), image.topics()) || !isSame(next.cluster(), image.cluster())) {
                holders = Placement.holders(next);
            }
            image = next;
        });
        return holders;
    }

    /** Kafka reuses the parts of an image that haven't changed, and comparing their contents would take long. */
    @SuppressWarnings("ReferenceEquality")
    private static boolean isSame(Object a, Object b) {
        return a == b;
    }

    /** A list of voters names no regions. */
    synchronized NodeConfig node(KnownBroker broker) {
        NodeConfig node = known.get(broker.getId());
        if (node == null || node.region().isEmpty()) {
            String region = Optional.ofNullable(image)
                    .map(latest -> latest.cluster().broker(broker.getId()))
                    .flatMap(registration -> registration.rack())
                    .orElse(broker.getRegion());
            node = LogNodes.at(KafkaLayout.nameOfUnknown(broker.getId()), region, broker.getHost(), broker.getPort());
            known.put(broker.getId(), node);
        }
        return node;
    }
}
