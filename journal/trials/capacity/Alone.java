package dev.tarn.bench.clients;

import dev.tarn.bench.Corpus;
import dev.tarn.client.*;
import dev.tarn.local.*;
import dev.tarn.protocol.config.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.*;

/** Times each cure alone on three real one-core servers, whose gets are paced. Each episode's 100 clients are a new process. See alone.sh. */
public class Alone {
    static final Path PACE = Path.of(System.getenv("PACE"));
    static final int MICROS = 400;
    /** What a server then answers, roughly. */
    static final double EACH = 1e6 / (MICROS + 30);
    static final Random random = new Random();
    static List<TarnClient> clients;
    static ReadOptions options = ReadOptions.DEFAULT;
    static final AtomicLong failed = new AtomicLong(), lastFailed = new AtomicLong(), wrong = new AtomicLong();

    static List<Long> offer(double rate, double seconds, int heldMs) {
        List<Long> took = Collections.synchronizedList(new ArrayList<>());
        long begin = System.nanoTime();
        for (double at = 0; at < seconds; at += random.nextExponential() / rate) {
            long due = begin + (long) (1e9 * at);
            while (System.nanoTime() < Math.max(due, begin + heldMs * 1_000_000L)) LockSupport.parkNanos(100_000);
            List<byte[]> keys = List.of(Corpus.key((long) Math.pow(50_000, random.nextDouble())), Corpus.key(50_000 + random.nextInt(50_000)));
            clients.get(random.nextInt(clients.size())).raw("clients").getAllAsync(keys, options).whenComplete((result, failure) -> {
                took.add((System.nanoTime() - due) / 1_000_000);
                if (failure != null) { failed.incrementAndGet(); lastFailed.accumulateAndGet(due, Math::max); }
                else if (result.values().stream().anyMatch(value -> value == null || value.length != 1024)) wrong.incrementAndGet();
            });
        }
        return took;
    }

    static void episode(String file, String victim, String kind, String build) throws Exception {
        ClusterConfig cluster = ClusterFile.read(Path.of(file));
        clients = IntStream.range(0, 100).parallel().mapToObj(i -> TarnClient.connect(cluster, "east", 1)).toList();
        Files.writeString(PACE, MICROS + " " + build);
        offer(EACH, 1, 0);
        double rate = kind.equals("surge") ? 0.75 * 3 * EACH : 0.82 * 2 * EACH;
        offer(rate, 3, 0);
        failed.set(0);
        String more = "";
        if (kind.equals("surge")) {
            offer(9 * EACH, 1, 0);
            long end = System.nanoTime();
            offer(rate, 2, 0);
            List<Long> after = offer(rate, 5, 0);
            Thread.sleep(1000);
            List<Long> sorted = new ArrayList<>(after).stream().sorted().toList();
            more = String.format(", the last begun %.1f s after the end, p99 from 2 s after it %d ms", Math.max(0, lastFailed.get() - end) / 1e9, sorted.get(sorted.size() * 99 / 100));
        } else {
            options = options.withTimeout(Duration.ofMillis(100));
            new ProcessBuilder("kill", "-STOP", victim).start().waitFor();
            if (kind.equals("dip")) {
                Files.writeString(PACE, MICROS * 3 / 2 + " " + build);
                offer(rate, 2, 0);
                Files.writeString(PACE, MICROS + " " + build);
            }
            offer(rate, kind.equals("dip") ? 3 : 1, kind.equals("dip") ? 0 : 30);
            Thread.sleep(200);
            new ProcessBuilder("kill", "-CONT", victim).start().waitFor();
        }
        System.out.println(kind + " " + build + ": " + failed + " failed" + more + ", " + wrong + " wrong");
        System.exit(0);
    }

    /** Arguments: FOLDER KIND:BUILD... */
    public static void main(String[] a) throws Exception {
        if (a[0].equals("episode")) episode(a[1], a[2], a[3], a[4]);
        Files.writeString(PACE, "0 old");
        var plan = new ClientsBench.Plan(Set.of(), List.of(), 3, 0, false, 1024, 1);
        try (ClientRig rig = new ClientRig(Path.of(a[0], "cluster"), Layout.onFreePorts(1, 3), plan, false)) {
            for (String step : Arrays.copyOfRange(a, 1, a.length)) {
                String[] words = step.split(":");
                new ProcessBuilder(System.getProperty("java.home") + "/bin/java", "-Xmx2g", "-XX:+UseParallelGC", "-Xmn1500m", "-XX:TieredStopAtLevel=1", "-cp", a[0] + "/" + words[1] + ":" + System.getProperty("java.class.path"),
                        Alone.class.getName(), "episode", rig.cluster.file().toString(), "" + rig.servers.getFirst().process().orElseThrow().pid(), words[0], words[1])
                        .redirectOutput(ProcessBuilder.Redirect.INHERIT).redirectError(ProcessBuilder.Redirect.DISCARD).start().waitFor();
            }
        }
        System.exit(0);
    }
}
