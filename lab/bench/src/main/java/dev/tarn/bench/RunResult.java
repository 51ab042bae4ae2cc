package dev.tarn.bench;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** What one machine measured in a {@link SharedRun}. It keeps whole histograms, since percentiles can't be added. */
public record RunResult(int format, long startEpochSecond, int seconds, List<Window.Saved> windows) {
    static final int FORMAT = 1;

    private static final ObjectMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
            .build();

    public RunResult {
        Workload.require(format == FORMAT, "its format is " + format + ", not " + FORMAT);
        Workload.require(
                seconds > 0 && windows.size() == Math.ceilDiv(seconds, Load.WINDOW_SECONDS), "it lacks some windows");
    }

    public void write(Path file) throws IOException {
        JSON.writeValue(file.toFile(), this);
    }

    public static RunResult read(Path file) {
        try {
            return JSON.readValue(file.toFile(), RunResult.class);
        } catch (IOException e) {
            throw new TarnException(ErrorCode.INVALID, "Can't read " + file + " as a result: " + e.getMessage(), e);
        }
    }

    /**
     * Makes one report of runs that took place side by side.
     *
     * @param failures gets one error from each window that had any
     */
    public static Benchmark.Report merge(List<RunResult> results, Consumer<String> failures) {
        RunResult first = results.getFirst();
        Workload.require(
                results.stream()
                        .allMatch(result ->
                                result.startEpochSecond == first.startEpochSecond && result.seconds == first.seconds),
                "The results are from runs with different start times or lengths");
        List<WindowReport> reports = new ArrayList<>();
        for (int i = 0; i < first.windows.size(); i++) {
            Window sum = new Window();
            for (RunResult result : results) {
                sum.add(result.windows.get(i));
            }
            int fromSecond = i * Load.WINDOW_SECONDS;
            reports.add(sum.report(fromSecond, Math.min(Load.WINDOW_SECONDS, first.seconds - fromSecond)));
            if (!sum.lastFailure().isEmpty()) {
                failures.accept("From second " + fromSecond + ": " + sum.lastFailure());
            }
        }
        return Benchmark.Report.of(reports, List.of());
    }
}
