package dev.tarn.runner;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tarn.runner.Result.Status;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Runs a job's process to its end. A crash or a hang becomes one more failure among its results. */
final class Execution {
    private static final Duration TIME_TO_EXIT = Duration.ofSeconds(20);
    private static final Path SETSID = Path.of("/usr/bin/setsid");
    private static final int LOG_TAIL_LINES = 60;

    record Outcome(Job job, Path log, Usage usage, List<Result> results) {
        long count(Status status) {
            return results.stream().filter(result -> result.status() == status).count();
        }
    }

    private final Job job;
    private final Duration patience;
    private final Path log;
    private final Path resultsFile;

    /** The job counts as hung once none of its tests has ended for as long as {@code patience}. */
    Execution(Job job, Path dir, Duration patience) {
        this.job = job;
        this.patience = patience;
        this.log = dir.resolve(job.name() + ".log");
        this.resultsFile = dir.resolve(job.name() + ".tsv");
    }

    Outcome run(List<String> pinning, Consumer<Usage> eachSecond) throws IOException, InterruptedException {
        Process process = start(pinning);
        Meter meter = new Meter(process.pid());
        boolean ended = awaitEnd(process, () -> eachSecond.accept(meter.sample()));
        if (!ended) {
            stop(Stream.concat(Stream.of(process.toHandle()), process.descendants())
                    .toList());
        }
        List<String> lines = Files.readAllLines(resultsFile);
        List<Result> results = new ArrayList<>();
        lines.stream()
                .filter(line -> !line.equals(Result.END))
                .map(Result::parse)
                .forEach(results::add);
        if (!ended) {
            results.add(failure("It hung: no test ended for " + patience.toSeconds() + " s"));
        } else if (process.exitValue() != 0) {
            results.add(failure("It exited with status " + process.exitValue()));
        } else if (job.hasTests() && !lines.contains(Result.END)) {
            results.add(failure("It exited before its last test"));
        }
        return new Outcome(job, log, meter.usage(), results);
    }

    /** Ends the processes, and gives the JVMs among them time to show their threads. */
    static void stop(List<ProcessHandle> all) throws InterruptedException {
        all.forEach(ProcessHandle::destroy);
        long start = System.nanoTime();
        while (all.stream().anyMatch(ProcessHandle::isAlive) && System.nanoTime() - start < TIME_TO_EXIT.toNanos()) {
            Thread.sleep(100);
        }
        all.forEach(ProcessHandle::destroyForcibly);
    }

    private Process start(List<String> pinning) throws IOException {
        Files.createFile(resultsFile);
        ProcessBuilder builder = new ProcessBuilder()
                .directory(job.workingDir().toFile())
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        // Linux may divide the CPU evenly among sessions, and each node of a local cluster has its own.
        if (Files.isExecutable(SETSID)) {
            builder.command().addFirst(SETSID.toString());
        }
        builder.command().addAll(pinning);
        builder.command().addAll(job.command());
        builder.environment().put(TestJvm.RESULTS_FILE, resultsFile.toString());
        builder.environment()
                .put(TestJvm.RUNNER_PID, String.valueOf(ProcessHandle.current().pid()));
        return builder.start();
    }

    private boolean awaitEnd(Process process, Runnable eachSecond) throws IOException, InterruptedException {
        long size = 0;
        long lastProgress = System.nanoTime();
        while (!process.waitFor(Duration.ofSeconds(1))) {
            eachSecond.run();
            if (Files.size(resultsFile) > size) {
                size = Files.size(resultsFile);
                lastProgress = System.nanoTime();
            } else if (System.nanoTime() - lastProgress > patience.toNanos()) {
                return false;
            }
        }
        return true;
    }

    private Result failure(String cause) throws IOException {
        List<String> lines = new String(Files.readAllBytes(log), UTF_8).lines().toList();
        List<String> tail = lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size());
        return new Result(Status.FAILED, 0, job.name(), cause + ". Its log ends with:\n" + String.join("\n", tail));
    }
}
