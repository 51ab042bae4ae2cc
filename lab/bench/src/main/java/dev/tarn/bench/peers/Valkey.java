package dev.tarn.bench.peers;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Valkey, tuned for batch-gets. */
record Valkey(
        Path program,
        int valueBytes,
        long cacheBytes,
        @Nullable PeerCertificate certificate) implements Peer {
    /** Valkey writes this much to a client in one turn. Asked for more, it piles replies up, and collapses under load. */
    private static final int MAX_AWAITED_BYTES = 64 << 10;

    /**
     * Huge pages that are never given back. Without the last setting, jemalloc won't split a large free extent for a reply's block of
     * 16 KB, and takes new memory for ever: Valkey then grew by 300 MB a second, and collapsed. See journal/stalls.md.
     */
    private static final String ALLOCATOR =
            "thp:always,metadata_thp:always,dirty_decay_ms:-1,muzzy_decay_ms:-1,lg_extent_max_active_fit:63";

    private static final String TUNED = """
            bind 127.0.0.1
            # It listens only on loopback, but readers across a link come from another address.
            protected-mode no
            save ""
            prefetch-batch-max-size 128
            disable-thp no
            repl-diskless-sync-delay 0
            repl-diskless-load swapdb
            client-output-buffer-limit replica 0 0 0
            tracking-table-max-keys 0
            """;

    @Override
    public String name() {
        return "Valkey";
    }

    @Override
    public ProcessBuilder server(int port, int primaryPort, Path dir) throws IOException {
        String source = port == primaryPort ? "" : "replicaof 127.0.0.1 " + primaryPort;
        Path settings = Files.writeString(dir.resolve("valkey-" + port + ".conf"), settings(port) + source);
        ProcessBuilder builder = new ProcessBuilder("" + program, "" + settings);
        // Under the names that Valkey's own jemalloc and a system one read.
        builder.environment().put("JE_MALLOC_CONF", ALLOCATOR);
        builder.environment().put("MALLOC_CONF", ALLOCATOR);
        return builder;
    }

    private String settings(int port) {
        if (certificate == null) {
            // With TLS this saves no CPU, and lengthens the tail.
            return TUNED + "min-string-size-avoid-copy-reply 8192\nport " + port + "\n";
        }
        return TUNED + """
            port 0
            tls-port %1$d
            tls-cert-file "%2$s"
            tls-key-file "%2$s"
            tls-ca-cert-file "%3$s"
            tls-auth-clients no
            tls-replication yes
            """.formatted(port, certificate.identity(), certificate.trusted());
    }

    @Override
    public String readyText(boolean primary) {
        return primary ? "Ready to accept" : "Finished with success";
    }

    @Override
    public PeerConnection connection(@Nullable TrackedValues tracked) {
        return new ValkeyConnection(MAX_AWAITED_BYTES / valueBytes, tracked);
    }

    @Override
    public boolean replicates() {
        return true;
    }
}
