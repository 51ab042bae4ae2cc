package dev.tarn.cli.cluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tarn.cli.Listing;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.ClusterFile;
import dev.tarn.security.Authority;
import dev.tarn.security.Rights;
import dev.tarn.security.SecurityFolder;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Changes the files of a cluster's security folder. It talks to no node: each reads its own copy every second. */
@Command(
        name = "security",
        description = "Make and rotate certificates, and set users' rights.",
        subcommands = {
            SecurityCommand.Init.class,
            SecurityCommand.User.class,
            SecurityCommand.Users.class,
            SecurityCommand.Remove.class,
            SecurityCommand.NewAuthority.class,
            SecurityCommand.Renew.class,
            SecurityCommand.Retire.class
        })
public final class SecurityCommand {
    private static final String FOLDER = "security";

    /** Makes what the cluster lacks to be secure, and has its file say so. */
    static SecurityFolder secure(Path clusterFile) throws IOException {
        return secure(clusterFile, null);
    }

    private static SecurityFolder secure(Path clusterFile, @Nullable Path given) throws IOException {
        ClusterConfig cluster = ClusterFile.read(clusterFile);
        try {
            if (cluster.security() != null) {
                Authority authority = authorityOf(clusterFile);
                try (Closeable _ = authority.lock()) {
                    authority.init(given);
                }
                return authority.folder();
            }
            String name = ownFolder(clusterFile, cluster.id());
            Authority authority = new Authority(cluster.securedBy(clusterFile.resolveSibling(name)));
            try (Closeable _ = authority.lock()) {
                authority.init(given);
                if (ClusterFile.read(clusterFile).security() == null) {
                    ClusterFile.addSecurity(clusterFile, name);
                }
            }
            return authority.folder();
        } catch (GeneralSecurityException e) {
            throw new IOException("Can't make the certificates: " + e.getMessage(), e);
        }
    }

    /** The usual folder, unless another cluster's file beside this one has taken it. */
    private static String ownFolder(Path clusterFile, String clusterId) throws IOException, GeneralSecurityException {
        SecurityFolder usual = new SecurityFolder(clusterFile.resolveSibling(FOLDER));
        return !Files.exists(usual.trusted()) || usual.names(clusterId) ? FOLDER : FOLDER + "-" + clusterId;
    }

    /** A folder that release 0.1.0 made doesn't name its cluster, so the files beside this one are asked. */
    private static Authority authorityOf(Path clusterFile) throws IOException, GeneralSecurityException {
        ClusterConfig cluster = ClusterFile.read(clusterFile);
        Authority authority = new Authority(cluster);
        if (authority.folder().names(cluster.id())) {
            return authority;
        }
        try (DirectoryStream<Path> files =
                Files.newDirectoryStream(clusterFile.toAbsolutePath().resolveSibling(""), "*.toml")) {
            for (Path file : files) {
                if (sharesFolder(file, cluster)) {
                    throw new TarnException(
                            ErrorCode.CONFLICT,
                            file + " is another cluster with the same authority and users. Take the line \"security\""
                                    + " out of one of the two files, and run `tarn security init` for it");
                }
            }
        }
        return authority;
    }

    private static boolean sharesFolder(Path file, ClusterConfig cluster) {
        try {
            ClusterConfig other = ClusterFile.read(file);
            return !other.id().equals(cluster.id()) && Objects.equals(other.security(), cluster.security());
        } catch (TarnException notAClusterFile) {
            return false;
        }
    }

    static final class GivenAuthority {
        @Option(
                names = "--authority",
                paramLabel = "FILE",
                description =
                        "Sign with this authority of your organisation's. The file has its key, its certificate and their chain, in PEM. Default: make one.")
        @Nullable
        Path file;
    }

    @Command(name = "init", description = "Make the authority, the user admin, and each certificate that a node lacks.")
    static final class Init extends Subcommand {
        @Mixin
        GivenAuthority given;

        @Override
        protected void run() throws IOException {
            Path dir = secure(clusterFile(), given.file).dir();
            print(
                    Output.object().put("dir", dir.toString()),
                    "The certificates are in " + dir + ". Give each node the cluster file, ca.pem, access.json and its"
                            + " own file from nodes/. Keep ca-key.pem to yourself.");
        }
    }

