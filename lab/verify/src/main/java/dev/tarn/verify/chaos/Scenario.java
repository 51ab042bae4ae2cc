package dev.tarn.verify.chaos;

import java.time.Duration;
import java.util.function.Consumer;

/**
 * A script of faults. It starts on a pushed dataset under traffic, and whatever it leaves broken is healed after it.
 *
 * @param largeLog whether each region has three log nodes, and not one
 */
public record Scenario(String name, String description, Consumer<Run> script, Duration timeToLive, boolean largeLog) {
    public Scenario(String name, String description, Consumer<Run> script) {
        this(name, description, script, Duration.ZERO);
    }

    public Scenario(String name, String description, Consumer<Run> script, Duration timeToLive) {
        this(name, description, script, timeToLive, false);
    }

    public Scenario withLargeLog() {
        return new Scenario(name, description, script, timeToLive, true);
    }
}
