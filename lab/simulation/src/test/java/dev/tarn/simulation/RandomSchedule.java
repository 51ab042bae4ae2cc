package dev.tarn.simulation;

import com.google.common.collect.ImmutableMap;
import dev.tarn.client.Admin;
import dev.tarn.verify.history.Promise;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Draws a schedule's faults and operations. Each schedule leaves out some kinds, so that the others pile up. */
final class RandomSchedule {
    /** How far the faults go, and so which promises must hold meanwhile. */
    private enum Severity {
        /** Pushes, rollbacks, drains and rebuilds: all promises. */
        STEADY,
        /** Anything in one region, and to one server in each other: all, but for Served and Fresh in that region. */
        WITHIN_SERVED,
        /** All but Served, and Fresh only between the faults. */
        ANYTHING
    }

    private final Simulation simulation;
    private final World world;
    private final Faults faults;
    private final RandomGenerator random;
    private final Severity severity;
    private final List<String> regions;
    private final List<SimServer> servers = new ArrayList<>();
    private final long durationMs;
    private boolean schemaMayBeUnknown;
    private long controllersBackMs;

    private RandomSchedule(Simulation simulation, Severity severity, long durationMs) {
        this.severity = severity;
        this.durationMs = durationMs;
        this.simulation = simulation;
        world = simulation.world;
        faults = simulation.faults;
        random = world.random;
        regions = severity == Severity.ANYTHING ? World.REGIONS : List.of(world.pick(World.REGIONS));
        for (String region : World.REGIONS) {
            List<SimServer> all = world.servers(region);
            servers.addAll(regions.contains(region) ? all : List.of(world.pick(all)));
        }
    }

    static void run(Simulation simulation) {
        World world = simulation.world;
        Severity severity =
                world.oneIn(8) ? Severity.STEADY : world.oneIn(3) ? Severity.WITHIN_SERVED : Severity.ANYTHING;
        long durationMs =
                world.oneIn(20) ? world.random.nextLong(30_000, 70_000) : world.random.nextLong(3_000, 14_000);
        new RandomSchedule(simulation, severity, durationMs).run();
    }

    /** Few schedules last long enough to break Fresh, which allows 10 s. These all do. */
    static void runLongWithinServed(Simulation simulation) {
        new RandomSchedule(simulation, Severity.WITHIN_SERVED, 40_000).run();
    }

    /** Lets anything strike within the given time, and returns at once. */
    static void inBackground(Simulation simulation, long durationMs) {
        new RandomSchedule(simulation, Severity.ANYTHING, durationMs).draw();
    }

    private void run() {
        draw();
        world.scheduler.runFor(durationMs);
    }

    private void draw() {
        world.scheduler.note(() -> severity + " for " + durationMs + " ms, in " + regions + " and on " + servers);
        scatter(operations(), random.nextInt(1, 7));
        if (severity != Severity.STEADY) {
            regions.forEach(region -> simulation.excuse(Promise.SERVED, region));
            faults.onFault(forMs -> regions.forEach(region -> simulation.excuse(Promise.FRESH, region, forMs)));
            servers.forEach(server -> at(server.disk::backUp, durationMs / 3));
            scatter(faults(), random.nextInt(1, 13));
        }
    }

    private void scatter(List<Runnable> kinds, int count) {
        List<Runnable> chosen = new ArrayList<>(List.of(world.pick(kinds)));
        kinds.stream().filter(_ -> world.oneIn(2)).forEach(chosen::add);
        for (int i = 0; i < count; i++) {
            at(world.pick(chosen), durationMs);
        }
    }

    private void at(Runnable action, long withinMs) {
        world.scheduler.after(random.nextLong(withinMs), action);
    }

    private List<Runnable> operations() {
        return List.of(
                this::push,
                this::push,
                this::push,
                this::oddPush,
                this::dyingPush,
                () -> simulation
                        .pusher(world.pick(World.REGIONS), Pusher.Kind.CANARY)
                        .run(),
                () -> faults.ask(admin().rollBack(Rows.DATASET)),
                () -> faults.ask(admin().rollBack(
                                Rows.DATASET,
                                world.pick(world.truth.dataset().getVersionsList())
                                        .getNumber())),
                () -> withUnknownSchema(() -> faults.ask(admin().addSchema(
                                Rows.DATASET, Rows.schema(world.truth.dataset().getSchemasCount())))),
                () -> faults.drainRegion(admin(), world.pick(regions), someTime()),
                () -> faults.drainServer(admin(), world.pick(servers), someTime()),
                () -> withUnknownSchema(faults::appendMalformedRecord),
                this::verify);
    }

    private List<Runnable> faults() {
        return List.of(
                () -> atSomeStep(node -> faults.pause(node, world.oneIn(4) ? 20_000 : someTime())),
                () -> atSomeStep(node -> faults.crash(node, someFate(), someTime())),
                () -> faults.crash(world.pick(servers), someFate(), someTime()),
                () -> faults.loseRegion(world.pick(regions), someFate(), someTime()),
                () -> faults.cutOffRegion(world.pick(regions), someTime()),
                () -> faults.slowDisk(world.pick(servers), random.nextLong(20, 2_000), someTime()),
                () -> faults.flipByte(world.pick(servers)),
                this::skewLogClock,
                this::troubleNetwork,
                this::troubleNetwork,
                this::troubleLog,
                this::troubleEveryone);
    }

