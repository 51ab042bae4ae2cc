package dev.tarn.bench.peers;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What a fair comparison needs from the kernel, and Java doesn't offer. */
public final class Linux {
    // The same on all architectures.
    private static final long PIDFD_OPEN = 434;
    private static final long PIDFD_GETFD = 438;
    private static final long IPPROTO_TCP = 6;
    private static final long TCP_CONGESTION = 13;
    private static final int IDLE_COLUMN = 4;
    private static final int DISK_WAIT_COLUMN = 5;
    private static final int STEAL_COLUMN = 8;
    private static final int SENT_BYTES_COLUMN = 9;
    private static final double TICKS_PER_SECOND = 100;

    private Linux() {}

    record Task(int id, String name, long cpuNanos) {}

    static List<Task> threadsOf(ProcessHandle process) {
        try (Stream<Path> threads = Files.list(Path.of("/proc/" + process.pid() + "/task"))) {
            return threads.flatMap(Linux::taskAt).toList();
        } catch (IOException e) {
            throw new UncheckedIOException("Process " + process.pid() + " has ended", e);
        }
    }

    /** Empty if the thread has ended. */
    private static Stream<Task> taskAt(Path dir) {
        try {
            String times = Files.readString(dir.resolve("schedstat"));
            return Stream.of(new Task(
                    Integer.parseInt("" + dir.getFileName()),
                    Files.readString(dir.resolve("comm")),
                    Long.parseLong(times.substring(0, times.indexOf(' ')))));
        } catch (IOException _) {
            return Stream.empty();
        }
    }

    /** Threads that it starts later inherit this. */
    static void pinThisThread(List<Integer> cpus) {
        if (!pinThread(0, cpus)) {
            throw new IllegalStateException("Can't pin a thread to CPUs " + cpus);
        }
    }

    /** False if refused, as when the thread has ended. */
    static boolean pinThread(int id, List<Integer> cpus) {
        BitSet mask = new BitSet();
        cpus.forEach(mask::set);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment words = arena.allocateFrom(JAVA_LONG, mask.toLongArray());
            return call("sched_setaffinity", id, words.byteSize(), words.address(), 0, 0) == 0;
        }
    }

    /** Moves the calling thread to a network namespace. */
    static void enterNetwork(Path namespace) {
        try (Arena arena = Arena.ofConfined()) {
            int file = call("open", arena.allocateFrom("" + namespace).address(), 0, 0, 0, 0);
            int result = call("setns", file, 0, 0, 0, 0);
            call("close", file, 0, 0, 0, 0);
            if (result != 0) {
                throw new IllegalStateException("Can't enter " + namespace);
            }
        }
    }

    /** By a network device of this process's namespace. */
    static long bytesSent(String device) {
        try (Stream<String> lines = Files.lines(Path.of("/proc/net/dev"))) {
            return lines.map(Splitter.onPattern("[: ]").omitEmptyStrings()::splitToList)
                    .filter(row -> row.getFirst().equals(device))
                    .mapToLong(row -> Long.parseLong(row.get(SENT_BYTES_COLUMN)))
                    .sum();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Gives a child's sockets a congestion control, which those that it accepts later inherit. False if refused. */
    static boolean setCongestionControl(ProcessHandle child, String name) throws IOException {
        int process = call("syscall", PIDFD_OPEN, child.pid(), 0, 0, 0);
        boolean set = false;
        try (Arena arena = Arena.ofConfined();
                Stream<Path> descriptors = Files.list(Path.of("/proc/" + child.pid() + "/fd"))) {
            long text = arena.allocateFrom(name).address();
            for (Path descriptor : descriptors.toList()) {
                int copy = call("syscall", PIDFD_GETFD, process, Long.parseLong("" + descriptor.getFileName()), 0, 0);
                set |= call("setsockopt", copy, IPPROTO_TCP, TCP_CONGESTION, text, name.length()) == 0;
                call("close", copy, 0, 0, 0, 0);
            }
        } finally {
            call("close", process, 0, 0, 0, 0);
        }
        return set;
    }

    /** For how long the host has kept these virtual CPUs waiting, together. */
    public static double stolenSeconds(List<Integer> cpus) {
        Map<Integer, Double> stolen = secondsByCpu(STEAL_COLUMN);
        return cpus.stream().mapToDouble(cpu -> stolen.getOrDefault(cpu, 0.0)).sum();
    }

    /** The same for all of them. */
    static double stolenSeconds() {
        return stolenSeconds(List.copyOf(secondsByCpu().keySet()));
    }

    static Map<Integer, Double> idleSeconds() {
        return secondsByCpu(IDLE_COLUMN, DISK_WAIT_COLUMN);
    }

    private static Map<Integer, Double> secondsByCpu(int... columns) {
        try (Stream<String> lines = Files.lines(Path.of("/proc/stat"))) {
            return lines.map(Splitter.on(' ').omitEmptyStrings()::splitToList)
                    .filter(row -> row.getFirst().matches("cpu\\d+"))
                    .collect(Collectors.toMap(
                            row -> Integer.parseInt(row.getFirst().substring("cpu".length())),
                            row -> IntStream.of(columns)
                                            .mapToLong(column -> Long.parseLong(row.get(column)))
                                            .sum()
                                    / TICKS_PER_SECOND));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @SuppressWarnings("restricted")
    private static int call(String function, long a, long b, long c, long d, long e) {
        Linker linker = Linker.nativeLinker();
        MethodHandle handle = linker.downcallHandle(
                linker.defaultLookup().findOrThrow(function),
                FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));
        try {
            return (int) handle.invokeExact(a, b, c, d, e);
        } catch (Throwable thrown) {
            throw new IllegalStateException(thrown);
        }
    }
}
