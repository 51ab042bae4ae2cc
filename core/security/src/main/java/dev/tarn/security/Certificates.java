package dev.tarn.security;

import com.google.common.collect.Comparators;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.Extensions;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Makes P-256 keys and their certificates. */
final class Certificates {
    private static final Duration AUTHORITY_LIFE = Duration.ofDays(3650);
    private static final Duration CLOCK_SKEW = Duration.ofDays(1);
    private static final SecureRandom RANDOM = new SecureRandom();

    private Certificates() {}

    static String randomHex(int length) {
        byte[] bytes = new byte[length];
        RANDOM.nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }

    static Identity authority(String clusterId) throws GeneralSecurityException, IOException {
        KeyPair pair = newKeys();
        X500Principal name = AuthorityName.of(clusterId, randomHex(8));
        X509v3CertificateBuilder draft = draft(name, name, pair, Instant.now().plus(AUTHORITY_LIFE))
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
        return new Identity(pair.getPrivate(), sign(draft, pair.getPrivate()), List.of());
    }

    /** With no hosts it is good for calling only, so that a user can't pose as a node. */
    static Identity issue(Identity authority, Subject subject, List<String> hosts, Duration life)
            throws GeneralSecurityException, IOException {
        KeyPair pair = newKeys();
        X509Certificate issuer = authority.certificate();
        // It stops working when its authority ends, and the alert on its own end must come before that.
        Instant end =
                Comparators.min(Instant.now().plus(life), issuer.getNotAfter().toInstant());
        X509v3CertificateBuilder draft = draft(issuer.getSubjectX500Principal(), subject.toPrincipal(), pair, end)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.authorityKeyIdentifier, false, keyIdOf(issuer));
        List<KeyPurposeId> purposes = new ArrayList<>(List.of(KeyPurposeId.id_kp_clientAuth));
        if (!hosts.isEmpty()) {
            purposes.add(KeyPurposeId.id_kp_serverAuth);
            GeneralName[] names = hosts.stream().map(Certificates::hostName).toArray(GeneralName[]::new);
            draft.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
        }
        draft.addExtension(
                Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes.toArray(KeyPurposeId[]::new)));
        List<X509Certificate> issuers = Arrays.stream(authority.chain())
                .filter(link -> !link.getSubjectX500Principal().equals(link.getIssuerX500Principal()))
                .toList();
        return new Identity(pair.getPrivate(), sign(draft, authority.key()), issuers);
    }

    /** OpenSSL finds an issuer by this id, which another tool may have derived in another way. */
    private static AuthorityKeyIdentifier keyIdOf(X509Certificate issuer) throws GeneralSecurityException {
        SubjectKeyIdentifier stated =
                SubjectKeyIdentifier.fromExtensions(new JcaX509CertificateHolder(issuer).getExtensions());
        return stated != null
                ? new AuthorityKeyIdentifier(stated.getKeyIdentifier())
                : new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(issuer.getPublicKey());
    }

    /** Whether the certificate is good for each of these hosts. */
    static boolean covers(X509Certificate certificate, List<String> hosts) throws GeneralSecurityException {
        Extensions extensions = new JcaX509CertificateHolder(certificate).getExtensions();
        GeneralNames names = GeneralNames.fromExtensions(extensions, Extension.subjectAlternativeName);
        return names != null
                && hosts.stream().map(Certificates::hostName).allMatch(List.of(names.getNames())::contains);
    }

    private static GeneralName hostName(String host) {
        String bare = HostAndPort.fromHost(host).getHost();
        return new GeneralName(InetAddresses.isInetAddress(bare) ? GeneralName.iPAddress : GeneralName.dNSName, bare);
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder draft(
            X500Principal issuer, X500Principal subject, KeyPair pair, Instant end)
            throws GeneralSecurityException, IOException {
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(randomHex(16), 16),
                        Date.from(Instant.now().minus(CLOCK_SKEW)),
                        Date.from(end),
                        subject,
                        pair.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(pair.getPublic()));
    }

    private static X509Certificate sign(X509v3CertificateBuilder draft, PrivateKey key)
            throws GeneralSecurityException {
        String algorithm = key.getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA";
        try {
            return new JcaX509CertificateConverter()
                    .getCertificate(draft.build(new JcaContentSignerBuilder(algorithm).build(key)));
        } catch (OperatorCreationException e) {
            throw new GeneralSecurityException(e);
        }
    }
}
