package dev.tarn.verify.chaos.scenario;

import static dev.tarn.local.Layout.REGIONS;

import dev.tarn.local.LocalNode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.States;
import dev.tarn.push.PushResult;
import dev.tarn.verify.chaos.Run;
import dev.tarn.verify.chaos.bed.Faults;
import dev.tarn.verify.chaos.bed.Faults.Store;
import dev.tarn.verify.history.Promise;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Rounds of overlapping faults, with a full recovery after each. A round hits one region as a whole and a node in each
 * other, which Served covers, or else a whole tier. It never destroys the log's disks in two regions.
 */
final class RandomFaults {
    private static final int TIER_ONE_IN = 6;

    private final Run run;
    private final Faults faults;

    RandomFaults(Run run) {
        this.run = run;
        faults = run.faults();
    }

    void playFor(Duration length) {
        long endMs = run.nowMs() + length.toMillis();
        long slowestMs = 0;
        int rounds = 0;
        for (; run.nowMs() < endMs; rounds++) {
            slowestMs = Math.max(slowestMs, round());
        }
        run.demand()
                .that(
                        "It recovers unaided from each of " + rounds + " rounds",
                        true,
                        "in %,d ms at most".formatted(slowestMs));
        run.push(run.any(REGIONS));
    }

    private long round() {
        String struck = run.any(REGIONS);
        String spared = run.any(Run.otherRegions(struck));
        faults.skewClocks(struck, run.any(List.of(-60, 0, 0, 60)));
        boolean rollBack = run.random().nextInt(4) == 0;
        if (rollBack
                && States.currentVersion(run.dataset()).getNumber() > 1
                && !States.currentVersion(run.dataset()).getRollback()) {
            run.rollBack(spared);
        }
        CompletableFuture<PushResult> push = run.random().nextBoolean() ? run.startPush(spared) : null;
        run.sleep(run.random().nextInt(1_500));
        if (run.random().nextInt(TIER_ONE_IN) == 0) {
            strikeTier(struck);
        } else {
            strikeRegion(struck);
            for (String other : Run.otherRegions(struck)) {
                run.sleep(run.random().nextInt(2_000));
                strikeNode(other);
            }
        }
        run.sleep(run.random().nextInt(1_000, 15_000));
        long recoveryMs = run.recover();
        if (push != null) {
            // A push may fail among the faults, but it must end.
            run.mark(run.await("The push", push.handle(RandomFaults::describe)));
        }
        run.sleep(run.random().nextInt(3_000));
        return recoveryMs;
    }

    private static String describe(PushResult result, Throwable failure) {
        return failure == null
                ? "The push became version " + result.version()
                : "The push failed: " + TarnException.from(failure).getMessage();
    }

    private void strikeTier(String struck) {
        switch (run.random().nextInt(4)) {
            case 0 ->
                crash(
                        run.bed().nodes(struck),
                        nodes -> Outages.killAll(run, run.bed().nodes()));
            case 1 -> crash(run.bed().nodes(Role.SERVER), nodes -> Outages.killAll(run, nodes));
            case 2 -> crash(run.bed().nodes(Role.CONTROLLER), faults::kill);
            default -> {
                run.excuse(Promise.FRESH, null);
                crash(
                        run.bed().nodes(Role.LOG, struck),
                        nodes -> faults.kill(run.bed().nodes(Role.LOG)));
            }
        }
    }

    private void strikeRegion(String region) {
        run.excuse(Promise.FRESH, region);
        List<LocalNode> log = run.bed().nodes(Role.LOG, region);
        switch (run.random().nextInt(8)) {
            case 0 -> crash(run.bed().nodes(region), nodes -> run.loseRegion(region));
            // Its clients live on, and turn to the other regions.
            case 1 -> crash(run.bed().nodes(region), faults::kill);
            case 2 -> faults.pause(run.bed().nodes(region));
            case 3 -> {
                Regions.excuseCut(run, region);
                faults.isolate(region);
            }
            case 4 -> {
                // Neither region can tell which is at fault, and either may lose its copy of the log.
                String other = run.any(Run.otherRegions(region));
                run.excuse(Promise.FRESH, other);
                faults.cut(region, other);
            }
            case 5 -> crash(log, faults::kill);
            case 6 -> faults.pause(log);
            default -> faults.fillDisk(log.getFirst());
        }
    }

    private void strikeNode(String region) {
        int partition = run.random().nextInt(run.partitions());
        List<LocalNode> server = List.of(run.any(run.line(region, partition)));
        Store stream = new Store(server.getFirst(), run.dataset().getId(), partition, 0);
        List<LocalNode> controller = List.of(run.any(run.bed().nodes(Role.CONTROLLER, region)));
        switch (run.random().nextInt(8)) {
            case 0 -> crash(server, faults::kill);
            case 1 -> faults.pause(server);
            case 2 -> faults.fillDisk(server.getFirst());
            case 3 -> {
                faults.kill(server);
                faults.tearTail(stream);
            }
            case 4 -> {
                faults.kill(server);
                faults.flipBit(stream);
            }
            case 5 -> faults.kill(controller);
            case 6 -> faults.pause(controller);
            default -> {}
        }
    }

    /** The nodes die, and their disks stay as they are, or are emptied, or go back in time. */
    private void crash(List<LocalNode> nodes, Consumer<List<LocalNode>> kill) {
        switch (run.random().nextInt(3)) {
            case 0 -> kill.accept(nodes);
            case 1 -> {
                kill.accept(nodes);
                faults.wipe(nodes);
            }
            default -> {
                faults.backUp(nodes);
                run.sleep(run.random().nextInt(1_000, 5_000));
                kill.accept(nodes);
                faults.restore(nodes);
            }
        }
    }
}
