package dev.tarn.bench.bulk;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.bench.Corpus;
import dev.tarn.bench.Cpu;
import dev.tarn.bench.TarnTarget;
import dev.tarn.bench.Workload;
import dev.tarn.local.LocalNode;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.config.Role;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Times a push into one log node a region, and the saves of another dataset's stream beside it. */
final class LogPush {
    static final int STREAM_PARTITIONS = 12;
    private static final int QUIET_SECONDS = 5;
    private static final int WARM_UP_SHARE = 3;

    private record Timed(TarnTarget.Written push, double seconds, double leaderCpuSeconds) {}

    private LogPush() {}

    static void measure(FarCluster cluster, BulkBench.Settings settings, Figures figures) {
        try (TarnTarget stream = cluster.dataset("streamed", 0)) {
            stream.create(
                    DatasetSpec.newBuilder().setPartitions(STREAM_PARTITIONS).setHomeRegion(settings.home()), null);
            try (TarnTarget warmUp =
                    create(cluster, "warm-up", settings.partitions().getFirst())) {
                Workload data = BulkBench.largeValues(settings.pushMb() / WARM_UP_SHARE);
                CompletableFuture<Timed> pushing = push(cluster, warmUp, data, settings.shuffled());
                var _ = Saves.beside(pushing, stream);
                await(await(pushing).push().job().abort("It only warmed the nodes up"));
                warmUp.delete();
            }
            Saves alone = Saves.beside(
                    new CompletableFuture<Boolean>().completeOnTimeout(true, QUIET_SECONDS, TimeUnit.SECONDS), stream);
            figures.put("save_alone_p50_ms", alone.p50Ms());
            figures.put("save_alone_p99_ms", alone.p99Ms());
            for (int i = 0; i < settings.partitions().size(); i++) {
                int partitions = settings.partitions().get(i);
                String suffix = i == 0 ? "" : "_at_" + partitions + "_partitions";
                try (TarnTarget pushed = create(cluster, "pushed-" + i, partitions)) {
                    Workload data = BulkBench.largeValues(settings.pushMb());
                    CompletableFuture<Timed> pushing = push(cluster, pushed, data, settings.shuffled());
                    Saves beside = Saves.beside(pushing, stream);
                    Timed timed = await(pushing);
                    figures.put("log_node_mb_per_second" + suffix, settings.pushMb() / timed.seconds());
                    figures.put("log_leader_mb_per_core_second" + suffix, settings.pushMb() / timed.leaderCpuSeconds());
                    figures.put("save_p50_ms" + suffix, beside.p50Ms());
                    figures.put("save_p99_ms" + suffix, beside.p99Ms());
                    // Servers serve it only if each partition has the manifest's count and checksum.
                    timed.push().commit();
                    pushed.delete();
                }
            }
            stream.delete();
        }
    }

    private static TarnTarget create(FarCluster cluster, String name, int partitions) {
        TarnTarget target = cluster.dataset(name, 0);
        target.create(DatasetSpec.newBuilder().setPartitions(partitions), null);
        return target;
    }

    /** From before its topic is made until its last block is saved. */
    private static CompletableFuture<Timed> push(
            FarCluster cluster, TarnTarget target, Workload data, boolean shuffled) {
        List<LocalNode> leader = cluster.nodes(Role.LOG).subList(0, 1);
        return CompletableFuture.supplyAsync(
                () -> {
                    long cpuBefore = Cpu.nanosOf(leader);
                    long start = System.nanoTime();
                    TarnTarget.Written push = shuffled
                            ? target.writeShuffledPush(new Corpus(data), 1)
                            : target.writePush(new Corpus(data), 1);
                    return new Timed(push, (System.nanoTime() - start) / 1e9, (Cpu.nanosOf(leader) - cpuBefore) / 1e9);
                },
                Thread.ofPlatform().daemon()::start);
    }
}
