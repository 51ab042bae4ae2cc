package dev.tarn.simulation;

import static java.util.Objects.requireNonNull;

import dev.tarn.proto.Call;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.GetService;
import dev.tarn.protocol.get.Priority;
import dev.tarn.protocol.get.ReplyCodec;
import dev.tarn.protocol.get.RequestCodec;
import dev.tarn.protocol.get.Turn;
import dev.tarn.server.ServerCore;
import dev.tarn.server.read.ReadService;
import dev.tarn.server.replica.Catalog;
import dev.tarn.server.work.ClockWitness;
import dev.tarn.server.work.Resources;
import io.micrometer.core.instrument.Clock;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleConfig;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The real server on real files. */
final class SimServer extends SimNode {
    final SimDisk disk;

    long keysAskedFor;

    private @Nullable Life life;
    private long starts;

    private record Life(ServerCore core, ReadService reads, MeterRegistry meters, Catalog catalog, SimTurn turn) {}

    /** A read thread that is behind for some of its gets, so that those go through its queue. */
    private static final class SimTurn implements Turn {
        private final SimProcess process;
        private int gets;
        private boolean due;

        SimTurn(SimProcess process) {
            this.process = process;
        }

        @Override
        public long waitedNanos(long nowNanos) {
            return ++gets % 5 == 0 ? 2_000_000 : 0;
        }

        @Override
        public void afterSockets(Runnable task, long backlogNanos) {
            if (!due) {
                due = true;
                process.execute(() -> {
                    due = false;
                    task.run();
                });
            }
        }

        @Override
        public void sendReplies() {}
    }

    SimServer(World world, NodeConfig config) {
        super(world, config);
        disk = new SimDisk(Path.of(config.dir()), world.random);
    }

    @Override
    void launch(SimProcess started) {
        MeterRegistry meters = new SimpleMeterRegistry(SimpleConfig.DEFAULT, new Clock() {
            @Override
            public long wallTime() {
                return started.nowMs();
            }

            @Override
            public long monotonicTime() {
                return started.nowNanos();
            }
        });
        Resources.Lane lane = new Resources.Lane(world.network.transport(started), started.workers());
        Resources resources = new Resources(
                started,
                world.log.connect(started),
                lane,
                lane,
                started.workers(),
                started.workers(),
                meters,
                false,
                world.shape.sizes(),
                Resources.Machine.roomy(++starts),
                new ClockWitness(started, _ -> CompletableFuture.completedFuture(world.log.clockReport())));
        Catalog catalog = new Catalog();
        NodeConfig moved = new NodeConfig(
                config.name(),
                config.role(),
                config.region(),
                config.zone(),
                config.host(),
                config.listen(),
                config.port(),
                disk.dir().toString());
        ClusterConfig cluster = new ClusterConfig(
                world.cluster.id(),
                world.cluster.nodes().stream()
                        .map(node -> node.equals(config) ? moved : node)
                        .toList());
        life = new Life(
                ServerCore.start(cluster, moved, resources, catalog, () -> 0),
                new ReadService(catalog, started, started.workers(), meters),
                meters,
                catalog,
                new SimTurn(started));
    }

    /** The next life gets the files as they are now. This one is left a copy of its own to close. */
    @Override
    void end(SimProcess crashed) {
        disk.moveOn();
        release(crashed);
    }

    /** Frees its files and mappings, which in a real crash the kernel would do. */
    void release(SimProcess crashed) {
        ServerCore core = life().core();
        crashed.disconnect();
        world.closing.add(core.close().whenComplete((_, _) -> crashed.kill()));
    }

    Catalog catalog() {
        return life().catalog();
    }

    boolean ready() {
        return process() != null && life().core().ready();
    }

    /** A counter of its present life. */
    double count(String meter, String... tags) {
        return life().meters().find("tarn.server." + meter).tags(tags).counters().stream()
                .mapToDouble(Counter::count)
                .sum();
    }

    @Override
    public CompletableFuture<Reply> handle(Call call) {
        return life().core().handle(call);
    }

    @Override
    public CompletableFuture<GetReply> get(GetRequest request) {
        keysAskedFor += request.keys().length;
        ByteBuf encoded = Unpooled.buffer();
        RequestCodec.write(request, encoded);
        CompletableFuture<GetReply> reply = new CompletableFuture<>();
        life().reads().serve(encoded, new GetService.Exchange() {
            @Override
            public ByteBuf allocate(int bytes) {
                return Unpooled.buffer(bytes);
            }

            @Override
            public void reply(ByteBuf allocated) {
                try {
                    reply.complete(ReplyCodec.read(allocated, request));
                } catch (TarnException damaged) {
                    fail(damaged);
                }
            }

            @Override
            public @Nullable Turn turn() {
                // The checkers' own gets have no priority, and expect their answers at once.
                return request.priority() == Priority.NONE ? null : life().turn();
            }

            @Override
            public void fail(TarnException failure) {
                reply.completeExceptionally(failure);
            }
        });
        life().reads().flush();
        return reply;
    }

    private Life life() {
        return requireNonNull(life);
    }
}
