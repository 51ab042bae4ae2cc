package dev.tarn.input;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.hash.Funnels;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.tarn.input.Folders.Found;
import dev.tarn.input.s3.S3Files;
import dev.tarn.proto.Exported;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;

/** The data files that some paths stand for. A path is a file, a folder, an S3 URL, a pipe, or {@code -} for standard input. */
public final class InputFiles implements AutoCloseable {
    private static final Path STANDARD_INPUT = Path.of("-");
    /** A path keeps only one of a URL's slashes. */
    private static final Pattern URL = Pattern.compile("([a-zA-Z][a-zA-Z0-9+.-]+):/(.*)");

    private final S3Files s3 = new S3Files();
    private final List<Path> given;
    private final List<Path> paths;
    private final InputOptions options;
    private final List<Found> found;
    /** Taken at once, since standard input is closed once it is read. */
    private final List<Instant> pipeTimes;

    private final ImmutableListMultimap<String, Found> foundByName;
    private final List<InputFile> files = new ArrayList<>();
    private final List<Path> copies = Collections.synchronizedList(new ArrayList<>());
    private long bytes;
    private boolean open;
    private volatile Consumer<Exported> onExportedLines = _ -> {};

    /** Lists the files, and reads none. Refuses a path that doesn't exist, and a folder that isn't finished. */
    public InputFiles(List<Path> given, InputOptions options) {
        this.given = given;
        this.paths = resolve();
        this.options = options;
        this.found = list(paths);
        pipeTimes = paths.stream()
                .filter(InputFiles::isPipe)
                .map(InputFiles::timeOfPipe)
                .toList();
        foundByName = Multimaps.index(found, file -> file.path().toString());
    }

    /** Lists and {@linkplain #open opens} the files. */
    public static InputFiles find(List<Path> paths) {
        return new InputFiles(paths, InputOptions.defaults()).open(false);
    }

    /**
     * Tells each file's format. A pipe is copied to a temporary file, so that it can be read again and again.
     *
     * @param streaming whether text in a pipe is rather read as it arrives, and so only once
     */
    public InputFiles open(boolean streaming) {
        if (open) {
            return this;
        }
        found.parallelStream().map(Found::path).forEach(JobMarkers::requireIntact);
        open = true;
        String name = "";
        try {
            for (Optional<InputFile> file : S3Files.lookAtEach(found, Found::path, this::examine)) {
                add(file);
            }
            for (Path pipe : paths.stream().filter(InputFiles::isPipe).toList()) {
                boolean standard = pipe.equals(STANDARD_INPUT);
                name = standard ? "standard input" : pipe.toString();
                addPipe(name, standard ? System.in : new FileInputStream(pipe.toFile()), streaming);
            }
            return this;
        } catch (IOException | RuntimeException e) {
            close();
            throw InputSource.unreadable(name, e);
        }
    }

    /** About what {@link #bytes} will be, before the files are opened. */
    public long listedBytes() {
        return found.stream().mapToLong(Found::bytes).sum();
    }

    /** As stored. A pipe that is read as it arrives counts for nothing. */
    public long bytes() {
        return bytes;
    }

    /** Of the files' bytes in their order, and of the rules by which they are read, but not of their names. Not for a pipe. */
    public long fingerprint(String rules) {
        Hasher all = Hashing.murmur3_128()
                .newHasher()
                .putUnencodedChars(rules + Arrays.asList(options.quotes(), options.nulls(), options.nullItems()));
        for (Found file : found) {
            all.putLong(file.bytes()).putUnencodedChars(new TreeMap<>(file.columns()).toString());
            try (InputStream in = Files.newInputStream(file.path())) {
                in.transferTo(Funnels.asOutputStream(all));
            } catch (IOException e) {
                throw InputSource.unreadable(file.path().toString(), e);
            }
        }
        return all.hash().asLong();
    }

    /** By when all files were written. A fresh copy of an export is as old as the export says. */
    public Optional<Instant> written() {
        Optional<Instant> exported = open(false)
                .exported()
                .filter(export -> export.getAsOfMs() > 0)
                .map(export -> Instant.ofEpochMilli(export.getAsOfMs()));
        return batchTime()
                .or(() -> Stream.concat(exported.stream(), modified().stream()).min(Comparator.naturalOrder()));
    }

    /** The as-of time of the push whose rows the files have, if they are an export of only those. It opens the files. */
    public Optional<Instant> batchTime() {
        return open(false)
                .exported()
                .filter(export -> export.hasAsOfMs() && !export.hasWrites())
                .map(batch -> Instant.ofEpochMilli(batch.getAsOfMs()));
    }

    private Optional<Instant> modified() {
        return Stream.concat(found.stream().map(file -> file.modified().toInstant()), pipeTimes.stream())
                .max(Comparator.naturalOrder());
    }

