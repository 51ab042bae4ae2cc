package dev.tarn.broker.supervisor;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import dev.tarn.log.KafkaLayout;
import dev.tarn.proto.LogVitals;
import dev.tarn.protocol.config.NodeConfig;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsResponseData.CreatePartitionsTopicResult;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.TopicImage;

/**
 * Refuses partitions for which a log node has no descriptors or mappings left. It would end, and again at each start.
 *
 * @param most what each node has last said of the copies that it can hold
 * @param admitted the copies of new partitions, which the image may not show yet
 */
record CopyLimits(MetadataImage image, Map<NodeConfig, LogVitals> most, Map<TopicPartition, List<Integer>> admitted) {
    static final CopyLimits NONE = new CopyLimits(MetadataImage.EMPTY, Map.of());

    CopyLimits(MetadataImage image, Map<NodeConfig, LogVitals> most) {
        this(image, most, Map.of());
    }

    static Map<TopicPartition, List<Integer>> copiesOf(CreateTopicsRequestData request) {
        Map<TopicPartition, List<Integer>> copies = new HashMap<>();
        request.topics()
                .forEach(topic -> topic.assignments()
                        .forEach(partition -> copies.put(
                                new TopicPartition(topic.name(), partition.partitionIndex()), partition.brokerIds())));
        return copies;
    }

    static Map<TopicPartition, List<Integer>> copiesOf(List<CreatePartitionsTopic> growing) {
        Map<TopicPartition, List<Integer>> copies = new HashMap<>();
        for (CreatePartitionsTopic topic : growing) {
            int added = topic.assignments() == null ? 0 : topic.assignments().size();
            for (int i = 0; i < added; i++) {
                copies.put(
                        new TopicPartition(topic.name(), topic.count() - added + i),
                        topic.assignments().get(i).brokerIds());
            }
        }
        return copies;
    }

    boolean shows(TopicPartition partition) {
        return partition.partition() < partitions(partition.topic());
    }

    Optional<CreateTopicsResponseData> refusal(CreateTopicsRequestData request) {
        return objection(
                        request.topics().stream()
                                .filter(topic -> image.topics().getTopic(topic.name()) == null)
                                .flatMap(topic -> topic.assignments().stream())
                                .flatMap(partition -> partition.brokerIds().stream()),
                        request.topics().stream().allMatch(topic -> KafkaLayout.isBatch(topic.name())))
                .map(why -> {
                    CreateTopicsResponseData refusal = new CreateTopicsResponseData();
                    request.topics()
                            .forEach(topic -> refusal.topics()
                                    .add(new CreatableTopicResult()
                                            .setName(topic.name())
                                            .setErrorCode(Errors.POLICY_VIOLATION.code())
                                            .setErrorMessage(why)));
                    return refusal;
                });
    }

    Optional<List<CreatePartitionsTopicResult>> refusal(List<CreatePartitionsTopic> growing) {
        return objection(
                        growing.stream()
                                .filter(topic ->
                                        topic.assignments() != null && topic.count() > partitions(topic.name()))
                                .flatMap(topic -> topic.assignments().stream())
                                .flatMap(partition -> partition.brokerIds().stream()),
                        growing.stream().allMatch(topic -> KafkaLayout.isBatch(topic.name())))
                .map(why -> growing.stream()
                        .map(topic -> new CreatePartitionsTopicResult()
                                .setName(topic.name())
                                .setErrorCode(Errors.POLICY_VIOLATION.code())
                                .setErrorMessage(why))
                        .toList());
    }

    private int partitions(String name) {
        TopicImage topic = image.topics().getTopic(name);
        return topic == null ? 0 : topic.partitions().size();
    }

    Optional<String> objection(Stream<Integer> brokersOfNewCopies, boolean forPush) {
        Multiset<Integer> added = HashMultiset.create(brokersOfNewCopies.toList());
        Multiset<Integer> all = HashMultiset.create(added);
        image.topics().topicsById().values().stream()
                .flatMap(topic -> topic.partitions().values().stream())
                .forEach(state -> all.addAll(Ints.asList(state.replicas)));
        Maps.filterKeys(admitted, partition -> !shows(partition)).values().forEach(all::addAll);
        for (var limit : most.entrySet()) {
            int id = KafkaLayout.brokerId(limit.getKey());
            int allowed = limit.getValue().getMostCopies()
                    + (forPush ? limit.getValue().getCopiesForPushes() : 0);
            if (added.contains(id) && all.count(id) > allowed) {
                return Optional.of(
                        KafkaLayout.TOO_MANY_PARTITIONS + limit.getKey().name() + " would have "
                                + all.count(id) + ", and can keep the files of " + allowed
                                + " open. Raise its `ulimit -n` and vm.max_map_count, add log nodes, or use fewer partitions");
            }
        }
        return Optional.empty();
    }
}
