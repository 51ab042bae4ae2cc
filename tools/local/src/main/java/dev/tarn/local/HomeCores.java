package dev.tarn.local;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Gives the servers' shared processes in a cluster that fills the machine one core each. Their hundreds of threads each run for a moment, and on
 * any other core would find nothing of their code in its caches. See journal/drill.md.
 */
public final class HomeCores {
    private static final Path TASKSET = Path.of("/usr/bin/taskset");

    private HomeCores() {}

    /** The cores that this process may use. Linux only. */
    public static List<Integer> allowed() {
        try {
            String ranges = Files.readString(Path.of("/proc/self/status"))
                    .replaceFirst("(?s).*Cpus_allowed_list:\\s*(\\S+).*", "$1");
            return Splitter.on(',')
                    .splitToStream(ranges)
                    .map(Splitter.on('-')::splitToList)
                    .flatMapToInt(range -> IntStream.rangeClosed(
                            Integer.parseInt(range.get(0)), Integer.parseInt(Iterables.getLast(range))))
                    .boxed()
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The words that go before a process's command, if any. */
    static List<String> wrapper(List<List<LocalNode>> processes, List<LocalNode> process) {
        List<Integer> cores = Files.isExecutable(TASKSET) ? allowed() : List.of();
        int place = pinned(processes, cores.size()).indexOf(process);
        return place < 0
                ? List.of()
                : List.of(TASKSET.toString(), "-c", cores.get(place).toString());
    }

    /** The servers' shared ones, if they take half the cores, since fewer may each need several. So does a log node at times. */
    static List<List<LocalNode>> pinned(List<List<LocalNode>> processes, int cores) {
        List<List<LocalNode>> shared =
                processes.stream().filter(process -> process.size() > 1).toList();
        return 2 * shared.size() < cores || shared.size() > cores ? List.of() : shared;
    }
}
