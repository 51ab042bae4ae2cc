package dev.tarn.server.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.proto.ClusterState;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Formats;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.ControlFold;
import dev.tarn.server.replica.ReplicaId;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A server's directory, which belongs to one node of one cluster, and to one process at a time. Its methods block. */
public final class ServerDisk implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ServerDisk.class);
    private static final int FORMAT = 1;
    private static final Pattern OWNER_FORMAT = Pattern.compile("format ([0-9]{1,9})");
    private static final Pattern REPLICA_DIR = Pattern.compile("([0-9a-f]{16})-([0-9]{1,9})");

    private final Path dir;
    private final FileChannel lock;
    private final Map<ReplicaId, List<Path>> foundAtStart = new TreeMap<>();

    private ServerDisk(Path dir, FileChannel lock) {
        this.dir = dir;
        this.lock = lock;
    }

    public static ServerDisk open(Path dir, String clusterId, String node) {
        try {
            Files.createDirectories(dir.resolve("replicas"));
            ServerDisk disk = new ServerDisk(dir, FileChannel.open(dir.resolve("lock"), CREATE, WRITE));
            try {
                disk.takeLock();
                disk.claim("format " + FORMAT + ", node " + node + " of cluster " + clusterId);
                deleteTree(disk.trash());
                disk.takeStock();
                return disk;
            } catch (IOException | RuntimeException e) {
                disk.close();
                throw e;
            }
        } catch (IOException e) {
            throw failure("use", dir, e);
        }
    }

    private void takeLock() throws IOException {
        boolean taken;
        try {
            taken = lock.tryLock() != null;
        } catch (OverlappingFileLockException heldInThisProcess) {
            taken = false;
        }
        if (!taken) {
            throw new TarnException(ErrorCode.CONFLICT, "Another server is using " + dir);
        }
    }

    private void claim(String owner) throws IOException {
        Path file = dir.resolve("owner");
        if (!Files.exists(file)) {
            if (Files.exists(trash())) {
                throw new TarnException(
                        ErrorCode.CONFLICT,
                        trash() + " is not Tarn's, and would be erased. Give this server a directory of its own");
            }
            replace(file, (owner + "\n").getBytes(UTF_8));
        }
        String found = new String(Files.readAllBytes(file), UTF_8).strip();
        Matcher format = OWNER_FORMAT.matcher(found);
        if (format.lookingAt()) {
            Formats.refuseNewer(dir.toString(), Integer.parseInt(format.group(1)), FORMAT);
        }
        if (!found.equals(owner)) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    dir + " holds the data of '" + found + "', but this is '" + owner
                            + "'. Give this server another directory, or empty this one");
        }
    }

    /** The state that was saved last, or the empty one. Gzip's checksum shows a damaged file. */
    public ClusterState savedState() {
        if (!Files.exists(stateFile())) {
            return ControlFold.EMPTY;
        }
        try (InputStream file = Files.newInputStream(stateFile());
                InputStream in = new GZIPInputStream(file)) {
            return ClusterState.parseFrom(in.readAllBytes());
        } catch (IOException e) {
            LOG.warn("Starting without the saved control state in {}: {}", stateFile(), e.toString());
            return ControlFold.EMPTY;
        }
    }

    public void save(ClusterState state) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try {
            try (OutputStream out = new GZIPOutputStream(bytes)) {
                state.writeTo(out);
            }
            replace(stateFile(), bytes.toByteArray());
        } catch (IOException e) {
            throw failure("write", stateFile(), e);
        }
    }

    public long freeBytes() {
        return dir.toFile().getUsableSpace();
    }

    Path replicaDir(ReplicaId id) {
        return dir.resolve("replicas").resolve(HexFormat.of().toHexDigits(id.datasetId()) + "-" + id.partition());
    }

    Path streamDir(ReplicaId id) {
        return replicaDir(id).resolve("stream");
    }

    Path baseDir(ReplicaId id, long pushId) {
        return replicaDir(id).resolve("base-" + HexFormat.of().toHexDigits(pushId));
    }

    /** Moves a directory aside before deleting it, so that a crash can't leave half a store in its place. */
    synchronized void discard(Path store) {
        try {
            deleteTree(trash());
            if (Files.exists(store)) {
                Files.move(store, trash(), StandardCopyOption.ATOMIC_MOVE);
                deleteTree(trash());
            }
        } catch (IOException e) {
            throw failure("delete", store, e);
        }
    }

    /** The replicas that were on disk when it was opened, each with the directories of its stores. */
    Map<ReplicaId, List<Path>> foundAtStart() {
        return foundAtStart;
    }

    private void takeStock() throws IOException {
        for (Path replica : children(dir.resolve("replicas"))) {
            Matcher name = REPLICA_DIR.matcher(replica.getFileName().toString());
            if (name.matches()) {
                foundAtStart.put(
                        new ReplicaId(HexFormat.fromHexDigitsToLong(name.group(1)), Integer.parseInt(name.group(2))),
                        children(replica));
            }
        }
    }

    @Override
    public void close() {
        try {
            lock.close();
        } catch (IOException e) {
            throw failure("unlock", dir, e);
        }
    }

    private Path stateFile() {
        return dir.resolve("control-state.gz");
    }

    private Path trash() {
        return dir.resolve("trash");
    }

    private static void replace(Path file, byte[] content) throws IOException {
        Path next = file.resolveSibling(file.getFileName() + ".next");
        Files.write(next, content, CREATE, WRITE, TRUNCATE_EXISTING, SYNC);
        Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
    }

    private static List<Path> children(Path parent) throws IOException {
        try (Stream<Path> paths = Files.list(parent)) {
            return paths.sorted().toList();
        }
    }

    private static void deleteTree(Path root) throws IOException {
        if (Files.exists(root)) {
            MoreFiles.deleteRecursively(root, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private static TarnException failure(String verb, Path path, IOException cause) {
        return new TarnException(ErrorCode.UNAVAILABLE, "Can't " + verb + " " + path + ": " + cause, cause);
    }
}
