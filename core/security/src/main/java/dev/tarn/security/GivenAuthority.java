package dev.tarn.security;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;

/** Reads an authority that an organisation has issued for a cluster, and refuses one whose certificates wouldn't work. */
final class GivenAuthority {
    private static final int KEY_CERT_SIGN = 5;
    private static final String SERVER_AUTH = "1.3.6.1.5.5.7.3.1";
    private static final String CLIENT_AUTH = "1.3.6.1.5.5.7.3.2";

    private GivenAuthority() {}

    static Identity read(Path file) throws IOException {
        String text = SecurityFolder.readSecret(file);
        try {
            require(
                    text.contains("BEGIN " + Pem.KEY),
                    "it has no unencrypted key in PKCS #8. `openssl pkey -in KEY` prints one");
            Identity authority = Identity.parse(text);
            check(authority);
            return authority;
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "Can't sign with the authority in " + file + ": " + e.getMessage() + ". Nothing was changed",
                    e);
        }
    }

    private static void check(Identity authority) throws GeneralSecurityException, IOException {
        X509Certificate own = authority.certificate();
        boolean[] usage = own.getKeyUsage();
        List<String> purposes = own.getExtendedKeyUsage();
        require(
                List.of("EC", "RSA").contains(authority.key().getAlgorithm()),
                "its key is neither an EC nor an RSA key");
        require(
                own.getBasicConstraints() >= 0 && (usage == null || usage[KEY_CERT_SIGN]),
                "its first certificate is no authority's. It needs CA:TRUE and keyCertSign");
        require(
                purposes == null || purposes.containsAll(List.of(SERVER_AUTH, CLIENT_AUTH)),
                "its extended key usage must allow both serverAuth and clientAuth");
        X509Certificate[] chain = authority.chain();
        for (int i = 0; i < chain.length; i++) {
            chain[i].checkValidity();
            require(i == 0 || isSigned(chain[i - 1], chain[i]), "each certificate must be followed by its issuer's");
        }
        Identity trial =
                Certificates.issue(authority, new Subject("trial", false, "0"), List.of(), Duration.ofMinutes(1));
        require(isSigned(trial.certificate(), own), "its key is not that of its first certificate");
    }

    private static boolean isSigned(X509Certificate certificate, X509Certificate by) {
        try {
            certificate.verify(by.getPublicKey());
            return true;
        } catch (GeneralSecurityException other) {
            return false;
        }
    }

    private static void require(boolean holds, String otherwise) throws GeneralSecurityException {
        if (!holds) {
            throw new GeneralSecurityException(otherwise);
        }
    }
}
