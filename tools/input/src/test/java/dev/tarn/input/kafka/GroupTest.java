package dev.tarn.input.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.SavedWrites;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.push.write.Restore;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupTest {
    private static final TopicPartition SOURCE = new TopicPartition("t", 0);

    @ParameterizedTest
    @ValueSource(strings = {"caught up 5000", "wrote 5000 caught up 1000", "wrote 5000 caught up 9000"})
    void aConfirmedGroupGoesOnOnlyOverABackupFromAfterItsLastWork(String progress) {
        assertThat(start(200, progress, backup(1, 6_000))).isEqualTo(200);
        assertThatThrownBy(() -> start(200, progress, backup(1, 4_000)))
                .hasMessageContaining("fed after 1970-01-01T00:00:04Z");
    }

    @Test
    void aConfirmedGroupPassesNoMessageWithoutAProof() {
        for (SavedWrites restored : List.of(SavedWrites.getDefaultInstance(), backup(1, 0), backup(3, 6_000))) {
            assertThatThrownBy(() -> start(200, "wrote 5000 caught up 5000", restored))
                    .hasMessageContaining("nothing shows");
            assertThat(start(0, "caught up 5000", restored)).isZero();
        }
        assertThatThrownBy(() -> start(200, "caught up 0", backup(1, 6_000))).hasMessageContaining("fed after");
    }

    @Test
    void aConfirmedGroupRepeatsNoBatchThatTheBackupMayHaveAPartOf() {
        for (long offset : new long[] {0, 200}) {
            assertThatThrownBy(() ->
                            start(offset, "caught up 1000 writing to 300 from 5000 until 25000", backup(1, 6_000)))
                    .hasMessageContaining("from offset " + offset + " to 300");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"tarn-2 caught up 5000", "tarn-1 writing to 200 until 5000"})
    void aNoteThatNamesNoDatasetIsRefusedAfterARestore(String note) {
        assertThatThrownBy(() -> start(200, note, new Restore(backup(1, 6_000), true)))
                .hasMessageContaining("names no dataset");
        assertThat(start(200, note, new Restore(SavedWrites.getDefaultInstance(), false)))
                .isEqualTo(200);
    }

    private static SavedWrites backup(long datasetId, long beforeMs) {
        return SavedWrites.newBuilder()
                .setDatasetId(datasetId)
                .setBeforeMs(beforeMs)
                .build();
    }

    private static long start(long offset, String progress, SavedWrites restored) {
        return start(offset, "tarn-3 dataset d 1 topic id of 1 pass 1 " + progress, new Restore(restored, true));
    }

    private static long start(long offset, String note, Restore restore) {
        try (MockConsumer<byte[], byte[]> consumer = new MockConsumer<>("none")) {
            consumer.assign(List.of(SOURCE));
            consumer.updateEndOffsets(Map.of(SOURCE, 1_000L));
            consumer.commitSync(Map.of(SOURCE, new OffsetAndMetadata(offset, note)));
            Group.Checks checks = new Group.Checks(
                    () -> 1, _ -> true, IncidentsTest.of(Confirmed.of(Check.EARLIER_DATASET)), restore);
            return new Group(
                            consumer,
                            "t",
                            new Note.Ends("d", 2, "id"),
                            new Growth("t", List.of(), IncidentsTest.of(Confirmed.NONE)),
                            new Rounds(new TopicFeedTest.World(0, true, true), false),
                            checks)
                    .starts(Set.of(SOURCE))
                    .get(SOURCE)
                    .position()
                    .offset();
        }
    }
}
