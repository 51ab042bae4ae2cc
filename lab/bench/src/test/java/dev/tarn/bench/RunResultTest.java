package dev.tarn.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunResultTest {
    @TempDir
    Path dir;

    @Test
    void percentilesAreOfAllMachinesReadsTogether() throws IOException {
        Window failing = window(5, 50_000);
        failing.noteFailure(new IOException("no route"));
        failing.failedWrites.increment();
        List<String> failures = new ArrayList<>();
        WindowReport merged = RunResult.merge(List.of(saved(window(995, 2000), 7), saved(failing, 7)), failures::add)
                .windows()
                .getFirst();
        assertThat(merged.reads()).isEqualTo(1000);
        assertThat(merged.keysPerSecond()).isEqualTo(10_000);
        assertThat(merged.p99Ms()).isBetween(2.0, 2.1);
        assertThat(merged.p999Ms()).isBetween(50.0, 51.0);
        assertThat(merged.failedWrites()).isEqualTo(1);
        assertThat(failures).singleElement().asString().contains("no route");
    }

    @Test
    void resultsOfOtherRunsOrFormatsAreRefused() throws IOException {
        List<RunResult> apart = List.of(saved(window(1, 1), 7), saved(window(1, 1), 8));
        assertThatThrownBy(() -> RunResult.merge(apart, _ -> {})).hasMessageContaining("different start times");
        Path file = dir.resolve("result.json");
        Files.writeString(file, Files.readString(file).replace("\"format\":1", "\"format\":2"));
        assertThatThrownBy(() -> RunResult.read(file)).hasMessageContaining("format is 2");
        Files.writeString(file, "");
        assertThatThrownBy(() -> RunResult.read(file)).hasMessageContaining("result.json");
    }

    private static Window window(int reads, long micros) {
        Window window = new Window();
        window.readMicros.recordValueWithCount(micros, reads);
        window.keys.add(100L * reads);
        return window;
    }

    private RunResult saved(Window window, long startEpochSecond) throws IOException {
        Path file = dir.resolve("result.json");
        new RunResult(RunResult.FORMAT, startEpochSecond, 10, List.of(window.save())).write(file);
        return RunResult.read(file);
    }
}
