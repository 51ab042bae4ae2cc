package dev.tarn.cli;

import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** From release 0.1.0. */
@EnabledIfEnvironmentVariable(
        named = UpgradeFormat1IT.RELEASE,
        matches = ".+",
        disabledReason = "It needs that release")
class UpgradeFormat1IT extends UpgradeCases {
    static final String RELEASE = "TARN_PREVIOUS_RELEASE";

    @Override
    String release() {
        return System.getenv(RELEASE);
    }
}
