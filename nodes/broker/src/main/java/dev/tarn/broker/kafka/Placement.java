package dev.tarn.broker.kafka;

import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import dev.tarn.proto.BrokerMetadata;
import dev.tarn.proto.BrokerSet;
import dev.tarn.proto.KnownBroker;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.TopicsImage;
import org.apache.kafka.metadata.BrokerRegistration;
import org.apache.kafka.metadata.PartitionRegistration;

/** What one version of Kafka's metadata says of one broker. */
public record Placement(MetadataImage image, int brokerId) {
    /** A partition of which the broker should have a copy. */
    public record Copy(TopicPartition partition, Uuid topicId, PartitionRegistration state) {
        public IntStream replicas() {
            return IntStream.of(state.replicas);
        }

        /** The brokers that Kafka would elect without looking at their logs. Each must have every saved record. */
        public IntStream holders() {
            int[] eligible = Ints.concat(state.isr, state.elr);
            return IntStream.of(eligible.length > 0 ? eligible : state.lastKnownElr);
        }
    }

    /** What follows from the topics alone. */
    private record Share(List<Copy> copies, List<Copy> outOfSync, List<BrokerSet> otherHolders) {}

    /** By broker. Topics change rarely, and are asked about many times a second. */
    private static final Map<TopicsImage, Map<Integer, Share>> SHARES = CacheBuilder.newBuilder()
            .weakKeys()
            .maximumSize(16)
            .<TopicsImage, Map<Integer, Share>>build()
            .asMap();

    private Share share() {
        return SHARES.computeIfAbsent(image.topics(), _ -> new ConcurrentHashMap<>())
                .computeIfAbsent(brokerId, _ -> {
                    List<Copy> copies = findCopies().toList();
                    return new Share(
                            copies,
                            copies.stream().filter(copy -> !isInSync(copy)).toList(),
                            findOtherHolders(copies));
                });
    }

    public Stream<Copy> copies() {
        return share().copies.stream();
    }

    public List<Copy> outOfSync() {
        return share().outOfSync;
    }

    private Stream<Copy> findCopies() {
        return image.topics().topicsById().values().stream()
                .flatMap(topic -> topic.partitions().entrySet().stream()
                        .filter(entry -> Ints.contains(entry.getValue().replicas, brokerId))
                        .map(entry -> new Copy(
                                new TopicPartition(topic.name(), entry.getKey()), topic.id(), entry.getValue())));
    }

    public Optional<Copy> copy(TopicPartition partition) {
        return partition(partition).filter(copy -> Ints.contains(copy.state().replicas, brokerId));
    }

    /** Whether or not the broker has a copy of it. */
    public Optional<Copy> partition(TopicPartition partition) {
        return Optional.ofNullable(image.topics().getTopic(partition.topic()))
                .flatMap(topic -> Optional.ofNullable(topic.partitions().get(partition.partition()))
                        .map(state -> new Copy(partition, topic.id(), state)));
    }

    public boolean hasTopic(String name) {
        return image.topics().getTopic(name) != null;
    }

    public boolean isHolder(Copy copy) {
        return copy.holders().anyMatch(holder -> holder == brokerId);
    }

    public boolean leads(TopicPartition partition) {
        return copy(partition).filter(copy -> copy.state().leader == brokerId).isPresent();
    }

    public boolean isInSync(Copy copy) {
        return Ints.contains(copy.state().isr, brokerId);
    }

    /** Whether enough of its copies are in sync. */
    public boolean canSave(Copy copy) {
        String needed = image.configs()
                .configMapForResource(new ConfigResource(
                        ConfigResource.Type.TOPIC, copy.partition().topic()))
                .getOrDefault(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG, "1");
        return copy.state().isr.length >= Integer.parseInt(needed);
    }

    /** The brokers that have a copy of any partition. */
    public static List<KnownBroker> holders(MetadataImage image) {
        return image.topics().topicsById().values().stream()
                .flatMap(topic -> topic.partitions().values().stream())
                .flatMapToInt(state -> IntStream.of(state.replicas))
                .distinct()
                .sorted()
                .mapToObj(image.cluster()::broker)
                .filter(Objects::nonNull)
                .flatMap(broker -> broker.node(BrokerSettings.BROKER_LISTENER).stream())
                .map(broker -> KnownBroker.newBuilder()
                        .setId(broker.id())
                        .setRegion(Objects.requireNonNullElse(broker.rack(), ""))
                        .setHost(broker.host())
                        .setPort(broker.port())
                        .build())
                .toList();
    }

    public long copiesOutOfSync() {
        return outOfSync().size();
    }

    /** Of its last registration, or -1. */
    public long brokerEpoch() {
        return registration().map(BrokerRegistration::epoch).orElse(-1L);
    }

    public boolean isFenced() {
        return registration().map(BrokerRegistration::fenced).orElse(true);
    }

    private Optional<BrokerRegistration> registration() {
        return Optional.ofNullable(image.cluster().broker(brokerId));
    }

    /** For each partition that counts on the broker to have every saved record, the others that do. */
    public List<BrokerSet> otherHolders() {
        return share().otherHolders;
    }

    private List<BrokerSet> findOtherHolders(List<Copy> copies) {
        return copies.stream()
                .filter(this::isHolder)
                .map(copy -> BrokerSet.newBuilder()
                        .addAllIds(copy.holders()
                                .filter(holder -> holder != brokerId)
                                .sorted()
                                .boxed()
                                .toList())
                        .build())
                .distinct()
                .toList();
    }

    BrokerMetadata.Builder describe() {
        return BrokerMetadata.newBuilder()
                .setBrokerEpoch(brokerEpoch())
                .setOffset(image.offset())
                .addAllHolders(holders(image))
                .addAllOtherHolders(otherHolders());
    }
}
