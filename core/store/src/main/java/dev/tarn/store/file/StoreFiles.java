package dev.tarn.store.file;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.tarn.store.io.HugePages;
import dev.tarn.store.io.Trash;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** File operations that fail with a TarnException. */
public final class StoreFiles {
    /** The JDK keeps, per thread, a direct buffer as large as its largest write from the heap. */
    private static final int WRITE_BYTES = 1 << 20;

    private StoreFiles() {}

    /** Creates the directory if need be, and returns its files by name. */
    public static List<Path> openDirectory(Path directory) {
        try (Stream<Path> files = Files.list(Files.createDirectories(directory))) {
            return files.sorted().toList();
        } catch (IOException e) {
            throw StoreErrors.io("open", directory, e);
        }
    }

    public static long size(Path file) {
        try {
            return Files.exists(file) ? Files.size(file) : 0;
        } catch (IOException e) {
            throw StoreErrors.io("read", file, e);
        }
    }

    /** Returns the position after the bytes. */
    public static long write(FileChannel channel, ByteBuffer bytes, long position) throws IOException {
        return write(channel, bytes, position, HugePages.OF_PROCESS);
    }

    /** Linux caches a file in pages as large as the writes that made them. */
    static long write(FileChannel channel, ByteBuffer bytes, long position, HugePages pages) throws IOException {
        long start = position - bytes.position();
        int most = bytes.isDirect() ? FileAppender.PAGE_BYTES : WRITE_BYTES;
        while (bytes.hasRemaining()) {
            if (bytes.remaining() <= HugePages.SMALL_STEP_BYTES
                    || !pages.tryStep(() -> writePiece(channel, bytes, start, most))) {
                writePiece(channel, bytes, start, HugePages.SMALL_STEP_BYTES);
            }
        }
        return start + bytes.position();
    }

    private static void writePiece(FileChannel channel, ByteBuffer bytes, long start, int most) throws IOException {
        int end = bytes.limit();
        try {
            channel.write(bytes.limit(bytes.position() + Math.min(most, bytes.remaining())), start + bytes.position());
        } finally {
            bytes.limit(end);
        }
    }

    public static void sync(Path path) {
        try (FileChannel channel = FileChannel.open(path)) {
            force(channel, path);
        } catch (IOException e) {
            throw StoreErrors.io("sync", path, e);
        }
    }

    /** A failure counts as damage: Linux drops the bytes that it could not write, and the next sync succeeds. */
    private static void force(FileChannel channel, Path path) {
        try {
            channel.force(true);
        } catch (IOException e) {
            throw StoreErrors.corrupt(path + " may have lost writes, since it could not be synced: " + e);
        }
    }

    /** After a power loss the target is either missing or whole. */
    public static void publish(Path draft, Path target) {
        sync(draft);
        rename(draft, target);
    }

    /** The same for a draft that is synced. */
    public static void rename(Path draft, Path target) {
        try {
            Files.move(draft, target, ATOMIC_MOVE);
        } catch (IOException e) {
            throw StoreErrors.io("rename", draft, e);
        }
        sync(target.resolveSibling("."));
    }

    /** Deletes a file, or a directory with all in it, if it is there. */
    public static void delete(Path path) {
        try {
            Trash.delete(path);
        } catch (IOException e) {
            throw StoreErrors.io("delete", path, e);
        }
    }
}
