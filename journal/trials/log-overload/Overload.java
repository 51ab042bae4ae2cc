import dev.tarn.log.*;
import dev.tarn.protocol.*;
import dev.tarn.protocol.config.*;
import java.nio.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.*;

/**
 * Started by ./run. Forty writers in east send values of 15 KB at a fixed rate to 96 partitions, of which eight take a third.
 * Steps: squeeze (the warm nodes now share one core), rate=MB/s, run=S, starve=S (west has a tenth of its core), freeze=S (west), drop=S (the link east to west),
 * push=TASKS,MB,KB_A_BLOCK (led from east), check (reads the stream back).
 */
public class Overload {
    static final List<String> REGIONS = List.of("east", "central", "west");
    static final int PARTITIONS = 96, VALUE = 15_000, WRITERS = Integer.getInteger("writers", 40);
    static final List<Process> nodes = new ArrayList<>();
    static final Topic STREAM = Topic.stream(1);
    static final AtomicLong pushed = new AtomicLong();
    static final Map<String, Integer> failures = new ConcurrentHashMap<>();
    static final Map<Long, Long> savedAt = new ConcurrentHashMap<>();
    static final Set<Long> refused = ConcurrentHashMap.newKeySet();
    static final List<String> summary = new ArrayList<>();
    static List<Long> delays = new ArrayList<>(), stepDelays = new ArrayList<>();
    static volatile double rate;
    static volatile String step = "", copies = "";
    static long stepFailures, pushes;

