package dev.tarn.lab;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectMethod;

import dev.tarn.known.KnownBug;
import org.junit.jupiter.api.Disabled;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.platform.launcher.core.LauncherConfig;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;

class KnownBugTest {
    @ParameterizedTest
    @CsvSource({"showsItsBug, 1, 0", "failsInItsSetUp, 0, 1", "passes, 0, 1", "winsItsRace, 1, 0"})
    void onlyTheExpectedFailureOrAWonRaceIsSkipped(String sample, long skipped, long failed) {
        var results = new SummaryGeneratingListener();
        var alone = LauncherConfig.builder()
                .enableTestExecutionListenerAutoRegistration(false)
                .build();
        LauncherFactory.create(alone)
                .execute(
                        LauncherDiscoveryRequestBuilder.request()
                                .selectors(selectMethod(Samples.class, sample))
                                .configurationParameter("junit.jupiter.conditions.deactivate", "*DisabledCondition")
                                .build(),
                        results);

        assertThat(results.getSummary().getTestsAbortedCount()).isEqualTo(skipped);
        assertThat(results.getSummary().getTestsFailedCount()).isEqualTo(failed);
    }

    @Disabled("Run by the test above")
    static class Samples {
        @KnownBug(value = "sample", failsWith = "the answer")
        void showsItsBug() {
            assertThat(41).as("the answer").isEqualTo(42);
        }

        @Test
        @KnownBug(value = "sample", failsWith = "the answer", racy = true)
        void failsInItsSetUp() {
            assertThat(0).as("servers that are up").isPositive();
        }

        @Test
        @KnownBug(value = "sample", failsWith = "the answer")
        void passes() {
            assertThat(42).as("the answer").isEven();
        }

        @Test
        @KnownBug(value = "sample", failsWith = "the answer", racy = true)
        void winsItsRace() {
            assertThat(42).as("the answer").isEven();
        }
    }
}
