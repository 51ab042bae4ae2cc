import dev.tarn.client.*;
import dev.tarn.protocol.config.ClusterFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;

/** Arguments: cluster file, clients, network threads of each, reads a second of each, timeout in ms. Each line of input is a number of seconds to read for. */
public class Crowd {
    public static void main(String[] args) throws Exception {
        var cluster = ClusterFile.read(Path.of(args[0]));
        int clients = Integer.parseInt(args[1]), lanes = Integer.parseInt(args[2]);
        double rate = Double.parseDouble(args[3]);
        var options = ReadOptions.DEFAULT.withTimeout(Duration.ofMillis(Long.parseLong(args[4])));
        // So that this process, which stands for many machines, isn't what is slow.
        for (int i = 0; i < Math.min(clients, 20); i++) TarnClient.connect(cluster, "east", lanes).close();
        TarnClient[] all = new TarnClient[clients];
        System.out.println("ready");
        for (var in = new Scanner(System.in); in.hasNext(); ) {
            long began = System.nanoTime(), end = began + (long) (in.nextDouble() * 1e9);
            Queue<Long> took = new ConcurrentLinkedQueue<>();
            var failed = new AtomicInteger();
            var refusedStarts = new AtomicInteger();
            var lastFailure = new AtomicLong(began);
            Map<Integer, Long> first = new ConcurrentHashMap<>();
            List<Thread> threads = new ArrayList<>();
            for (int n = 0; n < clients; n++) {
                int i = n;
                threads.add(Thread.ofPlatform().daemon().start(() -> {
                    while (all[i] == null && System.nanoTime() < end) {
                        try {
                            all[i] = clients == 1 ? TarnClient.connect(cluster, "east", lanes) : start(cluster, lanes);
                        } catch (Exception e) {
                            refusedStarts.incrementAndGet();
                        }
                    }
                    var random = ThreadLocalRandom.current();
                    for (long due = System.nanoTime(); due < end; due += (long) (1e9 / rate * random.nextExponential())) {
                        while (System.nanoTime() < due) LockSupport.parkNanos(due - System.nanoTime());
                        long sent = System.nanoTime();
                        var keys = random.ints(10, 0, 1000).mapToObj(k -> ("p" + k).getBytes()).toList();
                        all[i].raw("items").getAllAsync(keys, options).whenComplete((result, failure) -> {
                            long now = System.nanoTime();
                            took.add(now - sent);
                            if (failure == null) first.putIfAbsent(i, now - began);
                            else { failed.incrementAndGet(); lastFailure.set(now); }
                        });
                    }
                }));
            }
            for (Thread thread : threads) thread.join(Duration.ofNanos(Math.max(1, end - System.nanoTime())));
            Thread.sleep(Long.parseLong(args[4]) + 100);
            var times = took.stream().sorted().toList();
            var firsts = first.values().stream().sorted().toList();
            System.out.printf("%d of %d reads failed, the last at %.1f s, p99 %.1f ms; %d of %d clients answered, half by %.1f s and all by %.1f s; %d starts failed%n",
                    failed.get(), times.size(), (lastFailure.get() - began) / 1e9, at(times, .99) / 1e6, firsts.size(), clients, at(firsts, .5) / 1e9, at(firsts, 1) / 1e9, refusedStarts.get());
        }
        Runtime.getRuntime().halt(0);
    }

    static double at(List<Long> sorted, double share) { return sorted.isEmpty() ? Double.NaN : sorted.get((int) ((sorted.size() - 1) * share)); }

    /** As connect, but without the practice reads, which would fill this process's cores. */
    static TarnClient start(dev.tarn.protocol.config.ClusterConfig cluster, int lanes) throws Exception {
        var start = TarnClient.class.getDeclaredMethod("start", dev.tarn.protocol.config.ClusterConfig.class, String.class, int.class);
        var await = TarnClient.class.getDeclaredMethod("awaitConnected", TarnClient.class);
        start.setAccessible(true);
        await.setAccessible(true);
        return (TarnClient) await.invoke(null, start.invoke(null, cluster, "east", lanes));
    }
}
