package dev.tarn.lab;

import dev.tarn.bench.peers.DenseBench;
import dev.tarn.bench.peers.DenseBench.Part;
import dev.tarn.bench.peers.DenseShape;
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
                    "Of one version (default: ${DEFAULT-VALUE}). A run needs up to three times that on the disk, and"
                            + " five times in /dev/shm.")
    private double gigabytes = 16;

    @Option(names = "--value-bytes", description = "The mean size of a value (default: ${DEFAULT-VALUE}).")
    private int valueBytes = 15_000;

    @Option(
            names = "--cores",
            description = "The server's cores, with which all rates grow (default: ${DEFAULT-VALUE}).")
    private int cores = 4;

    @Option(
            names = "--rates",
            split = ",",
            paramLabel = "RATE",
            description = "Keys a second, each read through a push of its own (default: 20000 for each core).")
    private List<Integer> rates = List.of();

    @Option(
            names = "--steps",
            split = ",",
            paramLabel = "STEP",
            description =
                    "Some of updates, push, swap, crash, peak, rebuild, overload, many_keys, rocksdb and memcached (default:"
                            + " updates, push, rebuild, rocksdb and memcached).")
    private List<Part> steps = List.of(Part.UPDATES, Part.PUSH, Part.REBUILD, Part.ROCKSDB, Part.MEMCACHED);

    @Option(names = "--keys", description = "How many keys many_keys streams (default: ${DEFAULT-VALUE}).")
    private int keys = 40_000_000;

    @Option(names = "--values", description = "Random, features, which compress, or plain_features (default: random).")
    private DenseShape.Values values = DenseShape.Values.RANDOM;

    @Option(names = "--tls", description = "Secure Tarn's cluster.")
    private boolean tls;

    @Option(names = "--dir", description = "A directory on the disk to measure (default: ${DEFAULT-VALUE}).")
    private Path dir = Path.of(System.getProperty("java.io.tmpdir"));

    @Override
    protected void run() throws IOException {
        if (!(gigabytes >= 0.1 && gigabytes <= 10_000) || keys < 1) {
            throw new TarnException(ErrorCode.INVALID, "--gigabytes must be from 0.1 to 10000, and --keys positive");
        }
        if (valueBytes < 24 || valueBytes > 500_000 || gigabytes * 1e9 / valueBytes > Integer.MAX_VALUE) {
            throw new TarnException(
                    ErrorCode.INVALID, "--value-bytes must be from 24 to 500000, and give under 2^31 keys");
        }
        if (cores < 1 || rates.stream().anyMatch(rate -> rate < 1)) {
            throw new TarnException(ErrorCode.INVALID, "--cores and --rates must be positive");
        }
        DenseShape shape = new DenseShape(gigabytes, valueBytes, cores, true, values);
        List<Integer> pushRates = rates.isEmpty() ? List.of(shape.targetKeysPerSecond()) : rates;
        DenseBench.Report report = new DenseBench(shape, Set.copyOf(steps), pushRates, keys, tls, dir).run(this::note);
        print(Output.of(report), String.join("\n", report.lines()));
        if (report.steps().stream().anyMatch(step -> step.wrongReads() > 0)) {
            markFailed();
        }
    }
}
