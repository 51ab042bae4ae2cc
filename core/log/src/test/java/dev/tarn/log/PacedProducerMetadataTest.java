package dev.tarn.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.internals.ProducerMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;

class PacedProducerMetadataTest {
    private final ProducerMetadata metadata = PacedProducerMetadata.of(
            new ProducerConfig(Map.of(
                    ProducerConfig.BOOTSTRAP_SERVERS_CONFIG, "127.0.0.1:1",
                    ProducerConfig.KEY_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class,
                    ProducerConfig.VALUE_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class)),
            new ByteArraySerializer());

    /** A log that loses its end also goes back to earlier epochs. */
    @Test
    void aProducerFindsTheLeaderOfALogThatWentBack() {
        hear(1, 7, 0);
        assertThat(leader()).isEqualTo(1);
        for (long nowMs = 0; nowMs < 300_000; nowMs += 1_000) {
            hear(2, 3, nowMs);
        }
        assertThat(leader()).as("the leader after five minutes").isEqualTo(2);
    }

    @Test
    void oneBrokerThatLagsDoesNotTakeItBack() {
        for (long nowMs = 0; nowMs < 300_000; nowMs += 20_000) {
            hear(1, 7, nowMs);
            hear(2, 3, nowMs + 1_000);
            hear(2, 3, nowMs + 19_000);
            assertThat(leader()).isEqualTo(1);
        }
    }

    private int leader() {
        return metadata.fetch().leaderFor(new TopicPartition("t", 0)).id();
    }

    private void hear(int leader, int epoch, long nowMs) {
        metadata.add("t", nowMs);
        MetadataResponseTopic topic = new MetadataResponseTopic().setName("t").setTopicId(new Uuid(1, 1));
        topic.partitions()
                .add(new MetadataResponsePartition().setLeaderId(leader).setLeaderEpoch(epoch));
        MetadataResponseData data = new MetadataResponseData();
        data.topics().add(topic);
        for (int id = 1; id <= 2; id++) {
            data.brokers()
                    .add(new MetadataResponseBroker()
                            .setNodeId(id)
                            .setHost("127.0.0.1")
                            .setPort(id));
        }
        metadata.updateWithCurrentRequestVersion(
                new MetadataResponse(data, ApiKeys.METADATA.latestVersion()), false, nowMs);
    }
}