    /** A shell starts the job that fills a pipe together with this process, so a dump lacks what is saved from then on. */
    private static Instant timeOfPipe(Path pipe) {
        File redirected = new File("/dev/stdin");
        return Instant.ofEpochMilli(
                pipe.equals(STANDARD_INPUT) && redirected.isFile()
                        ? redirected.lastModified()
                        : ManagementFactory.getRuntimeMXBean().getStartTime());
    }

    public boolean canBeReadAgain() {
        return files.stream().allMatch(file -> file.pipe() == null);
    }

    /** Whether it is one file that is whole already, and opening it reads only its start. */
    public boolean opensAtOnce() {
        if (found.size() != 1 || paths.size() != 1) {
            return false;
        }
        Path path = found.getFirst().path();
        try {
            if (JobMarkers.checksummedBlocks(path) > 0) {
                return false;
            }
            TextStream content = TextStream.of(path);
            try (InputStream _ = content.text()) {
                return !needsUnpacking(content, Format.of(path.toString(), content));
            }
        } catch (IOException | RuntimeException e) {
            throw InputSource.unreadable(path.toString(), e);
        }
    }

    /** The mark of each file of {@code tarn export} among those that are open. */
    public List<Exported> exports() {
        return S3Files.lookAtEach(files, InputFile::path, ExportMarks::read).stream()
                .flatMap(Optional::stream)
                .toList();
    }

    /** Gives the action the marks of exported lines anywhere in a file, before their rows are handed on. */
    public void onExportedLines(Consumer<Exported> action) {
        onExportedLines = action;
    }

    void met(Exported lines) {
        onExportedLines.accept(lines);
    }

    /** If files of {@code tarn export} are among those that are open, how recent the latest one's rows are. */
    public Optional<Exported> exported() {
        List<Exported> marks = exports();
        if (marks.stream().anyMatch(Exported::hasPart)) {
            Exported whole = ExportParts.join(marks);
            return Optional.of(
                    marks.size() == files.size()
                            ? whole
                            : whole.toBuilder().clearEnds().build());
        }
        return marks.stream()
                .max(Comparator.comparingLong(Exported::getAsOfMs))
                // Other files' rows may lack the writes below its ends.
                .map(latest -> files.size() == 1
                        ? latest
                        : latest.toBuilder().clearEnds().build());
    }

    /** The open files, if they are a backup or its parts. */
    public Optional<BackupFile> backup() {
        List<BackupFile> parts = files.stream()
                .map(file -> file.format() == Format.AVRO ? BackupFile.of(file) : Optional.<BackupFile>empty())
                .takeWhile(Optional::isPresent)
                .flatMap(Optional::stream)
                .toList();
        boolean isOne = parts.size() == files.size()
                && (parts.size() == 1 || exported().filter(Exported::hasPart).isPresent());
        return isOne ? Optional.of(BackupFile.join(parts)) : Optional.empty();
    }

    /** Refuses files of which one is missing or cut short, by their numbers or their job's summary. */
    public void requireAllShards(Confirmed confirmed) {
        Shards.requireAll(found, confirmed);
        if (confirmed.has(Check.MISSING_SHARD)) {
            return;
        }
        SetMultimap<Path, Path> below = LinkedHashMultimap.create();
        for (Path root : paths.stream().filter(Files::isDirectory).toList()) {
            for (Found file : found) {
                for (Path folder = file.path().getParent();
                        folder != null && folder.startsWith(root);
                        folder = folder.getParent()) {
                    below.put(folder, file.path());
                }
            }
        }
        SetMultimap<Path, Path> namedIn = LinkedHashMultimap.create();
        paths.stream()
                .filter(path -> !isPipe(path) && (!Files.isDirectory(path) || Shards.isPartition(path)))
                .forEach(
                        path -> namedIn.put(requireNonNull(path.toAbsolutePath().getParent()), path));
        namedIn.asMap().forEach((folder, named) -> {
            boolean wholeJob = named.size() > 1
                    || named.stream().anyMatch(path -> !Files.isDirectory(path) && Shards.isNumbered(path));
            if (!wholeJob && named.stream().noneMatch(Files::isDirectory)) {
                return;
            }
            List<Path> parts = named.stream()
                    .flatMap(path -> Files.isDirectory(path) ? below.get(path).stream() : Stream.of(path))
                    .toList();
            // A partitioned job keeps its markers above the name=value folders.
            for (Path job = folder; job != null; job = Shards.isPartition(job) ? job.getParent() : null) {
                if (!below.containsKey(job)) {
                    Folders.requireFinished(job);
                }
                // One partition may be pushed by itself, whatever the table's summary lists.
                if (wholeJob) {
                    below.putAll(job, parts);
                }
            }
        });
        below.asMap().forEach(Manifests::requireAll);
    }

    public InputEnds ends() {
        return new InputEnds(found);
    }

    /** As {@link #requireAllShards}, but a file that is named by itself may be one of many that are loaded in turn. */
    public void requireWholeParts(Confirmed confirmed) {
        if (paths.stream().anyMatch(Files::isDirectory)) {
            requireAllShards(confirmed);
        } else {
            Shards.requireEnds(found, confirmed);
        }
    }

