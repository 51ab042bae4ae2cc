package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.Command;
import dev.tarn.proto.VersionHold;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.VersionHolds;
import org.junit.jupiter.api.Test;

class VersionHoldsTest {
    @Test
    void theControllersEndTheHoldOfAKilledExport() {
        Quiet.play(quiet -> {
            long version = States.currentVersion(quiet.dataset()).getNumber();
            quiet.await(quiet.admin()
                    .submit(Command.newBuilder()
                            .setDataset(Rows.DATASET)
                            .setHoldVersion(VersionHold.newBuilder().setId(7).setVersion(version))
                            .build()));

            quiet.runFor(VersionHolds.LAPSE_MS / 2);
            assertThat(VersionHolds.isHeld(quiet.dataset(), version)).isTrue();
            quiet.runFor(VersionHolds.LAPSE_MS);
            assertThat(quiet.dataset().getVersionHoldsList()).isEmpty();
        });
    }
}
