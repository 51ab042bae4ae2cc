package dev.tarn.simulation;

import dev.tarn.protocol.config.NodeConfig;
import org.jspecify.annotations.Nullable;

/** A server or a controller, through all its lives. */
abstract class SimNode implements Network.Listener {
    final World world;
    final NodeConfig config;

    private final Machine machine;
    private @Nullable SimProcess process;

    SimNode(World world, NodeConfig config) {
        this.world = world;
        this.config = config;
        machine = new Machine(config.name(), config.region());
    }

    abstract void launch(SimProcess started);

    abstract void end(SimProcess crashed);

    /** Does nothing if it is up. */
    final void start() {
        if (process == null) {
            process = world.newProcess(machine);
            launch(process);
        }
    }

    /** Does nothing if it is down. */
    final void crash() {
        SimProcess crashed = process;
        if (crashed != null) {
            process = null;
            end(crashed);
        }
    }

    @Override
    public final Machine machine() {
        return machine;
    }

    @Override
    public final @Nullable SimProcess process() {
        return process;
    }

    @Override
    public final String toString() {
        return config.name();
    }
}
