package dev.tarn.verify.chaos;

import java.time.Duration;
import java.util.function.Consumer;

/** A script of faults. It starts on a pushed dataset under traffic, and whatever it leaves broken is healed after it. */
public record Scenario(String name, String description, Consumer<Run> script, Duration timeToLive) {
    public Scenario(String name, String description, Consumer<Run> script) {
        this(name, description, script, Duration.ZERO);
    }
}
