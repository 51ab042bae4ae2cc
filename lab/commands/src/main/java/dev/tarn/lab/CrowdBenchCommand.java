package dev.tarn.lab;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.bench.Crowd;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.client.TarnClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "crowd", description = "Start many embedded readers at once, each with a copy in the temporary folder.")
final class CrowdBenchCommand extends Subcommand {
    @Option(names = "--dataset", paramLabel = "NAME", required = true, description = "The dataset that they hold.")
    private String dataset;

    @Option(names = "--readers", paramLabel = "N", description = "Default: 1000.")
    private int readers = 1000;

    @Option(names = "--seconds", paramLabel = "N", description = "How long they run. Default: 60.")
    private int seconds = 60;

    @Override
    protected void run() throws IOException {
        if (readers < 1 || seconds < 1) {
            throw wrongUsage("--readers and --seconds must be at least 1");
        }
        Path dir = Files.createTempDirectory("tarn-bench-crowd");
        try (TarnClient client = connect()) {
            TarnClient.await(client.admin().describe(dataset));
            List<Crowd.Report> reports = Crowd.run(client, dataset, readers, seconds, dir, this::note);
            print(Output.of(Map.of("reports", reports)), reports.getLast().line());
        } finally {
            MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
