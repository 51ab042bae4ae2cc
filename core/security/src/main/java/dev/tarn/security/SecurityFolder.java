package dev.tarn.security;

import static java.nio.file.attribute.PosixFilePermissions.asFileAttribute;
import static java.nio.file.attribute.PosixFilePermissions.fromString;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermission;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** The files of a secure cluster. Each machine needs only some of them. */
public record SecurityFolder(Path dir) {
    static final String ACCESS = "access.json";

    private static final Pattern NAME = Pattern.compile("\\w[\\w.-]{0,99}");

    /** The certificates of the authorities that are trusted. */
    public Path trusted() {
        return dir.resolve("ca.pem");
    }

    /** Whether its authorities were made for this cluster. Those of release 0.1.0 don't say. */
    public boolean names(String clusterId) throws IOException, GeneralSecurityException {
        return authorities().stream()
                .anyMatch(authority -> AuthorityName.clusterOf(authority).equals(Optional.of(clusterId)));
    }

    List<X509Certificate> authorities() throws IOException, GeneralSecurityException {
        return Files.exists(trusted()) ? Pem.certificates(Files.readString(trusted())) : List.of();
    }

    /** The key that signs certificates. */
    Path authority() {
        return dir.resolve("ca-key.pem");
    }

    Path access() {
        return dir.resolve(ACCESS);
    }

    public Path identity(String name, boolean isNode) {
        if (!NAME.matcher(name).matches()) {
            throw new TarnException(
                    ErrorCode.INVALID, "\"" + name + "\" is not a name of up to 100 letters, digits, '_', '.' and '-'");
        }
        return dir.resolve(isNode ? "nodes" : "users").resolve(name + ".pem");
    }

    public Path password(String user) {
        return identity(user, false).resolveSibling(user + ".password");
    }

    static String readSecret(Path file) throws IOException {
        PosixFileAttributeView modes = Files.getFileAttributeView(file, PosixFileAttributeView.class);
        if (modes != null && modes.readAttributes().permissions().contains(PosixFilePermission.OTHERS_READ)) {
            throw new TarnException(
                    ErrorCode.INVALID, "Anyone can read the key in " + file + ". Run: chmod 600 " + file);
        }
        return Files.readString(file);
    }

    /** In one step, and for its owner's eyes from the start. */
    static void write(Path file, String text) throws IOException {
        Path parent = createDirectories(file.resolveSibling(""));
        Path draft = Files.createTempFile(parent, ".", ".new", asFileAttribute(fromString("rw-------")));
        Files.writeString(draft, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }

    static Path createDirectories(Path dir) throws IOException {
        return Files.createDirectories(dir, asFileAttribute(fromString("rwx------")));
    }
}
