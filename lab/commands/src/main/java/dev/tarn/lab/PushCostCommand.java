package dev.tarn.lab;

import static java.util.stream.Collectors.joining;

import dev.tarn.bench.peers.PushCost;
import dev.tarn.bench.peers.PushCost.Result;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;

@Command(name = "push-cost", description = "Measure the CPU time that a pushed row of 1 KB costs a server. Linux only.")
final class PushCostCommand extends Subcommand {
    @Override
    protected void run() throws IOException, InterruptedException {
        List<Result> results = PushCost.run(this::note);
        print(
                Output.of(Map.of("pushes", results)),
                results.stream().map(Result::line).collect(joining("\n", Result.HEADING + "\n", "")));
    }
}
