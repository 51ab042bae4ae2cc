package dev.tarn.log;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ExistingKafka;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Asks an existing Kafka where its brokers are, and whether it meets the {@link KafkaRequirements}. */
record KafkaSurvey(Admin admin, ExistingKafka kafka, List<String> regions, KafkaLayout layout) {
    /** The ids of each region's brokers. Those that are down count, so that topics can be made without a region. */
    CompletableFuture<List<List<Integer>>> brokersByRegion() {
        return brokers()
                .thenApply(brokers ->
                        regions.stream().map(region -> idsIn(region, brokers)).toList());
    }

    /** Checks the brokers that answer, and the topics that Tarn has made. */
    CompletableFuture<Void> checkSettings() {
        CompletableFuture<Void> brokers = brokers()
                .thenCompose(all -> check(all.stream()
                        .filter(broker -> !broker.isFenced() && regions.contains(regionOf(broker)))
                        .map(broker -> new ConfigResource(ConfigResource.Type.BROKER, broker.idString()))
                        .toList()));
        return brokers.thenCompose(unused -> admin.listTopics().names().toCompletionStage())
                .thenCompose(names -> check(names.stream()
                        .filter(name -> layout.parse(name).isPresent())
                        .map(name -> new ConfigResource(ConfigResource.Type.TOPIC, name))
                        .toList()));
    }

    private CompletableFuture<Collection<Node>> brokers() {
        return admin.describeCluster(new DescribeClusterOptions().includeFencedBrokers(true))
                .nodes()
                .toCompletionStage()
                .toCompletableFuture();
    }

    private List<Integer> idsIn(String region, Collection<Node> brokers) {
        List<Integer> ids = brokers.stream()
                .filter(broker -> region.equals(regionOf(broker)))
                .map(Node::id)
                .sorted()
                .toList();
        if (ids.isEmpty()) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "No Kafka broker is in region " + region + ". Set broker.rack on its brokers, or map their racks in"
                            + " [kafka.racks]. The brokers' racks are "
                            + brokers.stream().map(Node::rack).distinct().toList());
        }
        return ids;
    }

    private String regionOf(Node broker) {
        return broker.hasRack() ? kafka.racks().getOrDefault(broker.rack(), "") : "";
    }

    private CompletableFuture<Void> check(List<ConfigResource> resources) {
        Map<ConfigResource, KafkaFuture<Config>> configs =
                admin.describeConfigs(resources).values();
        return CompletableFuture.allOf(configs.entrySet().stream()
                .map(entry -> check(entry.getKey(), entry.getValue()))
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<?> check(ConfigResource resource, KafkaFuture<Config> described) {
        return described.toCompletionStage().toCompletableFuture().handle((config, failure) -> {
            if (failure == null && resource.type() == ConfigResource.Type.BROKER) {
                KafkaRequirements.checkBroker(resource.name(), config);
            } else if (failure == null) {
                Topic topic = layout.parse(resource.name()).orElseThrow();
                KafkaRequirements.checkTopic(resource.name(), layout.topicSettings(topic), config);
            } else if (!(failure instanceof TimeoutException || failure instanceof UnknownTopicOrPartitionException)) {
                throw KafkaLogAdmin.translate(failure);
            }
            return resource;
        });
    }
}
