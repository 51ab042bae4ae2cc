package dev.tarn.cli.export;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartNumberTest {
    @ParameterizedTest
    @CsvSource({"4, 3", "8, 3", "8, 5", "8, 8"})
    void bothHalvesOfAPartitionStayInItsPart(int partitions, int parts) {
        for (int partition = 0; partition < partitions; partition++) {
            assertThat(ExportFile.part(partition + partitions, 4, parts))
                    .isEqualTo(ExportFile.part(partition, 4, parts));
        }
    }
}
