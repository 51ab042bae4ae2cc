package dev.tarn.broker.kafka;

import java.util.Map;
import kafka.server.KafkaConfig;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.metadata.KafkaConfigSchema;
import org.apache.kafka.server.config.ServerTopicConfigSynonyms;
import org.apache.kafka.storage.internals.log.LogConfig;

/** How Kafka's quorum reads settings: none lets it elect a copy that may lack saved records. */
final class CleanElections extends KafkaConfigSchema {
    CleanElections() {
        super(
                Map.of(
                        ConfigResource.Type.BROKER,
                        new ConfigDef(KafkaConfig.configDef()),
                        ConfigResource.Type.TOPIC,
                        LogConfig.configDefCopy()),
                ServerTopicConfigSynonyms.ALL_TOPIC_CONFIG_SYNONYMS);
    }

    @Override
    public ConfigEntry resolveEffectiveTopicConfig(
            String name, Map<String, ?> file, Map<String, ?> cluster, Map<String, ?> node, Map<String, ?> topic) {
        return name.equals(TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG)
                ? new ConfigEntry(name, "false")
                : super.resolveEffectiveTopicConfig(name, file, cluster, node, topic);
    }
}
