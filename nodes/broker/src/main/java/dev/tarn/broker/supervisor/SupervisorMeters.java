package dev.tarn.broker.supervisor;

import dev.tarn.proto.LogVitals;
import dev.tarn.proto.RegionLink;
import dev.tarn.proto.Supervision;
import dev.tarn.protocol.config.NodeConfig;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The supervisor's metrics. */
final class SupervisorMeters {
    private SupervisorMeters() {}

    /** @param probed the regions that this node calls, which are none unless it votes */
    static void register(MeterRegistry metrics, Supervisor supervisor, List<NodeConfig> nodes, List<String> probed) {
        Supplier<LogVitals> own = supervisor::vitals;
        Gauge.builder("tarn.log.sync.seconds", () -> own.get().getSyncMicros() / 1e6)
                .description("How long an fsync takes on this node's disk")
                .register(metrics);
        Gauge.builder("tarn.log.quorum.silent", () -> supervisor.hearsQuorum() ? 0 : 1)
                .description("1 while this node hears nothing of the log's quorum")
                .register(metrics);
        Gauge.builder("tarn.log.quorum.leader", () -> supervisor.supervision().isPresent() ? 1 : 0)
                .description("1 on the node that leads the log's quorum, and whose verdicts count")
                .register(metrics);
        Gauge.builder(
                        "tarn.log.links.bad",
                        () -> supervisor
                                .supervision()
                                .map(Supervision::getBadLinksCount)
                                .orElse(0))
                .description("Links between regions that are cut or slow")
                .register(metrics);
        FunctionCounter.builder("tarn.log.supervisor.actions", supervisor, Supervisor::actions)
                .description("Times that this node has benched another, named a hub or resigned")
                .register(metrics);
        for (String region : probed) {
            Gauge.builder("tarn.log.link.round.trip.seconds", () -> roundTripSeconds(own.get(), region))
                    .tag("to", region)
                    .description("From this voter to a region's nearest log node; infinite if none answers")
                    .register(metrics);
        }
        for (NodeConfig node : probed.isEmpty() ? List.<NodeConfig>of() : nodes) {
            Gauge.builder("tarn.log.benched", verdict(supervisor, now -> now.containsBenched(node.name())))
                    .tag("log_node", node.name())
                    .description("1 while a log node is left out of saving because it is slow")
                    .register(metrics);
            Gauge.builder("tarn.log.slow", verdict(supervisor, now -> now.containsSlow(node.name())))
                    .tag("log_node", node.name())
                    .description("1 while a log node is slow, and can't be spared")
                    .register(metrics);
        }
    }

    private static Supplier<Number> verdict(Supervisor supervisor, Predicate<Supervision> holds) {
        return () -> supervisor.supervision().filter(holds).isPresent() ? 1 : 0;
    }

    private static double roundTripSeconds(LogVitals vitals, String region) {
        return vitals.getLinksList().stream()
                .filter(link -> link.getRegion().equals(region) && !link.getSilent())
                .mapToInt(RegionLink::getRoundTripMs)
                .mapToDouble(ms -> ms / 1000.0)
                .findFirst()
                .orElse(Double.POSITIVE_INFINITY);
    }
}
