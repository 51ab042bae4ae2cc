package dev.tarn.verify.chaos.load;

import dev.tarn.verify.chaos.Scenario;
import java.util.List;

/** Scenarios that put a heavy load beside the checked traffic. They need a quiet machine with room on its disk. */
public final class LoadScenarios {
    public static final List<Scenario> ALL = List.of(
            new Scenario(
                    "rebuild-storm",
                    "324 replicas and 10 GB are rebuilt under a drain, a stream and pushes",
                    Rebuilds::storm),
            new Scenario(
                            "rebuild-storm-saves",
                            "The same with the disk left to the log nodes, and saves stay quick",
                            Rebuilds::storm)
                    .withServersInMemory(),
            new Scenario(
                    "rebuild-speed",
                    "A server is rebuilt on an idle cluster, beside a plain copy of its files",
                    Rebuilds::speed),
            new Scenario(
                    "overload",
                    "Three times the load that the servers can take, beside a quiet dataset",
                    Overload::threefold),
            new Scenario("crowd-overload", "The same from a hundred clients", run -> Overload.threefold(run, 100)),
            new Scenario("hot-key", "Half of all reads and writes are of one key", Overload::hotKey),
            new Scenario("hot-prefix", "One prefix is read far more than its replicas can take", Overload::hotPrefix),
            new Scenario("sick-server", "One server is paused, limps or dies, and reads stay quick", Tails::sickServer),
            new Scenario("crowd-sick-server", "The same with a hundred clients", run -> Tails.sickServer(run, 100)),
            new Scenario(
                    "shift-away", "At 60% of peak a region is lost, and its sessions move", TrafficShifts::regionLost),
            new Scenario(
                    "shift-back", "A server restarts, and a region returns, at 60% of peak", TrafficShifts::comeBack),
            new Scenario(
                    "log-no-fault",
                    "Pushes at full speed, then 3% packet loss, and no log node is benched",
                    BusyLog::noFault),
            new Scenario(
                    "push-region-loss",
                    "A region is destroyed during a push, soon after another was rebuilt",
                    BusyLog::regionDestroyed),
            new Scenario("log-refill", "A region's log nodes return empty, and saves stay quick", BusyLog::refill),
            new Scenario("level-pushes", "Resources level off over 20 pushes under a stream", Levels::pushes),
            new Scenario("level-stream", "Resources level off under a stream with no push", Levels::stream));

    private LoadScenarios() {}
}
