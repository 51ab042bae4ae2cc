package dev.tarn.simulation;

import static java.util.Objects.requireNonNull;

import dev.tarn.controller.ClockDoubts;
import dev.tarn.controller.Controller;
import dev.tarn.controller.plan.RebuildBudget;
import dev.tarn.proto.Call;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The real controller, with a wall clock that is up to a minute off. */
final class SimController extends SimNode {
    private static final long WIDEST_SKEW_MS = 30_000;

    private @Nullable Controller controller;

    SimController(World world, NodeConfig config) {
        super(world, config);
    }

    @Override
    void launch(SimProcess started) {
        long zeroMs = World.EPOCH_MS + world.random.nextLong(-WIDEST_SKEW_MS, WIDEST_SKEW_MS);
        InstantSource wallClock = () -> Instant.ofEpochMilli(zeroMs + world.scheduler.nowMs());
        LogLink log = world.log.connect(started);
        controller = Controller.start(
                world.cluster,
                config,
                new Controller.Environment(
                        started,
                        wallClock,
                        ClockDoubts.NONE,
                        world.network.transport(started),
                        log,
                        log,
                        Runnable::run,
                        new SimpleMeterRegistry()),
                RebuildBudget.DEFAULT,
                world.spread);
    }

    @Override
    void end(SimProcess crashed) {
        crashed.kill();
    }

    @Override
    public CompletableFuture<Reply> handle(Call call) {
        return requireNonNull(controller).handle(call);
    }

    @Override
    public CompletableFuture<GetReply> get(GetRequest request) {
        throw new AssertionError("A controller was sent a get");
    }
}
