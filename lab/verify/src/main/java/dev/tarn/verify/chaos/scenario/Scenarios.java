package dev.tarn.verify.chaos.scenario;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.verify.chaos.Scenario;
import dev.tarn.verify.chaos.load.LoadScenarios;
import dev.tarn.verify.chaos.load.Locality;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** The named scenarios. */
public final class Scenarios {
    public static final List<Scenario> ALL = List.of(
            new Scenario("region-and-node", "A region and one more log node are down", LogShortages::regionAndNode)
                    .withLargeLog(),
            new Scenario(
                    "leader-pause",
                    "A partition's leader pauses for 20 s, and wakes beside its successor",
                    Leaders::pause),
            new Scenario(
                    "handover-pause",
                    "The leader or its successor pauses at each step of a handover",
                    Leaders::handover),
            new Scenario("rollout-pusher", "The pusher dies at each stage of a rollout", Rollouts::pusherDies),
            new Scenario(
                    "rollout-leader", "A partition's leader dies at each stage of a rollout", Rollouts::leaderDies),
            new Scenario(
                    "rollout-controller",
                    "The active controllers die at each stage of a rollout",
                    Rollouts::controllersDie),
            new Scenario("rollout-region", "A region dies at each stage of a rollout", Rollouts::regionDies),
            new Scenario(
                    "region-loss",
                    "A region is lost with its disks, and a replica of each partition in both others; it returns empty",
                    Regions::loss),
            new Scenario("region-behind", "A region returns two versions behind", Regions::behind),
            new Scenario("region-cut", "A region is cut off with its clients", Regions::cutOff),
            new Scenario(
                    "one-way-cut",
                    "A region hears the others, and they don't hear it; then the reverse",
                    Regions::oneWayCut),
            new Scenario("power-loss", "Every process is killed at once", Outages::powerLoss),
            new Scenario(
                    "power-loss-empty",
                    "Every process is killed, and one region's disks come back empty",
                    Outages::emptyDisks),
            new Scenario(
                    "power-loss-old",
                    "Every process is killed, and one region's disks come back old",
                    Outages::oldDisks),
            new Scenario("servers-wiped", "Every server's disk in all regions is wiped", Outages::serversWiped),
            new Scenario(
                    "controllers-down", "All controllers are down, and then a leader dies", Outages::controllersDown),
            new Scenario(
                    "local-reads",
                    "A crowd's reads stay at home without controllers, over a quota, and beside a dead slice",
                    Locality::throughFaults),
            new Scenario("log-down", "The whole log is down", Outages::logDown),
            new Scenario(
                    "slow-region",
                    "Round trips to the region that leads the log's quorum take 800 ms; then it dies",
                    SlowLog::region),
            new Scenario("slow-disk", "A log node's disk is slow; then it is needed after all", SlowLog::disk),
            new Scenario("link-cut", "One link between two regions is cut", SlowLog::link),
            new Scenario("log-full", "The log runs out of space for pushes, and then for writes", LogShortages::full),
            new Scenario(
                    "corrupt-file",
                    "A bit flips in a base and in a stream store, and a file's tail is torn",
                    Damage::corruptFiles),
            new Scenario(
                    "disk-full", "A leader's disk is full through a push, and then a log node's", Damage::fullDisk),
            new Scenario("malformed-record", "Malformed records are in the stream log", Damage::malformedRecords),
            new Scenario(
                    "embedded",
                    "Embedded readers go through swaps, a paused source, a restart and the loss of their region's servers",
                    EmbeddedReaders::throughFaults),
            new Scenario("region-drain", "A region is drained through a push, and restored", Drains::region),
            new Scenario("rolling-restart", "Every node is restarted in turn, as for an upgrade", Restarts::rolling),
            new Scenario("server-drain", "A server is drained, restarted and restored", Drains::server),
            new Scenario(
                    "clock-skew",
                    "The regions' clocks are a minute apart through a push, a pause and a rollback",
                    Clocks::skew),
            new Scenario(
                    "clock-steps",
                    "A region's clock starts hours wrong and steps both ways, through pushes by time and expiry",
                    Clocks::steps,
                    Clocks.TIME_TO_LIVE),
            new Scenario(
                    "merges",
                    "Counters and lists go through a cut, two canaries, a lost region, a rebuild and a rollback",
                    Releases::merges),
            new Scenario(
                    "drain-rebuild",
                    "A drained region's servers, and one in each other region, are rebuilt beside a push",
                    Drains::rebuild));

    private Scenarios() {}

    /** With those that measure speed, which need a quiet machine. */
    public static List<Scenario> listed() {
        return Stream.concat(ALL.stream(), LoadScenarios.ALL.stream()).toList();
    }

    public static Scenario named(String name) {
        return listed().stream()
                .filter(scenario -> scenario.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new TarnException(
                        ErrorCode.NOT_FOUND, "There is no scenario named " + name + ". See: tarn chaos --list"));
    }

    public static Scenario random(Duration length) {
        return new Scenario(
                "random",
                "Faults drawn from a seed, among pushes and rollbacks",
                run -> new RandomFaults(run).playFor(length));
    }
}
