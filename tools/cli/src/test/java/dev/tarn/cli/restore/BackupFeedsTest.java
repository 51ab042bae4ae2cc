package dev.tarn.cli.restore;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Exported;
import dev.tarn.proto.Feed;
import dev.tarn.proto.Version;
import org.junit.jupiter.api.Test;

class BackupFeedsTest {
    private static final Exported OF_PATCHES =
            Exported.newBuilder().setEventsUnknownBeforeMs(1_000).build();

    private final Dataset.Builder dataset = Dataset.newBuilder()
            .setSpec(DatasetSpec.newBuilder().setName("d"))
            .addVersions(Version.getDefaultInstance())
            .setStreamed(true)
            .setTakesEventTimes(true)
            .addFeeds(Feed.newBuilder().setName("views"));

    @Test
    void aBackupWithoutItsKeysEventTimesMustNotStrandAFeed() {
        assertThatThrownBy(() -> restore(OF_PATCHES)).hasMessageContaining("--leave-feeds");
    }

    @Test
    void itStrandsNoneWithoutEventTimesOrFeeds() {
        assertThatCode(() -> {
                    restore(Exported.getDefaultInstance());
                    dataset.setTakesEventTimes(false);
                    restore(OF_PATCHES);
                    dataset.setTakesEventTimes(true).clearFeeds();
                    restore(OF_PATCHES);
                })
                .doesNotThrowAnyException();
    }

    private void restore(Exported backup) {
        ClusterState state = ClusterState.newBuilder()
                .setFormat(2)
                .setLogId(1)
                .setRaisedFormat(5)
                .putDatasets("d", dataset.build())
                .build();
        BackupFeeds.requireEventTimes(state, backup, dataset.build());
    }
}
