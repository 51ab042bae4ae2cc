package dev.tarn.verify.chaos.scenario;

import static dev.tarn.local.Layout.REGIONS;

import dev.tarn.local.LocalNode;
import dev.tarn.protocol.config.Role;
import dev.tarn.verify.chaos.Run;
import dev.tarn.verify.history.Promise;
import java.util.List;

/** Every node of a kind, or of all kinds, goes down at once. */
final class Outages {

    private Outages() {}

    static void powerLoss(Run run) {
        killAll(run, run.bed().nodes());
        run.recoverUnaided();
    }

    /** With one partition led from each region, whichever is chosen holds a last leader. */
    static void emptyDisks(Run run) {
        killAll(run, run.bed().nodes());
        run.faults().wipe(run.bed().nodes(run.any(REGIONS)));
        run.recoverUnaided();
    }

    static void oldDisks(Run run) {
        List<LocalNode> region = run.bed().nodes(run.any(REGIONS));
        run.faults().backUp(region);
        run.sleep(run.fullOrShort(15_000, 4_000));
        killAll(run, run.bed().nodes());
        run.faults().restore(region);
        run.recoverUnaided();
    }

    static void serversWiped(Run run) {
        run.push(run.any(REGIONS));
        run.sleep(2_000);
        killAll(run, run.bed().nodes(Role.SERVER));
        run.faults().wipe(run.bed().nodes(Role.SERVER));
        run.recoverUnaided();
        // The older base has come back too.
        run.rollBack(run.any(REGIONS));
    }

    static void controllersDown(Run run) {
        run.faults().kill(run.bed().nodes(Role.CONTROLLER));
        run.sleep(run.fullOrShort(8_000, 2_000));
        startNewClients(run);
        run.faults().kill(run.line(run.any(REGIONS), 0).subList(0, 1));
        long diedMs = run.nowMs();
        Leaders.watchUpdates(run, "without the leader", run.fullOrShort(15_000, 5_000));
        long endMs = run.nowMs();
        run.demand().none("No write fails", figures -> {
            var meanwhile = figures.between(diedMs, endMs);
            return (long) meanwhile.writes().size() - meanwhile.saved().size();
        });
        run.recoverUnaided();
    }

    static void logDown(Run run) {
        run.excuse(Promise.FRESH, null);
        run.faults().kill(run.bed().nodes(Role.LOG));
        run.sleep(run.fullOrShort(12_000, 3_000));
        startNewClients(run);
        run.sleep(run.fullOrShort(12_000, 2_000));
        run.recoverUnaided();
    }

    static void killAll(Run run, List<LocalNode> nodes) {
        run.excuse(Promise.SERVED, null);
        run.excuse(Promise.FRESH, null);
        run.faults().kill(nodes);
    }

    private static void startNewClients(Run run) {
        run.mark("New clients take over in every region");
        long startMs = run.nowMs();
        REGIONS.forEach(region -> run.await("Connecting", run.connect(region).connected()));
        run.demand().that("New clients start", true, "%,d ms for three".formatted(run.nowMs() - startMs));
    }
}
