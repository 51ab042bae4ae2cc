package dev.tarn.controller;

import dev.tarn.controller.plan.RebuildBudget;
import dev.tarn.controller.plan.Spread;
import dev.tarn.log.KafkaLog;
import dev.tarn.log.KafkaLogAdmin;
import dev.tarn.net.NettyTransport;
import dev.tarn.net.RpcServer;
import dev.tarn.net.ThreadLoop;
import dev.tarn.proto.LogPosition;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.NoteFile;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.control.OtherLedgers;
import dev.tarn.protocol.runtime.RunningNode;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A controller on real threads and sockets. It needs nothing from its disk, where it notes how far it has read. */
public final class ControllerNode implements RunningNode {
    private static final Logger LOG = LoggerFactory.getLogger(ControllerNode.class);
    private static final long NOTE_MS = 2_000;

    private final ScheduledExecutorService noting = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("tarn-controller-note").factory());
    private final ExecutorService schemaChecks = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("tarn-controller-schemas").factory());
    private final ThreadLoop loop;
    private final NettyTransport transport;
    private final KafkaLog log;
    private final KafkaLogAdmin admin;
    private final Controller controller;
    private @Nullable RpcServer server;

    private ControllerNode(ClusterConfig cluster, NodeConfig node, MeterRegistry meters) {
        loop = new ThreadLoop("tarn-controller");
        transport = new NettyTransport(cluster, 1);
        log = new KafkaLog(cluster, node.region());
        admin = new KafkaLogAdmin(cluster);
        NoteFile<LogPosition> note =
                new NoteFile<>(Path.of(node.dir(), "log-position-" + cluster.id()), LogPosition.getDefaultInstance());
        controller = Controller.start(
                cluster,
                node,
                new Controller.Environment(
                        loop,
                        InstantSource.system(),
                        ClockDoubts.of(admin::logNodes, transport),
                        transport,
                        log,
                        admin,
                        schemaChecks,
                        meters),
                Boolean.parseBoolean(System.getenv(Limits.UNLIMITED_BUDGETS))
                        ? RebuildBudget.UNLIMITED
                        : RebuildBudget.DEFAULT,
                Boolean.parseBoolean(System.getenv(Limits.ONLY_SLICES)) ? Spread.SLICES : Spread.DEFAULT,
                Witnesses.of(note.read(), cluster, transport));
        noting.scheduleWithFixedDelay(
                () -> controller.position().ifPresent(note::write), NOTE_MS, NOTE_MS, TimeUnit.MILLISECONDS);
        controller.refusal().thenAccept(reason -> {
            LOG.error("{} may not start. {}", node.name(), reason);
            Runtime.getRuntime().halt(1);
        });
    }

    public static ControllerNode start(ClusterConfig cluster, NodeConfig node, MeterRegistry meters) {

        ControllerNode started = new ControllerNode(cluster, node, meters);
        try {
            started.server =
                    RpcServer.start(cluster, node.listen(), node.port(), started.controller, started::datasetName);
        } catch (RuntimeException e) {
            started.close();
            throw e;
        }
        return started;
    }

    private @Nullable String datasetName(long id) {
        return OtherLedgers.nameOf(controller.state(), id).orElse(null);
    }

    @Override
    public boolean ready() {
        return controller.ready();
    }

    @Override
    public void close() {
        if (server != null) {
            server.close();
        }
        noting.shutdown();
        schemaChecks.shutdownNow();
        controller.close();
        log.close();
        admin.close();
        transport.close();
        loop.close();
    }
}
