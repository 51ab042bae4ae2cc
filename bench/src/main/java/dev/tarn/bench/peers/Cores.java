package dev.tarn.bench.peers;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Which CPUs do what. Both stores get the same ones.
 *
 * @param support for Tarn's log, controllers and other regions; idle while Valkey runs
 */
record Cores(List<Integer> servers, List<Integer> support, List<Integer> load) {
    private static final String ALLOWED = "Cpus_allowed_list:";
    private static final int MAX_SUPPORT = 4;

    /** The CPUs that this process may use. */
    static List<Integer> allowed() throws IOException {
        String list = Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith(ALLOWED))
                .findFirst()
                .orElseThrow()
                .substring(ALLOWED.length());
        return Splitter.on(',')
                .trimResults()
                .splitToStream(list)
                .map(Splitter.on('-')::splitToList)
                .flatMapToInt(range ->
                        IntStream.rangeClosed(Integer.parseInt(range.getFirst()), Integer.parseInt(range.getLast())))
                .boxed()
                .toList();
    }

    static int neededFor(Shape shape) {
        return shape.servers() + 2;
    }

    static Cores divide(List<Integer> all, Shape shape) {
        int rest = all.size() - shape.servers();
        int support = Math.clamp(rest / 4, 1, MAX_SUPPORT);
        // The first CPUs take most of the machine's interrupts, so the servers get the last.
        return new Cores(all.subList(rest, all.size()), all.subList(0, support), all.subList(support, rest));
    }

    static String list(List<Integer> cpus) {
        return cpus.stream().map(String::valueOf).collect(joining(","));
    }

    static void pinThisProcess(List<Integer> cpus) throws IOException, InterruptedException {
        String pid = String.valueOf(ProcessHandle.current().pid());
        // It fails when a thread exits under it.
        for (int attempt = 0; attempt < 5; attempt++) {
            Process taskset = new ProcessBuilder("taskset", "--all-tasks", "--pid", "--cpu-list", list(cpus), pid)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start();
            if (taskset.waitFor() == 0) {
                return;
            }
        }
        throw new TarnException(ErrorCode.UNAVAILABLE, "taskset can't pin the load to CPUs " + list(cpus));
    }
}
