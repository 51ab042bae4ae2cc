package dev.tarn.broker.supervisor;

import com.google.common.primitives.Ints;
import dev.tarn.log.KafkaLayout;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData.ReassignableTopic;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData.ReassignablePartitionResponse;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData.ReassignableTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.PartitionRegistration;

/**
 * Refuses a move after which one region's loss could take saved writes, or for which a node has no room. A leader can't tell
 * such a partition from one whose cluster is still growing, but the members' regions never become fewer than three again.
 */
final class MoveRules {
    private static final int SAFE_REGIONS = 3;

    private MoveRules() {}

    static Optional<AlterPartitionReassignmentsResponseData> refusal(
            CopyLimits limits, AlterPartitionReassignmentsRequestData request) {
        return objection(limits, request)
                .map(why -> new AlterPartitionReassignmentsResponseData()
                        .setErrorCode(Errors.POLICY_VIOLATION.code())
                        .setErrorMessage(why)
                        // Kafka's client shows the error only for partitions that are listed.
                        .setResponses(
                                request.topics().stream().map(MoveRules::listed).toList()));
    }

    private static ReassignableTopicResponse listed(ReassignableTopic topic) {
        return new ReassignableTopicResponse()
                .setName(topic.name())
                .setPartitions(topic.partitions().stream()
                        .map(move -> new ReassignablePartitionResponse().setPartitionIndex(move.partitionIndex()))
                        .toList());
    }

    private static Optional<String> objection(CopyLimits limits, AlterPartitionReassignmentsRequestData request) {
        MetadataImage image = limits.image();
        List<Integer> added = new ArrayList<>();
        for (var topic : request.topics()) {
            for (var move : topic.partitions()) {
                // Without replicas it calls a move off.
                if (move.replicas() == null || !KafkaLayout.isGuarded(topic.name())) {
                    continue;
                }
                Optional<PartitionRegistration> known = Optional.ofNullable(
                                image.topics().getTopic(topic.name()))
                        .map(TopicImage::partitions)
                        .map(partitions -> partitions.get(move.partitionIndex()));
                Collection<Integer> now = known.<Collection<Integer>>map(MoveRules::settled)
                        .orElse(image.cluster().brokers().keySet());
                long needed = Math.min(SAFE_REGIONS, regions(image, now));
                if (regions(image, move.replicas()) < needed) {
                    return Optional.of(
                            topic.name() + "-" + move.partitionIndex() + " must keep copies in " + needed + " regions");
                }
                known.ifPresent(state -> move.replicas().stream()
                        .filter(broker -> !Ints.contains(state.replicas, broker))
                        .forEach(added::add));
            }
        }
        return added.isEmpty() ? Optional.empty() : limits.objection(added.stream(), false);
    }

    static List<Integer> settled(PartitionRegistration state) {
        return Ints.asList(state.replicas).stream()
                .filter(broker -> !Ints.contains(state.addingReplicas, broker))
                .toList();
    }

    static long regions(MetadataImage image, Collection<Integer> brokers) {
        return brokers.stream()
                .map(image.cluster()::broker)
                .filter(Objects::nonNull)
                .flatMap(broker -> broker.rack().stream())
                .distinct()
                .count();
    }
}
