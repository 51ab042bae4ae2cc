package dev.tarn.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.get.Priority;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SharesTest {
    private final Shares shares = new Shares();
    private final Random random = new Random(1);
    private long nowMs;

    /** The gets of each tenant that pass a cutoff of three halvings in 5 s. */
    private int[] passing(int... perMs) {
        int cutoff = Priority.cutoff(3);
        int[] passed = new int[perMs.length];
        for (long endMs = nowMs + 5000; nowMs < endMs; nowMs++) {
            for (int tenant = 0; tenant < perMs.length; tenant++) {
                for (int i = 0; i < perMs[tenant]; i++) {
                    int priority = Priority.draw(random.nextInt());
                    passed[tenant] += priority + shares.relief(tenant, 10, priority, cutoff, nowMs) >= cutoff ? 1 : 0;
                }
            }
        }
        return passed;
    }

    @Test
    void loudTenantsGetEqualSharesAndAQuietOneAllThatItAsksFor() {
        int[] passed = passing(80, 20, 2);
        assertThat(passed[0]).isBetween(45_000, 55_000);
        assertThat(passed[1]).isBetween(45_000, 55_000);
        assertThat(passed[2]).isEqualTo(10_000);

        passing(2, 20, 80);
        assertThat(passing(2, 20, 80)[0]).as("once it is quiet").isEqualTo(10_000);
    }
}
