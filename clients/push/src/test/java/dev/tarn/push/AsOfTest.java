package dev.tarn.push;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Exported;
import org.junit.jupiter.api.Test;

class AsOfTest {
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
