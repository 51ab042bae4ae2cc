package dev.tarn.security;

import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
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

    /** A gateway's credential is a byte longer than other nodes'. Earlier releases would refuse a unit of its own. */
    private static final Pattern GATEWAY = Pattern.compile("[0-9a-f]{16}00");

    static Subject of(NodeConfig node, String id) {
        return new Subject(node.name(), true, node.role() == Role.GATEWAY ? id + "00" : id);
    }

    boolean isGateway() {
        return isNode && GATEWAY.matcher(credential).matches();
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