    abstract static class Change extends Subcommand {
        /** Returns what the operator must do next. */
        abstract String apply(Authority authority) throws IOException, GeneralSecurityException;

        @Override
        protected final void run() throws IOException, GeneralSecurityException {
            Authority authority = authorityOf(clusterFile());
            String next;
            try (Closeable _ = authority.lock()) {
                next = apply(authority);
            }
            print(
                    Output.object()
                            .put("dir", authority.folder().dir().toString())
                            .put("next", next),
                    next);
        }
    }

    @Command(name = "user", description = "Add a user, or replace a user's rights.")
    static final class User extends Change {
        @Parameters(paramLabel = "NAME", description = "The user.")
        String name;

        @Option(names = "--read", paramLabel = "DATASET", split = ",", description = "Names, or patterns like 'ads.*'.")
        List<String> read = new ArrayList<>();

        @Option(names = "--write", paramLabel = "DATASET", split = ",", description = "May write and push, not read.")
        List<String> write = new ArrayList<>();

        @Option(names = "--erase", paramLabel = "DATASET", split = ",", description = "May erase keys, and no more.")
        List<String> erase = new ArrayList<>();

        @Option(names = "--admin", paramLabel = "DATASET", split = ",", description = "May do all; '*' is the cluster.")
        List<String> admin = new ArrayList<>();

        @Override
        String apply(Authority authority) throws IOException, GeneralSecurityException {
            authority.setUser(name, checkUsage(() -> Rights.checked(read, write, admin, erase)));
            return "Copy access.json to every node. The certificate of " + name + " is "
                    + authority.folder().identity(name, false) + ", and the password for gateways is in "
                    + authority.folder().password(name) + ".";
        }
    }

    @Command(name = "users", description = "List the users and their rights.")
    static final class Users extends Subcommand {
        @Override
        protected void run() throws IOException, GeneralSecurityException {
            Listing users = new Listing("users", "name", "read", "write", "erase", "admin", "credentials");
            new Authority(cluster()).access().users().forEach((name, user) -> {
                ObjectNode entry = Output.object()
                        .put("name", name)
                        .put("read", String.join(",", user.rights().read()))
                        .put("write", String.join(",", user.rights().write()))
                        .put("erase", String.join(",", user.rights().erase()))
                        .put("admin", String.join(",", user.rights().admin()))
                        .put("credentials", user.credentials().size());
                users.add(entry);
            });
            print(users.document(), users);
        }
    }

    @Command(name = "remove", description = "Remove a user. Its open connections end too.")
    static final class Remove extends Change {
        @Parameters(paramLabel = "NAME", description = "The user.")
        String name;

        @Override
        String apply(Authority authority) throws IOException {
            authority.removeUser(name);
            return "Copy access.json to every node.";
        }
    }

    @Command(name = "new-ca", description = "Add the authority that signs from now on. Older ones are still trusted.")
    static final class NewAuthority extends Change {
        @Mixin
        GivenAuthority given;

        @Override
        String apply(Authority authority) throws IOException, GeneralSecurityException {
            authority.newAuthority(given.file);
            return "Copy ca.pem to every node and client. Then run: tarn security renew";
        }
    }

    @Command(name = "renew", description = "Make new certificates and passwords. The older ones still work.")
    static final class Renew extends Change {
        @Parameters(paramLabel = "NAME", description = "Nodes and users. Default: all.")
        List<String> names = new ArrayList<>();

        @Option(
                names = "--valid-for",
                paramLabel = "AGE",
                description = "How long the certificates last. Default: 730d.")
        Duration life = Authority.USUAL_LIFE;

        @Override
        String apply(Authority authority) throws IOException, GeneralSecurityException {
            authority.renew(names, life);
            return "Copy access.json to every node first, and then the new files to their owners. "
                    + "Then run: tarn security retire";
        }
    }

    @Command(name = "retire", description = "Withdraw the older authorities, and users' older credentials.")
    static final class Retire extends Change {
        @Override
        String apply(Authority authority) throws IOException, GeneralSecurityException {
            authority.retire();
            return "Copy ca.pem to every node and client, and access.json to every node.";
        }
    }
}
