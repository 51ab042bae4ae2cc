package dev.tarn.lab;

import static java.util.stream.Collectors.joining;

import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.local.Layout;
import dev.tarn.verify.chaos.Chaos;
import dev.tarn.verify.chaos.Outcome;
import dev.tarn.verify.chaos.Scenario;
import dev.tarn.verify.chaos.scenario.Scenarios;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "chaos", description = "Check the promises under faults, on a local cluster of its own. Linux only.")
final class ChaosCommand extends Subcommand {
    @Parameters(paramLabel = "SCENARIO", description = "Names from --list, or `all`, or `random`.")
    private List<String> names = new ArrayList<>();

    @Option(names = "--list", description = "List the scenarios.")
    private boolean list;

    @Option(
            names = "--seed",
            paramLabel = "S",
            description = "Decides the faults and the traffic. Default: a fresh one.")
    private long seed = ThreadLocalRandom.current().nextInt(1_000_000);

    @Option(names = "--minutes", paramLabel = "M", description = "How long `random` runs. Default: 5.")
    private int minutes = 5;

    @Option(names = "--short", description = "Run the short forms, as the tests do.")
    private boolean brief;

    @Option(names = "--servers", paramLabel = "N", description = "Server processes in each region. Default: 4.")
    private int servers = Layout.DEFAULT_SERVERS;

    @Option(names = "--large-log", description = "Three log nodes in each region, in place of one.")
    private boolean largeLog;

    @Option(names = "--dir", paramLabel = "D", description = "For reports and logs. Default: a new temporary folder.")
    private @Nullable Path dir;

    @Option(
            names = "--port",
            paramLabel = "P",
            description = "The first of 48 ports, and 12 more for each of --servers. Default: any that are free.")
    private @Nullable Integer port;

    @Override
    protected void run() throws IOException {
        if (list) {
            list();
            return;
        }
        if (names.isEmpty() || minutes < 1) {
            throw wrongUsage(names.isEmpty() ? "Name a scenario, or pass --list" : "--minutes must be at least 1");
        }
        if (servers < Layout.DEFAULT_SERVERS) {
            throw wrongUsage("--servers must be at least " + Layout.DEFAULT_SERVERS);
        }
        List<Scenario> scenarios = checkUsage(() -> names.stream()
                .flatMap(name -> resolve(name).stream())
                .map(scenario -> largeLog ? scenario.withLargeLog() : scenario)
                .toList());
        Layout layout = checkUsage(() -> port == null ? Layout.onFreePorts(servers) : new Layout(servers, port));
        Path folder = dir == null ? Files.createTempDirectory("tarn-chaos") : dir.toAbsolutePath();
        note("Seed " + seed + ". Reports go to " + folder);
        try (Chaos chaos = new Chaos(new Chaos.Settings(folder, seed, brief), layout, this::note)) {
            runAll(chaos, scenarios);
        }
    }

    private void runAll(Chaos chaos, List<Scenario> scenarios) {
        List<Map<String, Object>> results = new ArrayList<>();
        List<String> lines = new ArrayList<>();
        for (Scenario scenario : scenarios) {
            Outcome outcome = chaos.run(scenario);
            note(outcome.text());
            Path report = chaos.reportOf(scenario);
            lines.add("%-10s %-18s %s".formatted(outcome.status(), scenario.name(), report));
            results.add(Map.of(
                    "name", scenario.name(),
                    "status", outcome.status(),
                    "report", report.toString(),
                    "promises", outcome.verdicts(),
                    "demands", outcome.findings()));
            if (outcome.status() != Outcome.Status.PASSED) {
                markFailed();
            }
        }
        print(Output.of(Map.of("seed", seed, "scenarios", results)), String.join("\n", lines));
    }

    private List<Scenario> resolve(String name) {
        return switch (name) {
            case "all" -> Scenarios.ALL;
            case "random" -> List.of(Scenarios.random(Duration.ofMinutes(minutes)));
            default -> List.of(Scenarios.named(name));
        };
    }

    private void list() {
        List<Map<String, String>> entries = Scenarios.listed().stream()
                .map(scenario -> Map.of("name", scenario.name(), "description", scenario.description()))
                .toList();
        print(
                Output.of(Map.of("scenarios", entries)),
                Scenarios.listed().stream()
                        .map(scenario -> "%-19s %s".formatted(scenario.name(), scenario.description()))
                        .collect(joining("\n")));
    }
}
