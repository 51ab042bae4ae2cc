package dev.tarn.protocol.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.PartitionManifest;
import dev.tarn.proto.Push;
import dev.tarn.protocol.batch.BlockTotals;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FormatOneViewTest {
    @ParameterizedTest
    @CsvSource({"window, false, false", "window, true, true", "id, false, true"})
    void aDatasetWhoseKeyHasADurationIsShownOnlyIfThatIsSpeltAsACount(String key, boolean counts, boolean shown) {
        Dataset.Builder dataset = Dataset.newBuilder().addSchemas("""
                {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "string"},
                  {"name": "window", "type": ["null", {"type": "long", "logicalType": "duration-millis"}]}]}""");
        dataset.getSpecBuilder().addKeyColumns(key).setCountsDurations(counts);
        ClusterState state =
                ClusterState.newBuilder().putDatasets("d", dataset.build()).build();

        assertThat(FormatOneView.of(state).containsDatasets("d")).isEqualTo(shown);
    }

    @Test
    void aCheckpointOverAPushFailsTheOldExportsCheckEvenIfItIsEmpty() {
        Manifest empty = Manifest.newBuilder()
                .addPartitions(PartitionManifest.getDefaultInstance())
                .build();
        Dataset.Builder dataset =
                Dataset.newBuilder().addPushes(Push.newBuilder().setId(1).setManifest(empty));
        ClusterState pushed =
                ClusterState.newBuilder().putDatasets("d", dataset.build()).build();
        assertThat(FormatOneView.of(pushed)).isSameAs(pushed);

        dataset.addPushes(Push.newBuilder().setId(2).setOver(1).setManifest(empty));
        ClusterState view = FormatOneView.of(
                pushed.toBuilder().putDatasets("d", dataset.build()).build());
        assertThat(view.getPartial()).isTrue();
        assertThat(view.getDatasetsOrThrow("d").getPushes(0).getManifest()).isEqualTo(empty);
        PartitionManifest layer =
                view.getDatasetsOrThrow("d").getPushes(1).getManifest().getPartitions(0);
        assertThat(layer.getEndOffset()).isZero();
        assertThat(BlockTotals.of(layer)).isNotEqualTo(BlockTotals.NONE);
    }
}
