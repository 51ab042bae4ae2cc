package dev.tarn.lab;

import dev.tarn.local.Layout;
import dev.tarn.verify.chaos.Chaos;
import dev.tarn.verify.chaos.scenario.Scenarios;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** These scenarios pin their process to some of its cores, so they can't run beside those of {@link ChaosIT}. */
@EnabledOnOs(OS.LINUX)
@Tag("long")
@TestMethodOrder(MethodOrderer.MethodName.class)
class OverloadIT {
    @AutoClose
    private static final Chaos CHAOS = new Chaos(
            new Chaos.Settings(Path.of("target", "clusters", "overload"), 1, true),
            Layout.onFreePorts(Layout.DEFAULT_SERVERS),
            System.out::println);

    @Test
    void besideAHotPrefix() {
        ChaosIT.judge(CHAOS.run(Scenarios.named("hot-prefix")));
    }

    @Test
    void inAnOverload() {
        ChaosIT.judge(CHAOS.run(Scenarios.named("overload")));
    }
}
