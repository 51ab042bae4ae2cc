package dev.tarn.cli.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.Generation;
import dev.tarn.protocol.control.Generations;
import org.junit.jupiter.api.Test;

class ExplanationTest {
    /** W443. */
    @Test
    void aFewRecordsAcrossAnAcceptedLossAreNoLongRead() {
        Dataset dataset = Dataset.newBuilder()
                .addGenerations(Generation.newBuilder().addStarts(5))
                .build();

        assertThat(Explanation.noteOfLongRead(dataset, 0, 0, Generations.position(dataset, 0, 9)))
                .isEmpty();
        assertThat(Explanation.noteOfLongRead(dataset, 0, 0, Generations.position(dataset, 0, 9_000_000)))
                .contains("Reading 9,000,000 records of partition 0 from the log");
    }
}
