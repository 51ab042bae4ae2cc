package dev.tarn.bench.peers;

import dev.tarn.bench.Corpus;
import java.io.IOException;
import java.nio.file.Path;

/** What it costs Valkey to take in a corpus. */
public final class ValkeyLoad {
    private ValkeyLoad() {}

    /** The CPU time that one empty instance, without persistence, uses for the pipelined MSETs. */
    public static long cpuNanos(Path server, Corpus corpus, Path dir) throws IOException {
        try (ValkeyTarget target = new ValkeyTarget(0, corpus, 0, ValkeySetup.PLAIN)) {
            target.start(server, Cores.allowed().reversed().subList(0, 1), dir, Stage::freePort);
            long before = target.serverCpuNanos();
            target.reload(_ -> {});
            return target.serverCpuNanos() - before;
        }
    }
}
