package dev.tarn.broker.kafka;

import java.util.Map;
import java.util.function.BiPredicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.server.LeaderEndPoint;

/** Notes on disk which epoch's leader has had all of a copy, before a fetch saves or drops records of older epochs. */
public interface EpochProofs {
    boolean isDue(TopicPartition partition, FetchRequest.PartitionData fetch);

    void confirmLed(
            Map<TopicPartition, FetchRequest.PartitionData> fetch, BiPredicate<TopicPartition, Integer> leadsIn);

    Map<TopicPartition, Short> confirmWith(
            LeaderEndPoint leader, Map<TopicPartition, FetchRequest.PartitionData> fetch);

    void confirm(Map<TopicPartition, Integer> epochs);
}
