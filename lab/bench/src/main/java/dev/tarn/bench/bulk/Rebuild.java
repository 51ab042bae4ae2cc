package dev.tarn.bench.bulk;

import static com.google.common.io.Files.fileTraverser;

import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.bench.Corpus;
import dev.tarn.bench.Load;
import dev.tarn.bench.TarnTarget;
import dev.tarn.bench.WindowReport;
import dev.tarn.bench.Workload;
import dev.tarn.client.TarnClient;
import dev.tarn.local.LocalNode;
import dev.tarn.local.Poll;
import dev.tarn.protocol.config.Role;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Times a wiped server from its first copied megabyte until all its replicas serve, while its region is read. */
final class Rebuild {
    private static final int PARTITIONS = 12;
    private static final Duration PATIENCE = Duration.ofMinutes(10);

    private Rebuild() {}

    static void measure(FarCluster cluster, int megabytes, Figures figures) throws IOException {
        Workload reads = BulkBench.largeValues(megabytes);
        LocalNode server = cluster.nodes(Role.SERVER).getFirst();
        Path replicas = Path.of(server.config().dir(), "replicas");
        try (TarnTarget target = cluster.dataset("rebuilt", 1)) {
            target.create(PARTITIONS);
            target.push(new Corpus(reads), 1);
            await(() -> servesAll(server));
            var _ = new Load(reads, target, PATIENCE).run(List.of(), _ -> {});
            server.kill();
            MoreFiles.deleteRecursively(replicas, RecursiveDeleteOption.ALLOW_INSECURE);
            cluster.local().start(List.of(server), Duration.ZERO);
            CompletableFuture<Double> seconds = CompletableFuture.supplyAsync(
                    () -> {
                        await(() -> bytesIn(replicas) > 1_000_000);
                        long start = System.nanoTime();
                        await(() -> servesAll(server));
                        return (System.nanoTime() - start) / 1e9;
                    },
                    Thread.ofPlatform().daemon()::start);
            List<WindowReport> windows = new ArrayList<>();
            do {
                windows.addAll(new Load(reads, target, PATIENCE).run(List.of(), _ -> {}));
            } while (!seconds.isDone());
            figures.put("rebuild_mb_per_second", megabytes / TarnClient.await(seconds));
            figures.putLoad("rebuild", windows);
            target.delete();
        }
    }

    private static long bytesIn(Path dir) {
        return Streams.stream(fileTraverser().breadthFirst(dir.toFile()))
                .mapToLong(File::length)
                .sum();
    }

    private static boolean servesAll(LocalNode server) {
        return server.metrics()
                .orElse("")
                .lines()
                .anyMatch(line ->
                        line.startsWith("tarn_server_replicas_serving") && line.endsWith(" " + (double) PARTITIONS));
    }

    private static void await(BooleanSupplier condition) {
        if (!Poll.until(PATIENCE, condition)) {
            throw new IllegalStateException(
                    "The server did not get its replicas in " + PATIENCE.toMinutes() + " minutes");
        }
    }
}
