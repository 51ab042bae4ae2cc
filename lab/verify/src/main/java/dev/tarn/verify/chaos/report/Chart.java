package dev.tarn.verify.chaos.report;

import static com.google.common.html.HtmlEscapers.htmlEscaper;

import com.google.errorprone.annotations.FormatMethod;
import dev.tarn.verify.chaos.Outcome;
import dev.tarn.verify.chaos.Outcome.Mark;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;

/** An SVG chart over a run's time, with a numbered line for each fault. Its scale is logarithmic. */
final class Chart {
    private static final int LEFT = 68;
    private static final int WIDTH = 1000;
    private static final int TOP = 34;
    private static final int HEIGHT = 120;
    private static final int MOST_STEPS = 500;
    /** An unknown lag is reported as weeks, which would flatten the rest. */
    private static final long HIGHEST = 1_000_000;

    private static final List<String> COLOURS = List.of("#0072b2", "#d55e00", "#009e73");

    private final Outcome outcome;
    private final String title;
    private final long stepMs;
    private final Map<String, long[]> series = new LinkedHashMap<>();
    private final StringBuilder svg = new StringBuilder();
    private long highest = 10;

    Chart(Outcome outcome, String title) {
        this.outcome = outcome;
        this.title = title;
        stepMs = Math.max(500, spanMs() / MOST_STEPS);
    }

    /** Plots the highest value in each step. */
    <T> Chart highest(String name, List<T> items, ToLongFunction<T> atMs, ToLongFunction<T> value) {
        long[] steps = newSeries(name);
        for (T item : items) {
            int step = step(atMs.applyAsLong(item), steps);
            steps[step] = Math.max(steps[step], Math.min(HIGHEST, value.applyAsLong(item)));
            highest = Math.max(highest, steps[step]);
        }
        return this;
    }

    /** Plots how many there are a second. */
    <T> Chart rate(String name, List<T> items, ToLongFunction<T> atMs) {
        long[] steps = newSeries(name);
        items.forEach(item -> steps[step(atMs.applyAsLong(item), steps)]++);
        for (int step = 0; step < steps.length; step++) {
            steps[step] = Math.ceilDiv(steps[step] * 1000, stepMs);
            highest = Math.max(highest, steps[step]);
        }
        return this;
    }

    String html() {
        StringBuilder legend = new StringBuilder();
        drawAxes();
        drawMarks();
        int index = 0;
        for (Map.Entry<String, long[]> line : series.entrySet()) {
            String colour = COLOURS.get(index++);
            legend.append(" <span style='color:%s'>&#9632; %s</span>".formatted(colour, line.getKey()));
            draw("<polyline fill='none' stroke='%s' stroke-width='1.5' points='", colour);
            for (int step = 0; step < line.getValue().length; step++) {
                draw("%.1f,%.1f ", x(step * stepMs), y(line.getValue()[step]));
            }
            draw("'/>");
        }
        return "<h3>%s%s</h3><svg viewBox='0 0 %s %s' font-size='11'>%s</svg>\n"
                .formatted(title, legend, LEFT + WIDTH + 20, TOP + HEIGHT + 20, svg);
    }

    private void drawAxes() {
        for (long level = 1; level <= highest; level *= 10) {
            draw("<path d='M%d %.1fh%d' stroke='#e4e4e4'/>", LEFT, y(level), WIDTH);
            draw("<text x='%d' y='%.1f' text-anchor='end'>%,d</text>", LEFT - 6, y(level) + 4, level);
        }
        long tickSeconds = 5 * Math.ceilDiv(spanMs(), 75_000);
        for (long second = 0; second * 1000 <= spanMs(); second += tickSeconds) {
            draw("<text x='%.1f' y='%d' text-anchor='middle'>%d s</text>", x(second * 1000), TOP + HEIGHT + 16, second);
        }
    }

    private void drawMarks() {
        int number = 0;
        for (Mark mark : outcome.timeline()) {
            double x = x(mark.atMs() - outcome.startMs());
            draw("<g><title>%s</title>", htmlEscaper().escape(mark.text()));
            draw("<path d='M%.1f %dv%d' stroke='#999' stroke-dasharray='2 3'/>", x, TOP, HEIGHT);
            draw("<text x='%.1f' y='%d' text-anchor='middle'>%d</text></g>", x, 10 + number % 3 * 10, ++number);
        }
    }

    @FormatMethod
    private void draw(String format, Object... values) {
        svg.append(String.format(Locale.ROOT, format, values));
    }

    private long[] newSeries(String name) {
        return series.computeIfAbsent(name, _ -> new long[(int) (spanMs() / stepMs) + 1]);
    }

    private int step(long atMs, long[] steps) {
        return Math.clamp((atMs - outcome.startMs()) / stepMs, 0, steps.length - 1);
    }

    private double x(long sinceStartMs) {
        return LEFT + (double) WIDTH * sinceStartMs / spanMs();
    }

    private double y(long value) {
        return TOP + HEIGHT * (1 - Math.log1p((double) value) / Math.log1p((double) highest));
    }

    private long spanMs() {
        return Math.max(1, outcome.endMs() - outcome.startMs());
    }
}
