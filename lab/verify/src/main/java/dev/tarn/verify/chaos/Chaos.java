package dev.tarn.verify.chaos;

import dev.tarn.local.Layout;
import dev.tarn.verify.chaos.bed.Testbed;
import dev.tarn.verify.chaos.report.HtmlReport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs scenarios one after another. They share a cluster until one fails, and the next then gets a new one. */
public final class Chaos implements AutoCloseable {
    /**
     * What all of its runs share.
     *
     * @param dir gets a report for each scenario, the history of each that failed, and the nodes' logs
     * @param seed decides the faults and the traffic, but not how real processes interleave
     * @param brief runs each scenario's short form
     */
    public record Settings(Path dir, long seed, boolean brief) {}

    private final Settings settings;
    private final Layout layout;
    private final Consumer<String> progress;
    private @Nullable Testbed bed;

    public Chaos(Settings settings, Layout layout, Consumer<String> progress) {
        this.settings = settings;
        this.layout = layout;
        this.progress = progress;
    }

    public Outcome run(Scenario scenario) {
        try {
            if (bed != null
                    && (bed.hasLargeLog() != scenario.largeLog()
                            || bed.hasServersInMemory() != scenario.serversInMemory())) {
                close();
            }
            if (bed == null) {
                Path dir = Files.createTempDirectory(Files.createDirectories(settings.dir()), "cluster");
                bed = new Testbed(dir, layout, scenario.largeLog(), scenario.serversInMemory());
            }
            Outcome outcome = runOn(bed, scenario);
            if (outcome.status() == Outcome.Status.FAILED) {
                close();
            }
            return outcome;
        } catch (IOException e) {
            throw new UncheckedIOException("Can't write to " + settings.dir(), e);
        }
    }

    public Path reportOf(Scenario scenario) {
        return settings.dir().resolve(scenario.name() + ".html");
    }

    private Outcome runOn(Testbed testbed, Scenario scenario) throws IOException {
        try (Run run = new Run(scenario, testbed, settings, progress)) {
            Outcome outcome = run.execute();
            Files.writeString(reportOf(scenario), HtmlReport.of(outcome, testbed.logs()));
            if (outcome.status() == Outcome.Status.FAILED) {
                run.history().write(settings.dir().resolve(scenario.name() + ".history.jsonl"));
            }
            return outcome;
        }
    }

    @Override
    public void close() {
        if (bed != null) {
            bed.close();
            bed = null;
        }
    }
}
