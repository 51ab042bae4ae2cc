package dev.tarn.lab;

import static java.util.stream.Collectors.joining;

import dev.tarn.bench.MergesBench;
import dev.tarn.bench.MergesBench.Row;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.local.Layout;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "merges",
        description = "Find the stream's peak and the cost of a read with each kind of write, on a throwaway cluster.")
final class MergesBenchCommand extends Subcommand {
    @Option(
            names = "--seconds",
            paramLabel = "N",
            description = "For each of 24 figures, and again to warm up. Default: 2.")
    private int seconds = 2;

    @Override
    protected void run() throws IOException {
        if (seconds < 1) {
            throw wrongUsage("--seconds must be at least 1");
        }
        List<Row> rows = MergesBench.run(
                BenchCommand.throwawayCluster(Layout.onFreePorts(3), false), Duration.ofSeconds(seconds), this::note);
        print(
                Output.of(Map.of("kinds", rows)),
                rows.stream().map(Row::line).collect(joining("\n", Row.HEADING + "\n", "")));
    }
}
