package dev.tarn.verify.chaos.scenario;

import static dev.tarn.local.Layout.REGIONS;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.local.LocalNode;
import dev.tarn.protocol.config.Role;
import dev.tarn.verify.chaos.LogWatch;
import dev.tarn.verify.chaos.Run;
import dev.tarn.verify.chaos.bed.Testbed;
import java.util.List;

/** Parts of the log that are slow or half cut off. Each fault hits the leader of Kafka's quorum, where it hurts most. */
final class SlowLog {
    private static final int ROUND_TRIP_MS = 800;

    /** About 300 operations a second, as a sync takes nine. */
    private static final long SYNC_MS = 30;

    private SlowLog() {}

    static void region(Run run) {
        LogWatch watch = new LogWatch(run);
        String slow = LogWatch.quorumLeader(run).config().region();
        List<String> others = Run.otherRegions(slow);
        run.faults().slowRegion(slow, ROUND_TRIP_MS);
        watch.awaitRecovery(others);
        demandBenched(run, run.bed().nodes(Role.LOG, slow), others.getFirst());

        long lostMs = run.nowMs();
        run.loseRegion(slow);
        run.await("A command", run.client(others.getFirst()).admin().setRegionDrained(slow, true));
        run.await("A command", run.client(others.getFirst()).admin().setRegionDrained(slow, false));
        long commandsMs = run.nowMs() - lostMs;
        run.demand().within("Once it has died, commands work", LogWatch.RECOVERY_MS, _ -> commandsMs);
        run.push(others.getFirst());
        Regions.awaitWrites(run, lostMs, 0);
        run.recoverUnaided();
    }

    static void disk(Run run) {
        LogWatch watch = new LogWatch(run);
        LocalNode slow = LogWatch.quorumLeader(run);
        if (!run.faults().slowDisk(slow, SYNC_MS)) {
            return;
        }
        watch.awaitRecovery(REGIONS);
        demandBenched(run, List.of(slow), slow.config().region());
        run.push(slow.config().region());

        // With another region gone, the slow copy is needed, and must be called back.
        String lost = Run.otherRegions(slow.config().region()).getFirst();
        long lostMs = run.nowMs();
        run.loseRegion(lost);
        run.sleep(LogWatch.RECOVERY_MS + 2_000);
        long toMs = run.nowMs();
        run.demand()
                .within(
                        "It is called back, and writes resume",
                        LogWatch.RECOVERY_MS,
                        figures -> figures.writeGapMs(lostMs, toMs, run.partitions()));
        run.recoverUnaided();
    }

    static void link(Run run) {
        LogWatch watch = new LogWatch(run);
        String one = LogWatch.quorumLeader(run).config().region();
        String other = run.any(Run.otherRegions(one));
        String hub = Run.otherRegions(one).stream()
                .filter(region -> !region.equals(other))
                .findFirst()
                .orElseThrow();
        run.faults().cut(one, other);
        run.faults().cut(other, one);
        watch.awaitRecovery(REGIONS);
        JsonNode links = LogWatch.status(run, hub).path("log_links");
        run.demand()
                .that(
                        "The status names the link and the hub",
                        links.size() == 1
                                && links.path(0).path("link").asText().contains(one)
                                && links.path(0).path("link").asText().contains(other)
                                && links.path(0).path("hub").asText().equals(hub),
                        links.toString());
        run.push(one);
        run.recoverUnaided();
    }

    private static void demandBenched(Run run, List<LocalNode> nodes, String seenFrom) {
        JsonNode status = LogWatch.status(run, seenFrom);
        for (LocalNode node : nodes) {
            String state = LogWatch.state(status, node);
            run.demand().that("The status shows " + node.name() + " as benched", state.equals("benched"), state);
            run.demand().that(node.name() + " is not ready", !node.isReady(), "");
        }
        double benched = Testbed.metric(run.bed().nodes(Role.LOG), "tarn_log_benched");
        run.demand().that("The metrics show no other as benched", benched == nodes.size(), "%.0f".formatted(benched));
    }
}
