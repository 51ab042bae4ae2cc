package dev.tarn.security;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Comparators;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/** What a process's security files said at one time. Immutable. */
public final class Keys {
    public static final String PROTOCOL = "TLSv1.3";

    private final Identity own;
    private final List<X509Certificate> authorities;
    private final Access access;
    private final KeyManagerFactory keyManagers;
    private final TrustManagerFactory trustManagers;
    private final SSLContext context;

    Keys(Identity own, List<X509Certificate> authorities, Access access) throws GeneralSecurityException, IOException {
        this.own = own;
        this.authorities = authorities;
        this.access = access;
        KeyStore keys = emptyStore();
        keys.setKeyEntry("own", own.key(), new char[0], own.chain());
        keyManagers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keyManagers.init(keys, new char[0]);
        KeyStore trusted = emptyStore();
        for (X509Certificate authority : authorities) {
            trusted.setCertificateEntry(String.valueOf(trusted.size()), authority);
        }
        trustManagers = TrustManagerFactory.getInstance("PKIX");
        trustManagers.init(trusted);
        context = newContext();
    }

    /** It never leaves memory, and PKCS12 would spend its time on key stretching. */
    private static KeyStore emptyStore() throws GeneralSecurityException, IOException {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        return store;
    }

    public Identity own() {
        return own;
    }

    public List<X509Certificate> authorities() {
        return authorities;
    }

    /** Only a node knows the users. */
    public Access access() {
        return access;
    }

    /** As the TLS contexts have them. */
    @VisibleForTesting
    List<X509Certificate> trusted() {
        return List.of(trustManager().getAcceptedIssuers());
    }

    X509ExtendedTrustManager trustManager() {
        return (X509ExtendedTrustManager) trustManagers.getTrustManagers()[0];
    }

    /** For the JDK's own TLS. */
    public SSLContext context() {
        return context;
    }

    /** One that resumes no earlier session, so that its handshake checks the peer's certificate. */
    public SSLContext newContext() {
        try {
            SSLContext fresh = SSLContext.getInstance(PROTOCOL);
            fresh.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
            return fresh;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** The holder of a certificate that TLS verified earlier, if it still counts. No two authorities share a name. */
    public Optional<Caller> holderOf(X509Certificate peer) {
        boolean trusted = authorities.stream()
                .anyMatch(authority -> authority.getSubjectX500Principal().equals(peer.getIssuerX500Principal())
                        && !hasExpired(authority));
        return trusted && !hasExpired(peer)
                ? access.withSubject(peer.getSubjectX500Principal().getName())
                : Optional.empty();
    }

    /** When {@link #holderOf} may next change its answer for the certificate. */
    Instant nextExpiry(X509Certificate peer) {
        return authorities.stream()
                .filter(authority -> !hasExpired(authority))
                .map(authority -> authority.getNotAfter().toInstant())
                .reduce(peer.getNotAfter().toInstant(), Comparators::min);
    }

    static boolean hasExpired(X509Certificate certificate) {
        return certificate.getNotAfter().toInstant().isBefore(Instant.now());
    }
}
