package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.broker.kafka.Placement.Copy;
import dev.tarn.proto.DiskPhase;
import dev.tarn.proto.DiskReport;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.metadata.PartitionRegistration;
import org.junit.jupiter.api.Test;

/** A server has read 20 records of a partition whose holders are brokers 1 and 2. */
class LossWatchTest {
    private static final String FOLDER = "stream-0";
    private static final Copy COPY = new Copy(
            new TopicPartition("stream", 0),
            Uuid.ONE_UUID,
            new PartitionRegistration(
                    new PartitionRecord().setReplicas(List.of(1, 2)).setIsr(List.of(1, 2))));
    private static final DiskReport SOUND = DiskReport.newBuilder()
            .setPhase(DiskPhase.DISK_JOINED)
            .setRunning(true)
            .build();

    @Test
    void recordsAreLostIfAHolderLacksThemAndNoOtherCopyHasThem() {
        assertThat(LossWatch.isLost(COPY, 20, Optional.of(19L), Map.of())).isTrue();
        assertThat(LossWatch.isLost(COPY, 20, Optional.of(20L), Map.of())).isFalse();
        assertThat(LossWatch.isLost(COPY, 20, Optional.of(19L), Map.of(2, endingAt(20))))
                .isFalse();
        assertThat(isLostWith(endingAt(19))).isTrue();
    }

    @Test
    void aHolderThatHasNotReadItsDiskShowsNoLoss() {
        assertThat(isLostWith(
                        SOUND.toBuilder().setRunning(false).putEnds(FOLDER, 19).build()))
                .isFalse();
    }

    @Test
    void norDoesOneOfTheFirstReleaseWhichTellsNoEnds() {
        assertThat(isLostWith(SOUND)).isFalse();
    }

    private static boolean isLostWith(DiskReport both) {
        return LossWatch.isLost(COPY, 20, Optional.empty(), Map.of(1, both, 2, both));
    }

    private static DiskReport endingAt(long end) {
        return SOUND.toBuilder().putEnds(FOLDER, end).putLastEpochs(FOLDER, 1).build();
    }
}
