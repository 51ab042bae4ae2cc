package dev.tarn.client;

import dev.tarn.proto.DatasetSpec;
import java.util.*;
import java.util.stream.*;

/** Prints how long after a threefold overload the last read that failed was begun, and how many failed in all. Time is simulated. */
public class Recoveries {
    static final List<byte[]> KEYS = FakeCluster.keys(24);
    final FakeCluster cluster = new FakeCluster();
    final Random random = new Random(Integer.getInteger("seed", 1));
    List<TarnClient> clients;
    long lastMs = Long.MIN_VALUE;
    int failed; long waited;
    long fromMs = Long.MAX_VALUE;
    List<Long> later = new ArrayList<>();

    void offer(double perSecond, double seconds) {
        long beginMs = cluster.loop.nowMs();
        for (double at = 0; at < 1000 * seconds; at += random.nextExponential() * 1000 / perSecond) {
            long startMs = beginMs + (long) at;
            cluster.loop.runFor(startMs - cluster.loop.nowMs());
            clients.get(random.nextInt(clients.size())).raw("d").getAllAsync(KEYS, ReadOptions.DEFAULT).whenComplete((r, f) -> {
                if (startMs >= fromMs) later.add(cluster.loop.nowMs() - startMs);
                if (f != null) {
                    if (startMs > lastMs) waited = cluster.loop.nowMs() - startMs;
 lastMs = Math.max(lastMs, startMs);
                    failed++;
                }
            });
        }
    }

    double run(String kind, int count, double seconds, double after) {
        clients = Stream.generate(cluster::connect).limit(count).toList();
        cluster.nodes("").forEach(node -> node.workMsPerGet = 2);
        if (!kind.equals("start")) offer(1000 * after, 3);
        if (kind.equals("slow")) cluster.nodes("").forEach(node -> node.workMsPerGet = 6 / after);
        offer(kind.equals("slow") ? 1000 * after : 3000, seconds);
        cluster.nodes("").forEach(node -> node.workMsPerGet = 2);
        long endMs = cluster.loop.nowMs();
        fromMs = endMs + 2000;
        offer(1000 * after, 12);
        cluster.loop.runFor(10_000);
        return failed == 0 ? 0 : Math.max(0, lastMs - endMs) / 1000.0;
    }

    public static void main(String[] args) {
        List.of("surge", "start", "slow").parallelStream().map(kind -> {
            StringBuilder row = new StringBuilder(String.format("%-6s", kind));
            for (double seconds : new double[] {1, 2, 3, 4, 5.3, 7}) {
                double worst = 0;
                int failed = 0;
                long p99 = 0;
                for (int count : new int[] {4, 40}) {
                    for (double after : new double[] {.4, .8}) {
                        Recoveries trial = new Recoveries();
                        worst = Math.max(worst, trial.run(kind, count, seconds, after));
                        failed += trial.failed;
                        trial.later.sort(null);
                        p99 = Math.max(p99, trial.later.get(trial.later.size() * 99 / 100));
                    }
                }
                row.append(String.format(" | %4.1f %5d %4d", worst, failed, p99));
            }
            return row;
        }).forEachOrdered(System.out::println);
    }
}

