package dev.tarn.client;

import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.control.Servers;
import java.time.Duration;
import java.util.*;
import java.util.stream.*;

/** Prints the share of the capacity that real clients get from the real GetQueue, in simulated time. */
public class QueueExploration {
    static final List<byte[]> KEYS = FakeCluster.keys(100_000);
    final Random random = new Random(1);
    FakeCluster cluster;
    List<RawDataset> clients;
    ReadOptions options;
    int keys;
    int[] ok = new int[400], bad = new int[400];
    long zero;
    Map<String, Integer> errors = new TreeMap<>();

    QueueExploration(int servers, int count, int keys, int timeout) {
        this.keys = keys;
        options = ReadOptions.DEFAULT.withTimeout(Duration.ofMillis(timeout));
        cluster = new FakeCluster(servers);
        cluster.nodes("central").forEach(node -> node.delayMs = 40);
        cluster.putDataset(2, DatasetSpec.newBuilder().setName("d").setPartitions(servers / 3));
        clients = Stream.generate(() -> {
            TarnClient client = cluster.connect();
            cluster.await(client.prepare("d"));
            return client.raw("d");
        }).limit(count).toList();
    }

    void mark() { zero = cluster.loop.nowMs(); ok = new int[400]; bad = new int[400]; errors.clear(); cluster.nodes("").forEach(n -> n.gets = 0); }

    void offer(double perSecond, double seconds) {
        long begin = cluster.loop.nowMs();
        for (double at = 0; at < 1000 * seconds; at += random.nextExponential() * 1000 / perSecond) {
            long start = begin + (long) at;
            cluster.loop.runFor(start - cluster.loop.nowMs());
            clients.get(random.nextInt(clients.size()))
                .getAllAsync(random.ints(keys, 0, KEYS.size()).mapToObj(KEYS::get).toList(), options)
                .whenComplete((r, f) -> {
                    if (start < zero) return;
                    (f == null ? ok : bad)[(int) (start - zero) / 100]++;
                    if (f != null) errors.merge(f.getMessage().substring(0, Math.min(60, f.getMessage().length())), 1, Integer::sum);
                });
        }
    }

    static String overload(int servers, int count, int keys, int peak, int times, int timeout, double refusal) {
        var x = new QueueExploration(servers, count, keys, timeout);
        x.mark();
        x.offer(peak / 2.0, 0.5);
        double per = (double) x.cluster.gets("") / Arrays.stream(x.ok).sum();
        x.cluster.nodes("").forEach(n -> { n.workMsPerGet = 1000.0 * servers / peak / per; n.refusalCost = refusal; n.queuesProbes = true; });
        x.mark();
        x.offer(times * peak, Double.parseDouble(System.getProperty("len", "6")));
        int abroad = x.cluster.gets("") - x.cluster.gets("east");
        x.offer(0.8 * peak, 2.5);
        String s = String.format("%2d srv %4d cl x%2d t%5d r%.2f:", servers, count, times, timeout, refusal);
        for (int i = 0; i < 12; i++) s += String.format(" %3.0f", 100.0 * Arrays.stream(x.ok, 5 * i, 5 * i + 5).sum() / (peak / 2.0));
        int last = IntStream.range(0, 100).filter(i -> x.bad[i] > 0).max().orElse(0);
        return s + " abroad " + abroad + " last failure +" + (last - 59) / 10.0;
    }

    static String slow(int times, int ms) {
        var x = new QueueExploration(3, 100, 1, 100);
        x.cluster.nodes("").forEach(n -> { n.workMsPerGet = 1000.0 / 8700; n.refusalCost = 0.2; n.queuesProbes = true; });
        x.cluster.node("east-2").workMsPerGet *= 10;
        x.cluster.change(s -> Servers.put(s, "east-2", Servers.named(s.build(), "east-2").toBuilder().setWarming(true).build()));
        x.offer(12_600, 1);
        x.mark();
        x.cluster.nodes("").forEach(n -> n.slowDown(times, ms, x.cluster.loop.nowMs()));
        x.offer(12_600, 1.5);
        return "slow x" + times + " " + ms + " ms: " + Arrays.stream(x.bad).sum() + " " + Arrays.toString(Arrays.copyOf(x.bad, 12)) + x.errors;
    }

    public static void main(String[] a) {
        List<java.util.function.Supplier<String>> all = List.of(
            () -> overload(6, 100, 8, 3000, 10, 100, 0.5),
            () -> overload(6, 100, 8, 3000, 10, 100, 0.15),
            () -> overload(6, 300, 8, 4000, 10, 100, 0.5),
            () -> overload(6, 1000, 8, 8000, 10, 100, 0.5),
            () -> overload(6, 1000, 8, 6000, 3, 100, 0.5),
            () -> overload(30, 100, 10, 4000, 3, 100, 0.5),
            () -> overload(6, 100, 8, 3000, 3, 2000, 0.5),
            () -> overload(6, 1000, 8, 4000, 10, 10000, 0.5),
            () -> overload(6, 1000, 8, 4000, 10, 700, 0.5), () -> overload(6, 100, 8, 4000, 10, 100, 0.5), () -> overload(6, 1000, 8, 4000, 3, 100, 0.5), () -> slow(10, 50), () -> slow(10, 70), () -> slow(3, 150));
        IntStream.range(0, all.size()).filter(i -> a.length == 0 || Arrays.asList(a).contains("" + i)).parallel().mapToObj(i -> all.get(i).get()).toList().forEach(System.out::println);
    }
}
