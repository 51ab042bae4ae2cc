package dev.tarn.bench.peers;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The CPU time that has been used up to one moment. Taking it costs the servers nothing.
 *
 * @param serverThreads nanoseconds by group of threads
 * @param idleSeconds by CPU
 */
public record CpuSample(
        long atNanos,
        Map<String, Long> serverThreads,
        Map<String, Long> clientThreads,
        Map<Integer, Double> idleSeconds) {
    private static final Pattern NOT_OF_THE_GROUP = Pattern.compile("^tarn-|[-#\\d ]+$| (Compiler)?Thre.*");

    public static CpuSample take(List<ProcessHandle> servers) {
        return new CpuSample(
                System.nanoTime(),
                threadNanos(servers),
                threadNanos(List.of(ProcessHandle.current())),
                Linux.idleSeconds());
    }

    /** What this process's threads have used since then, but for its compilers. */
    public double ownNanosSince(CpuSample earlier) {
        return Usage.growth(earlier.clientThreads, clientThreads, 1).entrySet().stream()
                .filter(group -> !isCompiler(group.getKey()))
                .mapToDouble(Map.Entry::getValue)
                .sum();
    }

    /** Threads whose names differ only in a number are one group. */
    static String groupOf(String threadName) {
        return NOT_OF_THE_GROUP.matcher(threadName.strip()).replaceAll("").replace(' ', '-');
    }

    static boolean isCompiler(String group) {
        return group.equals("C1") || group.equals("C2");
    }

    private static Map<String, Long> threadNanos(List<ProcessHandle> processes) {
        return processes.stream()
                .flatMap(process -> Linux.threadsOf(process).stream())
                .collect(Collectors.groupingBy(
                        thread -> groupOf(thread.name()), Collectors.summingLong(Linux.Task::cpuNanos)));
    }
}
