package dev.tarn.verify.drill;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Lists;
import dev.tarn.bench.RunResult;
import dev.tarn.bench.WindowReport;
import dev.tarn.verify.chaos.Finding;
import dev.tarn.verify.check.Checker;
import dev.tarn.verify.check.Timeline;
import dev.tarn.verify.check.Verdict;
import dev.tarn.verify.history.History;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalDouble;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The verdict on the files that all parts of a drill have left. */
public record DrillReport(
        List<Row> windows, List<Timeline.Row> recorded, long stalestMs, List<Verdict> promises, List<Finding> demands) {
    private static final Checker.Minimum MINIMUM = new Checker.Minimum(500, 500);
    private static final double P99_LIMIT_MS = 5;
    private static final double LIMIT_OVER_FLOOR = 1.25;

    /** One window. Its floor is that of the bare network at the same load, in its better window, or null if that wasn't measured */
    public record Row(String phase, @Nullable Double floorP99Ms, WindowReport load) {
        private boolean isFast() {
            return floorP99Ms != null && load.p99Ms() < Math.max(P99_LIMIT_MS, LIMIT_OVER_FLOOR * floorP99Ms);
        }

        private String line() {
            return String.format(
                    Locale.ROOT,
                    "%6d %-9s %,10d %7.2f %8.2f %9s %8.2f %6d %5d %6d %,8d %7d %8.0f",
                    load.fromSecond(),
                    phase,
                    load.keysPerSecond(),
                    load.p50Ms(),
                    load.p99Ms(),
                    floorP99Ms == null ? "-" : String.format(Locale.ROOT, "%.2f", floorP99Ms),
                    load.p999Ms(),
                    load.failedReads(),
                    load.wrongReads(),
                    load.maxLagMs(),
                    load.writesPerSecond(),
                    load.failedWrites(),
                    load.saveP99Ms());
        }
    }

    /** Reads the files under the folder. {@code failures} gets one error from each window that had any */
    public static DrillReport of(DrillPlan plan, int regions, Path dir, Consumer<String> failures) throws IOException {
        int generators = plan.generators() * regions;
        List<WindowReport> floor = Records.FLOOR.under(dir).isEmpty()
                ? List.of()
                : merged(files(Records.FLOOR, dir, generators), failures);
        List<Row> windows = merged(files(Records.LOAD, dir, generators), failures).stream()
                .map(window -> row(plan.seconds().phaseAt(window.fromSecond()), window, floor))
                .toList();
        List<History> histories = files(Records.HISTORY, dir, generators + 1).stream()
                .map(History::read)
                .toList();
        Checker.Result result = Checker.check(histories, MINIMUM);
        List<Timeline.Row> recorded = Timeline.of(histories);

        List<Finding> demands = Lists.newArrayList(new ObjectMapper()
                .readValue(files(Records.FINDINGS, dir, 1).getFirst().toFile(), Finding[].class));
        demands.add(none("No answer is wrong", sum(windows, WindowReport::wrongReads)));
        demands.add(none("No read fails", sum(windows, WindowReport::failedReads)));
        demands.add(none(
                "No write fails",
                sum(windows, WindowReport::failedWrites)
                        + recorded.stream().mapToLong(Timeline.Row::unsaved).sum()));
        if (!floor.isEmpty()) {
            demands.add(none(
                    "No echo fails",
                    floor.stream().mapToLong(WindowReport::failedReads).sum()));
            demands.add(none(
                    "No window's p99 passes both 5 ms and 1.25 times the floor",
                    windows.stream().filter(row -> !row.isFast()).count()));
        }
        long stalestMs = result.staleReads().stream()
                .mapToLong(Checker.Stale::ageMs)
                .max()
                .orElse(0);
        return new DrillReport(windows, recorded, stalestMs, result.verdicts(), demands);
    }

    public boolean passed() {
        return promises.stream().allMatch(Verdict::kept)
                && demands.stream().noneMatch(demand -> demand.status() == Finding.Status.FAILED);
    }

    public String text() {
        List<String> lines = new ArrayList<>();
        lines.add("The loaded dataset");
        lines.add(
                "from s phase         keys/s  p50 ms   p99 ms floor p99 p99.9 ms failed wrong lag ms writes/s unsaved save p99");
        windows.forEach(row -> lines.add(row.line()));
        lines.add("The recorded dataset");
        lines.add(Timeline.HEADING);
        recorded.forEach(row -> lines.add(row.line()));
        lines.add("The oldest saved write that a read lacked: " + stalestMs + " ms");
        promises.forEach(verdict -> lines.add(verdict.text()));
        demands.forEach(demand -> lines.add(demand.text()));
        lines.add(passed() ? "PASSED" : "FAILED");
        return String.join("\n", lines);
    }

    private static Row row(Phase phase, WindowReport window, List<WindowReport> floor) {
        OptionalDouble p99Ms = floor.stream()
                .filter(echo -> (echo.fromSecond() >= DrillPlan.FLOOR_STEP_SECONDS) == phase.lacksRegion())
                .mapToDouble(WindowReport::p99Ms)
                .min();
        return new Row(phase.name().toLowerCase(Locale.ROOT), p99Ms.isPresent() ? p99Ms.getAsDouble() : null, window);
    }

    private static List<Path> files(Records kind, Path dir, int expected) throws IOException {
        List<Path> files = kind.under(dir);
        DrillPlan.require(
                files.size() == expected,
                "%s has %d %s files, where a whole drill leaves %d"
                        .formatted(dir, files.size(), kind.name().toLowerCase(Locale.ROOT), expected));
        return files;
    }

    private static List<WindowReport> merged(List<Path> files, Consumer<String> failures) {
        return RunResult.merge(files.stream().map(RunResult::read).toList(), failures)
                .windows();
    }

    private static long sum(List<Row> windows, ToLongFunction<WindowReport> count) {
        return windows.stream().map(Row::load).mapToLong(count).sum();
    }

    private static Finding none(String demand, long count) {
        return Finding.of(demand, count == 0, "%,d".formatted(count));
    }
}
