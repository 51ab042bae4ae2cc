package dev.tarn.lab;

import dev.tarn.local.Layout;
import dev.tarn.verify.chaos.Chaos;
import dev.tarn.verify.chaos.scenario.Scenarios;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** These scenarios pin their process to some of its cores, so they can't run beside those of {@link ChaosIT}. */
@EnabledOnOs(OS.LINUX)
@Tag("long")
class OverloadIT {
    @AutoClose
    private static final Chaos CHAOS = new Chaos(
            new Chaos.Settings(Path.of("target", "clusters", "overload"), 1, true),
            Layout.onFreePorts(Layout.DEFAULT_SERVERS),
            System.out::println);

    @ParameterizedTest
    @ValueSource(strings = {"hot-prefix", "overload"})
    void everyPromiseHolds(String scenario) {
        ChaosIT.judge(CHAOS.run(Scenarios.named(scenario)));
    }
}
