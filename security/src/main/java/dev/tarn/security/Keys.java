package dev.tarn.security;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** What a process's security files said at one time. Immutable. */
public final class Keys {
    public static final String PROTOCOL = "TLSv1.3";

    private final Identity own;
    private final List<X509Certificate> authorities;
    private final Access access;
    private final SSLContext context;

    Keys(Identity own, List<X509Certificate> authorities, Access access) throws GeneralSecurityException, IOException {
        this.own = own;
        this.authorities = authorities;
        this.access = access;
        KeyStore keys = emptyStore();
        keys.setKeyEntry("own", own.key(), new char[0], new Certificate[] {own.certificate()});
        KeyManagerFactory keyManagers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keyManagers.init(keys, new char[0]);
        KeyStore trusted = emptyStore();
        for (X509Certificate authority : authorities) {
            trusted.setCertificateEntry(authority.getSerialNumber().toString(), authority);
        }
        TrustManagerFactory trustManagers = TrustManagerFactory.getInstance("PKIX");
        trustManagers.init(trusted);
        context = SSLContext.getInstance(PROTOCOL);
        context.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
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

    /** For the JDK's own TLS. */
    public SSLContext context() {
        return context;
    }

    /** Whether a certificate that TLS verified earlier still counts. No two authorities share a name. */
    public boolean stillAccept(X509Certificate peer) {
        return authorities.stream()
                        .anyMatch(
                                authority -> authority.getSubjectX500Principal().equals(peer.getIssuerX500Principal()))
                && access.withSubject(peer.getSubjectX500Principal().getName()).isPresent();
    }
}
