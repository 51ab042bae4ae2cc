package dev.tarn.log;

import static dev.tarn.log.KafkaTopics.future;

import dev.tarn.proto.Members;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ExistingKafka;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Asks Kafka where its brokers are, and whether they fit the cluster. */
record KafkaSurvey(Admin admin, @Nullable ExistingKafka existing, Members members) {
    CompletableFuture<Brokers> brokers() {
        return registered().thenApply(nodes -> Brokers.of(members, existing, nodes));
    }

    /** Fails with INVALID if one of an existing Kafka's brokers that answer misses the {@link KafkaRequirements}. */
    CompletableFuture<Void> checkSettings(Brokers brokers) {
        List<ConfigResource> resources = brokers.up().stream()
                .filter(brokers::contains)
                .map(id -> new ConfigResource(ConfigResource.Type.BROKER, id.toString()))
                .toList();
        return CompletableFuture.allOf(admin.describeConfigs(resources).values().entrySet().stream()
                .map(entry -> KafkaTopics.unless(TimeoutException.class, entry.getValue())
                        .thenAccept(config -> config.ifPresent(answered ->
                                KafkaRequirements.checkBroker(entry.getKey().name(), answered))))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Fails with CONFLICT if the members leave out a log node that runs, or most of those that vote. */
    CompletableFuture<Void> checkComplete() {
        return registered().thenAcceptBoth(future(admin.describeMetadataQuorum().quorumInfo()), (nodes, quorum) -> {
            Brokers listed = Brokers.of(members, null, nodes);
            List<String> running = nodes.stream()
                    .filter(node -> !node.isFenced() && !listed.contains(node.id()))
                    .map(node -> node.host() + ":" + node.port() + " in " + node.rack())
                    .toList();
            long voters = quorum.voters().stream()
                    .map(QuorumInfo.ReplicaState::replicaId)
                    .filter(listed::contains)
                    .count();
            if (!running.isEmpty() || 2 * voters <= quorum.voters().size()) {
                throw new TarnException(
                        ErrorCode.CONFLICT,
                        "The cluster file disagrees with the log: it has " + voters + " of its "
                                + quorum.voters().size() + " voters, and lacks the log nodes at " + running);
            }
        });
    }

    private CompletableFuture<Collection<Node>> registered() {
        return future(admin.describeCluster(new DescribeClusterOptions().includeFencedBrokers(true))
                .nodes());
    }
}
