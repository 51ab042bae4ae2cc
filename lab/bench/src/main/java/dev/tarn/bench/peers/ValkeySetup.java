package dev.tarn.bench.peers;

import dev.tarn.protocol.config.SecurityConfig;
import dev.tarn.security.SecurityFolder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * How Valkey and its clients are set up.
 *
 * @param cacheBytes of each client's cache, which the servers keep right by tracking its keys; 0 is none
 * @param certificate a node's, for TLS; null without
 */
record ValkeySetup(long cacheBytes, @Nullable SecurityConfig certificate) {
    static final ValkeySetup PLAIN = new ValkeySetup(0, null);

    private static final String TUNED = """
            bind 127.0.0.1
            save ""
            prefetch-batch-max-size 128
            min-string-size-avoid-copy-reply 8192
            disable-thp no
            repl-diskless-sync-delay 0
            repl-diskless-load swapdb
            client-output-buffer-limit replica 0 0 0
            tracking-table-max-keys 0
            """;

    /** A server's configuration file. */
    String settings(int port) {
        if (certificate == null) {
            return TUNED + "port " + port + "\n";
        }
        SecurityFolder folder = folderOf(certificate);
        return TUNED + """
            port 0
            tls-port %1$d
            tls-cert-file "%2$s"
            tls-key-file "%2$s"
            tls-ca-cert-file "%3$s"
            tls-auth-clients no
            tls-replication yes
            """.formatted(port, folder.identity(certificate.name(), true), folder.trusted());
    }

    @Nullable
    SslContext clientTls() {
        try {
            return certificate == null
                    ? null
                    : SslContextBuilder.forClient()
                            .trustManager(folderOf(certificate).trusted().toFile())
                            .build();
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static SecurityFolder folderOf(SecurityConfig certificate) {
        return new SecurityFolder(Path.of(certificate.dir()));
    }
}
