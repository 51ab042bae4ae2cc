package dev.tarn.controller;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.proto.Region;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A controller's meters. Those that come from the servers' reports are 0 on a standby. */
record ControllerMeters(Controller controller, String region, MeterRegistry meters) {
    static Counter commands(MeterRegistry meters, @Nullable Throwable failure) {
        String outcome =
                failure == null ? "DONE" : TarnException.from(failure).code().name();
        return meters.counter("tarn.controller.commands", "outcome", outcome);
    }

    static Counter repairs(MeterRegistry meters) {
        return meters.counter("tarn.controller.topic.repairs");
    }

    void register() {
        // Prometheus sees no increase in a counter that first appears at 1.
        commands(meters, null);
        repairs(meters);
        gauge("format", () -> States.format(controller.state()));
        gauge("log.lost", () -> controller.logLost().isPresent() ? 1 : 0);
        gauge("topics.stray", () -> controller.topics().stray());
        gauge("topics.moving", () -> controller.topics().moving());
        gauge("datasets.faulty", this::faultyDatasets);
        gauge("active", () -> controller.active() ? 1 : 0);
        gauge("offset", () -> controller.state().getNextOffset());
        gauge("regions.healthy", () -> States.healthyRegions(controller.state()).size());
        gauge("region.drained", () -> recorded().getDrained() ? 1 : 0);
        gauge("datasets.behind", () -> recorded().getProgress().getBehindDatasetsCount());
        gauge("pushes.writing", () -> pushes(Push.Stage.WRITING));
        gauge("pushes.sealed", () -> pushes(Push.Stage.SEALED));
        gauge("servers.up", () -> controller.report().getServersCount());
        gauge("servers.down", this::serversDown);
        gauge("rebuilds", () -> controller.report().getRebuildCount());
        gauge("partitions.unserved", () -> controller.report().getUnservedPartitions());
        gauge("partitions.endangered", () -> controller.report().getEndangeredPartitions());
        gauge("troubles", () -> controller.report().getTroubleCount());
        gauge("datasets.outgrown", () -> recorded().getProgress().getOutgrownCount());
    }

    private Region recorded() {
        return controller.state().getRegionsOrDefault(region, Region.getDefaultInstance());
    }

    /** A held push waits for a person, so it doesn't count. */
    private long pushes(Push.Stage stage) {
        return controller.state().getDatasetsMap().values().stream()
                .flatMap(dataset -> dataset.getPushesList().stream())
                .filter(push -> push.getStage() == stage && !push.getHeld())
                .count();
    }

    private long faultyDatasets() {
        return controller.state().getDatasetsMap().values().stream()
                .filter(Dataset::hasLogFault)
                .count();
    }

    private long serversDown() {
        return States.servers(controller.state(), region).stream()
                .filter(server -> !server.getUp())
                .count();
    }

    private void gauge(String name, Supplier<Number> value) {
        Gauge.builder("tarn.controller." + name, value).register(meters);
    }
}
