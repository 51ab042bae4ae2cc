package dev.tarn.bench.peers;

import dev.tarn.bench.Corpus;
import java.io.IOException;
import java.nio.file.Path;

/** What it costs Valkey to take in a corpus. */
public final class ValkeyLoad {
    private ValkeyLoad() {}

    /** The CPU time that one empty instance, without persistence, uses for the pipelined MSETs. */
    public static long cpuNanos(Path server, Corpus corpus, Path dir) throws IOException {
        Valkey valkey = new Valkey(server, corpus.value(0, 1).length, 0, null);
        try (PeerTarget target = new PeerTarget(valkey, corpus, 0, 1)) {
            target.start(Cores.allowed().reversed().subList(0, 1), dir, Stage::freePort, new ReaderThreads(null));
            long before = target.serverCpuNanos();
            target.reload(_ -> {});
            return target.serverCpuNanos() - before;
        }
    }
}
