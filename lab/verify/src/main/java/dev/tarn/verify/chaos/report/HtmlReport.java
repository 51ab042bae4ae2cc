package dev.tarn.verify.chaos.report;

import static dev.tarn.local.Layout.REGIONS;
import static java.util.stream.Collectors.joining;

import com.google.common.html.HtmlEscapers;
import dev.tarn.client.WriteResult;
import dev.tarn.verify.chaos.Figures;
import dev.tarn.verify.chaos.Finding;
import dev.tarn.verify.chaos.Outcome;
import dev.tarn.verify.chaos.Outcome.Mark;
import dev.tarn.verify.check.Checker.Stale;
import dev.tarn.verify.check.Verdict;
import dev.tarn.verify.history.Event.FailedRead;
import dev.tarn.verify.history.Event.Read;
import dev.tarn.verify.history.Event.Write;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** One run as a page that needs no other file. */
public final class HtmlReport {
    private HtmlReport() {}

    public static String of(Outcome outcome, Path logs) {
        return """
            <!doctype html><html lang="en"><meta charset="utf-8"><title>%1$s</title>
            <style>
              body { font: 14px/1.45 system-ui, sans-serif; max-width: 1100px; margin: 2em auto; padding: 0 1em }
              td { padding: 2px 14px 2px 0; vertical-align: top } h3 { font-size: 14px; margin: 1em 0 0 }
              h3 span { font-weight: normal; margin-left: 1em } .FAILED, .BROKEN, .UNTESTED { color: #c00 }
              .PASSED, .KEPT, .MET { color: #070 } .INCOMPLETE, .SLOW, .NOT_RUN { color: #a60 }
            </style>
            <h1>%1$s: %2$s</h1><p>%3$s.</p><p>%4$s.</p>
            <h2>Promises</h2><table>%5$s</table>
            <h2>Must also hold</h2><table>%6$s</table>
            <h2>Timeline</h2><p>Requests are plotted at the time that they were sent. Numbers stand for the events below.</p>
            %7$s<table>%8$s</table></html>
            """.formatted(
                escape(outcome.scenario().name()),
                status(outcome.status()),
                escape(outcome.scenario().description()),
                escape(outcome.traffic() + ". Seed " + outcome.seed() + "; " + outcome.machine() + ". Logs: " + logs),
                outcome.verdicts().stream().map(HtmlReport::row).collect(joining()),
                outcome.findings().stream().map(HtmlReport::row).collect(joining()),
                charts(outcome),
                events(outcome));
    }

    private static String charts(Outcome outcome) {
        Chart latency = new Chart(outcome, "Slowest read, ms");
        Chart lag = new Chart(outcome, "Highest lag reported, ms");
        Chart staleness = new Chart(outcome, "Oldest saved write that a read lacked, ms");
        for (String region : REGIONS) {
            Figures figures = outcome.figures().in(region);
            latency.highest(region, figures.reads(), Read::startMs, read -> read.endMs() - read.startMs());
            lag.highest(region, figures.reads(), Read::startMs, Read::lagMs);
            staleness.highest(
                    region, figures.staleReads(), stale -> stale.read().startMs(), Stale::ageMs);
        }
        Figures all = outcome.figures();
        List<Write> unsaved = all.writes().stream()
                .filter(write -> write.outcome() != WriteResult.Outcome.SAVED)
                .toList();
        Chart errors = new Chart(outcome, "Errors a second")
                .rate("writes not confirmed", unsaved, Write::startMs)
                .rate("failed reads", all.failedReads(), FailedRead::startMs);
        Chart saves = new Chart(outcome, "Slowest save, ms")
                .highest("all regions", all.saved(), Write::startMs, write -> write.endMs() - write.startMs());
        return Stream.of(latency, errors, saves, lag, staleness)
                .map(Chart::html)
                .collect(joining());
    }

    private static String events(Outcome outcome) {
        StringBuilder rows = new StringBuilder();
        int number = 0;
        for (Mark mark : outcome.timeline()) {
            String time = "%.1f s".formatted((mark.atMs() - outcome.startMs()) / 1000.0);
            rows.append(row(String.valueOf(++number), time, escape(mark.text())));
        }
        return rows.toString();
    }

    private static String row(Verdict verdict) {
        return row(
                status(verdict.status()),
                verdict.promise().title(),
                verdict.promise().meaning()
                        + verdict.examples().stream()
                                .map(example -> "<br><code>" + escape(example) + "</code>")
                                .collect(joining()),
                "%,d checks, %,d violations".formatted(verdict.checked(), verdict.violations()));
    }

    private static String row(Finding finding) {
        return row(status(finding.status()), escape(finding.demand()), escape(finding.measured()));
    }

    private static String row(String... cells) {
        return "<tr><td>" + String.join("<td>", cells) + "\n";
    }

    private static String status(Enum<?> status) {
        return "<b class='%1$s'>%1$s</b>".formatted(status);
    }

    private static String escape(String text) {
        return HtmlEscapers.htmlEscaper().escape(text);
    }
}
