package dev.tarn.bench.peers;

import com.google.common.base.Splitter;
import dev.tarn.bench.Workload;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** memcached, tuned for batch-gets. */
record Memcached(Path program, Workload workload, @Nullable PeerCertificate certificate) implements Peer {
    /** One worker and huge pages. Nothing is evicted, so no thread ranks the items. The hash table never has to grow. */
    private static final String TUNED =
            "--listen=127.0.0.1 --threads=1 --enable-largepages --disable-cas --disable-evictions"
                    + " --conn-limit=8192 --max-reqs-per-event=200 --extended=hashpower=22,hash_algorithm=xxh3,no_lru_crawler,no_lru_maintainer";

    private static final int ITEM_OVERHEAD_BYTES = 80;
    private static final int SPARE_MIB = 128;

    static Path find() {
        return Programs.onPath("memcached")
                .orElseThrow(() -> new TarnException(
                        ErrorCode.NOT_FOUND,
                        "This needs memcached 1.6 on the PATH. Install it: apt install memcached"));
    }

    @Override
    public String name() {
        return "memcached";
    }

    @Override
    public ProcessBuilder server(int port, int primaryPort, Path dir) {
        List<String> command =
                new ArrayList<>(List.of("" + program, "--port=" + port, "--user=" + System.getProperty("user.name")));
        command.addAll(Splitter.on(' ').splitToList(TUNED));
        // An item's size is rounded up by as much as a quarter.
        long bytes = (long) workload.keys() * (workload.valueBytes().max() + ITEM_OVERHEAD_BYTES) * 3 / 2;
        command.add("--memory-limit=" + ((bytes >> 20) + SPARE_MIB));
        if (certificate != null) {
            command.add("--enable-ssl");
            command.add(
                    "--extended=ssl_wbuf_size=64,ssl_chain_cert=%1$s,ssl_key=%1$s".formatted(certificate.identity()));
        }
        return new ProcessBuilder(command);
    }

    @Override
    public PeerConnection connection(@Nullable TrackedValues tracked) {
        return new MemcachedConnection();
    }
}
