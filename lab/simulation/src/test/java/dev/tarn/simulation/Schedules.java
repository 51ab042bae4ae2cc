package dev.tarn.simulation;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Runs a script under many seeds, side by side, and says how to look into a failure. */
final class Schedules {
    /** More than a few wait for each other in the kernel, which maps a process's files under one lock. */
    private static final int THREADS = Integer.getInteger(
            "simulation.threads", Math.min(8, Runtime.getRuntime().availableProcessors()));

    private static final int FAILURES_SHOWN = 20;
    private static final int TRACE_LINES_SHOWN = 40;

    private Schedules() {}

    /** Throws if any seed fails. Returns the simulated time in milliseconds. */
    static long check(long firstSeed, long count, Function<RandomGenerator, Shape> shape, Consumer<Simulation> script) {
        SortedMap<Long, Throwable> failures = new ConcurrentSkipListMap<>();
        LongAdder simulatedMs = new LongAdder();
        AtomicLong seeds = new AtomicLong(firstSeed);
        Runnable worker = () -> {
            for (long seed = seeds.getAndIncrement();
                    seed < firstSeed + count && failures.size() < FAILURES_SHOWN;
                    seed = seeds.getAndIncrement()) {
                Simulation.Result result = Simulation.run(seed, shape, script, false);
                simulatedMs.add(result.simulatedMs());
                if (result.failure() != null) {
                    failures.put(seed, result.failure());
                }
            }
        };
        try (ExecutorService threads = Executors.newFixedThreadPool(THREADS)) {
            Stream.generate(() -> CompletableFuture.runAsync(worker, threads))
                    .limit(THREADS)
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        if (!failures.isEmpty()) {
            long first = failures.firstKey();
            List<String> trace = Simulation.run(first, shape, script, true).trace();
            throw new AssertionError(describe(failures, trace), failures.get(first));
        }
        return simulatedMs.sum();
    }

    private static String describe(SortedMap<Long, Throwable> failures, List<String> trace) {
        StringBuilder text = new StringBuilder();
        failures.forEach((seed, failure) -> text.append("\nSeed " + seed + ": " + failure.getMessage()));
        Path file = Path.of("target", "trace-" + failures.firstKey() + ".txt").toAbsolutePath();
        try {
            MoreFiles.createParentDirectories(file);
            Files.write(file, trace);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        text.append("\nThe first one's faults follow. Its whole trace is in " + file);
        trace.stream()
                .filter(line -> line.contains("  fault: "))
                .limit(TRACE_LINES_SHOWN)
                .forEach(line -> text.append('\n').append(line));
        return text.toString();
    }
}
