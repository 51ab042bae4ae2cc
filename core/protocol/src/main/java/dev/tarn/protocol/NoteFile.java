package dev.tarn.protocol;

import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A message that a node keeps for its next start, and can do without. Its methods block, and fail only by a warning. */
public final class NoteFile<T extends MessageLite> {
    private static final Logger LOG = LoggerFactory.getLogger(NoteFile.class);

    private final Path file;
    private final T empty;
    private boolean warned;

    public NoteFile(Path file, T empty) {
        this.file = file;
        this.empty = empty;
    }

    @SuppressWarnings("unchecked") // A message's parser makes messages of its own class.
    public synchronized T read() {
        try {
            return (T) empty.getParserForType().parseFrom(Files.readAllBytes(file));
        } catch (NoSuchFileException neverWritten) {
            return empty;
        } catch (IOException e) {
            warn("read", e);
            return empty;
        }
    }

    public synchronized void write(T message) {
        Path draft = file.resolveSibling(file.getFileName() + ".next");
        try {
            Files.createDirectories(file.getParent());
            Files.write(
                    draft,
                    message.toByteArray(),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.TRUNCATE_EXISTING,
                    StandardOpenOption.SYNC);
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            warn("write", e);
        }
    }

    private void warn(String verb, IOException cause) {
        if (!warned) {
            LOG.warn("Can't {} {}, and going on without: {}", verb, file, cause.toString());
        }
        warned = true;
    }
}
