package dev.tarn.security;

import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.List;
import java.util.stream.Stream;

/**
 * A private key and its certificate. They share a file, so that both are replaced in one step.
 *
 * @param issuers the certificates above it, nearest first, by which a peer gets to an organisation's root
 */
public record Identity(PrivateKey key, X509Certificate certificate, List<X509Certificate> issuers) {
    static Identity parse(String pem) throws GeneralSecurityException {
        PKCS8EncodedKeySpec key =
                new PKCS8EncodedKeySpec(Pem.decode(Pem.KEY, pem).get(0));
        List<X509Certificate> chain = Pem.certificates(pem);
        return new Identity(
                KeyFactory.getInstance(chain.get(0).getPublicKey().getAlgorithm())
                        .generatePrivate(key),
                chain.get(0),
                chain.subList(1, chain.size()));
    }

    /** What a handshake shows. */
    public X509Certificate[] chain() {
        return Stream.concat(Stream.of(certificate), issuers.stream()).toArray(X509Certificate[]::new);
    }

    /** False for a node's certificate that an earlier release made, unless that marked it as a gateway's. */
    public boolean statesRole() {
        return Subject.of(certificate).filter(Subject::statesRole).isPresent();
    }

    String toPem() throws GeneralSecurityException {
        StringBuilder text = new StringBuilder(Pem.encode(Pem.KEY, key.getEncoded()));
        for (X509Certificate link : chain()) {
            text.append(Pem.encode(Pem.CERTIFICATE, link.getEncoded()));
        }
        return text.toString();
    }

    /** Without the key. */
    @Override
    public String toString() {
        return certificate.getSubjectX500Principal().getName();
    }
}
