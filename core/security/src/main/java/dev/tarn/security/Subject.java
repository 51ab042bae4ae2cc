package dev.tarn.security;

import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.security.cert.X509Certificate;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;

/**
 * Whom a certificate names.
 *
 * @param credential tells one user's certificates apart, so that each can be withdrawn
 */
record Subject(String name, boolean isNode, String credential) {
    private static final Pattern TEXT = Pattern.compile("CN=([\\w.-]+),OU=(node|user),UID=([0-9a-f]+)");

    /** A last byte of a node's credential states its role. Earlier releases would refuse a unit of its own. */
    private static final int UNMARKED_DIGITS = 16;

    private static final String GATEWAY = "00";
    private static final String OTHER_NODE = "01";

    static Subject of(NodeConfig node, String id) {
        return new Subject(node.name(), true, id + (node.role() == Role.GATEWAY ? GATEWAY : OTHER_NODE));
    }

    boolean isGateway() {
        return isMarked(GATEWAY);
    }

    /** Before release 0.6.0 only a gateway's certificate did, and before 0.3.0 no node's. */
    boolean statesRole() {
        return !isNode || isGateway() || isMarked(OTHER_NODE);
    }

    private boolean isMarked(String mark) {
        return isNode && credential.length() == UNMARKED_DIGITS + mark.length() && credential.endsWith(mark);
    }

    static Optional<Subject> of(X509Certificate certificate) {
        return parse(certificate.getSubjectX500Principal().getName());
    }

    /** From the form that {@link X500Principal#getName()} gives. */
    static Optional<Subject> parse(String distinguishedName) {
        Matcher match = TEXT.matcher(distinguishedName);
        return match.matches()
                ? Optional.of(new Subject(match.group(1), match.group(2).equals("node"), match.group(3)))
                : Optional.empty();
    }

    X500Principal toPrincipal() {
        return new X500Principal("CN=" + name + ",OU=" + (isNode ? "node" : "user") + ",UID=" + credential);
    }
}
