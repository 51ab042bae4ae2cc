package dev.tarn.lab;

import static java.util.stream.Collectors.joining;

import dev.tarn.bench.gateway.GatewayBench;
import dev.tarn.bench.gateway.GatewayBench.Row;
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
        name = "gateway",
        description =
                "Time gets, projections and partial updates through HTTP and Redis beside the Java client, on a throwaway cluster.")
final class GatewayBenchCommand extends Subcommand {
    @Option(
            names = "--seconds",
            paramLabel = "N",
            description = "For each of 42 timings, and again to warm up. Default: 2.")
    private int seconds = 2;

    @Override
    protected void run() throws IOException {
        if (seconds < 1) {
            throw wrongUsage("--seconds must be at least 1");
        }
        List<Row> rows = new GatewayBench(BenchCommand.throwawayCluster(Layout.onFreePorts(1), false))
                .run(Duration.ofSeconds(seconds), this::note);
        print(
                Output.of(Map.of("shapes", rows)),
                rows.stream().map(Row::line).collect(joining("\n", Row.HEADING + "\n", "")));
    }
}
