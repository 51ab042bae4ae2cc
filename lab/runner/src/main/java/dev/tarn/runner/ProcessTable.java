package dev.tarn.runner;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The machine's processes, from Linux's /proc. Elsewhere there are none. All jobs share one reading a second. */
final class ProcessTable {
    private static final Duration LIFE = Duration.ofMillis(900);

    /**
     * @param started tells it from an earlier process with the same pid
     * @param ticks its CPU time, with that of the children that it has waited for
     */
    record Row(long pid, long parent, long started, long ticks) {
        /** Those that no file backs, so that the JVMs' shared archive isn't counted once for each. */
        long privatePages() {
            return read(pid, "statm")
                    .map(text -> text.split(" ", -1))
                    .map(pages -> Long.parseLong(pages[1]) - Long.parseLong(pages[2]))
                    .orElse(0L);
        }
    }

    private static List<Row> rows = List.of();
    private static long readAt = System.nanoTime() - LIFE.toNanos();

    private ProcessTable() {}

    /** Oldest first, so a parent comes before its children. */
    static synchronized List<Row> recent() {
        if (System.nanoTime() - readAt >= LIFE.toNanos()) {
            readAt = System.nanoTime();
            rows = Stream.ofNullable(new File("/proc").list())
                    .flatMap(Arrays::stream)
                    .filter(name -> Character.isDigit(name.charAt(0)))
                    .map(Long::valueOf)
                    .flatMap(pid -> read(pid, "stat").map(stat -> parse(pid, stat)).stream())
                    .sorted(Comparator.comparingLong(Row::started).thenComparingLong(Row::pid))
                    .toList();
        }
        return rows;
    }

    /** See proc_pid_stat(5). The fields are counted from the state, since the name before it may have blanks. */
    private static Row parse(long pid, String stat) {
        String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
        long ticks = Arrays.stream(fields, 11, 15).mapToLong(Long::parseLong).sum();
        return new Row(pid, Long.parseLong(fields[1]), Long.parseLong(fields[19]), ticks);
    }

    private static Optional<String> read(long pid, String file) {
        try {
            return Optional.of(Files.readString(Path.of("/proc/" + pid, file), ISO_8859_1))
                    .filter(text -> !text.isEmpty());
        } catch (IOException gone) {
            return Optional.empty();
        }
    }
}
