package dev.tarn.broker.supervisor;

import dev.tarn.proto.LogVitals;
import dev.tarn.proto.RegionLink;
import dev.tarn.proto.Supervision;
import dev.tarn.protocol.config.NodeConfig;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.MultiGauge.Row;
import io.micrometer.core.instrument.Tags;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Supplier;

/** The supervisor's metrics. */
final class SupervisorMeters {
    private final Supervisor supervisor;
    private final MultiGauge roundTrips;
    private final MultiGauge benched;
    private final MultiGauge slow;

    SupervisorMeters(MeterRegistry metrics, Supervisor supervisor) {
        this.supervisor = supervisor;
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
        roundTrips = MultiGauge.builder("tarn.log.link.round.trip.seconds")
                .description("From this voter to a region's nearest log node; infinite if none answers")
                .register(metrics);
        benched = MultiGauge.builder("tarn.log.benched")
                .description("1 while a log node is left out of saving because it is slow")
                .register(metrics);
        slow = MultiGauge.builder("tarn.log.slow")
                .description("1 while a log node is slow, and can't be spared")
                .register(metrics);
    }

    /** The nodes that this one judges and the regions that it calls, which are none unless it votes. */
    void cover(List<NodeConfig> nodes, List<String> probed) {
        roundTrips.register(probed.stream()
                .<Row<?>>map(
                        region -> Row.of(Tags.of("to", region), () -> roundTripSeconds(supervisor.vitals(), region)))
                .toList());
        benched.register(verdicts(nodes, Supervision::containsBenched));
        slow.register(verdicts(nodes, Supervision::containsSlow));
    }

    private List<Row<?>> verdicts(List<NodeConfig> nodes, BiPredicate<Supervision, String> holds) {
        return nodes.stream()
                .map(NodeConfig::name)
                .<Row<?>>map(name -> Row.of(
                        Tags.of("log_node", name),
                        () -> supervisor
                                        .supervision()
                                        .filter(now -> holds.test(now, name))
                                        .isPresent()
                                ? 1
                                : 0))
                .toList();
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
