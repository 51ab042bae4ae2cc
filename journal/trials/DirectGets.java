import dev.tarn.bench.*;
import dev.tarn.client.TarnClient;
import dev.tarn.net.NettyTransport;
import dev.tarn.protocol.config.*;
import dev.tarn.protocol.get.*;
import dev.tarn.protocol.runtime.Transport;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.*;

/**
 * Sends gets straight to one server, cheaply enough to overload it from two cores. It keeps back what is below a cutoff, and neither
 * waits nor retries. Arguments: CLUSTER-FILE DATASET KEYS-PER-GET CONNECTIONS THREADS RATE:SECONDS..., or CLUSTER-FILE DATASET to fill it.
 */
public class DirectGets {
    static final long MS = 1_000_000;
    static final class Client { Transport transport; volatile int cutoff; volatile long toldNanos;
        int believed(long now) { return (int) (cutoff * Math.clamp(1600 * MS - (now - toldNanos), 0, 1000 * MS) / (1000 * MS)); } }

    public static void main(String[] a) throws Exception {
        ClusterConfig cluster = ClusterFile.read(Path.of(a[0]));
        if (a.length == 2) {
            try (TarnTarget t = new TarnTarget(cluster, "east", a[1], 0, List.of())) {
                t.create(12);
                Corpus corpus = new Corpus(Workload.of("keys = 100000\nvalue_bytes = 1024\nbatch_keys = 1\nreads_per_second = 1\nseconds = 1"));
                t.push(corpus, 1);
                for (int i = 0; i < 5000; i++) { var f = t.write(Corpus.key(i * 20), corpus.value(i * 20, 2)); if (i % 100 == 99) f.join(); }
            }
            System.exit(0);
        }
        long id;
        try (TarnClient c = TarnClient.connect(cluster, "east")) { id = c.admin().state().getDatasetsOrThrow(a[1]).getId(); }
        String[] addresses = Arrays.stream(System.getProperty("servers", "1").split(",")).map(s -> cluster.node("east-server-" + s).address()).toArray(String[]::new);
        int n = Integer.parseInt(a[2]);
        SplittableRandom random = new SplittableRandom();
        byte[][][] sets = new byte[4096][n][];
        for (byte[][] set : sets) Arrays.setAll(set, _ -> Corpus.key((long) Math.pow(100000, random.nextDouble()) - 1));
        long[] positions = new long[n];
        NettyTransport[] threads = new NettyTransport[Integer.parseInt(a[4])];
        Arrays.setAll(threads, _ -> new NettyTransport(cluster, 1));
        Client[] clients = new Client[Integer.parseInt(a[3])];
        for (int i = 0; i < clients.length; i++) { clients[i] = new Client(); clients[i].transport = threads[i % threads.length].sibling(); }
        for (int p = 5; p < a.length; p++) {
            String[] phase = a[p].split(":");
            double rate = Double.parseDouble(phase[0]);
            int seconds = Integer.parseInt(phase[1]), slots = seconds * 4;
            if (phase.length > 2) System.out.println(phase[2]);
            AtomicIntegerArray ok = new AtomicIntegerArray(slots), bad = new AtomicIntegerArray(slots), cut = new AtomicIntegerArray(slots), slow = new AtomicIntegerArray(slots);
            Histogram latency = new ConcurrentHistogram(3);
            long start = System.nanoTime();
            for (double at = 0; at < seconds * 1e9; at += random.nextExponential() * 1e9 / rate) {
                long due = start + (long) at;
                while (System.nanoTime() < due) LockSupport.parkNanos(Math.max(rate > 1000 ? 200_000 : 0, due - System.nanoTime()));
                Client client = clients[random.nextInt(clients.length)];
                int priority = Priority.draw(random.nextInt()), slot = (int) (at / 250e6);
                long sent = System.nanoTime();
                if (priority < client.believed(sent)) { bad.incrementAndGet(slot); continue; }
                client.transport.get(addresses[(int) (at / 100e6) % addresses.length], new GetRequest(id, 1, sets[random.nextInt(sets.length)], positions, 0, null, true, 100, 0, false, GetRequest.NONE_HELD, priority, false), 1000)
                    .whenComplete((reply, failure) -> {
                        long now = System.nanoTime();
                        Throwable cause = failure == null ? null : dev.tarn.protocol.TarnException.from(failure);
                        ServerLoad load = reply != null ? reply.load() : cause instanceof ShedException shed ? shed.load() : null;
                        if (load != null) { client.cutoff = load.cutoff(); client.toldNanos = now; cut.accumulateAndGet(slot, load.cutoff(), Math::max); }
                        boolean good = reply != null && !reply.outcomes()[0].isRefusal() && now - sent < 100 * MS;
                        (good ? ok : bad).incrementAndGet(slot);
                        if (good && now - sent > 5 * MS) slow.incrementAndGet(slot);
                        latency.recordValue(good ? (now - sent) / 1000 : 100_000);
                        if (reply != null) reply.recycle();
                    });
            }
            int phaseNumber = p;
            Thread.ofPlatform().start(() -> {
                LockSupport.parkNanos(300 * MS);
                int sum = 0, failed = 0; for (int i = 0; i < slots; i++) { sum += ok.get(i); failed += bad.get(i); }
                StringBuilder out = new StringBuilder(String.format("%s %s: %d/s answered, %d failed, p50 %.1f p90 %.1f p99 %.1f", a[1], a[phaseNumber], sum / seconds, failed,
                        latency.getValueAtPercentile(50) / 1e3, latency.getValueAtPercentile(90) / 1e3, latency.getValueAtPercentile(99) / 1e3));
                if (failed > 0 || phase.length > 2) { out.append("\n   ok/s,failed,slow,cutoff:"); for (int i = 0; i < Math.min(slots, Integer.getInteger("slots", 8)); i++) out.append(String.format(" %d,%d,%d,%.1f", 4 * ok.get(i), bad.get(i), slow.get(i), cut.get(i) / 256.0)); }
                System.out.println(out);
            });
        }
        Thread.sleep(600);
        System.exit(0);
    }
}
