package dev.tarn.protocol.rules;

import com.google.common.collect.Iterables;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DeletedBatch;
import dev.tarn.proto.LogFault;
import dev.tarn.proto.Push;
import dev.tarn.proto.TopicAudit;
import dev.tarn.protocol.control.States;

/** The fold's rules for what is known of a dataset's topics. */
final class TopicRules {
    private TopicRules() {}

    /** Ties the dataset, or its push, of this id to a topic. It stays tied to the first. */
    static void identify(ClusterState.Builder state, Dataset.Builder dataset, long id, long topicId) {
        if (!States.upgraded(state) || topicId == 0) {
            return;
        }
        if (id == dataset.getId() && dataset.getTopicId() == 0) {
            dataset.setTopicId(topicId);
        }
        States.push(dataset, id)
                .filter(push -> push.getTopicId() == 0)
                .ifPresent(push -> PushRules.replace(dataset, push.toBuilder().setTopicId(topicId)));
    }

    /** Keeps the ids of the pushes that a change takes out of the dataset, since only a record lets their topics go. */
    static void noteForgotten(ClusterState.Builder state, Dataset.Builder changed) {
        if (States.inFormat(state, 3)) {
            state.getDatasetsOrThrow(changed.getSpec().getName()).getPushesList().stream()
                    .map(Push::getId)
                    .filter(id -> States.push(changed, id).isEmpty())
                    .forEach(changed::addForgottenPushes);
        }
    }

    static void deleted(ClusterState.Builder state, DeletedBatch batch) {
        States.dataset(state, batch.getDatasetId())
                .ifPresent(dataset -> state.putDatasets(
                        dataset.getSpec().getName(),
                        dataset.toBuilder()
                                .clearForgottenPushes()
                                .addAllForgottenPushes(Iterables.filter(
                                        dataset.getForgottenPushesList(), id -> id != batch.getPushId()))
                                .build()));
    }

    static void audit(ClusterState.Builder state, TopicAudit audit) {
        States.requireUpgraded(state, "An audit");
        Dataset.Builder dataset = States.dataset(state, audit.getDatasetId())
                .orElseThrow(() -> Rejections.notFound("The dataset has been deleted"))
                .toBuilder();
        if (dataset.getLogFault().getKind() == LogFault.Kind.STREAM_LOST) {
            return;
        }
        audit.getTopicIdsMap().forEach((id, topicId) -> identify(state, dataset, id, topicId));
        dataset.clearLogFault();
        if (audit.hasFault()) {
            dataset.setLogFault(audit.getFault());
            FeedRules.noteFault(dataset);
        }
        state.putDatasets(dataset.getSpec().getName(), dataset.build());
    }
}
