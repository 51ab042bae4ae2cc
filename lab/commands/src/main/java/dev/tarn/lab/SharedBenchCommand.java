package dev.tarn.lab;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Stopwatch;
import com.google.common.io.Closer;
import dev.tarn.bench.Benchmark;
import dev.tarn.bench.EchoServer;
import dev.tarn.bench.RunResult;
import dev.tarn.bench.SharedRun;
import dev.tarn.bench.WindowReport;
import dev.tarn.bench.Workload;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.cli.node.Exposure;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.control.States;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The steps of a benchmark that runs on many machines. */
abstract class SharedBenchCommand extends Subcommand {
    final void report(List<RunResult> results) {
        Benchmark.Report report = RunResult.merge(results, this::note);
        String table = report.windows().stream().map(WindowReport::line).collect(joining("\n"));
        print(Output.of(report), String.join("\n", WindowReport.HEADING, table, report.summary()));
        if (report.wrongReads() > 0) {
            markFailed();
        }
    }

    abstract static class WithWorkload extends SharedBenchCommand {
        @Parameters(paramLabel = "WORKLOAD", description = "A file such as lab/bench/workloads/100x1KB.toml.")
        private Path file;

        @Option(names = "--set", paramLabel = "NAME=VALUE", description = "Replace one of the file's settings.")
        private List<String> overrides = new ArrayList<>();

        final Workload workload() {
            return Workload.read(file, overrides);
        }
    }

    @Command(
            name = "push",
            description = "Push a workload's data as a new version of a dataset, creating it if needed.")
    static final class Push extends WithWorkload {
        @Option(names = "--dataset", paramLabel = "NAME", required = true, description = "The dataset.")
        private String dataset;

        @Override
        protected void run() {
            Stopwatch watch = Stopwatch.createStarted();
            long version =
                    SharedRun.push(workload(), cluster(), region(), dataset).version();
            print(
                    Output.object()
                            .put("version", version)
                            .put("seconds", watch.elapsed().toMillis() / 1000.0),
                    "Version " + version + " is served after " + watch);
        }
    }

    @Command(
            name = "join",
            description = "Send this machine's share of a load. The workload's rates are this machine's.")
    static final class Join extends WithWorkload {
        static final class Aim {
            @Option(names = "--dataset", paramLabel = "NAME", description = "One that `bench push` has filled.")
            @Nullable
            String dataset;

            @Option(names = "--echo", description = "Read from the region's `bench echo` processes instead.")
            boolean echo;
        }

        @ArgGroup(multiplicity = "1")
        private Aim aim;

        @Option(
                names = "--start",
                paramLabel = "TIME",
                required = true,
                description = "When the warm-up ends, such as 2030-01-31T12:00:00Z. The same on all machines.")
        private Instant start;

        @Option(names = "--out", paramLabel = "FILE", required = true, description = "For `bench merge`.")
        private Path out;

        @Option(
                names = "--replicas",
                paramLabel = "N",
                description = "With --echo: fan out as over a dataset with so many. Default: 3.")
        private int replicas = States.FEWEST_REPLICAS;

        @Option(names = "--probe", description = "Measure save-to-readable too. One machine is enough.")
        private boolean probe;

        @Option(
                names = "--clients",
                paramLabel = "N",
                description = "Clients that read. Default: one for every 8 cores.")
        private int clients = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 8);

        @Override
        protected void run() throws IOException {
            SharedRun run = new SharedRun(workload(), cluster(), region(), clients, start, this::note);
            // A path that can't be written fails before the run.
            Files.writeString(out, "");
            RunResult result = aim.dataset == null ? run.onEcho(replicas) : run.onDataset(aim.dataset, probe);
            result.write(out);
            report(List.of(result));
        }
    }

    @Command(name = "merge", description = "Add up the results of `bench join`, window by window.")
    static final class Merge extends SharedBenchCommand {
        @Parameters(paramLabel = "FILE", arity = "1..*", description = "Results with the same start time.")
        private List<Path> files;

        @Override
        protected void run() {
            report(files.stream().map(RunResult::read).toList());
        }
    }

    @Command(name = "echo", description = "Answer reads with zeros on a server's machine, to show the network's floor.")
    static final class Echo extends Subcommand {
        @Parameters(paramLabel = "NODE", arity = "1..*", description = "The servers' names in the cluster file.")
        private List<String> names;

        @Mixin
        private Exposure exposure = new Exposure();

        @Override
        protected void run() throws InterruptedException, IOException {
            try (Closer echoes = Closer.create()) {
                for (String name : names) {
                    NodeConfig node = cluster().node(name);
                    exposure.check(cluster(), node);
                    var echo = EchoServer.start(cluster(), node);
                    echoes.register(echo::close);
                    note("Echoing on port " + echo.port());
                }
                Thread.currentThread().join();
            }
        }
    }
}
