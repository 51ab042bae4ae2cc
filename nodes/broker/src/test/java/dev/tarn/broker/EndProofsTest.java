package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.broker.kafka.Placement;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.Topic;
import dev.tarn.proto.ProveEnds;
import dev.tarn.proto.ProvenEnd;
import dev.tarn.proto.ProvenEnds;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.metadata.PartitionChangeRecord;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.MetadataProvenance;
import org.junit.jupiter.api.Test;

class EndProofsTest {
    private static final Set<Integer> VOTERS = Set.of(1, 2, 3);

    private final KafkaLayout layout = new KafkaLayout(LogNodes.cluster(Path.of("none"), 7000, 3));
    private final EndProofs proofs = new EndProofs(layout);

    @Test
    void aNodeThatHearsOnlyAMinorityStaysAsOldAsWhenItWasCutOff() {
        proofs.heard(1, 100, 50);
        assertThat(proofs.currentAsOfMs(50, VOTERS)).isEmpty();
        proofs.heard(2, 100, 50);
        proofs.heard(1, 900, 50);
        proofs.heard(4, 900, 50);
        assertThat(proofs.currentAsOfMs(50, VOTERS)).contains(100L);
        assertThat(proofs.currentAsOfMs(50, Set.of(1, 2, 3, 5))).isEmpty();
    }

    @Test
    void aPartitionThatHasChangedSinceTheBrokersMetadataIsNotProven() {
        Uuid topicId = Uuid.randomUuid();
        MetadataDelta created =
                new MetadataDelta.Builder().setImage(MetadataImage.EMPTY).build();
        created.replay(new TopicRecord().setTopicId(topicId).setName(layout.name(Topic.stream(7))));
        ProveEnds.Builder question = ProveEnds.newBuilder();
        List<Integer> all = List.of(1, 2, 3);
        for (int partition = 0; partition < 2; partition++) {
            created.replay(new PartitionRecord()
                    .setTopicId(topicId)
                    .setPartitionId(partition)
                    .setReplicas(all)
                    .setIsr(all)
                    .setLeader(2));
            question.addPartitionsBuilder().setDatasetId(7).setPartition(partition);
        }
        MetadataImage reached = created.apply(new MetadataProvenance(49, 1, 0, true));
        MetadataDelta shrunk = new MetadataDelta.Builder().setImage(reached).build();
        shrunk.replay(new PartitionChangeRecord()
                .setTopicId(topicId)
                .setPartitionId(1)
                .setIsr(List.of(2, 3)));
        MetadataImage latest = shrunk.apply(new MetadataProvenance(50, 1, 0, true));
        proofs.heard(1, 300, 51);
        proofs.heard(2, 300, 51);

        ProvenEnds reply = proofs.prove(
                question.build(),
                400,
                new Placement(reached, 1),
                new Placement(latest, 1),
                VOTERS,
                _ -> Optional.of(9L));

        assertThat(reply.getFreshMs()).isEqualTo(-100);
        assertThat(reply.getEndsList()).extracting(ProvenEnd::hasEnd).containsExactly(true, false);
    }

    @Test
    void aTickCountsOnceItsMetadataIsApplied() {
        proofs.heard(1, 100, 50);
        proofs.heard(2, 100, 50);
        proofs.heard(1, 300, 50);
        proofs.heard(2, 300, 51);
        assertThat(proofs.currentAsOfMs(49, VOTERS)).isEmpty();
        assertThat(proofs.currentAsOfMs(50, VOTERS)).contains(100L);
        assertThat(proofs.currentAsOfMs(51, VOTERS)).contains(300L);
    }
}
