package dev.tarn.runner;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Admits a job while its cores and memory fit beside those that are booked, and its cores also beside those in use at the
 * moment. So a plan that is out of date or from a faster machine crowds no test. A job that wants more than there is runs alone.
 */
final class Machine {
    /** The rest is for the files that the jobs map, and for other programs. */
    private static final double SHARE_OF_MEMORY = 0.75;

    /** A job begins by starting JVMs. Counting on that spreads out the starts when many cores fall free at once. */
    private static final double CORES_AT_START = 3;
    /** The weight of the last second in a job's recent use. */
    private static final double SMOOTHING = 0.2;

    private static final int SECONDS_TO_CORRECT_A_GUESS = 45;

    /** The cores that a job may run on, and how much of the machine it fills. */
    static final class Place {
        private final Cost cost;
        private final List<Integer> cores;
        private double bookedCores;
        private long megabytes;
        private double recentCores;
        private double expectedCores;
        private double cpuSeconds;

        private Place(Cost cost, List<Integer> cores) {
            this.cost = cost;
            this.cores = cores;
            this.bookedCores = cost.cores();
            this.megabytes = cost.megabytes();
            this.expectedCores = Math.max(CORES_AT_START, cost.cores());
        }

        List<Integer> cores() {
            return cores;
        }
    }

    private final int size;
    private final double megabytes;
    private final List<Integer> shared;
    private final List<Place> running = new ArrayList<>();
    private double recentBusyCores;

    Machine(List<Integer> cores, double memoryBytes) {
        this.size = cores.size();
        this.megabytes = SHARE_OF_MEMORY * memoryBytes / (1 << 20);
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

    /**
     * Waits until the first job fits, and returns it. Narrow jobs would keep a wide one waiting until the end, so none may
     * pass it. Only an exclusive job can be passed, since it may need a machine that is much emptier.
     */
    synchronized Job awaitRoom(List<Job> waiting) throws InterruptedException {
        while (true) {
            for (Job job : waiting) {
                if (hasRoom(job.cost())) {
                    return job;
                }
                if (!job.cost().exclusive()) {
                    break;
                }
            }
            wait();
        }
    }

    synchronized Place admit(Cost cost) {
        Place place = new Place(cost, List.copyOf(cost.exclusive() ? shared.subList(0, ownCores(cost)) : shared));
        if (cost.exclusive()) {
            shared.removeAll(place.cores);
        }
        running.add(place);
        return place;
    }

    synchronized boolean hasRoom(Cost cost) {
        if (running.isEmpty()) {
            return true;
        }
        if (running.stream().mapToLong(place -> place.megabytes).sum() + cost.megabytes() > megabytes) {
            return false;
        }
        List<Place> sharers =
                running.stream().filter(place -> !place.cost.exclusive()).toList();
        if (cost.exclusive()) {
            // A job that already runs may be on any of the shared cores.
            return sharers.isEmpty() && shared.size() >= ownCores(cost);
        }
        double booked = sharers.stream().mapToDouble(place -> place.bookedCores).sum();
        double own = sharers.stream().mapToDouble(place -> place.recentCores).sum();
        double inUse =
                own + sharers.stream().mapToDouble(place -> place.expectedCores).sum();
        // Jobs use less beside other programs, which would look like room for more. Half the cores are always counted
        // on.
        double others = Math.clamp(recentBusyCores - own, 0, shared.size() / 2.0);
        return sharers.isEmpty() ? !shared.isEmpty() : Math.max(booked, inUse) + cost.cores() <= shared.size() - others;
    }

    /** Takes how busy each core has been with any program. Call it once a second. */
    synchronized void observe(Map<Integer, Double> busyShares) {
        double busy = shared.stream()
                .mapToDouble(core -> busyShares.getOrDefault(core, 0.0))
                .sum();
        recentBusyCores += SMOOTHING * (busy - recentBusyCores);
    }

    /** Takes what a job has used so far. Call it once a second. */
    synchronized void observe(Place place, Usage usage) {
        place.recentCores += SMOOTHING * (usage.cpuSeconds() - place.cpuSeconds - place.recentCores);
        place.expectedCores *= 1 - SMOOTHING;
        place.cpuSeconds = usage.cpuSeconds();
        place.megabytes = Math.max(place.megabytes, usage.megabytes());
        if (place.cost.guessed() && usage.isMeasured() && usage.seconds() >= SECONDS_TO_CORRECT_A_GUESS) {
            place.bookedCores = Cost.of(usage, 1).cores();
        }
        notifyAll();
    }

    synchronized void release(Place place) {
        running.remove(place);
        if (place.cost.exclusive()) {
            shared.addAll(place.cores);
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
