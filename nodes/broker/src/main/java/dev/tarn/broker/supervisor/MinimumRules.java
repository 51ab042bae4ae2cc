package dev.tarn.broker.supervisor;

import static org.apache.kafka.common.config.TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG;

import com.google.common.primitives.Ints;
import dev.tarn.log.KafkaLayout;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.metadata.PartitionRegistration;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Overrules a change of {@code min.insync.replicas} that would leave Kafka counting on one region alone. It remembers which copies
 * were last in sync only below that minimum, and forgets them at any change of it. If the region were then lost, no other copy could be elected.
 */
record MinimumRules(MetadataImage image) {
    /** For changes of single settings, each an operation and a value. */
    Map<ConfigResource, Map<String, ?>> overruleChanges(Map<ConfigResource, Map<String, Map.Entry<?, String>>> asked) {
        Map<ConfigResource, Map<String, ?>> allowed = new HashMap<>();
        asked.forEach((resource, changes) -> {
            Map<String, ?> kept = new HashMap<>(changes);
            Map.Entry<?, String> change = changes.get(MIN_IN_SYNC_REPLICAS_CONFIG);
            if (change != null && isHarmful(resource, change.getValue())) {
                kept.remove(MIN_IN_SYNC_REPLICAS_CONFIG);
            }
            allowed.put(resource, kept);
        });
        return allowed;
    }

    /** For Kafka's older call, which replaces all settings. */
    Map<ConfigResource, Map<String, ?>> overruleReplacements(Map<ConfigResource, Map<String, String>> asked) {
        Map<ConfigResource, Map<String, ?>> allowed = new HashMap<>();
        asked.forEach((resource, settings) -> {
            Map<String, String> kept = new HashMap<>(settings);
            if (isHarmful(resource, settings.get(MIN_IN_SYNC_REPLICAS_CONFIG))) {
                kept.compute(
                        MIN_IN_SYNC_REPLICAS_CONFIG,
                        (name, _) ->
                                image.configs().configMapForResource(resource).get(name));
            }
            allowed.put(resource, kept);
        });
        return allowed;
    }

    private boolean isHarmful(ConfigResource resource, @Nullable String value) {
        boolean isOne = value != null && Objects.equals(Ints.tryParse(value.strip()), 1);
        boolean harmful = partitions(resource)
                .anyMatch(state ->
                        regions(state.replicas) > 1 && (isOne || (state.elr.length > 0 && regions(state.isr) <= 1)));
        if (harmful) {
            LoggerFactory.getLogger(MinimumRules.class)
                    .warn(
                            "Leaving {} of {} as it is, since the change could make one region's loss final",
                            MIN_IN_SYNC_REPLICAS_CONFIG,
                            resource);
        }
        return harmful;
    }

    private Stream<PartitionRegistration> partitions(ConfigResource resource) {
        return image.topics().topicsByName().values().stream()
                .filter(topic -> KafkaLayout.isGuarded(topic.name())
                        && (resource.type() == ConfigResource.Type.BROKER
                                || (resource.type() == ConfigResource.Type.TOPIC
                                        && topic.name().equals(resource.name()))))
                .flatMap(topic -> topic.partitions().values().stream());
    }

    private long regions(int[] brokers) {
        return MoveRules.regions(image, Ints.asList(brokers));
    }
}
