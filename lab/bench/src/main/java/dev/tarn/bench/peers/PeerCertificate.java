package dev.tarn.bench.peers;

import dev.tarn.protocol.config.SecurityConfig;
import dev.tarn.security.SecurityFolder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import javax.net.ssl.SSLException;

/** The files of a Tarn server's certificate, with which a peer serves TLS. The identity has the private key too. */
record PeerCertificate(Path identity, Path trusted) {
    static PeerCertificate of(SecurityConfig server) {
        SecurityFolder folder = new SecurityFolder(Path.of(server.dir()));
        return new PeerCertificate(folder.identity(server.name(), true), folder.trusted());
    }

    SslContext forClient() {
        try {
            return SslContextBuilder.forClient().trustManager(trusted.toFile()).build();
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
    }
}
