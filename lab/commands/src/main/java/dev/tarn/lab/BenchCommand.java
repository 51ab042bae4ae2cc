package dev.tarn.lab;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.bench.Benchmark;
import dev.tarn.bench.Workload;
import dev.tarn.bench.peers.PinnedRun;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.cli.cluster.LocalCommand;
import dev.tarn.local.Layout;
import dev.tarn.local.LocalCluster;
import dev.tarn.local.LocalNode;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.verify.chaos.bed.Testbed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "bench",
        description = "Run a workload file on a throwaway local cluster, or on the one that --cluster names.",
        subcommands = {
            PeersCommand.class,
            LadderCommand.class,
            DenseBenchCommand.class,
            SavingsBenchCommand.class,
            GatewayBenchCommand.class,
            MergesBenchCommand.class,
            ControlBenchCommand.class,
            BulkBenchCommand.class,
            PushSpeedCommand.class,
            PushCostCommand.class,
            CrowdBenchCommand.class,
            ClientsBenchCommand.class,
            SharedBenchCommand.Push.class,
            SharedBenchCommand.Join.class,
            SharedBenchCommand.Merge.class,
            SharedBenchCommand.Echo.class,
            DrillCommand.class
        })
final class BenchCommand extends Subcommand {
    @Parameters(
            paramLabel = "WORKLOAD",
            arity = "0..1",
            description = "A file such as lab/bench/workloads/100x1KB.toml.")
    private @Nullable Path file;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "Replace one of the file's settings.")
    private List<String> overrides = new ArrayList<>();

    @Option(names = "--servers", paramLabel = "N", description = "Servers a region on the throwaway cluster.")
    private int servers = Layout.DEFAULT_SERVERS;

    @Option(names = "--clients", paramLabel = "N", description = "Clients that read. Default: one for every 8 cores.")
    private int clients = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 8);

    @Option(names = "--secure", description = "Give the throwaway cluster TLS, users and rights.")
    private boolean secure;

    @Option(names = "--round-trip", paramLabel = "MS", description = "Between the throwaway cluster's regions.")
    private int roundTripMs;

    @Option(names = "--pin", description = "Give each server that is read from one core of its own. Linux only.")
    private boolean pin;

    @Option(
            names = "--embedded",
            paramLabel = "THREADS",
            arity = "0..1",
            fallbackValue = "1",
            description = "Read from an embedded reader in this process, on so many threads. Default: 1.")
    private @Nullable Integer embedded;

    @Override
    protected void run() throws IOException, InterruptedException {
        if (file == null || clients < 1) {
            throw wrongUsage(file == null ? "Name a workload file, or peers" : "--clients must be at least 1");
        }
        Workload workload = Workload.read(file, overrides);
        if (embedded != null && (embedded < 1 || pin || roundTripMs != 0)) {
            throw wrongUsage("--embedded takes at least one thread, and can't go with --pin or --round-trip");
        }
        if (pin) {
            if (namedClusterFile().isPresent() || secure || roundTripMs != 0) {
                throw wrongUsage("--pin can't go with --cluster, --secure or --round-trip");
            }
            report(PinnedRun.run(workload, servers, clients, this::note));
            return;
        }
        if (namedClusterFile().isPresent()) {
            if (secure || roundTripMs != 0) {
                throw wrongUsage(
                        "--secure and --round-trip are for the throwaway cluster, and can't go with --cluster");
            }
            measure(workload, cluster(), region(), List.of());
            return;
        }
        Layout layout = checkUsage(() -> Layout.onFreePorts(servers));
        if (roundTripMs < 0 || (roundTripMs > 0 && secure)) {
            throw wrongUsage("--round-trip can't be negative, or go with --secure");
        }
        if (roundTripMs > 0) {
            measureFarApart(layout, file);
            return;
        }
        LocalCluster local = throwawayCluster(layout, secure);
        String region = Layout.REGIONS.getFirst();
        List<LocalNode> readFrom =
                local.nodes(node -> node.role() == Role.SERVER && node.region().equals(region));
        measure(workload, local.config(), region, readFrom);
    }

    /** A running cluster that is destroyed when this process ends. */
    static LocalCluster throwawayCluster(Layout layout, boolean secure) throws IOException {
        LocalCluster local = LocalCommand.create(Files.createTempDirectory("tarn-bench"), layout, secure);
        local.tieToThisProcess();
        Runtime.getRuntime().addShutdownHook(new Thread(local::destroy));
        local.up();
        return local;
    }

    /** The load comes from a second process, since a JVM reads its host names' file only as it starts. */
    private void measureFarApart(Layout layout, Path workload) throws IOException, InterruptedException {
        try (Testbed bed = new Testbed(Files.createTempDirectory("tarn-bench"), layout)) {
            Runtime.getRuntime().addShutdownHook(new Thread(bed.cluster()::destroy));
            bed.setRoundTrip(roundTripMs);
            if (!bed.cluster().start(bed.nodes(), Duration.ofMinutes(5)).isEmpty()) {
                throw new TarnException(ErrorCode.UNAVAILABLE, "The cluster did not start in five minutes");
            }
            List<String> arguments = new ArrayList<>(List.of("bench", "" + workload, "--clients=" + clients));
            overrides.forEach(override -> arguments.add("--set=" + override));
            if (json()) {
                arguments.add("--json");
            }
            if (bed.runTarnIn(Layout.REGIONS.getFirst(), arguments) != 0) {
                markFailed();
            }
        }
    }

    private void measure(Workload workload, ClusterConfig cluster, String region, List<LocalNode> readFrom)
            throws IOException {
        if (embedded == null) {
            report(Benchmark.run(workload, cluster, region, clients, readFrom, this::note));
            return;
        }
        Path dir = Files.createTempDirectory("tarn-bench-embedded");
        try {
            report(Benchmark.runEmbedded(workload, cluster, region, embedded, dir, this::note));
        } finally {
            MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private void report(Benchmark.Report report) {
        print(Output.of(report), report.summary());
        if (report.wrongReads() > 0) {
            markFailed();
        }
    }
}
