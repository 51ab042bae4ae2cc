package dev.tarn.bench.peers;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Where a trial's CPU time went.
 *
 * @param serverThreads nanoseconds a key, by group of threads
 * @param busy the share of the time that each group of cores was not idle
 */
record Usage(
        double messagesPerRead,
        Map<String, Double> serverThreads,
        Map<String, Double> clientThreads,
        Map<String, Double> busy) {
    static final Usage UNKNOWN = new Usage(0, Map.of(), Map.of(), Map.of());

    private static final double LEAST_SHARE_SHOWN = 0.003;
    private static final int CLIENT_THREADS_SHOWN = 5;
    private static final double SATURATED = 0.9;

    static Usage between(CpuSample first, CpuSample last, Cores cores, double keysPerSecond, double messagesPerRead) {
        double seconds = (last.atNanos() - first.atNanos()) / 1e9;
        Map<Integer, Double> idle = growth(first.idleSeconds(), last.idleSeconds(), seconds);
        Function<List<Integer>, Double> busyShare = cpus -> Math.max(
                0,
                1
                        - cpus.stream()
                                        .mapToDouble(cpu -> idle.getOrDefault(cpu, 0.0))
                                        .sum()
                                / cpus.size());
        Map<String, Double> busy = new LinkedHashMap<>();
        busy.put("servers", busyShare.apply(cores.servers()));
        busy.put("readers", busyShare.apply(cores.readers()));
        busy.put("writers", busyShare.apply(cores.background()));
        busy.put("log", busyShare.apply(cores.support()));
        double keys = Math.max(1, keysPerSecond * seconds);
        return new Usage(
                messagesPerRead,
                growth(first.serverThreads(), last.serverThreads(), keys),
                growth(first.clientThreads(), last.clientThreads(), keys),
                busy);
    }

    static <K> Map<K, Double> growth(Map<K, ? extends Number> first, Map<K, ? extends Number> last, double per) {
        Map<K, Double> grown = new HashMap<>();
        last.forEach((key, value) -> grown.put(key, value.doubleValue() / per));
        first.forEach((key, value) -> grown.computeIfPresent(key, (_, sum) -> sum - value.doubleValue() / per));
        return grown;
    }

    boolean readersWereSaturated() {
        return busy.getOrDefault("readers", 0.0) > SATURATED;
    }

    /** Empty if nothing is known. */
    String summary() {
        return busy.isEmpty()
                ? ""
                : busy.entrySet().stream()
                        .map(group -> group.getKey() + " " + Math.round(100 * group.getValue()))
                        .collect(Collectors.joining(
                                " ",
                                String.format(Locale.ROOT, "; %.2f messages a read; %% busy: ", messagesPerRead),
                                ""));
    }

    String threadLines() {
        // A young server's compilers take whatever time is left, and so hide a change in the rest.
        double lasting = serverThreads.entrySet().stream()
                .filter(group -> !CpuSample.isCompiler(group.getKey()))
                .mapToDouble(Map.Entry::getValue)
                .sum();
        return "  server: " + largestFirst(serverThreads, serverThreads.size()) + "; without compilers "
                + Math.round(lasting) + "\n  client: " + largestFirst(clientThreads, CLIENT_THREADS_SHOWN);
    }

    static String largestFirst(Map<String, Double> costs, int most) {
        double least = LEAST_SHARE_SHOWN
                * costs.values().stream().mapToDouble(cost -> Math.max(0, cost)).sum();
        return costs.entrySet().stream()
                .filter(cost -> cost.getValue() >= least)
                .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
                .limit(most)
                .map(cost -> cost.getKey() + " " + Math.round(cost.getValue()))
                .collect(Collectors.joining(", "));
    }
}
