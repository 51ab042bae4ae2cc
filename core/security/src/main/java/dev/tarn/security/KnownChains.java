package dev.tarn.security;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Range;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the chains that the JDK has accepted, since a node sees the same few again and again. An answer holds for the very same bytes
 * in the same role at the same host, and only while each certificate of the chain is valid. New {@link Keys} start with none. The peer
 * still proves in each handshake that it has the key. Thread-safe.
 */
final class KnownChains extends X509ExtendedTrustManager {
    private static final int MOST_BYTES = 4 << 20;

    /** @param host null for a caller's chain */
    private record Question(
            List<ByteBuffer> chain,
            String authType,
            @Nullable String host,
            @Nullable String hostCheck) {
        int bytes() {
            return chain.stream().mapToInt(ByteBuffer::remaining).sum();
        }
    }

    private interface Check {
        void run() throws CertificateException;
    }

    private final X509ExtendedTrustManager jdk;
    private final Cache<Question, Range<Long>> validMs = CacheBuilder.newBuilder()
            .maximumWeight(MOST_BYTES)
            .weigher((Question question, Range<Long> unused) -> question.bytes())
            .build();

    KnownChains(X509ExtendedTrustManager jdk) {
        this.jdk = jdk;
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        check(
                chain,
                new Question(encode(chain), authType, null, null),
                () -> jdk.checkClientTrusted(chain, authType, engine));
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        String hostCheck = engine.getSSLParameters().getEndpointIdentificationAlgorithm();
        check(
                chain,
                new Question(encode(chain), authType, String.valueOf(engine.getPeerHost()), hostCheck),
                () -> jdk.checkServerTrusted(chain, authType, engine));
    }

    private void check(X509Certificate[] chain, Question question, Check check) throws CertificateException {
        Range<Long> known = validMs.getIfPresent(question);
        if (known != null && known.contains(System.currentTimeMillis())) {
            return;
        }
        check.run();
        long fromMs = Long.MIN_VALUE;
        long untilMs = Long.MAX_VALUE;
        for (X509Certificate link : chain) {
            fromMs = Math.max(fromMs, link.getNotBefore().toInstant().toEpochMilli());
            untilMs = Math.min(untilMs, link.getNotAfter().toInstant().toEpochMilli());
        }
        // The JDK may have passed over a certificate that it didn't need.
        if (fromMs <= untilMs) {
            validMs.put(question, Range.closed(fromMs, untilMs));
        }
    }

    private static List<ByteBuffer> encode(X509Certificate[] chain) throws CertificateException {
        List<ByteBuffer> encoded = new ArrayList<>();
        for (X509Certificate link : chain) {
            encoded.add(ByteBuffer.wrap(link.getEncoded()));
        }
        return encoded;
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        jdk.checkClientTrusted(chain, authType, socket);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        jdk.checkServerTrusted(chain, authType, socket);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        jdk.checkClientTrusted(chain, authType);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        jdk.checkServerTrusted(chain, authType);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return jdk.getAcceptedIssuers();
    }
}
