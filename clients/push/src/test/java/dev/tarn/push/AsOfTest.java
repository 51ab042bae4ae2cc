package dev.tarn.push;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Exported;
import java.util.List;
import org.junit.jupiter.api.Test;

class AsOfTest {
    @Test
    void aMomentThatMovesWithThePushIsRefused() {
        for (String moving : List.of("now", " NOW ", "0", "3h", "1d12h", "500ms")) {
            assertThatThrownBy(() -> AsOf.parse(moving, "members"))
                    .hasMessageContainingAll("moves with the push", "$(tarn cut members)");
        }
    }

    @Test
    @SuppressWarnings("NullAway")
    void anExportNeedsAMomentInAStreamedDataset() {
        Exported age = Exported.newBuilder().setAsOfMs(86_400_000).build();
        Dataset.Builder dataset =
                Dataset.newBuilder().setSpec(DatasetSpec.newBuilder().setName("d"));
        assertThat(AsOf.exported(age).request(null, dataset.build()).join().getExported())
                .isEqualTo(age);

        assertThatThrownBy(() -> AsOf.exported(age)
                        .request(null, dataset.setStreamed(true).build()))
                .hasMessageContainingAll("1970-01-02T00:00:00Z", "--as-of");
    }
}
