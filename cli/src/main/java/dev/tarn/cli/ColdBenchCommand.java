package dev.tarn.cli;

import static java.util.stream.Collectors.joining;

import dev.tarn.bench.peers.ColdReads;
import dev.tarn.bench.peers.ColdReads.Step;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "cold", description = "Read data four times the size of a server's memory. Linux only.")
final class ColdBenchCommand extends Subcommand {
    @Parameters(
            paramLabel = "CGROUP",
            description = "An empty cgroup's directory, with a memory limit. The run needs 24 times that on disk.")
    private Path cgroup;

    @Option(names = "--peak", description = "Also search for the highest rate with p99 under 5 ms.")
    private boolean peak;

    @Override
    void run() throws IOException, InterruptedException {
        List<Step> steps = ColdReads.run(cgroup.toAbsolutePath(), peak, this::note);
        print(
                Output.of(Map.of("steps", steps)),
                steps.stream().map(Step::line).collect(joining("\n", Step.HEADING + "\n", "")));
        if (steps.stream().anyMatch(step -> step.window().wrongReads() > 0)) {
            markFailed();
        }
    }
}
