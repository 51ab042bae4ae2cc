package dev.tarn.verify.chaos;

import dev.tarn.verify.check.Verdict;
import java.util.ArrayList;
import java.util.List;

/** All that came of one scenario. Times are on the clock of its history. */
public record Outcome(
        Scenario scenario,
        long seed,
        long startMs,
        long endMs,
        List<Mark> timeline,
        Figures figures,
        List<Verdict> verdicts,
        List<Finding> findings,
        String machine) {

    public record Mark(long atMs, String text) {}

    public enum Status {
        PASSED,
        /** Nothing failed, but this machine couldn't cause some of the faults. */
        INCOMPLETE,
        FAILED
    }

    public Status status() {
        if (!verdicts.stream().allMatch(Verdict::kept) || has(Finding.Status.FAILED)) {
            return Status.FAILED;
        }
        return has(Finding.Status.NOT_RUN) ? Status.INCOMPLETE : Status.PASSED;
    }

    public String traffic() {
        return "%,d reads answered, %,d failed, the slowest in %,d ms; %,d of %,d writes saved; %d s"
                .formatted(
                        figures.reads().size(),
                        figures.failedReads().size(),
                        figures.slowestReadMs(),
                        figures.saved().size(),
                        figures.writes().size(),
                        (endMs - startMs) / 1000);
    }

    /** A line for each promise and each demand. */
    public String text() {
        List<String> lines = new ArrayList<>();
        lines.add(scenario.name() + ": " + status() + " (seed " + seed + "; " + traffic() + ")");
        verdicts.forEach(verdict -> lines.add(verdict.text()));
        findings.forEach(finding -> lines.add(finding.text()));
        return String.join("\n", lines);
    }

    private boolean has(Finding.Status status) {
        return findings.stream().anyMatch(finding -> finding.status() == status);
    }
}
