package dev.tarn.bench.peers;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tarn.local.HomeCores;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which CPUs do what. Both stores get the same ones.
 *
 * @param support for Tarn's log, controllers and other regions, and for the store whose turn it isn't
 */
public record Cores(List<Integer> servers, List<Integer> support, List<Integer> load) {

    private static final int MAX_SUPPORT = 6;
    private static final int BACKGROUND_SHARE = 7;
    /** Of so few CPUs for the load, the readers can spare none. */
    private static final int FEW = 3;

    /** The CPUs that this process may use. */
    public static List<Integer> allowed() {
        return HomeCores.allowed();
    }

    static int neededFor(int servers) {
        return servers + 2;
    }

    /** The servers get the CPUs that devices interrupt least. The disk's would pay for every fsync of the log. */
    static Cores divide(List<Integer> allowed, int servers) throws IOException {
        return divide(allowed, servers, MAX_SUPPORT);
    }

    static Cores divide(List<Integer> allowed, int servers, int mostSupport) throws IOException {
        Multiset<Integer> interrupts = deviceInterrupts();
        List<Integer> busiestFirst = allowed.stream()
                .sorted(Comparator.comparingInt(interrupts::count).reversed())
                .toList();
        int rest = allowed.size() - servers;
        int support = Math.clamp(rest / 4, 1, mostSupport);
        return new Cores(
                busiestFirst.subList(rest, allowed.size()),
                busiestFirst.subList(0, support),
                busiestFirst.subList(support, rest));
    }

    /** In hundreds, by CPU. */
    private static Multiset<Integer> deviceInterrupts() throws IOException {
        List<List<String>> rows = Files.readAllLines(Path.of("/proc/interrupts")).stream()
                .map(Splitter.on(' ').omitEmptyStrings()::splitToList)
                .toList();
        Multiset<Integer> counts = HashMultiset.create();
        for (List<String> row : rows) {
            for (int column = 0;
                    row.getFirst().matches("\\d+:") && column < rows.getFirst().size();
                    column++) {
                int cpu = Integer.parseInt(rows.getFirst().get(column).substring("CPU".length()));
                counts.add(cpu, (int) (Long.parseLong(row.get(column + 1)) / 100));
            }
        }
        return counts;
    }

    public static String list(List<Integer> cpus) {
        return cpus.stream().map(String::valueOf).collect(joining(","));
    }

    /** Where the generator does everything but read. */
    List<Integer> background() {
        return load.size() <= FEW ? support : load.subList(0, Math.ceilDiv(load.size(), BACKGROUND_SHARE));
    }

    List<Integer> readers() {
        return load.subList(load.size() > FEW ? background().size() : 0, load.size());
    }

    /** One process's share of the servers' CPUs. */
    List<Integer> ofServer(int index, int processes) {
        int each = servers.size() / processes;
        return servers.subList(index * each, (index + 1) * each);
    }

    /** All but the servers'. */
    List<Integer> others() {
        return Stream.concat(support.stream(), load.stream()).toList();
    }

    static void pinThisProcess(List<Integer> cpus) {
        pin(ProcessHandle.current(), cpus);
    }

    public static void pin(ProcessHandle process, List<Integer> cpus) {
        ProcessBuilder taskset = new ProcessBuilder("taskset", "-a", "-p", "-c", list(cpus), "" + process.pid())
                .redirectOutput(ProcessBuilder.Redirect.DISCARD);
        try {
            // It fails when a thread exits under it.
            for (int attempt = 0; attempt < 5; attempt++) {
                if (taskset.start().onExit().join().exitValue() == 0) {
                    return;
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        throw new TarnException(ErrorCode.UNAVAILABLE, "taskset can't pin a process to CPUs " + list(cpus));
    }
}
