package dev.tarn.verify.chaos;

import java.time.Duration;
import java.util.function.Consumer;

/**
 * A script of faults. It starts on a pushed dataset under traffic, and whatever it leaves broken is healed after it.
 *
 * @param largeLog whether each region has three log nodes, and not one
 * @param serversInMemory whether the servers keep their files in /dev/shm, which leaves the disk to the log nodes
 */
public record Scenario(
        String name,
        String description,
        Consumer<Run> script,
        Duration timeToLive,
        boolean largeLog,
        boolean serversInMemory) {
    public Scenario(String name, String description, Consumer<Run> script) {
        this(name, description, script, Duration.ZERO);
    }

    public Scenario(String name, String description, Consumer<Run> script, Duration timeToLive) {
        this(name, description, script, timeToLive, false, false);
    }

    public Scenario withLargeLog() {
        return new Scenario(name, description, script, timeToLive, true, serversInMemory);
    }

    public Scenario withServersInMemory() {
        return new Scenario(name, description, script, timeToLive, largeLog, true);
    }
}
