package dev.tarn.security;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;

/** An authority's name holds its cluster's id, so that no two clusters share users. Release 0.1.0 left the id out. */
final class AuthorityName {
    private static final Pattern TEXT = Pattern.compile("CN=Tarn authority [0-9a-f]+,O=([\\w.-]+)");

    private AuthorityName() {}

    static X500Principal of(String clusterId, String uniqueHex) {
        return new X500Principal("CN=Tarn authority " + uniqueHex + ",O=" + clusterId);
    }

    /** Of the authority that signed the certificate. */
    static Optional<String> clusterOf(X509Certificate certificate) {
        Matcher match = TEXT.matcher(certificate.getIssuerX500Principal().getName());
        return match.matches() ? Optional.of(match.group(1)) : Optional.empty();
    }

    static void requireCluster(List<X509Certificate> certificates, String clusterId, Object folder) {
        for (X509Certificate certificate : certificates) {
            String owner = clusterOf(certificate).orElse(clusterId);
            if (!owner.equals(clusterId)) {
                throw new TarnException(
                        ErrorCode.CONFLICT,
                        "The certificates in " + folder + " are of the cluster " + owner + ", not " + clusterId
                                + ". For this cluster's own, take the line \"security\" out of its file, and run:"
                                + " tarn security init");
            }
        }
    }
}
