package dev.tarn.security;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.internal.tcnative.SSL;
import java.io.UncheckedIOException;
import java.util.function.Function;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;

/**
 * Makes the TLS engines of nodes, of their callers and of the log. They are BoringSSL's where it loads, and else the JDK's, whose
 * cryptography is slow until it has been compiled. A connection with certificates at both ends resumes no earlier session, so its
 * handshake always checks the peer's certificate. See journal/cheap-tls.md. Thread-safe.
 */
public final class Engines {
    /** RFC 8446 allows one AES-GCM key 2^24.5 full records, and this is 2^24. BoringSSL never replaces a key by itself. */
    public static final long BYTES_PER_KEY = 1L << 38;

    private static final boolean IS_NATIVE = SslContext.defaultClientProvider() == SslProvider.OPENSSL;

    private static final LoadingCache<Keys, SslContext> CALLING = contexts(keys -> SslContextBuilder.forClient()
            .keyManager(keys.own().key(), keys.own().chain())
            .endpointIdentificationAlgorithm("HTTPS")
            .protocols(Keys.PROTOCOL));
    private static final LoadingCache<Keys, SslContext> MUTUAL =
            contexts(keys -> serving(keys).clientAuth(ClientAuth.REQUIRE).protocols(Keys.PROTOCOL));
    private static final LoadingCache<Keys, SslContext> ONE_WAY =
            contexts(keys -> serving(keys).protocols(Keys.PROTOCOL, "TLSv1.2"));

    private Engines() {}

    /** For a call to a node, which must prove to be this host. */
    public static SSLEngine calling(Keys keys, String host, int port) {
        if (IS_NATIVE) {
            return withoutTickets(CALLING.getUnchecked(keys).newEngine(ByteBufAllocator.DEFAULT, host, port));
        }
        SSLEngine engine = keys.newContext().createSSLEngine(host, port);
        engine.setUseClientMode(true);
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setProtocols(new String[] {Keys.PROTOCOL});
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        engine.setSSLParameters(parameters);
        return engine;
    }

    /** For a caller that must show a certificate. */
    public static SSLEngine acceptingCertified(Keys keys) {
        if (IS_NATIVE) {
            return withoutTickets(MUTUAL.getUnchecked(keys).newEngine(ByteBufAllocator.DEFAULT));
        }
        SSLEngine engine = keys.newContext().createSSLEngine();
        engine.setUseClientMode(false);
        engine.setEnabledProtocols(new String[] {Keys.PROTOCOL});
        engine.setNeedClientAuth(true);
        return engine;
    }

    /** For a gateway's callers, which log in by password. */
    public static SSLEngine acceptingAnyone(Keys keys, ByteBufAllocator buffers) {
        return ONE_WAY.getUnchecked(keys).newEngine(buffers);
    }

    /** Loads the library now, rather than on a network thread while the first call's time runs out. */
    public static void prepareToCall(Keys keys) {
        if (IS_NATIVE) {
            CALLING.getUnchecked(keys);
        }
    }

    /** TLS 1.3 resumes only by tickets. Netty's own switch for them is a property of the whole JVM. */
    private static SSLEngine withoutTickets(SSLEngine engine) {
        SSL.setOptions(((ReferenceCountedOpenSslEngine) engine).sslPointer(), SSL.SSL_OP_NO_TICKET);
        return engine;
    }

    private static SslContextBuilder serving(Keys keys) {
        return SslContextBuilder.forServer(keys.own().key(), keys.own().chain());
    }

    private static LoadingCache<Keys, SslContext> contexts(Function<Keys, SslContextBuilder> builder) {
        return CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(keys -> {
            try {
                return builder.apply(keys)
                        .trustManager(new KnownChains(keys.trustManager()))
                        // It never leaves memory, and PKCS12 would spend its time on key stretching.
                        .keyStoreType("JKS")
                        // Netty would deflate the certificate in each handshake, to save a few dozen bytes.
                        .option(
                                OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
                                OpenSslCertificateCompressionConfig.newBuilder().build())
                        .build();
            } catch (SSLException e) {
                throw new UncheckedIOException(e);
            }
        }));
    }
}