    /** It holds replicas at a position while faults strike. It may find damage, but never two digests that differ. */
    private void verify() {
        world.scheduler.when(
                admin().verify(Rows.DATASET),
                report -> world.scheduler.check(
                        report.differing().stream()
                                .noneMatch(finding -> finding.detail().contains("with digest")),
                        report::toString),
                _ -> {});
    }

    private void push() {
        simulation.pusher(world.pick(World.REGIONS), Pusher.Kind.PLAIN).run();
    }

    private void oddPush() {
        simulation
                .pusher(world.pick(World.REGIONS), world.pick(List.of(Pusher.Kind.values())))
                .run();
    }

    private void dyingPush() {
        Pusher.Stage last = world.pick(List.of(Pusher.Stage.values()));
        new Pusher(world, world.pick(World.REGIONS), Pusher.Kind.PLAIN, (pusher, stage) -> {
                    if (stage == last) {
                        at(pusher::die, 300);
                    }
                })
                .run();
    }

    private void atSomeStep(Consumer<SimNode> fault) {
        SimNode node = someNode();
        faults.afterSteps(node, random.nextInt(1, 50), () -> fault.accept(node));
    }

    private void troubleNetwork() {
        Machine machine = someNode().machine();
        Machine other = world.pick(world.nodes()).machine();
        String region = world.pick(regions);
        Map<String, BiPredicate<Machine, Machine>> places = ImmutableMap.of(
                "from " + machine.name(), (from, _) -> from.equals(machine),
                "to " + machine.name(), (_, to) -> to.equals(machine),
                "from and to " + machine.name(), (from, to) -> from.equals(machine) || to.equals(machine),
                "from " + machine.name() + " to " + other.name(),
                        (from, to) -> from.equals(machine) && to.equals(other),
                "out of " + region,
                        (from, to) ->
                                from.region().equals(region) && !to.region().equals(region),
                "into and within " + region, (_, to) -> to.region().equals(region));
        String where = world.pick(List.copyOf(places.keySet()));
        faults.degrade(where, someTrouble(places.get(where)), someTime());
    }

    private Network.Trouble someTrouble(BiPredicate<Machine, Machine> applies) {
        return world.oneIn(2)
                ? new Network.Trouble(applies, 1, 0)
                : new Network.Trouble(applies, random.nextInt(40) / 100.0, 1L << random.nextInt(12));
    }

    private void troubleLog() {
        String who = world.oneIn(2) ? world.pick(regions) : someNode().toString();
        Set<LogCluster.Traffic> traffic = world.oneIn(3)
                ? EnumSet.allOf(LogCluster.Traffic.class)
                : EnumSet.of(world.pick(List.of(LogCluster.Traffic.values())));
        faults.logOutage(who, machine -> machine.name().startsWith(who), traffic, someTime());
    }

    private void skewLogClock() {
        faults.skewLogClock(random.nextLong(-30_000, 30_000), someTime());
    }

    private void troubleEveryone() {
        // Neither the log nor a controller is needed for a read, unless another fault took what its session has seen.
        simulation.traffic.sessionsMayWait = true;
        long forMs = someTime();
        switch (random.nextInt(severity == Severity.ANYTHING ? 4 : 2)) {
            case 0 -> {
                // What was saved just before may not have reached the servers.
                simulation.excuse(Promise.FRESH, null, forMs);
                faults.stopLog(forMs);
            }
            case 1 -> {
                controllersBackMs = Math.max(controllersBackMs, world.scheduler.nowMs() + forMs);
                excuseWaitForSchema();
                faults.stopControllers(forMs);
            }
            case 2 -> faults.degrade("everywhere", someTrouble((_, _) -> true), forMs);
            default -> {
                SimDisk.Fate fate = someFate();
                world.nodes().forEach(node -> faults.crash(node, fate, random.nextLong(forMs + 1)));
            }
        }
    }

    private void withUnknownSchema(Runnable operation) {
        schemaMayBeUnknown = true;
        excuseWaitForSchema();
        operation.run();
    }

    /** A replica waits at a record with an unknown schema until a controller answers. */
    private void excuseWaitForSchema() {
        long forMs = controllersBackMs - world.scheduler.nowMs();
        if (schemaMayBeUnknown && forMs > 0) {
            simulation.excuse(Promise.FRESH, null, forMs);
        }
    }

    private SimNode someNode() {
        String region = world.pick(regions);
        return world.oneIn(4)
                ? world.pick(world.controllers.stream()
                        .filter(controller -> controller.config.region().equals(region))
                        .toList())
                : world.pick(servers);
    }

    private SimDisk.Fate someFate() {
        return world.pick(List.of(SimDisk.Fate.values()));
    }

    private long someTime() {
        return random.nextLong(world.oneIn(3) ? 1_000 : durationMs);
    }

    private Admin admin() {
        return world.pick(simulation.traffic.clients()).admin();
    }
}
