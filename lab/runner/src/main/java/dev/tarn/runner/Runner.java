package dev.tarn.runner;

import dev.tarn.runner.Execution.Outcome;
import dev.tarn.runner.Result.Status;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Runs the jobs of all modules from one queue. scripts/test.sh starts it in the checkout's root, with the arguments
 * {@code OUTPUT_FOLDER text|json [CLASS...]}.
 */
public final class Runner {
    static final boolean WITH_LONG_TESTS =
            !System.getenv().getOrDefault("TARN_LONG_TESTS", "").isEmpty();

    private static final Duration PATIENCE = Duration.ofMinutes(20);
    /** Jobs with cores of their own can start only on an empty machine. The longest of the rest would hold up the end. */
    private static final Comparator<Job> ORDER = Comparator.comparing(
                    (Job job) -> job.cost().exclusive())
            .thenComparingDouble(job -> job.cost().seconds())
            .reversed();

    private final Path dir;
    private final Path times;
    private final PrintStream out;
    private final long start = System.nanoTime();

    Runner(Path dir, PrintStream out) {
        this.dir = dir;
        this.times = dir.resolve("times.txt");
        this.out = out;
    }

    public static void main(String[] args) throws IOException, InterruptedException, ExecutionException {
        Runtime.getRuntime().addShutdownHook(new Thread(Runner::stopJobs));
        boolean json = args[1].equals("json");
        List<String> named = List.of(args).subList(2, args.length);
        Plan plan = new Plan(Path.of("").toAbsolutePath());
        Runner runner = new Runner(Path.of(args[0]).toAbsolutePath(), json ? System.err : System.out);
        List<Outcome> outcomes =
                runner.run(named.isEmpty() ? plan.everything(WITH_LONG_TESTS) : plan.only(named), Machine.here());
        plan.measuredBy(outcomes).write(runner.dir.resolve("test-costs.txt"));
        if (named.isEmpty() && !WITH_LONG_TESTS) {
            runner.out.println("The long scenarios were left out. TARN_LONG_TESTS=1 adds them.");
        }
        boolean ok = runner.judge(outcomes);
        long passed = count(outcomes, Status.PASSED);
        long failed = count(outcomes, Status.FAILED);
        long skipped = count(outcomes, Status.SKIPPED);
        System.out.println(
                json
                        ? "{\"ok\":%s,\"passed\":%s,\"failed\":%s,\"skipped\":%s}"
                                .formatted(ok, passed, failed, skipped)
                        : "%s passed, %s failed, %s skipped".formatted(passed, failed, skipped));
        System.exit(ok ? 0 : 1);
    }

    List<Outcome> run(List<Job> jobs, Machine machine) throws IOException, InterruptedException, ExecutionException {
        out.println("The jobs' logs and times are in " + dir);
        Files.writeString(times, " start   wall    cpu     MB booked  passed failed skipped  job\n");
        out.print(Files.readString(times));
        List<Future<Outcome>> started = new ArrayList<>();
        Thread watcher = Thread.ofPlatform().daemon().start(() -> watch(machine));
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Job> waiting = new ArrayList<>(jobs);
            waiting.sort(ORDER);
            while (!waiting.isEmpty()) {
                Job job = machine.awaitRoom(waiting);
                waiting.remove(job);
                Machine.Place place = machine.admit(job.cost());
                started.add(threads.submit(() -> {
                    try {
                        return note(new Execution(job, dir, PATIENCE)
                                .run(machine.pinning(place), usage -> machine.observe(place, usage)));
                    } finally {
                        machine.release(place);
                        if (job.cost().exclusive()) {
                            machine.spreadOut();
                        }
                    }
                }));
            }
        }
        watcher.interrupt();
        List<Outcome> outcomes = new ArrayList<>();
        for (Future<Outcome> outcome : started) {
            outcomes.add(outcome.get());
        }
        return outcomes;
    }

    private static void watch(Machine machine) {
        CoreTimes cores = new CoreTimes();
        try {
            while (true) {
                machine.observe(cores.busyShares());
                Thread.sleep(Duration.ofSeconds(1));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Prints the failures, and returns whether the run has passed. */
    boolean judge(List<Outcome> outcomes) {
        List<String> failed = new ArrayList<>();
        boolean anyRan = false;
        for (Outcome outcome : outcomes) {
            for (Result result : outcome.results()) {
                anyRan |= result.status() != Status.SKIPPED || result.detail().startsWith("Known bug ");
                if (result.status() == Status.FAILED) {
                    failed.add(result.test());
                    out.printf(
                            "%n=== %s%n%s%nLog: %s%n",
                            result.test(), result.detail().strip(), outcome.log());
                }
            }
        }
        out.println();
        failed.forEach(test -> out.println("FAILED " + test));
        if (!anyRan) {
            out.println("No test ran.");
        }
        return anyRan && failed.isEmpty();
    }

    private synchronized Outcome note(Outcome outcome) throws IOException {
        if (outcome.results().isEmpty() && outcome.job().hasTests()) {
            return outcome;
        }
        String line = String.format(
                Locale.ROOT,
                "%6.0f %6.0f %6.0f %6d %6.1f  %6d %6d %7d  %s%n",
                (System.nanoTime() - start) / 1e9 - outcome.usage().seconds(),
                outcome.usage().seconds(),
                outcome.usage().cpuSeconds(),
                outcome.usage().megabytes(),
                outcome.job().cost().cores(),
                outcome.count(Status.PASSED),
                outcome.count(Status.FAILED),
                outcome.count(Status.SKIPPED),
                outcome.job().name());
        Files.writeString(times, line, StandardOpenOption.APPEND);
        out.print(line);
        return outcome;
    }

    private static long count(List<Outcome> outcomes, Status status) {
        return outcomes.stream().mapToLong(outcome -> outcome.count(status)).sum();
    }

    private static void stopJobs() {
        try {
            Execution.stop(ProcessHandle.current().descendants().toList());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
