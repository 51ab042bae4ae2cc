package dev.tarn.simulation;

import dev.tarn.client.Admin;
import dev.tarn.log.Topic;
import dev.tarn.proto.ControlRecord;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.rules.ControlFold;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/** All that can go wrong, and all that an operator does. Each fault ends after its time, or when all is healed. */
final class Faults {
    static final long UNTIL_HEALED = 3_600_000;

    private final World world;
    private final Scheduler scheduler;
    private final Set<Runnable> endings = new LinkedHashSet<>();
    private LongConsumer listener = _ -> {};
    private boolean healed;

    Faults(World world) {
        this.world = world;
        scheduler = world.scheduler;
    }

    /** Tells the listener how long each fault will last, as it strikes. */
    void onFault(LongConsumer listener) {
        this.listener = listener;
    }

    /** Ends every fault. Any that strikes later does nothing. */
    void heal() {
        healed = true;
        List.copyOf(endings).forEach(Runnable::run);
    }

    void pause(SimNode node, long forMs) {
        SimProcess process = node.process();
        if (process != null) {
            during(forMs, node + " is paused", process::pause, process::resume);
        }
    }

    /** Lets a fault strike between two of the node's next tasks. */
    void afterSteps(SimNode node, int steps, Runnable fault) {
        SimProcess process = node.process();
        if (process != null) {
            process.afterSteps(steps, fault);
        }
    }

    void crash(SimNode node, long forMs) {
        crash(node, SimDisk.Fate.SAME, forMs);
    }

    /** Half of all crashes take the machine along, so that calls to it time out instead of being refused. */
    void crash(SimNode node, SimDisk.Fate fate, long forMs) {
        Runnable crash = () -> {
            node.crash();
            if (node instanceof SimServer server) {
                server.disk.suffer(fate);
            } else if (node instanceof SimApplication application) {
                application.disk.suffer(fate);
            }
        };
        if (world.oneIn(2)) {
            cut("to " + node, (_, to) -> to.equals(node.machine()), forMs);
        }
        during(forMs, node + " is down, and its disk " + fate, crash, node::start);
    }

    void loseRegion(String region, SimDisk.Fate fate, long forMs) {
        world.nodes().stream()
                .filter(node -> node.config.region().equals(region))
                .forEach(node -> crash(node, fate, forMs));
        cutOffRegion(region, forMs);
    }

    /** With its clients, and from the log too. */
    void cutOffRegion(String region, long forMs) {
        cut(
                "around " + region,
                (from, to) -> from.region().equals(region) != to.region().equals(region),
                forMs);
        logOutage(region, machine -> machine.region().equals(region), EnumSet.allOf(LogCluster.Traffic.class), forMs);
    }

    void stopControllers(long forMs) {
        world.controllers.forEach(controller -> crash(controller, forMs));
    }

    void cut(String where, BiPredicate<Machine, Machine> applies, long forMs) {
        degrade(where, new Network.Trouble(applies, 1, 0), forMs);
    }

    void degrade(String where, Network.Trouble trouble, long forMs) {
        List<Network.Trouble> troubles = world.network.troubles;
        during(
                forMs,
                "messages " + where + " have loss " + trouble.loss() + " and delay " + trouble.delayMs(),
                () -> troubles.add(trouble),
                () -> troubles.remove(trouble));
    }

    void stopLog(long forMs) {
        logOutage("all", _ -> true, EnumSet.allOf(LogCluster.Traffic.class), forMs);
    }

    void logOutage(String who, Predicate<Machine> applies, Set<LogCluster.Traffic> traffic, long forMs) {
        LogCluster.Outage outage = new LogCluster.Outage(applies, traffic);
        during(
                forMs,
                "the log holds up " + traffic + " for " + who,
                () -> world.log.begin(outage),
                () -> world.log.end(outage));
    }

    void skewLogClock(long skewMs, long forMs) {
        during(
                forMs,
                "the log's clock is off by " + skewMs,
                () -> world.log.setClockSkewMs(skewMs),
                () -> world.log.setClockSkewMs(0));
    }

    void slowDisk(SimServer server, long slowestJobMs, long forMs) {
        SimProcess process = server.process();
        if (process != null) {
            during(
                    forMs,
                    server + " takes up to " + slowestJobMs + " ms for a job",
                    () -> process.setSlowestJobMs(slowestJobMs),
                    () -> process.setSlowestJobMs(2));
        }
    }

    void flipByte(SimServer server) {
        during(0, "a byte flips on " + server, server.disk::flipByte, () -> {});
    }

    void appendMalformedRecord() {
        long key = world.random.nextInt(Rows.KEYS);
        Dataset dataset = world.truth.dataset();
        byte[] record = world.pick(Rows.malformed(dataset, key));
        scheduler.note(() -> "fault: a malformed record for key " + key);
        world.truth.expectSkipped(record);
        world.log.save(Topic.stream(dataset.getId()), world.truth.partition(key), record);
    }

    /** Stands in for the minutes of heartbeats that lead to a snapshot. */
    void fillControlLog(int records) {
        scheduler.note(() -> "fault: " + records + " control records that change nothing");
        byte[] nothing =
                ControlRecord.newBuilder().setFormat(ControlFold.FORMAT).build().toByteArray();
        for (int i = 0; i < records; i++) {
            world.log.save(Topic.CONTROL, 0, nothing);
        }
    }

    void drainRegion(Admin admin, String region, long forMs) {
        drain(region, drained -> admin.setRegionDrained(region, drained), forMs);
    }

    void drainServer(Admin admin, SimServer server, long forMs) {
        drain(server.toString(), drained -> admin.setServerDrained(server.config.name(), drained), forMs);
    }

    private void drain(String name, Function<Boolean, CompletableFuture<?>> set, long forMs) {
        untilEnded(forMs, name + " is drained", () -> ask(set.apply(true)), () -> ask(set.apply(false)));
    }

    /** An operator's request, which may be refused. */
    void ask(CompletableFuture<?> request) {
        scheduler.track(
                "command", request, _ -> {}, failure -> scheduler.note(() -> "refused: " + failure.getMessage()));
    }

    private void during(long forMs, String what, Runnable begin, Runnable end) {
        if (!healed) {
            listener.accept(forMs);
        }
        untilEnded(forMs, what, begin, end);
    }

    private void untilEnded(long forMs, String what, Runnable begin, Runnable end) {
        if (healed) {
            return;
        }
        scheduler.note(() -> "fault: " + what + ", for " + forMs + " ms");
        Runnable ending = new Runnable() {
            @Override
            public void run() {
                if (endings.remove(this)) {
                    scheduler.note(() -> "fault over: " + what);
                    end.run();
                }
            }
        };
        endings.add(ending);
        scheduler.after(forMs, ending);
        begin.run();
    }
}
