package dev.tarn.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.log.memory.VirtualLoop;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Quota;
import dev.tarn.protocol.get.Priority;
import org.junit.jupiter.api.Test;

class QuotasTest {
    private final VirtualLoop loop = new VirtualLoop();
    private final Quotas quotas = new Quotas();

    @Test
    void aDebtEndsWithTheQuotaThatItWasMadeUnder() {
        assertThat(quotas.cutoff(limitedTo(100), loop)).isZero();
        quotas.charge(limitedTo(100), 1, 1 << 20);
        assertThat(quotas.cutoff(limitedTo(100), loop)).isEqualTo(Priority.CLOSED);

        assertThat(quotas.cutoff(limitedTo(1 << 20), loop)).isZero();
        quotas.charge(limitedTo(1 << 20), 1, 2 << 20);
        assertThat(quotas.cutoff(limitedTo(1 << 20), loop)).isEqualTo(Priority.CLOSED);
    }

    private static Dataset limitedTo(long bytesPerSecond) {
        return Dataset.newBuilder()
                .setId(1)
                .setQuota(Quota.newBuilder().setBytesPerSecond(bytesPerSecond))
                .build();
    }
}
