package dev.tarn.bench.bulk;

import dev.tarn.bench.WindowReport;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;

/** What a run has measured, by name. */
public final class Figures {
    private final Map<String, Double> values = new LinkedHashMap<>();
    private final Consumer<String> progress;
    private long wrongReads;

    Figures(Consumer<String> progress) {
        this.progress = progress;
    }

    void put(String name, double value) {
        values.put(name, Math.round(value * 10) / 10.0);
        progress.accept(name + ": " + values.get(name));
    }

    void putWorst(String name, List<WindowReport> windows, ToDoubleFunction<WindowReport> figure) {
        put(name, windows.stream().mapToDouble(figure).max().orElseThrow());
    }

    /** Of the load that ran beside a part. */
    void putLoad(String part, List<WindowReport> windows) {
        putWorst(part + "_read_p99_ms", windows, WindowReport::p99Ms);
        put(
                part + "_failed_requests",
                windows.stream()
                        .mapToDouble(window -> window.failedReads() + window.failedWrites())
                        .sum());
        wrongReads += windows.stream().mapToLong(WindowReport::wrongReads).sum();
    }

    public Map<String, Double> values() {
        return values;
    }

    public long wrongReads() {
        return wrongReads;
    }
}
