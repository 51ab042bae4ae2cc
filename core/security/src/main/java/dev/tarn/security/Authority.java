package dev.tarn.security;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.config.SecurityConfig;
import dev.tarn.security.Access.Credential;
import dev.tarn.security.Access.User;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/**
 * Writes a cluster's {@link SecurityFolder}. Nothing here stops an older credential from working but {@link #retire}
 * and {@link #removeUser}, and what accepts a credential is written before the credential itself.
 *
 * <p>It needs Bouncy Castle on the class path. Hold the {@link #lock} for each change.
 */
public final class Authority {
    public static final Duration USUAL_LIFE = Duration.ofDays(730);

    private static final int ID_BYTES = 8;
    private static final int PASSWORD_BYTES = 32;

    private final ClusterConfig cluster;
    private final SecurityFolder folder;

    /** Throws if the cluster's file names another cluster's folder. */
    public Authority(ClusterConfig cluster) throws IOException, GeneralSecurityException {
        SecurityConfig security = cluster.security();
        if (security == null) {
            throw new TarnException(ErrorCode.INVALID, "The cluster is not secure. Start with: tarn security init");
        }
        this.cluster = cluster;
        folder = new SecurityFolder(Path.of(security.dir()));
        AuthorityName.requireCluster(folder.authorities(), cluster.id(), folder.dir());
    }

    public SecurityFolder folder() {
        return folder;
    }