    /** Refuses the input if a file has come, gone or changed since it was listed, as in a copy that still runs. */
    public void requireUnchanged() {
        for (Found changed : Sets.symmetricDifference(Set.copyOf(found), Set.copyOf(list(resolve())))) {
            throw changed(changed);
        }
    }

    /** The same for only the files of these rows, which is quick. */
    public void requireUnchanged(List<Place> rows) {
        for (String name : ImmutableSet.copyOf(Lists.transform(rows, Place::file))) {
            foundByName.get(name).forEach(InputFiles::requireUnchanged);
        }
    }

    /** The same for all files that were listed, whatever has come since. */
    public void requireListedUnchanged() {
        found.forEach(InputFiles::requireUnchanged);
    }

    private static void requireUnchanged(Found file) {
        try {
            if (!Found.of(file.path(), file.columns(), file.inFolder()).equals(file)) {
                throw changed(file);
            }
        } catch (IOException e) {
            throw InputSource.unreadable(file.path().toString(), e);
        }
    }

    private static TarnException changed(Found file) {
        return new TarnException(
                ErrorCode.CONFLICT,
                file.path() + " changed while the input was read. Wait until it is written or copied");
    }

    List<InputFile> list() {
        return files;
    }

    private List<Path> resolve() {
        return given.stream().map(s3::resolve).toList();
    }

    InputOptions options() {
        return options;
    }

    Warnings warnings() {
        return options.warnings();
    }

    private static List<Found> list(List<Path> paths) {
        Folders folders = new Folders();
        List<Found> all = new ArrayList<>();
        for (Path path : paths) {
            if (isPipe(path)) {
                continue;
            }
            if (!Files.exists(path)) {
                throw missing(path);
            }
            try {
                all.addAll(folders.list(path));
            } catch (IOException | RuntimeException e) {
                throw InputSource.unreadable(path.toString(), e);
            }
        }
        return all;
    }

    public static boolean isPipe(Path path) {
        return path.equals(STANDARD_INPUT)
                || (Files.exists(path) && !Files.isDirectory(path) && !Files.isRegularFile(path));
    }

    private static TarnException missing(Path path) {
        var url = URL.matcher(path.toString());
        if (!url.matches() || S3Files.isRemote(path)) {
            return new TarnException(ErrorCode.NOT_FOUND, path + " does not exist");
        }
        return new TarnException(
                ErrorCode.INVALID,
                url.group(1).equals("file")
                        ? "Give a local path without file://, as /" + url.group(2)
                        : url.group(1) + "://" + url.group(2)
                                + " is neither a local path nor in S3. To push from GCS, Azure or"
                                + " HDFS, or an Iceberg or Delta table, use Spark or PySpark (docs/guides/spark.md). Or copy"
                                + " the files here, or pipe one to -");
    }

    private void addPipe(String name, InputStream pipe, boolean streaming) throws IOException {
        if (!streaming) {
            add(examine(name, copy(pipe), Map.of()));
            return;
        }
        TextStream content = TextStream.of(pipe, true);
        Format format = Format.of(name, content);
        if (format.isText()) {
            files.add(new InputFile(name, STANDARD_INPUT, format, Map.of(), options, content));
        } else {
            add(examine(name, copy(content.text()), Map.of()));
        }
    }

    private void add(Optional<InputFile> file) throws IOException {
        if (file.isPresent()) {
            files.add(file.get());
            bytes += Files.size(file.get().path());
        }
    }

    private Optional<InputFile> examine(Found file) {
        try {
            return examine(file.path().toString(), file.path(), file.columns());
        } catch (IOException | RuntimeException e) {
            throw InputSource.unreadable(file.path().toString(), e);
        }
    }

    private Optional<InputFile> examine(String name, Path path, Map<String, @Nullable String> columns)
            throws IOException {
        TextStream content = TextStream.of(path);
        try (InputStream text = content.text()) {
            Format format = Format.of(name, content);
            if (format == Format.EMPTY) {
                return Optional.empty();
            }
            Path plain = needsUnpacking(content, format) ? copy(text) : path;
            return Optional.of(new InputFile(name, plain, format, columns, options, null));
        }
    }

    /** Parquet and Avro are read by position, which a compressed stream doesn't allow. */
    private static boolean needsUnpacking(TextStream content, Format format) {
        return content.isCompressed() && !format.isText();
    }

    private Path copy(InputStream content) throws IOException {
        Path copy = Files.createTempFile("tarn-input", null);
        copies.add(copy);
        copy.toFile().deleteOnExit();
        try (content;
                OutputStream out = Files.newOutputStream(copy)) {
            content.transferTo(out);
        }
        return copy;
    }

    @Override
    public void close() {
        s3.close();
        List.copyOf(copies).forEach(copy -> FileUtils.deleteQuietly(copy.toFile()));
    }
}
