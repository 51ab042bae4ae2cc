package dev.tarn.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.utils.internals.LogContext;
import org.junit.jupiter.api.Test;

class CursorMetadataTest {
    private static final long NOW_MS = 1_000_000;
    private static final TopicPartition FIRST = new TopicPartition("t", 1);
    private static final TopicPartition SECOND = new TopicPartition("t", 2);

    private final CursorMetadata metadata = new CursorMetadata(
            new ConsumerConfig(Map.of(
                    ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG,
                    "127.0.0.1:1",
                    ConsumerConfig.METADATA_MAX_AGE_CONFIG,
                    10_000,
                    ConsumerConfig.KEY_DESERIALIZER_CLASS_CONFIG,
                    ByteArrayDeserializer.class,
                    ConsumerConfig.VALUE_DESERIALIZER_CLASS_CONFIG,
                    ByteArrayDeserializer.class)),
            new LogContext(),
            false);

    @Test
    void aSmallTopicIsKeptWhole() {
        describe(12);
        assertThat(metadata.follow(Set.of(FIRST, SECOND))).isFalse();
        assertThat(metadata.timeToNextUpdate(NOW_MS)).isEqualTo(10_000);
    }

    @Test
    void aLargeTopicIsAskedForSeldomUnlessACursorNeedsIt() {
        describe(7_500);
        assertThat(metadata.fetch().partitionsForTopic("t")).hasSize(1);
        assertThat(metadata.timeToNextUpdate(NOW_MS)).isEqualTo(75_000);

        assertThat(metadata.follow(Set.of(FIRST, SECOND))).isTrue();
        assertThat(metadata.timeToNextUpdate(NOW_MS + 750)).isZero();
    }

    @Test
    void aBrokerThatWasSlowToDescribeALargeTopicIsLeftAloneForLonger() {
        metadata.newMetadataRequestAndVersion(NOW_MS - 1_000);
        describe(7_500);

        metadata.requestUpdate(true);
        assertThat(metadata.timeToNextUpdate(NOW_MS)).isEqualTo(4_000);
    }

    @Test
    void aQuestionAboutALargeTopicWaitsForAFreeConnection() {
        describe(7_500);
        metadata.requestUpdate(true);

        metadata.setConnectionsBusy(true);
        assertThat(metadata.timeToNextUpdate(NOW_MS + 750)).isPositive();
        metadata.setConnectionsBusy(false);
        assertThat(metadata.timeToNextUpdate(NOW_MS + 750)).isZero();
    }

    private void describe(int partitions) {
        assertThat(metadata.follow(Set.of(FIRST))).isTrue();
        MetadataResponseTopic topic = new MetadataResponseTopic().setName("t");
        for (int i = 0; i < partitions; i++) {
            topic.partitions().add(new MetadataResponsePartition().setPartitionIndex(i));
        }
        MetadataResponseData data = new MetadataResponseData();
        data.topics().add(topic);
        metadata.updateWithCurrentRequestVersion(
                new MetadataResponse(data, ApiKeys.METADATA.latestVersion()), false, NOW_MS);
    }
}
