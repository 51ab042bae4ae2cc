package dev.tarn.input;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.FileUtils;

/** The data files that some paths stand for. A path is a file, a folder, a pipe, or {@code -} for standard input. */
public final class InputFiles implements AutoCloseable {
    private static final Path STANDARD_INPUT = Path.of("-");

    private final List<InputFile> files = new ArrayList<>();
    private final List<Path> copies = new ArrayList<>();
    private long bytes;

    private InputFiles() {}

    /** The files can be read again and again: a pipe is copied to a temporary file. */
    public static InputFiles find(List<Path> paths) {
        return find(paths, false);
    }

    /** As {@link #find}, but text in a pipe is read as it arrives, and so only once. */
    public static InputFiles stream(Path path) {
        return find(List.of(path), true);
    }

    private static InputFiles find(List<Path> paths, boolean streaming) {
        InputFiles found = new InputFiles();
        for (Path path : paths) {
            try {
                found.add(path, streaming);
            } catch (IOException | RuntimeException e) {
                found.close();
                throw Source.unreadable(path.toString(), e);
            }
        }
        return found;
    }

    /** About what {@link #bytes} will be, without reading anything. Refuses a path that doesn't exist. */
    public static long measure(List<Path> paths) throws IOException {
        long bytes = 0;
        for (Path path : paths) {
            if (!path.equals(STANDARD_INPUT)) {
                for (Folders.Found file : Folders.list(path)) {
                    bytes += Files.size(file.path());
                }
            }
        }
        return bytes;
    }

    /** As stored. A pipe that is read as it arrives counts for nothing. */
    public long bytes() {
        return bytes;
    }

    public boolean canBeReadAgain() {
        return files.stream().allMatch(file -> file.pipe() == null);
    }

    List<InputFile> list() {
        return files;
    }

    private void add(Path path, boolean streaming) throws IOException {
        if (path.equals(STANDARD_INPUT)) {
            addPipe("standard input", System.in, streaming);
        } else if (!Files.exists(path)) {
            throw new TarnException(ErrorCode.NOT_FOUND, path + " does not exist");
        } else if (!Files.isDirectory(path) && !Files.isRegularFile(path)) {
            addPipe(path.toString(), new FileInputStream(path.toFile()), streaming);
        } else {
            Folders.list(path).forEach(file -> addFile(file.path().toString(), file));
        }
    }

    private void addPipe(String name, InputStream pipe, boolean streaming) throws IOException {
        TextStream content = TextStream.of(pipe);
        Format format = Format.of(name, content);
        if (streaming && format.isText()) {
            files.add(new InputFile(name, STANDARD_INPUT, format, Map.of(), content));
            return;
        }
        Path copy = Files.createTempFile("tarn-input", null);
        copies.add(copy);
        copy.toFile().deleteOnExit();
        try (InputStream in = content.text();
                OutputStream out = Files.newOutputStream(copy)) {
            in.transferTo(out);
        }
        addFile(name, new Folders.Found(copy, Map.of()));
    }

    private void addFile(String name, Folders.Found file) {
        try {
            Format format = Format.of(file.path());
            if (format != Format.EMPTY) {
                files.add(new InputFile(name, file.path(), format, file.columns(), null));
                bytes += Files.size(file.path());
            }
        } catch (IOException e) {
            throw Source.unreadable(name, e);
        }
    }

    @Override
    public void close() {
        copies.forEach(copy -> FileUtils.deleteQuietly(copy.toFile()));
    }
}
