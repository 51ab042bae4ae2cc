package dev.tarn.lab;

import static java.util.stream.Collectors.joining;

import dev.tarn.bench.peers.Savings;
import dev.tarn.bench.peers.Savings.Row;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "savings",
        description =
                "Measure what compression or the client's cache saves a server, or what a client costs. Linux only.")
final class SavingsBenchCommand extends Subcommand {
    @Parameters(paramLabel = "compression|cache|client", description = "What to measure.")
    private Savings.Kind kind;

    @Option(names = "--seed", paramLabel = "N", description = "Decides the data and the requests. Default: 1.")
    private long seed = 1;

    @Override
    protected void run() throws IOException, InterruptedException {
        List<Row> rows = Savings.run(kind, seed, this::note);
        print(
                Output.of(Map.of("rows", rows)),
                rows.stream().map(Row::line).collect(joining("\n", Row.HEADING + "\n", "")));
        if (rows.stream().anyMatch(row -> row.window().wrongReads() > 0)) {
            markFailed();
        }
    }
}
