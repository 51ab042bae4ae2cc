package dev.tarn.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each case first has a chain accepted, and then shows it where it must not count. */
class KnownChainsTest {
    private static final String HOST = "127.0.0.1";

    private Identity authority;
    private Keys node;
    private Keys user;

    @BeforeEach
    void makeCertificates() throws Exception {
        authority = Certificates.authority("one");
        node = keys(List.of(HOST), Duration.ofDays(1));
        user = keys(List.of(), Duration.ofDays(1));
        shakeHands(Engines.calling(user, HOST, 1), node);
    }

    @Test
    void aNodeIsKnownOnlyAtItsOwnHost() throws Exception {
        SSLEngine unchecked = Engines.calling(user, "127.0.0.2", 1);
        SSLParameters parameters = unchecked.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("");
        unchecked.setSSLParameters(parameters);
        shakeHands(unchecked, node);

        assertThatThrownBy(() -> shakeHands(Engines.calling(user, "127.0.0.2", 1), node))
                .hasRootCauseInstanceOf(CertificateException.class);
    }

    @Test
    void aKnownCallerIsNoNode() {
        assertThatThrownBy(() -> shakeHands(Engines.calling(node, HOST, 1), user))
                .hasStackTraceContaining("Extended key usage");
    }

    @Test
    void aKnownCallerIsRefusedOnceItHasExpired() throws Exception {
        Keys brief = keys(List.of(), Duration.ofSeconds(10));
        shakeHands(Engines.calling(brief, HOST, 1), node);
        await().atMost(Duration.ofMinutes(1))
                .until(() -> Keys.hasExpired(brief.own().certificate()));

        assertThatThrownBy(() -> shakeHands(Engines.calling(brief, HOST, 1), node))
                .hasRootCauseInstanceOf(CertificateExpiredException.class);
    }

    @Test
    void aKnownCallerIsRefusedOnceItsAuthorityIsRetired() throws Exception {
        Keys later = new Keys(node.own(), List.of(Certificates.authority("one").certificate()), Access.NO_USERS);

        assertThatThrownBy(() -> shakeHands(Engines.calling(user, HOST, 1), later))
                .isInstanceOf(SSLException.class);
    }

    private Keys keys(List<String> hosts, Duration life) throws Exception {
        Identity own = Certificates.issue(authority, new Subject("someone", false, "0"), hosts, life);
        return new Keys(own, List.of(authority.certificate()), Access.NO_USERS);
    }

    /** Ends with a byte from the node, and so after any ticket. */
    private static void shakeHands(SSLEngine caller, Keys node) throws SSLException {
        SSLEngine accepting = Engines.acceptingCertified(node);
        ByteBuffer toNode = ByteBuffer.allocate(1 << 16);
        ByteBuffer toCaller = ByteBuffer.allocate(1 << 16);
        ByteBuffer heard = ByteBuffer.allocate(1 << 16);
        ByteBuffer greeting = ByteBuffer.allocate(1);
        for (int turn = 0; turn < 100 && heard.position() == 0; turn++) {
            step(caller, ByteBuffer.allocate(0), toNode, toCaller, heard);
            step(accepting, greeting, toCaller, toNode, heard);
        }
        assertThat(heard.position()).isEqualTo(1);
    }

    private static void step(SSLEngine engine, ByteBuffer words, ByteBuffer out, ByteBuffer in, ByteBuffer heard)
            throws SSLException {
        engine.wrap(words, out);
        engine.unwrap(in.flip(), heard);
        in.compact();
        if (engine.getHandshakeStatus() == HandshakeStatus.NEED_TASK) {
            for (Runnable task; (task = engine.getDelegatedTask()) != null; ) {
                task.run();
            }
        }
    }
}
