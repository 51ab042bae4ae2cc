package dev.tarn.lab;

import com.google.common.collect.Lists;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.local.Layout;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.verify.drill.Conductor;
import dev.tarn.verify.drill.DrillPlan;
import dev.tarn.verify.drill.DrillReport;
import dev.tarn.verify.drill.Generator;
import dev.tarn.verify.drill.LocalDrill;
import dev.tarn.verify.drill.Timetable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "drill",
        description =
                "Go through a rollout, paused leaders, a drain with rebuilds and a lost region, and check every promise.",
        subcommands = {
            DrillCommand.Local.class,
            DrillCommand.Faults.class,
            DrillCommand.Prepare.class,
            DrillCommand.Join.class,
            DrillCommand.Conduct.class,
            DrillCommand.Check.class
        })
final class DrillCommand {
    private static final String START = "Second 0, such as 2030-01-31T12:00:00Z. The same on all machines.";

    abstract static class WithPlan extends Subcommand {
        @Parameters(index = "0", paramLabel = "PLAN", description = "A file such as lab/verify/drills/small.toml.")
        Path file;

        @Option(names = "--set", paramLabel = "NAME=VALUE", description = "Replace one of the file's settings.")
        List<String> overrides = new ArrayList<>();

        final DrillPlan plan() {
            return checkUsage(() -> DrillPlan.read(file, overrides));
        }

        final Timetable timetable() {
            return new Timetable(plan(), cluster(), NodeConfig::host);
        }

        final void report(DrillReport report) {
            print(Output.of(report), report.text());
            if (!report.passed()) {
                markFailed();
            }
        }

        /** The time of day leads to the nodes' logs. */
        final void progress(String text) {
            note("%tT %s".formatted(LocalTime.now(ZoneId.systemDefault()), text));
        }
    }

    abstract static class Part extends WithPlan {
        @Option(names = "--out", paramLabel = "D", required = true, description = "The folder for its records.")
        Path out;
    }

    @Command(name = "local", description = "Run a whole drill on a local cluster of its own.")
    static final class Local extends WithPlan {
        @Option(names = "--servers", paramLabel = "N", description = "In each region. Default: 4.")
        private int servers = Layout.DEFAULT_SERVERS;

        @Option(names = "--tls", description = "Secure the cluster.")
        private boolean tls;

        @Option(names = "--floor", description = "Measure the bare network too, and judge each window's p99.")
        private boolean floor;

        @Option(
                names = "--dir",
                paramLabel = "D",
                description = "For logs and records. Default: a new temporary folder.")
        private @Nullable Path dir;

        @Option(names = "--port", paramLabel = "P", description = "The first port. Default: any that are free.")
        private @Nullable Integer port;

        @Override
        protected void run() throws IOException, InterruptedException {
            if (servers < Layout.DEFAULT_SERVERS) {
                throw wrongUsage("--servers must be at least " + Layout.DEFAULT_SERVERS);
            }
            DrillPlan plan = plan();
            Layout layout = checkUsage(() -> port == null ? Layout.onFreePorts(servers) : new Layout(servers, port));
            Path folder = dir == null ? Files.createTempDirectory("tarn-drill") : dir.toAbsolutePath();
            progress("Logs and records go to " + folder);
            List<String> join = Lists.newArrayList("bench", "drill", "join", file.toString());
            overrides.forEach(override -> join.add("--set=" + override));
            try (LocalDrill drill = new LocalDrill(plan, layout, tls, folder, this::progress)) {
                report(drill.run(join, floor));
            }
        }
    }

    @Command(name = "faults", description = "List the faults that you must make, with their seconds and hosts.")
    static final class Faults extends WithPlan {
        record Entry(int second, Timetable.Act act, List<String> hosts) {}

        @Override
        protected void run() {
            List<Entry> entries = timetable().faults().stream()
                    .map(fault -> new Entry(
                            fault.second(),
                            fault.act(),
                            fault.nodes().stream()
                                    .map(NodeConfig::host)
                                    .distinct()
                                    .toList()))
                    .toList();
            print(
                    Output.of(Map.of("faults", entries)),
                    entries.stream()
                            .map(entry -> "%4d %-6s %s"
                                    .formatted(entry.second(), entry.act(), String.join(" ", entry.hosts())))
                            .collect(Collectors.joining("\n")));
        }
    }

    @Command(name = "prepare", description = "Create and push the drill's datasets, on a new cluster.")
    static final class Prepare extends Part {
        @Override
        protected void run() throws IOException {
            try (Conductor conductor = new Conductor(timetable(), this::progress)) {
                conductor.prepare(out);
            }
        }
    }

    @Command(name = "join", description = "Run one generator's clients.")
    static final class Join extends Part {
        @Option(
                names = "--index",
                paramLabel = "I",
                required = true,
                description = "From 0 over all regions, the first region's first.")
        private int index;

        @Option(names = "--start", paramLabel = "TIME", description = START + " Default: ask for it once connected.")
        private @Nullable Instant start;

        @Option(names = "--floor", description = "Read from the region's `bench echo` processes instead.")
        private boolean floor;

        @Override
        protected void run() throws IOException {
            Generator generator = new Generator(plan(), cluster(), index, this::progress);
            if (floor) {
                generator.measureFloor(this::start, out);
            } else {
                generator.run(this::start, out);
            }
        }

        private Instant start() {
            if (start != null) {
                return start;
            }
            String line = IO.readln("When is second 0?\n");
            if (line == null) {
                throw wrongUsage("Give the start time with --start");
            }
            return Instant.parse(line.strip());
        }
    }

    @Command(name = "conduct", description = "Push, drain and restore on time, and check that the faults happen.")
    static final class Conduct extends Part {
        @Option(names = "--start", paramLabel = "TIME", required = true, description = START)
        private Instant start;

        @Override
        protected void run() throws IOException {
            try (Conductor conductor = new Conductor(timetable(), this::progress)) {
                conductor.run(start, out);
            }
        }
    }

    @Command(name = "check", description = "Judge the records. Exits 1 unless every promise and demand is kept.")
    static final class Check extends WithPlan {
        @Parameters(index = "1", paramLabel = "FOLDER", description = "Has the records of every part, at any depth.")
        private Path dir;

        @Override
        protected void run() throws IOException {
            report(DrillReport.of(plan(), cluster().regions().size(), dir, this::note));
        }
    }
}
