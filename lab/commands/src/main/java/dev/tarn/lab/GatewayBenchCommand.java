package dev.tarn.lab;

import static java.util.stream.Collectors.joining;

import dev.tarn.bench.gateway.GatewayBench;
import dev.tarn.bench.gateway.GatewayBench.Row;
import dev.tarn.bench.gateway.GatewayRates;
import dev.tarn.cli.Listing;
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

    @Option(
            names = "--rates",
            description = "Measure requests a second and their CPU beside Valkey's, on 32 connections.")
    private boolean rates;

    @Override
    protected void run() throws IOException {
        if (seconds < 1) {
            throw wrongUsage("--seconds must be at least 1");
        }
        if (rates) {
            GatewayRates bench = new GatewayRates(
                    BenchCommand.throwawayCluster(Layout.onFreePorts(1, 1), false), Duration.ofSeconds(seconds));
            Listing table = new Listing(
                            "rates", "shape", "port", "requests_per_second", "cpu_micros", "server_cpu_micros")
                    .addAll(Output.of(bench.run()));
            print(table.document(), table);
            return;
        }
        List<Row> rows = new GatewayBench(BenchCommand.throwawayCluster(Layout.onFreePorts(1), false))
                .run(Duration.ofSeconds(seconds), this::note);
        print(
                Output.of(Map.of("shapes", rows)),
                rows.stream().map(Row::line).collect(joining("\n", Row.HEADING + "\n", "")));
    }
}
