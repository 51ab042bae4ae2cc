package dev.tarn.lab;

import static java.util.stream.Collectors.joining;

import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.client.TarnClient;
import dev.tarn.verify.check.Checker;
import dev.tarn.verify.check.Timeline;
import dev.tarn.verify.check.Verdict;
import dev.tarn.verify.history.History;
import dev.tarn.verify.traffic.Recorder;
import dev.tarn.verify.traffic.Traffic;
import dev.tarn.verify.traffic.TrafficPlan;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "history",
        description = "Check the promises on a running cluster, from many machines, under faults that you make.",
        subcommands = {HistoryCommand.Create.class, HistoryCommand.Capture.class, HistoryCommand.Check.class})
final class HistoryCommand {
    @Command(name = "create", description = "Create a dataset for one recorded run.")
    static final class Create extends Subcommand {
        @Parameters(paramLabel = "DATASET", description = "A new name.")
        private String dataset;

        @Option(names = "--partitions", paramLabel = "N", description = "Default: the controller's choice.")
        private int partitions;

        @Option(names = "--ttl", paramLabel = "AGE", description = "How long streamed writes live. Default: for ever.")
        Duration ttl = Duration.ZERO;

        @Override
        protected void run() {
            try (TarnClient client = connect()) {
                TarnClient.await(Traffic.createDataset(client, dataset, partitions, ttl));
            }
            print(Output.object().put("dataset", dataset), "Created " + dataset);
        }
    }

    @Command(name = "record", description = "Send reads and writes, read all back at the end, and save what happened.")
    static final class Capture extends Subcommand {
        private static final int KEYS = 100_000;
        private static final int KEYS_PER_READ = 8;

        @Parameters(paramLabel = "DATASET", description = "Fresh from `history create`.")
        private String dataset;

        @Option(names = "--recorder", paramLabel = "I", description = "This one's number, from 0.")
        private int recorder;

        @Option(names = "--of", paramLabel = "N", description = "How many recorders there are. Default: 1.")
        private int recorders = 1;

        @Option(
                names = "--start",
                paramLabel = "TIME",
                required = true,
                description = "Such as 2030-01-31T12:00:00Z. The same for all recorders.")
        private Instant start;

        @Option(names = "--seconds", paramLabel = "S", required = true, description = "The same for all recorders.")
        private int seconds;

        @Option(
                names = "--rate",
                paramLabel = "N",
                description = "Batch-gets a second, and as many writes. Default: 100.")
        private int rate = 100;

        @Option(names = "--push-at", paramLabel = "SECOND", description = "Push a new version then. Repeatable.")
        private List<Integer> pushSeconds = new ArrayList<>();

        @Option(
                names = "--outage",
                paramLabel = "FROM-TO",
                description = "Seconds in which the faults go beyond what Served and Fresh cover. Repeatable.")
        private List<String> outages = new ArrayList<>();

        @Option(names = "--out", paramLabel = "FILE", required = true, description = "For `history check`.")
        private Path out;

        @Override
        protected void run() {
            if (recorder < 0 || recorder >= recorders || recorders > KEYS || seconds < 1 || rate < 1) {
                throw wrongUsage("--recorder must be from 0 to below --of, and --seconds and --rate positive");
            }
            Recorder.Schedule schedule = new Recorder.Schedule(
                    start,
                    seconds,
                    pushSeconds,
                    outages.stream().map(this::outage).toList());
            TrafficPlan plan = new TrafficPlan(dataset, recorder, recorders, KEYS, KEYS_PER_READ, rate, rate);
            History history = new History();
            // A path that can't be written fails before the run.
            history.write(out);
            try (Recorder running = new Recorder(cluster(), region(), plan, history)) {
                running.run(schedule, this::note);
            } finally {
                history.write(out);
            }
            int events = history.events().size();
            print(Output.object().put("events", events), "Recorded " + events + " events");
        }

        private Recorder.Outage outage(String text) {
            if (!text.matches("\\d{1,9}-\\d{1,9}")) {
                throw wrongUsage("--outage takes two seconds, such as 60-90, not " + text);
            }
            String[] seconds = text.split("-", 2);
            return new Recorder.Outage(Integer.parseInt(seconds[0]), Integer.parseInt(seconds[1]));
        }
    }

    @Command(
            name = "check",
            description = "Judge the recorders' histories together. Exits 1 unless every promise is kept.")
    static final class Check extends Subcommand {
        private static final Checker.Minimum MINIMUM = new Checker.Minimum(100, 100);

        @Parameters(paramLabel = "FILE", arity = "1..*", description = "The file of every recorder.")
        private List<Path> files;

        @Override
        protected void run() {
            List<History> histories = files.stream().map(History::read).toList();
            Checker.Result result = Checker.check(histories, MINIMUM);
            List<Timeline.Row> rows = Timeline.of(histories);
            long stalestMs = result.staleReads().stream()
                    .mapToLong(Checker.Stale::ageMs)
                    .max()
                    .orElse(0);
            print(
                    Output.of(Map.of("promises", result.verdicts(), "windows", rows, "stalest_ms", stalestMs)),
                    String.join(
                            "\n",
                            Timeline.HEADING,
                            rows.stream().map(Timeline.Row::line).collect(joining("\n")),
                            "The oldest saved write that a read lacked: " + stalestMs + " ms",
                            result.verdicts().stream().map(Verdict::text).collect(joining("\n"))));
            if (!result.passed()) {
                markFailed();
            }
        }
    }
}
