package dev.tarn.push;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.BeginPush;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Exported;
import dev.tarn.proto.Push;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class AsOfTest {
    @Test
    @SuppressWarnings("NullAway")
    void aPushThatBeginsAgainKeepsItsMoment() {
        Dataset dataset = Dataset.newBuilder().setLossesAccepted(2).build();
        Push first = Push.newBuilder().setAsOfMs(5_000).addCut(7).build();
        assertThat(AsOf.NOW.asBegun(dataset, first).request(null, dataset).join())
                .isEqualTo(BeginPush.newBuilder()
                        .setTimeMs(5_000)
                        .setTaken(true)
                        .setLossesAccepted(2)
                        .addCut(7)
                        .build());
        assertThat(AsOf.time(Instant.ofEpochMilli(9_000))
                        .asBegun(dataset, first)
                        .request(null, dataset)
                        .join())
                .as("a time that has moved, as that of an age does")
                .isEqualTo(BeginPush.newBuilder().setTimeMs(5_000).build());
    }

    @Test
    @SuppressWarnings("NullAway")
    void anExportNeverTakesTheRewindOfAStreamedDataset() {
        Exported age = Exported.newBuilder().setAsOfMs(86_400_000).build();
        Dataset.Builder dataset = Dataset.newBuilder()
                .setSpec(DatasetSpec.newBuilder().setName("d").setRewindMs(3_600_000));
        assertThat(AsOf.exported(age).request(null, dataset.build()).join().getExported())
                .isEqualTo(age);

        assertThatThrownBy(() -> AsOf.exported(age)
                        .request(null, dataset.setStreamed(true).build()))
                .hasMessageContainingAll("1970-01-02T00:00:00Z", "--as-of");
    }
}