    public static void main(String[] args) throws Exception {
        Path dir = Path.of(args[1]);
        Process links = new ProcessBuilder("setsid", dir + "/links", "regions", System.getProperty("mbit", "10000")).start();
        links.inputReader().readLine();
        String text = "format = 1\nid = \"" + UUID.randomUUID() + "\"\n";
        for (String r : REGIONS) {
            text += "[[nodes]]\nname=\"%1$s-log-1\"\nrole=\"log\"\nregion=\"%1$s\"\nzone=\"a\"\nhost=\"%1$s.test\"\nlisten=\"0.0.0.0\"\nport=%2$d\ndir=\"%1$s\"\n"
                    .formatted(r, 11000 + 4 * REGIONS.indexOf(r));
        }
        Path file = Files.writeString(dir.resolve("cluster.toml"), text);
        ClusterFile.addSecurity(file, "security");
        dev.tarn.bench.Tools.issueCertificates(ClusterFile.read(file));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> nodes.forEach(node -> node.destroyForcibly().onExit().join())));
        for (String r : REGIONS) {
            ProcessBuilder node = new ProcessBuilder("setsid", "taskset", "-c", args[2].split(",")[nodes.size()], args[0], "log", r + "-log-1", "--cluster", "" + file);
            node.environment().remove("TARN_CROWDED");
            node.environment().put("TARN_JAVA_OPTS", "-Xmx3g -Djdk.net.hosts.file=" + dir + "/" + r + ".hosts " + System.getProperty("node", ""));
            nodes.add(node.redirectErrorStream(true).redirectOutput(dir.resolve(r + ".log").toFile()).start());
        }
        ClusterConfig config = ClusterFile.read(file).asNode("east-log-1");
        LogAdmin admin = new KafkaLogAdmin(config);
        Thread.sleep(8_000);
        while (admin.create(STREAM, PARTITIONS).handle((_, failure) -> failure).join() != null) Thread.sleep(500);
        List<KafkaLog> writers = Stream.generate(() -> new KafkaLog(config, "east")).limit(WRITERS).toList();
        for (KafkaLog writer : writers) {
            writer.tellTime(System.currentTimeMillis(), 0);
            while (IntStream.range(0, 6).mapToObj(p -> writer.append(STREAM, p, new byte[1]).handle((_, failure) -> failure))
                    .toList().stream().anyMatch(end -> end.join() != null)) Thread.sleep(500);
        }
        // As servers do.
        Executors.newSingleThreadScheduledExecutor().scheduleWithFixedDelay(() -> writers.forEach(writer -> writer.tellTime(System.currentTimeMillis() - 100, 200)), 1, 1, TimeUnit.SECONDS);
        Thread.ofPlatform().daemon().start(() -> write(writers));
        Thread.ofPlatform().daemon().start(() -> watchCopies(config));
        Thread.ofPlatform().daemon().start(Overload::report);
        for (String next : List.of(args).subList(3, args.length)) {
            String[] parts = next.split("[=,]");
            int n = parts.length > 1 ? Integer.parseInt(parts[1]) : 0;
            String west = "" + nodes.get(2).pid(), more = "";
            step = next;
            synchronized (Overload.class) { stepDelays = new ArrayList<>(); stepFailures = 0; }
            long began = System.nanoTime();
            switch (parts[0]) {
                case "rate" -> { rate = n; continue; }
                case "squeeze" -> {
                    for (Process node : nodes) run("sh", "-c", "for _ in 1 2; do taskset -apc " + args[2].split(",")[0] + " " + node.pid() + " >/dev/null; done; true");
                    summary.clear();
                    continue;
                }
                case "run" -> Thread.sleep(1000L * n);
                case "starve" -> run("python3", "-c", "import os,time\nfor _ in range(%d): os.kill(%2$s,19); time.sleep(.09); os.kill(%2$s,18); time.sleep(.01)".formatted(10 * n, west));
                case "freeze" -> run("sh", "-c", "kill -STOP " + west + "; sleep " + n + "; kill -CONT " + west);
                case "drop" -> run("sh", "-c", "for a in 0.2 2.0; do ip route add blackhole 127.77.$a; done; sleep " + n + "; for a in 0.2 2.0; do ip route del blackhole 127.77.$a; done");
                case "push" -> more = push(config, admin, n, Integer.parseInt(parts[2]), Integer.parseInt(parts[3]) << 10);
                case "check" -> { summary.add(check(config)); continue; }
                default -> throw new IllegalArgumentException(next);
            }
            synchronized (Overload.class) {
                summary.add("%s at %.0f: %s, %d failed%s".formatted(next, rate, describe(stepDelays, (System.nanoTime() - began) / 1e9), stepFailures, more));
            }
        }
        long deposed = 0;
        for (String r : REGIONS) deposed += Files.readAllLines(dir.resolve(r + ".log")).stream().filter(line -> line.contains("loses its lead")).count();
        System.out.println(String.join(" | ", summary) + " | deposed " + deposed);
        System.exit(0);
    }

    static void run(String... command) throws Exception {
        if (new ProcessBuilder(command).inheritIO().start().waitFor() != 0) throw new IllegalStateException(command[0]);
    }

    static void write(List<KafkaLog> writers) {
        Random random = new Random();
        byte[] noise = new byte[VALUE];
        random.nextBytes(noise);
        noise[0] = 0;
        double due = 0;
        for (long id = 0, last = System.nanoTime(); ; LockSupport.parkNanos(10_000_000)) {
            long sent = System.nanoTime();
            for (due += rate * (sent - last) / 1e3 / VALUE, last = sent; due >= 1; due--) {
                long own = ++id;
                int partition = random.nextInt(random.nextInt(4) == 0 ? 8 : PARTITIONS);
                writers.get(random.nextInt(WRITERS)).append(STREAM, partition, ByteBuffer.wrap(noise.clone()).putLong(1, own).array()).whenComplete((offset, failure) -> {
                    synchronized (Overload.class) {
                        if (failure == null) {
                            savedAt.put(own, offset * PARTITIONS + partition);
                            delays.add((System.nanoTime() - sent) / 1_000_000);
                            stepDelays.add(delays.getLast());
                        } else {
                            ErrorCode code = ((TarnException) (failure instanceof CompletionException ? failure.getCause() : failure)).code();
                            if (code != ErrorCode.OUTCOME_UNKNOWN) refused.add(own);
                            failures.merge("" + code, 1, Integer::sum);
                            stepFailures++;
                        }
                    }
                });
            }
        }
    }

    /** Each task has a connection of its own, and the window of a pusher with 1 GiB of heap. */
    static String push(ClusterConfig config, LogAdmin admin, int tasks, int megabytes, int blockBytes) throws Exception {
        Topic topic = Topic.batch(1, ++pushes);
        while (admin.create(topic, 48, "east").handle((_, failure) -> failure).join() != null) Thread.sleep(500);
        byte[] block = new byte[blockBytes];
        new Random().nextBytes(block);
        int each = (int) (megabytes * 1_000_000L / blockBytes / tasks);
        AtomicInteger failed = new AtomicInteger();
        List<Long> ends = Collections.synchronizedList(new ArrayList<>());
        long began = System.nanoTime();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int task = 0; task < tasks; task++) {
                // A scheduler starts them over some seconds.
                Thread.sleep(Integer.getInteger("gap", 20));
                threads.submit(() -> {
                    KafkaLog log = new KafkaLog(config, "east");
                    int places = (64 << 20) / blockBytes, first = ThreadLocalRandom.current().nextInt(48);
                    Semaphore window = new Semaphore(places);
                    for (int i = 0; i < each; i++) {
                        window.acquire();
                        log.append(topic, (first + i) % 48, block).whenComplete((_, failure) -> {
                            if (failure == null) pushed.addAndGet(blockBytes); else failed.incrementAndGet();
                            window.release();
                        });
                    }
                    window.acquire(places);
                    ends.add((System.nanoTime() - began) / 1_000_000);
                    log.closeSoon();
                    return null;
                });
            }
        }
        admin.delete(topic);
        return "; push %.1f MB/s, half done %d ms, all %d ms, %d blocks failed".formatted(1e-3 * each * tasks * blockBytes / ends.getLast(), ends.get(tasks / 2), ends.getLast(), failed.get());
    }

    /** Each saved write is at its offset, none is there twice, and none that was refused is there. */
    static String check(ClusterConfig config) throws Exception {
        rate = 0;
        Thread.sleep(3_000);
        KafkaLog log = new KafkaLog(config, "east");
        Map<Long, Long> found = new ConcurrentHashMap<>();
        AtomicLong twice = new AtomicLong();
        Map<Long, Long> saved = Map.copyOf(savedAt);
        try (ExecutorService threads = Executors.newFixedThreadPool(24)) {
            IntStream.range(0, PARTITIONS).forEach(partition -> threads.submit(() -> {
                long end = log.append(STREAM, partition, new byte[1]).get();
                try (Log.Cursor cursor = log.open(STREAM, partition, 0, LogRecord.NO_EPOCH)) {
                    for (long at = -1; at < end; ) {
                        for (LogRecord record : cursor.next().get()) {
                            at = record.offset();
                            ByteBuffer value = ByteBuffer.wrap(record.value());
                            if (value.remaining() == VALUE && found.put(value.getLong(1), at * PARTITIONS + partition) != null) twice.incrementAndGet();
                        }
                    }
                }
                return null;
            }));
        }
        return "of %d saved, %d missing, %d twice, %d refused but there".formatted(saved.size(),
                saved.entrySet().stream().filter(write -> !write.getValue().equals(found.get(write.getKey()))).count(), twice.get(), refused.stream().filter(found::containsKey).count());
    }

    static void watchCopies(ClusterConfig config) {
        var kafka = new KafkaClients(config).admin();
        for (; ; LockSupport.parkNanos(2_000_000_000L)) {
            try {
                var all = kafka.describeTopics(kafka.listTopics().names().get()).allTopicNames().get().values().stream().flatMap(topic -> topic.partitions().stream()).toList();
                copies = "out " + all.stream().mapToInt(p -> 3 - p.isr().size()).sum() + ", leads " + new TreeMap<>(all.stream().collect(Collectors.groupingBy(p -> p.leader() == null ? "none" : "" + p.leader().rack().charAt(0), Collectors.counting())));
            } catch (Exception e) {
                copies = "no metadata";
            }
        }
    }

    static void report() {
        long began = System.nanoTime();
        long[] cpu = new long[4];
        long opened = 0;
        for (long last = began; ; ) {
            LockSupport.parkNanos(5_000_000_000L);
            long now = System.nanoTime();
            double seconds = (now - last) / 1e9;
            last = now;
            String busy = "";
            for (int i = 0; i < 4; i++) {
                long ms = (i < 3 ? nodes.get(i).toHandle() : ProcessHandle.current()).info().totalCpuDuration().map(java.time.Duration::toMillis).orElse(0L);
                busy += " %3.0f".formatted((ms - cpu[i]) / seconds / 10);
                cpu[i] = ms;
            }
            long before = opened;
            try {
                opened = Long.parseLong(Files.readAllLines(Path.of("/proc/net/snmp")).stream().filter(line -> line.startsWith("Tcp:")).toList().get(1).split(" ")[6]);
            } catch (java.io.IOException e) {
                throw new IllegalStateException(e);
            }
            busy += "; accepted " + (opened - before);
            synchronized (Overload.class) {
                System.out.printf("%3.0f s %-12s %3.0f: %s; push %.0f; cpu%s; %s %s%n", (now - began) / 1e9, step, rate, describe(delays, seconds), pushed.getAndSet(0) / seconds / 1e6, busy, copies, failures.isEmpty() ? "" : failures);
                delays = new ArrayList<>();
                failures.clear();
            }
        }
    }

    static String describe(List<Long> ms, double seconds) {
        Collections.sort(ms);
        return ms.isEmpty() ? "nothing saved" : "%.1f MB/s, p50 %d, p99 %d ms".formatted(ms.size() / seconds * VALUE / 1e6, ms.get(ms.size() / 2), ms.get(ms.size() * 99 / 100));
    }
}
