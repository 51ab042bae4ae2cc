package dev.tarn.bench.peers;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The CPU time that has been used up to one moment. Taking it costs the servers nothing.
 *
 * @param serverThreads nanoseconds by group of threads
 * @param idleSeconds by CPU
 */
record CpuSample(
        long atNanos,
        Map<String, Long> serverThreads,
        Map<String, Long> clientThreads,
        Map<Integer, Double> idleSeconds) {
    private static final Pattern NOT_OF_THE_GROUP = Pattern.compile("^tarn-|[-#\\d ]+$| (Compiler)?Thre.*");

    static CpuSample take(List<ProcessHandle> servers) {
        return new CpuSample(
                System.nanoTime(),
                threadNanos(servers),
                threadNanos(List.of(ProcessHandle.current())),
                Linux.idleSeconds());
    }

    /** Threads whose names differ only in a number are one group. */
    static String groupOf(String threadName) {
        return NOT_OF_THE_GROUP.matcher(threadName.strip()).replaceAll("").replace(' ', '-');
    }

    private static Map<String, Long> threadNanos(List<ProcessHandle> processes) {
        Map<String, Long> sums = new HashMap<>();
        for (ProcessHandle process : processes) {
            try (Stream<Path> threads = Files.list(Path.of("/proc/" + process.pid() + "/task"))) {
                threads.forEach(thread -> add(thread, sums));
            } catch (IOException e) {
                throw new UncheckedIOException("A server has ended", e);
            }
        }
        return sums;
    }

    private static void add(Path thread, Map<String, Long> sums) {
        try {
            String times = Files.readString(thread.resolve("schedstat"));
            long nanos = Long.parseLong(times.substring(0, times.indexOf(' ')));
            sums.merge(groupOf(Files.readString(thread.resolve("comm"))), nanos, Long::sum);
        } catch (IOException _) {
            // The thread has ended. Its time still counts in the total of its process.
        }
    }
}
