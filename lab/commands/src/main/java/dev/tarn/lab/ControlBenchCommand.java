package dev.tarn.lab;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.bench.control.ControlBench;
import dev.tarn.bench.control.ControlBench.Figure;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.local.Layout;
import dev.tarn.protocol.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "control",
        description = "Time the real controllers and log under thousands of light servers. Linux only.")
final class ControlBenchCommand extends Subcommand {
    private static final int FEWEST_SERVERS = 30;
    private static final int MOST_SERVERS = 10_000;

    @Option(names = "--servers", paramLabel = "N", description = "Light servers a region. Default: 1500.")
    private int servers = 1500;

    @Option(names = "--partitions", paramLabel = "N", description = "Of the large dataset. Default: 8192.")
    private int partitions = 8192;

    @Option(names = "--port", paramLabel = "P", description = "The first of 60 ports. Default: any that are free.")
    private @Nullable Integer port;

    @Override
    protected void run() throws IOException {
        if (servers < FEWEST_SERVERS || servers > MOST_SERVERS || partitions < 1 || partitions > Limits.PARTITIONS) {
            throw wrongUsage("--servers must be from %d to %d, and --partitions from 1 to %d"
                    .formatted(FEWEST_SERVERS, MOST_SERVERS, Limits.PARTITIONS));
        }
        Layout layout = checkUsage(() -> port == null ? Layout.onFreePorts(1) : new Layout(1, port));
        Path dir = Files.createTempDirectory("tarn-control");
        note("The nodes' logs are in " + dir + ", which stays if the run fails");
        List<Figure> figures;
        try (ControlBench bench = new ControlBench(dir, layout, servers, partitions, this::note)) {
            figures = bench.run();
        }
        MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
        print(
                Output.of(Map.of("figures", figures)),
                figures.stream().map(Figure::line).collect(Collectors.joining("\n")));
    }
}
