package dev.tarn.verify.chaos;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.client.WriteResult;
import dev.tarn.local.LocalNode;
import dev.tarn.local.Poll;
import dev.tarn.protocol.config.Role;
import dev.tarn.status.Overview;
import dev.tarn.verify.chaos.bed.Testbed;
import dev.tarn.verify.history.Event.Write;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** What scenarios demand of the log under a fault. Making one measures how it usually saves, which takes a while. */
public final class LogWatch {
    public static final long RECOVERY_MS = 10_000;

    /** A short run has too few writes for a steady p99, so it only has to beat what the faults do unmended. */
    private static final long SHORT_LIMIT_MS = 750;

    private final Run run;
    private final long usualFromMs;
    private final long usualToMs;

    public LogWatch(Run run) {
        this.run = run;
        usualFromMs = run.nowMs();
        run.sleep(run.fullOrShort(20_000, 3_000));
        usualToMs = run.nowMs();
        // The last of them must end before any fault.
        run.sleep(SHORT_LIMIT_MS);
    }

    /** Call it as a fault begins. From 10 s on, these regions must save at no more than twice their usual p99. */
    public void awaitRecovery(List<String> regions) {
        run.sleep(RECOVERY_MS);
        long fromMs = run.nowMs();
        run.sleep(run.fullOrShort(30_000, 4_000));
        demandP99("From 10 s on", regions, fromMs, 2);
    }

    /** Of the writes from then until now. One that fails counts as slow. */
    public void demandP99(String when, List<String> regions, long fromMs, double timesUsual) {
        long toMs = run.nowMs();
        // The last writes must end under the same fault.
        run.sleep(SHORT_LIMIT_MS);
        for (String region : regions) {
            run.demand().timed(figures -> {
                long usualMs = p99Ms(figures.in(region).between(usualFromMs, usualToMs));
                long p99Ms = p99Ms(figures.in(region).between(fromMs, toMs));
                return Finding.of(
                        String.format(
                                Locale.ROOT, "%s, save p99 in %s is within %.1f× of usual", when, region, timesUsual),
                        p99Ms <= Math.max(timesUsual * usualMs, run.fullOrShort(0L, SHORT_LIMIT_MS)),
                        "%,d ms; usually %,d ms".formatted(p99Ms, usualMs));
            });
        }
    }

    private static long p99Ms(Figures figures) {
        long[] ms =
                figures.writes().stream().mapToLong(LogWatch::saveMs).sorted().toArray();
        return ms.length == 0 ? Integer.MAX_VALUE : ms[ms.length * 99 / 100];
    }

    private static long saveMs(Write write) {
        return write.outcome() == WriteResult.Outcome.SAVED ? write.endMs() - write.startMs() : Integer.MAX_VALUE;
    }

    public static LocalNode quorumLeader(Run run) {
        List<LocalNode> nodes = run.bed().nodes(Role.LOG);
        Poll.until(Duration.ofMillis(RECOVERY_MS), () -> nodes.stream().anyMatch(LogWatch::leads));
        return nodes.stream().filter(LogWatch::leads).findFirst().orElseThrow();
    }

    private static boolean leads(LocalNode node) {
        return Testbed.metric(List.of(node), "tarn_log_quorum_leader") > 0;
    }

    public static JsonNode status(Run run, String from) {
        return run.await("The status", Overview.gather(run.client(from))).toJson();
    }

    /** As {@code tarn status} shows it. */
    public static String state(JsonNode status, LocalNode node) {
        return status.findParents("troubled").stream()
                .filter(row -> row.path("name").asText().equals(node.name()))
                .map(row -> row.path("state").asText())
                .findFirst()
                .orElse("missing");
    }
}
