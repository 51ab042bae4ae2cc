package dev.tarn.runner;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Admits jobs until its cores are full. A job that wants more than there is runs alone. */
final class Machine {
    /** What a job's processes take for each core of its cost. */
    private static final double BYTES_PER_CORE = 3e9;

    /** The cores that a job may run on. */
    record Place(Cost cost, List<Integer> cores) {}

    private final int size;
    private final double coresWithMemory;
    private final List<Integer> shared;
    private final List<Cost> sharers = new ArrayList<>();

    Machine(List<Integer> cores, double memoryBytes) {
        this.size = cores.size();
        this.coresWithMemory = memoryBytes / BYTES_PER_CORE;
        this.shared = new ArrayList<>(cores);
    }

    static Machine here() throws IOException {
        return new Machine(allowedCores(), (double)
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());
    }

    private static List<Integer> allowedCores() throws IOException {
        int count = Runtime.getRuntime().availableProcessors();
        Path status = Path.of("/proc/self/status");
        if (!Files.exists(status)) {
            return IntStream.range(0, count).boxed().toList();
        }
        String ranges = Files.readString(status).replaceFirst("(?s).*Cpus_allowed_list:\\s*(\\S+).*", "$1");
        List<Integer> cores = new ArrayList<>();
        for (String range : ranges.split(",", -1)) {
            String[] ends = range.split("-", -1);
            IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                    .forEach(cores::add);
        }
        // A container's quota may be less.
        return cores.subList(0, count);
    }

    /** Waits until one of the jobs fits, and returns the first that does. */
    synchronized Job awaitRoom(List<Job> waiting) throws InterruptedException {
        while (true) {
            for (Job job : waiting) {
                if (hasRoom(job.cost())) {
                    return job;
                }
            }
            wait();
        }
    }

    synchronized Place admit(Cost cost) {
        if (!cost.exclusive()) {
            sharers.add(cost);
            return new Place(cost, List.copyOf(shared));
        }
        List<Integer> own = List.copyOf(shared.subList(0, ownCores(cost)));
        shared.removeAll(own);
        return new Place(cost, own);
    }

    synchronized boolean hasRoom(Cost cost) {
        if (cost.exclusive()) {
            // A job that already runs may be on any of the shared cores.
            return sharers.isEmpty() && shared.size() >= ownCores(cost);
        }
        double load = sharers.stream().mapToDouble(Cost::cores).sum();
        return sharers.isEmpty() ? !shared.isEmpty() : load + cost.cores() <= Math.min(shared.size(), coresWithMemory);
    }

    synchronized void release(Place place) {
        if (place.cost().exclusive()) {
            shared.addAll(place.cores());
        } else {
            sharers.remove(place.cost());
        }
        notifyAll();
    }

    /** The jobs that started beside an exclusive one would otherwise stay crowded on the cores that it left them. */
    synchronized void spreadOut() throws IOException, InterruptedException {
        if (shared.size() == size && canPin()) {
            for (ProcessHandle process : ProcessHandle.current().descendants().toList()) {
                new ProcessBuilder("taskset", "--all-tasks", "--pid", "-c", list(shared), "" + process.pid())
                        .redirectErrorStream(true)
                        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                        .start()
                        .waitFor();
            }
        }
    }

    /** What to put before a job's command to keep it in its place. Without Linux's taskset, nothing does. */
    List<String> pinning(Place place) {
        return place.cores().size() < size && canPin() ? List.of("taskset", "-c", list(place.cores())) : List.of();
    }

    private static boolean canPin() {
        return System.getProperty("os.name").equals("Linux");
    }

    private static String list(List<Integer> cores) {
        return String.join(",", cores.stream().map(String::valueOf).toList());
    }

    private int ownCores(Cost cost) {
        return Math.min(size, (int) cost.cores());
    }
}
