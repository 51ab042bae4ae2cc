package dev.tarn.input.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchLimitTest {
    private final BatchLimit limit = new BatchLimit();

    @Test
    void batchesGrowThroughABacklogUntilAQuotaSlowsThem() {
        saveFullBatches(5, 200_000);
        assertThat(limit.messages()).isEqualTo(BatchLimit.MOST);
        for (int batch = 0; batch < 5; batch++) {
            saveFullBatches(1, 1_000);
            assertThat(limit.messages()).isEqualTo(BatchLimit.FEWEST);
        }
    }

    @Test
    void smallBatchesProveNothingAboutLargeOnes() {
        for (int batch = 0; batch < 100; batch++) {
            limit.saved(50, 1);
        }
        assertThat(limit.messages()).isEqualTo(BatchLimit.FEWEST);
    }

    private void saveFullBatches(int batches, int messagesPerSecond) {
        for (int batch = 0; batch < batches; batch++) {
            limit.saved(limit.messages(), 1000L * limit.messages() / messagesPerSecond);
        }
    }
}
