package dev.tarn.bench.peers;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.bench.Benchmark;
import dev.tarn.bench.Workload;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** A workload on servers that have one core each, as in the comparison with Valkey. All three regions stay up. */
public final class PinnedRun {
    private PinnedRun() {}

    public static Benchmark.Report run(Workload workload, int servers, int clients, Consumer<String> progress)
            throws IOException {
        List<Integer> allowed = Cores.allowed();
        if (servers < 1 || allowed.size() < Cores.neededFor(servers)) {
            throw new TarnException(
                    ErrorCode.INVALID, "Can't pin " + servers + " servers on " + allowed.size() + " cores");
        }
        Cores cores = Cores.divide(allowed, servers);
        Path dir = Files.createTempDirectory("tarn-pinned-");
        try (PinnedCluster cluster = new PinnedCluster(dir, cores)) {
            ClusterConfig config = cluster.start();
            Cores.pinThisProcess(cores.others());
            return Benchmark.run(workload, config, PinnedCluster.REGION, clients, cluster.measured(), progress);
        } finally {
            MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
