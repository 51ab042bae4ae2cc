package dev.tarn.verify.chaos.scenario;

import static dev.tarn.local.Layout.REGIONS;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import dev.tarn.local.LocalNode;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.verify.chaos.Figures;
import dev.tarn.verify.chaos.Run;
import dev.tarn.verify.check.Checker;
import dev.tarn.verify.history.Promise;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Whole regions that die, return, or are cut off. */
final class Regions {
    private static final long WRITES_RESUME_MS = 8_000;
    /** For what had crossed before a cut. */
    private static final long IN_FLIGHT_MS = 200;

    private Regions() {}

    static void loss(Run run) {
        String lost = run.any(REGIONS);
        List<LocalNode> servers = Run.otherRegions(lost).stream()
                .flatMap(region -> oneReplicaOfEach(run, region).stream())
                .toList();
        long lostMs = run.nowMs();
        run.loseRegion(lost);
        run.faults().kill(servers);
        run.faults().wipe(run.bed().nodes(lost));
        awaitWrites(run, lostMs, run.fullOrShort(20_000, 10_000));
        long version = run.push(Run.otherRegions(lost).getFirst());
        run.demand().that("A push still completes", true, "version " + version);
        comeBack(run, lost, version, lostMs);
    }

    static void behind(Run run) {
        String lost = run.any(REGIONS);
        long lostMs = run.nowMs();
        run.loseRegion(lost);
        awaitWrites(run, lostMs, 10_000);
        String other = Run.otherRegions(lost).getFirst();
        run.push(other);
        comeBack(run, lost, run.push(other), lostMs);
    }

    static void cutOff(Run run) {
        String region = run.any(REGIONS);
        excuseCut(run, region);
        run.faults().isolate(region);
        long cutMs = run.nowMs();
        awaitWrites(run, cutMs, run.fullOrShort(25_000, 10_000));
        run.push(Run.otherRegions(region).getFirst());
        long healMs = run.nowMs();
        run.demand()
                .none(
                        "It acknowledges no write",
                        figures -> figures.in(region).between(cutMs, healMs).saved().stream()
                                .filter(write -> write.endMs() < healMs)
                                .count());
        run.demand()
                .count(
                        "Its lag grows with the cut, to this many ms",
                        figures -> figures.in(region)
                                .between(healMs - 2_000, healMs)
                                .highestLagMs(),
                        lagMs -> lagMs >= healMs - cutMs - 2_000 - IN_FLIGHT_MS);
        demandOwnReads(run, region);
        run.recoverUnaided();
    }

    static void oneWayCut(Run run) {
        String region = run.any(REGIONS);
        for (boolean outbound : List.of(true, false)) {
            excuseCut(run, region);
            for (String other : Run.otherRegions(region)) {
                run.faults().cut(outbound ? region : other, outbound ? other : region);
            }
            awaitWrites(run, run.nowMs(), run.fullOrShort(20_000, 10_000));
            run.recoverUnaided();
        }
        demandOwnReads(run, region);
    }

    /** A session that arrives from another region has seen what this one can't reach, and is refused. */
    static void excuseCut(Run run, String region) {
        run.excuse(Promise.FRESH, region);
        run.excuse(Promise.SERVED, region);
    }

    private static void demandOwnReads(Run run, String region) {
        run.demand()
                .none(
                        "It fails no read but of sessions that are ahead of it",
                        figures -> figures.in(region).failedReads().stream()
                                .filter(read -> !read.error().startsWith(ErrorCode.SESSION_AHEAD.name()))
                                .count());
    }

    static void awaitWrites(Run run, long fromMs, long forMs) {
        run.sleep(forMs);
        long toMs = run.nowMs();
        run.demand()
                .within(
                        "Writes resume",
                        WRITES_RESUME_MS,
                        figures -> figures.writeGapMs(fromMs, toMs, run.partitions()));
    }

    /** Its clients start with it, so any answer from a replica that has not caught up shows. */
    private static void comeBack(Run run, String region, long version, long lostMs) {
        long backMs = run.nowMs();
        run.recoverUnaided();
        run.demand()
                .none(
                        "The returning region serves no old version",
                        figures -> since(figures, region, backMs).reads().stream()
                                .filter(read -> read.version() < version)
                                .count());
        run.demand()
                .count(
                        "It has caught up before it answers; its stalest answer, in ms",
                        figures -> since(figures, region, backMs).stalenessMs(lostMs),
                        staleMs -> staleMs <= Checker.FRESH_MS);
    }

    private static Figures since(Figures figures, String region, long fromMs) {
        return figures.in(region).between(fromMs, Long.MAX_VALUE);
    }

    /** Servers that between them hold every partition, and as few as may be twice. */
    private static List<LocalNode> oneReplicaOfEach(Run run, String region) {
        SetMultimap<LocalNode, Integer> held = LinkedHashMultimap.create();
        IntStream.range(0, run.partitions())
                .forEach(partition -> run.line(region, partition).forEach(server -> held.put(server, partition)));
        List<LocalNode> chosen = new ArrayList<>();
        Set<Integer> covered = new HashSet<>();
        for (int partition = 0; partition < run.partitions(); partition++) {
            if (!covered.contains(partition)) {
                chosen.add(Collections.min(
                        run.line(region, partition),
                        Comparator.comparingInt((LocalNode server) -> Sets.intersection(held.get(server), covered)
                                        .size())
                                .thenComparingInt(server -> -held.get(server).size())));
                covered.addAll(held.get(chosen.getLast()));
            }
        }
        return chosen;
    }
}
