package dev.tarn.broker;

import dev.tarn.log.KafkaLayout;
import dev.tarn.log.Topic;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.control.OtherLedgers;
import dev.tarn.protocol.control.States;
import dev.tarn.security.Caller;
import dev.tarn.security.Keyring;
import dev.tarn.security.Right;
import dev.tarn.security.Rights;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.server.authorizer.Action;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;
import org.jspecify.annotations.Nullable;

/**
 * What a caller may do in Kafka. A user may list topics, and read or append to those of its datasets. All else, the
 * control log included, is for nodes.
 *
 * @param state says which dataset a topic belongs to
 */
record LogRights(Keyring keyring, KafkaLayout layout, Supplier<ClusterState> state) {
    Optional<Caller> caller(AuthorizableRequestContext request) {
        return keyring.keys().access().withSubject(request.principal().getName());
    }

    /** The caller is null if its certificate has been withdrawn. */
    boolean allow(@Nullable Caller caller, AuthorizableRequestContext request, Action action) {
        // It only hands out a producer id. A producer without one never gets as far as learning that it is refused.
        if (action.operation() == AclOperation.IDEMPOTENT_WRITE || (caller != null && caller.isNode())) {
            return true;
        }
        ResourcePattern resource = action.resourcePattern();
        if (caller == null || resource.resourceType() != ResourceType.TOPIC) {
            return false;
        }
        return switch (action.operation()) {
            case DESCRIBE -> true;
            case READ -> request.requestType() == ApiKeys.FETCH.id && allow(caller, Right.READ, resource.name());
            case WRITE -> request.requestType() == ApiKeys.PRODUCE.id && allow(caller, Right.WRITE, resource.name());
            default -> false;
        };
    }

    /** For a user who has the right to append there. */
    Optional<String> objection(TopicPartition partition, MemoryRecords records, BooleanSupplier areAdminsNotes) {
        return layout.parse(partition.topic())
                .flatMap(topic -> UserAppends.objection(state.get(), topic, records, areAdminsNotes));
    }

    boolean isAdmin(Caller caller, TopicPartition partition) {
        return layout.parse(partition.topic())
                .flatMap(topic -> States.dataset(state.get(), topic.datasetId()))
                .filter(dataset -> caller.may(Right.ADMIN, dataset.getSpec().getName()))
                .isPresent();
    }

    private boolean allow(Caller caller, Right right, String topicName) {
        Topic topic = layout.parse(topicName).orElse(Topic.CONTROL);
        if (topic.kind() == Topic.Kind.CONTROL) {
            return false;
        }
        if (topic.kind() == Topic.Kind.LEDGER) {
            // A pusher reads it too, to leave erased keys out.
            return right == Right.READ && (allow(caller, Right.READ, topic) || allow(caller, Right.WRITE, topic));
        }
        return allow(caller, right, topic);
    }

    private boolean allow(Caller caller, Right right, Topic topic) {
        if (caller.may(right, Rights.EVERYTHING)) {
            return true;
        }
        ClusterState known = state.get();
        Optional<Dataset> dataset = States.dataset(known, topic.datasetId());
        if (dataset.isEmpty() && !known.getRetiredIdsList().contains(topic.datasetId())) {
            // A refusal would be final. This fails the request in a way that Kafka's clients retry.
            throw new NotLeaderOrFollowerException(
                    "This log node has not yet heard of the dataset of " + layout.name(topic));
        }
        return (dataset.isPresent() || topic.kind() == Topic.Kind.LEDGER)
                && OtherLedgers.nameOf(known, topic.datasetId())
                        .filter(name -> caller.may(right, name))
                        .isPresent();
    }
}
