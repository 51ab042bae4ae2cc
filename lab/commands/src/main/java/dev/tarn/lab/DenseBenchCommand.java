package dev.tarn.lab;

import dev.tarn.bench.peers.DenseServer;
import dev.tarn.bench.peers.DenseServer.Part;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "dense", description = "Read one server that has eight times more data than it caches. Linux only.")
final class DenseBenchCommand extends Subcommand {
    @Option(
            names = "--gigabytes",
            description =
                    "Of one version (default: ${DEFAULT-VALUE}). A run needs up to five times that on the disk, and"
                            + " seven times in /dev/shm.")
    private double gigabytes = 4;

    @Option(
            names = "--steps",
            split = ",",
            paramLabel = "STEP",
            description =
                    "Some of updates, push, retire, crash, peak, rebuild and many_keys (default: all but peak and many_keys).")
    private List<Part> steps = List.of(Part.UPDATES, Part.PUSH, Part.RETIRE, Part.CRASH, Part.REBUILD);

    @Option(names = "--keys", description = "How many keys many_keys streams (default: ${DEFAULT-VALUE}).")
    private int keys = 40_000_000;

    @Option(names = "--dir", description = "A directory on the disk to measure (default: ${DEFAULT-VALUE}).")
    private Path dir = Path.of(System.getProperty("java.io.tmpdir"));

    @Override
    protected void run() throws IOException {
        if (!(gigabytes >= 0.1 && gigabytes <= 10_000) || keys < 1) {
            throw new TarnException(ErrorCode.INVALID, "--gigabytes must be from 0.1 to 10000, and --keys positive");
        }
        DenseServer.Report report = DenseServer.run(dir, gigabytes, Set.copyOf(steps), keys, this::note);
        print(Output.of(report), String.join("\n", report.lines()));
        if (report.steps().stream().anyMatch(step -> step.wrongReads() > 0)) {
            markFailed();
        }
    }
}
