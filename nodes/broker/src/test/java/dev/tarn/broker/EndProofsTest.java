package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.log.KafkaLayout;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;

class EndProofsTest {
    private static final Set<Integer> VOTERS = Set.of(1, 2, 3);

    private final EndProofs proofs = new EndProofs(new KafkaLayout(LogNodes.cluster(Path.of("none"), 7000, 3)));

    @Test
    void aNodeThatHearsOnlyAMinorityStaysAsOldAsWhenItWasCutOff() {
        proofs.heard(1, 100, 50);
        assertThat(proofs.currentAsOfMs(50, VOTERS)).isEmpty();
        proofs.heard(2, 100, 50);
        proofs.heard(1, 900, 50);
        proofs.heard(4, 900, 50);
        assertThat(proofs.currentAsOfMs(50, VOTERS)).contains(100L);
        assertThat(proofs.currentAsOfMs(50, Set.of(1, 2, 3, 5))).isEmpty();
    }

    @Test
    void aTickCountsOnceItsMetadataIsApplied() {
        proofs.heard(1, 100, 50);
        proofs.heard(2, 100, 50);
        proofs.heard(1, 300, 50);
        proofs.heard(2, 300, 51);
        assertThat(proofs.currentAsOfMs(49, VOTERS)).isEmpty();
        assertThat(proofs.currentAsOfMs(50, VOTERS)).contains(100L);
        assertThat(proofs.currentAsOfMs(51, VOTERS)).contains(300L);
    }
}
