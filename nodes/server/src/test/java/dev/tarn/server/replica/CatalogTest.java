package dev.tarn.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Version;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatalogTest {
    @Test
    void aNewVersionHasAKnownLagFromItsFirstRead() {
        Catalog catalog = new Catalog();
        Dataset.Builder dataset = Dataset.newBuilder()
                .setId(1)
                .setSpec(DatasetSpec.newBuilder().setName("d").setPartitions(1))
                .addVersions(Version.newBuilder().setNumber(1));
        catalog.publish(List.of(dataset.build()), List.of());
        catalog.confirmCurrent(100);
        catalog.publish(
                List.of(dataset.addVersions(Version.newBuilder().setNumber(2)).build()), List.of());
        assertThat(catalog.dataset(1).controlFreshAsOfMs(2)).isEqualTo(100);

        catalog.confirmCurrent(200);
        assertThat(catalog.dataset(1).controlFreshAsOfMs(1)).isEqualTo(100);
        assertThat(catalog.dataset(1).controlFreshAsOfMs(2)).isEqualTo(200);
    }
}
