package dev.tarn.broker.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.controller.Controller;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.MetadataProvenance;
import org.junit.jupiter.api.Test;

class LeaderMovesTest {
    private static final String STREAM = "tarn-c-stream-0000000000000001";
    private static final String PUSH = "tarn-c-batch-0000000000000001-000000000000000";

    @Test
    void leadersReturnInStepsWithStreamsFirstAndOnlyToFitBrokers() {
        MetadataDelta delta =
                new MetadataDelta.Builder().setImage(MetadataImage.EMPTY).build();
        for (String topic : List.of(PUSH + 1, STREAM, PUSH + 2)) {
            Uuid id = Uuid.randomUuid();
            delta.replay(new TopicRecord().setName(topic).setTopicId(id));
            for (int i = 0; i < 150; i++) {
                List<Integer> copies = List.of(i % 3, 9);
                delta.replay(new PartitionRecord()
                        .setTopicId(id)
                        .setPartitionId(i)
                        .setReplicas(copies)
                        .setIsr(copies)
                        .setLeader(9));
            }
        }
        List<TopicPartition> elected = new ArrayList<>();
        Controller controller = Reflection.newProxy(Controller.class, (_, _, arguments) -> {
            for (var topic : ((ElectLeadersRequestData) arguments[1]).topicPartitions()) {
                topic.partitions().forEach(partition -> elected.add(new TopicPartition(topic.topic(), partition)));
            }
            return CompletableFuture.completedFuture(null);
        });

        assertThat(new LeaderMoves(controller, delta.apply(MetadataProvenance.EMPTY))
                        .toPreferred(broker -> broker != 2))
                .isCompletedWithValue(2 * LeaderMoves.RETURNED_AT_ONCE);
        assertThat(elected)
                .noneMatch(partition -> partition.partition() % 3 == 2)
                .filteredOn(partition -> partition.topic().equals(STREAM))
                .hasSize(100);
    }
}