    /** Waits until no other process is changing the folder. A change writes back all users, as it has read them. */
    public Closeable lock() throws IOException {
        Path file = folder.dir().resolve(".lock");
        SecurityFolder.createDirectories(folder.dir());
        FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            channel.lock();
            return channel;
        } catch (IOException | RuntimeException e) {
            channel.close();
            throw e;
        }
    }

    /** Makes what is missing: the authority, the first user, and for each node a certificate with its names and rights. */
    public void init() throws IOException, GeneralSecurityException {
        init(null);
    }

    /** Makes what is missing, with the {@link GivenAuthority} in that file if there is one. */
    public void init(@Nullable Path given) throws IOException, GeneralSecurityException {
        if (!Files.exists(folder.trusted())) {
            addAuthority("", given);
        } else if (given != null
                && !folder.authorities().contains(GivenAuthority.read(given).certificate())) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "The cluster has another authority. Nothing was changed. To move to this one, run: tarn security new-ca --authority "
                            + given);
        }
        if (!Files.exists(folder.access())) {
            issueToUser(Access.NO_USERS, SecurityConfig.FIRST_USER, new User(Rights.ALL, List.of()), USUAL_LIFE);
        }
        for (NodeConfig node : cluster.nodes()) {
            Path file = folder.identity(node.name(), true);
            if (!Files.exists(file)
                    || !fits(Pem.certificates(Files.readString(file)).get(0), node)) {
                issueToNode(node, USUAL_LIFE);
            }
        }
    }

    private static boolean fits(X509Certificate certificate, NodeConfig node) throws GeneralSecurityException {
        return Subject.of(certificate)
                        .filter(subject -> subject.statesRole() && subject.isGateway() == (node.role() == Role.GATEWAY))
                        .isPresent()
                && Certificates.covers(certificate, hosts(node));
    }

    public Access access() throws IOException {
        return Access.parse(Files.readString(folder.access()));
    }

    /** Adds a user, or replaces the rights of one. */
    public void setUser(String name, Rights rights) throws IOException, GeneralSecurityException {
        Access access = access();
        User known = access.users().get(name);
        if (known == null) {
            issueToUser(access, name, new User(rights, List.of()), USUAL_LIFE);
        } else {
            save(access, name, new User(rights, known.credentials()));
        }
    }

    public void removeUser(String name) throws IOException {
        Map<String, User> users = new HashMap<>(access().users());
        if (users.remove(name) == null) {
            throw new TarnException(ErrorCode.NOT_FOUND, "There is no user named " + name);
        }
        save(users);
        Files.deleteIfExists(folder.identity(name, false));
        Files.deleteIfExists(folder.password(name));
    }

    /** Gives new credentials to the nodes and users with these names, or with no names to all. */
    public void renew(List<String> names, Duration life) throws IOException, GeneralSecurityException {
        Map<String, User> users = access().users();
        for (String name : names) {
            if (!users.containsKey(name)
                    && cluster.nodes().stream().noneMatch(node -> node.name().equals(name))) {
                throw new TarnException(ErrorCode.NOT_FOUND, "There is no node or user named " + name);
            }
        }
        for (NodeConfig node : cluster.nodes()) {
            if (names.isEmpty() || names.contains(node.name())) {
                issueToNode(node, life);
            }
        }
        for (Map.Entry<String, User> user : users.entrySet()) {
            if (names.isEmpty() || names.contains(user.getKey())) {
                issueToUser(access(), user.getKey(), user.getValue(), life);
            }
        }
    }

    /** Makes the authority that signs from now on, or takes the {@link GivenAuthority} in the file. Earlier ones are still trusted. */
    public void newAuthority(@Nullable Path given) throws IOException, GeneralSecurityException {
        addAuthority(Files.readString(folder.trusted()), given);
    }

    /** Withdraws the earlier authorities, and all of each user's credentials but the newest. */
    public void retire() throws IOException, GeneralSecurityException {
        X509Certificate authority = signer().certificate();
        Map<String, User> users = access().users();
        List<Path> inUse = new ArrayList<>();
        cluster.nodes().forEach(node -> inUse.add(folder.identity(node.name(), true)));
        users.keySet().forEach(name -> inUse.add(folder.identity(name, false)));
        for (Path file : Iterables.filter(inUse, Files::exists)) {
            X509Certificate certificate =
                    Pem.certificates(Files.readString(file)).get(0);
            if (!certificate.getIssuerX500Principal().equals(authority.getSubjectX500Principal())) {
                throw new TarnException(
                        ErrorCode.CONFLICT, file + " would stop working. First run: tarn security renew");
            }
        }
        save(Maps.transformValues(
                users, user -> new User(user.rights(), List.of(Iterables.getLast(user.credentials())))));
        SecurityFolder.write(folder.trusted(), Pem.encode(Pem.CERTIFICATE, authority.getEncoded()));
    }

    private void addAuthority(String trusted, @Nullable Path given) throws IOException, GeneralSecurityException {
        Identity authority = given == null ? Certificates.authority(cluster.id()) : GivenAuthority.read(given);
        X500Principal name = authority.certificate().getSubjectX500Principal();
        AuthorityName.requireCluster(List.of(authority.certificate()), cluster.id(), String.valueOf(given));
        // A certificate is withdrawn by its issuer's name.
        if (folder.authorities().stream()
                .anyMatch(known -> known.getSubjectX500Principal().equals(name))) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "An authority named " + name
                            + " is trusted already. Nothing was changed. Give each new authority a name of its own");
        }
        SecurityFolder.write(
                folder.trusted(),
                trusted + Pem.encode(Pem.CERTIFICATE, authority.certificate().getEncoded()));
        SecurityFolder.write(folder.authority(), authority.toPem());
    }

    private Identity signer() throws IOException, GeneralSecurityException {
        if (!Files.exists(folder.authority())) {
            throw new TarnException(
                    ErrorCode.NOT_FOUND,
                    "This needs the authority's key, " + folder.authority() + ", which is not here");
        }
        return Identity.parse(SecurityFolder.readSecret(folder.authority()));
    }

    private void issueToNode(NodeConfig node, Duration life) throws IOException, GeneralSecurityException {
        Subject subject = Subject.of(node, Certificates.randomHex(ID_BYTES));
        SecurityFolder.write(
                folder.identity(node.name(), true),
                Certificates.issue(signer(), subject, hosts(node), life).toPem());
    }

    private static List<String> hosts(NodeConfig node) {
        List<String> hosts = new ArrayList<>(List.of(node.host()));
        if (node.host().equals("127.0.0.1")) {
            hosts.add("localhost");
        }
        hosts.addAll(node.aliases());
        return hosts;
    }

    private void issueToUser(Access access, String name, User user, Duration life)
            throws IOException, GeneralSecurityException {
        Path file = folder.identity(name, false);
        Subject subject = new Subject(name, false, Certificates.randomHex(ID_BYTES));
        Identity identity = Certificates.issue(signer(), subject, List.of(), life);
        String password = Certificates.randomHex(PASSWORD_BYTES);
        List<Credential> credentials = new ArrayList<>(user.credentials());
        credentials.add(new Credential(subject.credential(), Access.hash(password)));
        save(access, name, new User(user.rights(), credentials));
        SecurityFolder.write(file, identity.toPem());
        SecurityFolder.write(folder.password(name), password);
    }

    private void save(Access access, String name, User user) throws IOException {
        Map<String, User> users = new HashMap<>(access.users());
        users.put(name, user);
        save(users);
    }

    private void save(Map<String, User> users) throws IOException {
        SecurityFolder.write(folder.access(), new Access(users).toJson());
    }
}
