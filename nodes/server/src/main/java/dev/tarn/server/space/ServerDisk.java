package dev.tarn.server.space;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.LogNote;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Formats;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.LogNotes;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.server.host.Halt;
import dev.tarn.server.replica.ReplicaId;
import dev.tarn.store.io.Trash;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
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
    private static final Pattern BASE_DIR = Pattern.compile("base-([0-9a-f]{16})");
    private static final Pattern SPARE_DIR = Pattern.compile("spare-([0-9a-f]{16})");
    private static final String ORIGIN = "origin.";
    private static final Pattern LOSSES_FILE = Pattern.compile("losses-([0-9]{1,9})");
    private static final Pattern HALT_FILE = Pattern.compile("(halted|refusing)-[1-9][0-9]{0,8}");
    private static final String MISS_NOTE = "\nIt goes on once the log has its records again.\n";

    /**
     * With a real path, it names the system property that marks a directory as open, which all class loaders see. A second
     * descriptor of a lock's file would drop this process's lock as it is closed.
     */
    private static final String OPEN = "tarn.open.directory:";

    private final Path dir;
    private final FileChannel lock;
    private final String openProperty;
    private final Object noteLock = new Object();
    private volatile LogNote logNote;
    private volatile boolean mayHaveLostNote;
    private volatile long limitBytes;

    /** A replica's directory: the pushes whose bases and spares it has, and whether a halt is noted in it. */
    record Stored(ReplicaId id, List<Long> pushes, List<Long> spares, boolean halted) {}

    record Space(long totalBytes, long freeBytes) {}

    private ServerDisk(Path dir, FileChannel lock, String openProperty) {
        this.openProperty = openProperty;
        this.dir = dir;
        this.lock = lock;
        Optional<LogNote> kept = readNote();
        logNote = kept.orElse(LogNote.getDefaultInstance());
        mayHaveLostNote = kept.isEmpty();
    }

    /** Releases before format 3 saved a state, but kept no note that they could have lost. */
    private Optional<LogNote> readNote() {
        if (!Files.exists(noteFile())) {
            return readChecked(stateFile(), ClusterState.parser())
                    .filter(state -> !States.inFormat(state, 3))
                    .map(_ -> LogNote.getDefaultInstance());
        }
        return noteFile().toFile().length() == 0 ? Optional.empty() : readChecked(noteFile(), LogNote.parser());
    }

    public static ServerDisk open(Path dir, String clusterId, String node) {
        try {
            Files.createDirectories(dir.resolve("replicas"));
            ServerDisk disk = openOnce(dir);
            try {
                disk.takeLock();
                disk.claim("format " + FORMAT + ", node " + node + " of cluster " + clusterId);
                Trash.delete(disk.trash());
                return disk;
            } catch (IOException | RuntimeException e) {
                disk.close();
                throw e;
            }
        } catch (IOException e) {
            throw failure("use", dir, e);
        }
    }

    private static ServerDisk openOnce(Path dir) throws IOException {
        String property = OPEN + dir.toRealPath();
        synchronized (System.getProperties()) {
            if (System.getProperty(property) != null && Files.exists(dir.resolve("lock"))) {
                throw inUse(dir);
            }
            ServerDisk disk = new ServerDisk(dir, FileChannel.open(dir.resolve("lock"), CREATE, WRITE), property);
            System.setProperty(property, disk.lock.toString());
            return disk;
        }
    }

    private static TarnException inUse(Path dir) {
        return new TarnException(ErrorCode.CONFLICT, "Another server or embedded reader is using " + dir);
    }

    private void takeLock() throws IOException {
        boolean taken;
        try {
            taken = lock.tryLock() != null;
        } catch (OverlappingFileLockException heldInThisProcess) {
            taken = false;
        }
        if (!taken) {
            throw inUse(dir);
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

    /** The state that was saved last, or the empty one. */
    public ClusterState savedState() {
        return readChecked(stateFile(), ClusterState.parser()).orElse(ControlFold.EMPTY);
    }

    public void save(ClusterState state) {
        saveChecked(stateFile(), state);
    }

    /** Why the saved state's log was gone, when the server last knew. Once a new log runs, nobody says so again. */
    public Optional<String> savedLogLost() {
        try {
            return Files.exists(logLostFile())
                    ? Optional.of(new String(Files.readAllBytes(logLostFile()), UTF_8).strip())
                    : Optional.empty();
        } catch (IOException e) {
            throw failure("read", logLostFile(), e);
        }
    }

    public void saveLogLost(Optional<String> reason) {
        try {
            if (reason.isPresent()) {
                replace(logLostFile(), (reason.get() + "\n").getBytes(UTF_8));
            } else {
                Files.deleteIfExists(logLostFile());
            }
        } catch (IOException e) {
            throw failure("write", logLostFile(), e);
        }
    }

    /** Gzip's checksum shows a damaged file. */
    private static <T> Optional<T> readChecked(Path path, Parser<T> parser) {
        if (!Files.exists(path)) {
            return Optional.empty();
        }
        try (InputStream file = Files.newInputStream(path);
                InputStream in = new GZIPInputStream(file)) {
            return Optional.of(parser.parseFrom(in.readAllBytes()));
        } catch (IOException e) {
            LOG.warn("Starting without what was saved in {}: {}", path, e.toString());
            return Optional.empty();
        }
    }

    private static void saveChecked(Path path, MessageLite message) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try {
            try (OutputStream out = new GZIPOutputStream(bytes)) {
                message.writeTo(out);
            }
            replace(path, bytes.toByteArray());
        } catch (IOException e) {
            throw failure("write", path, e);
        }
    }

    /** The latest that was kept here. */
    public LogNote logNote() {
        return logNote;
    }

    /** As on a new disk, or if the file is missing or damaged. */
    public boolean mayHaveLostNote() {
        return mayHaveLostNote;
    }

    /** Before a state is saved. An empty note keeps a new disk from passing for one of an earlier release. */
    public void markIfNew() {
        synchronized (noteLock) {
            if (Files.exists(noteFile())) {
                return;
            }
            if (!mayHaveLostNote) {
                saveChecked(noteFile(), logNote);
                return;
            }
            try {
                replace(noteFile(), new byte[0]);
            } catch (IOException e) {
                throw failure("write", noteFile(), e);
            }
        }
    }

    /**
     * On disk when it returns, unless a later one is. But a log node that is cut off may send an older note than the one that
     * was lost, so until the server {@linkplain #becomeWitness is a witness}, its file goes on showing the loss.
     */
    public void keep(LogNote note) {
        synchronized (noteLock) {
            if (LogNotes.ORDER.compare(note, logNote) > 0) {
                if (!mayHaveLostNote) {
                    saveChecked(noteFile(), note);
                }
                logNote = note;
            }
        }
    }

    /** Call it once a state is saved that is later than any note that the disk has lost, and so testifies in its place. */
    public void becomeWitness() {
        synchronized (noteLock) {
            saveChecked(noteFile(), logNote);
            mayHaveLostNote = false;
        }
    }

    /** Treats the directory as a disk of that size, unless it is 0. */
    public void limitTo(long bytes) {
        limitBytes = bytes;
    }

    Space space() {
        File root = dir.toFile();
        return limitBytes == 0
                ? new Space(root.getTotalSpace(), root.getUsableSpace())
                : new Space(limitBytes, Math.clamp(limitBytes - bytesUnder(root), 0, root.getUsableSpace()));
    }

    /** Files may vanish meanwhile, which this API takes for a length of 0. */
    private static long bytesUnder(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Stream.of(children).mapToLong(ServerDisk::bytesUnder).sum();
    }

    public Path replicaDir(ReplicaId id) {
        return dir.resolve("replicas").resolve(nameOf(id));
    }

    private static String nameOf(ReplicaId id) {
        return HexFormat.of().toHexDigits(id.datasetId()) + "-" + id.partition();
    }

    public Path streamDir(ReplicaId id) {
        return replicaDir(id).resolve("stream");
    }

    public Path baseDir(ReplicaId id, long pushId) {
        return replicaDir(id).resolve("base-" + HexFormat.of().toHexDigits(pushId));
    }

    /** Holds a retired base's files, until the replica's next push overwrites them. */
    public Path spareDir(ReplicaId id, long pushId) {
        return replicaDir(id).resolve("spare-" + HexFormat.of().toHexDigits(pushId));
    }

    /** The base must be closed. */
    public void keepAsSpare(ReplicaId id, long pushId) {
        try {
            Files.move(baseDir(id, pushId), spareDir(id, pushId), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw failure("move", baseDir(id, pushId), e);
        }
    }

    /** Makes a stream store's directory ready to be opened. Throws CONFLICT if it holds another store. */
    public Path claimStream(ReplicaId id) {
        return claimStore(streamDir(id), nameOf(id));
    }

    /** The same for a base. */
    public Path claimBase(ReplicaId id, long pushId) {
        return claimStore(baseDir(id, pushId), nameOf(id) + "." + HexFormat.of().toHexDigits(pushId));
    }

    /** A store names what it came from by the name of an empty file, which can't be torn. One that has none gets it. */
    private static Path claimStore(Path store, String origin) {
        try {
            Path own = Files.createDirectories(store).resolve(ORIGIN + origin);
            for (Path file : children(store)) {
                String name = file.getFileName().toString();
                if (name.startsWith(ORIGIN) && !file.equals(own)) {
                    throw new TarnException(
                            ErrorCode.CONFLICT,
                            store + " holds the files of " + name.substring(ORIGIN.length()) + ", not of " + origin
                                    + ". Stop the server, and put them back or delete them");
                }
            }
            if (!Files.exists(own)) {
                Files.createFile(own);
            }
            return store;
        } catch (IOException e) {
            throw failure("use", store, e);
        }
    }

    /** The file's name numbers the loss, and its text gives the cause. */
    public void noteHalt(ReplicaId id, Halt halt) {
        Path file = haltFile(id, halt);
        try {
            if (!Files.exists(file)) {
                replace(file, (halt.cause() + "\n").getBytes(UTF_8));
            }
        } catch (IOException e) {
            throw failure("write", file, e);
        }
    }

    /** Adds to a noted halt that the replica knows which records the log must show again. */
    public void noteMiss(ReplicaId id, Halt halt) {
        Path file = haltFile(id, halt);
        try {
            replace(file, (halt.cause() + MISS_NOTE).getBytes(UTF_8));
        } catch (IOException e) {
            throw failure("write", file, e);
        }
    }

    public boolean isMissNoted(ReplicaId id, Halt halt) {
        Path file = haltFile(id, halt);
        try {
            return new String(Files.readAllBytes(file), UTF_8).endsWith(MISS_NOTE);
        } catch (IOException e) {
            throw failure("read", file, e);
        }
    }

    /** The replica keeps its store. */
    public void forgetHalt(ReplicaId id) {
        try {
            for (Path file : haltsIn(replicaDir(id))) {
                Files.delete(file);
            }
        } catch (IOException e) {
            throw failure("delete in", replicaDir(id), e);
        }
    }

    private Path haltFile(ReplicaId id, Halt halt) {
        return replicaDir(id).resolve((halt.refuses() ? "refusing-" : "halted-") + halt.loss());
    }

    /** The halt that is noted for a replica. One whose loss has been accepted is deleted, after its stream store. */
    public Optional<Halt> haltInForce(ReplicaId id, Dataset dataset) {
        try {
            for (Path file : haltsIn(Files.createDirectories(replicaDir(id)))) {
                String name = file.getFileName().toString();
                Halt halt = new Halt(
                        new String(Files.readAllBytes(file), UTF_8)
                                .replace(MISS_NOTE, "")
                                .strip(),
                        Integer.parseInt(name.substring(name.indexOf('-') + 1)),
                        name.startsWith("refusing"));
                if (!halt.isOverIn(dataset)) {
                    return Optional.of(halt);
                }
                discard(streamDir(id));
                Files.delete(file);
            }
            return Optional.empty();
        } catch (IOException e) {
            throw failure("use", replicaDir(id), e);
        }
    }

    /** Notes in a stream store that it may lack the keys which so many doublings have moved away. Returns the highest such note. */
    public int raiseDoublings(ReplicaId id, int doublings) {
        IntFunction<Path> note = count -> streamDir(id).resolve("doublings-" + count);
        int noted = IntStream.rangeClosed(1, Limits.DOUBLINGS)
                .filter(count -> Files.exists(note.apply(count)))
                .max()
                .orElse(0);
        try {
            if (doublings > noted) {
                replace(note.apply(doublings), new byte[0]);
            }
        } catch (IOException e) {
            throw failure("write", note.apply(doublings), e);
        }
        return Math.max(noted, doublings);
    }

    /** Notes in a stream store that it matches the log as that is after so many accepted losses. */
    public void noteLossesAccepted(ReplicaId id, int losses) {
        Path file = streamDir(id).resolve("losses-" + losses);
        try {
            Files.write(file, new byte[0]);
        } catch (IOException e) {
            throw failure("write", file, e);
        }
    }

    /** A store without a note, as one of release 0.2.0, gets one here if its dataset has had no loss. */
    public OptionalInt lossesAccepted(ReplicaId id, Dataset dataset) {
        OptionalInt noted = notedLosses(id);
        if (noted.isEmpty() && dataset.getLossesAccepted() == 0) {
            noteLossesAccepted(id, 0);
            return OptionalInt.of(0);
        }
        return noted;
    }

    private OptionalInt notedLosses(ReplicaId id) {
        try {
            return children(streamDir(id)).stream()
                    .map(file -> LOSSES_FILE.matcher(file.getFileName().toString()))
                    .filter(Matcher::matches)
                    .mapToInt(name -> Integer.parseInt(name.group(1)))
                    .max();
        } catch (IOException e) {
            throw failure("list", streamDir(id), e);
        }
    }

    private static List<Path> haltsIn(Path replica) throws IOException {
        return children(replica).stream()
                .filter(file -> HALT_FILE.matcher(file.getFileName().toString()).matches())
                .toList();
    }

    public void discard(Path store) {
        discard(List.of(store));
    }

    /** Moves each directory aside before deleting it, so that a crash can't leave half a store in its place. */
    synchronized void discard(List<Path> stores) {
        try {
            Trash.delete(trash());
            for (Path store : stores) {
                if (Files.exists(store)) {
                    Files.move(store, trash(), StandardCopyOption.ATOMIC_MOVE);
                    Trash.delete(trash());
                }
            }
        } catch (IOException e) {
            throw failure("delete in", dir, e);
        }
    }

    /** A server of release 0.4.0 that has missed the upgrade runs on, and judges writes by its own rules. A halted replica may be the only copy. */
    public void discardMisreadStreams(ClusterState saved) {
        saved.getDatasetsMap().values().stream()
                .filter(Dataset::getPastLastRelease)
                .forEach(dataset -> discard(replicas().stream()
                        .filter(stored -> stored.id().datasetId() == dataset.getId() && !stored.halted())
                        .map(stored -> streamDir(stored.id()))
                        .toList()));
    }

    /** For an embedded reader, whose files are never the only copy. None of them may be open. */
    public void discardReplicas() {
        discard(replicas().stream().map(stored -> replicaDir(stored.id())).toList());
    }

    synchronized List<Stored> replicas() {
        List<Stored> found = new ArrayList<>();
        try {
            for (Path replica : children(dir.resolve("replicas"))) {
                Matcher name = REPLICA_DIR.matcher(replica.getFileName().toString());
                if (name.matches() && Files.isDirectory(replica)) {
                    ReplicaId id = new ReplicaId(
                            HexFormat.fromHexDigitsToLong(name.group(1)), Integer.parseInt(name.group(2)));
                    found.add(new Stored(
                            id,
                            pushesIn(replica, BASE_DIR),
                            pushesIn(replica, SPARE_DIR),
                            !haltsIn(replica).isEmpty()));
                }
            }
        } catch (IOException e) {
            throw failure("list", dir, e);
        }
        return found;
    }

    private static List<Long> pushesIn(Path replica, Pattern kind) throws IOException {
        return children(replica).stream()
                .map(store -> kind.matcher(store.getFileName().toString()))
                .filter(Matcher::matches)
                .map(name -> HexFormat.fromHexDigitsToLong(name.group(1)))
                .toList();
    }

    @Override
    public void close() {
        try {
            lock.close();
        } catch (IOException e) {
            throw failure("unlock", dir, e);
        } finally {
            System.getProperties().remove(openProperty, lock.toString());
        }
    }

    private Path stateFile() {
        return dir.resolve("control-state.gz");
    }

    private Path logLostFile() {
        return dir.resolve("log-lost");
    }

    private Path noteFile() {
        return dir.resolve("log-note.gz");
    }

    private Path trash() {
        return dir.resolve("trash");
    }

    private static void replace(Path file, byte[] content) throws IOException {
        Path next = file.resolveSibling(file.getFileName() + ".next");
        Files.write(next, content, CREATE, WRITE, TRUNCATE_EXISTING, SYNC);
        Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
        try (FileChannel parent = FileChannel.open(file.resolveSibling("."))) {
            parent.force(true);
        }
    }

    private static List<Path> children(Path parent) throws IOException {
        try (Stream<Path> paths = Files.list(parent)) {
            return paths.sorted().toList();
        }
    }

    private static TarnException failure(String verb, Path path, IOException cause) {
        return new TarnException(ErrorCode.UNAVAILABLE, "Can't " + verb + " " + path + ": " + cause, cause);
    }
}
