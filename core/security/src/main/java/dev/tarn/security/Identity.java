package dev.tarn.security;

import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;

/** A private key and its certificate. They share a file, so that both are replaced in one step. */
public record Identity(PrivateKey key, X509Certificate certificate) {
    static Identity parse(String pem) throws GeneralSecurityException {
        PKCS8EncodedKeySpec key =
                new PKCS8EncodedKeySpec(Pem.decode(Pem.KEY, pem).get(0));
        return new Identity(
                KeyFactory.getInstance("EC").generatePrivate(key),
                Pem.certificates(pem).get(0));
    }

    /** False for a node's certificate that an earlier release made, unless that marked it as a gateway's. */
    public boolean statesRole() {
        return Subject.of(certificate).filter(Subject::statesRole).isPresent();
    }

    String toPem() throws GeneralSecurityException {
        return Pem.encode(Pem.KEY, key.getEncoded()) + Pem.encode(Pem.CERTIFICATE, certificate.getEncoded());
    }

    /** Without the key. */
    @Override
    public String toString() {
        return certificate.getSubjectX500Principal().getName();
    }
}
