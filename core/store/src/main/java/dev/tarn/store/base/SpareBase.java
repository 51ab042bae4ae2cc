package dev.tarn.store.base;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tarn.store.file.StoreErrors;
import dev.tarn.store.file.StoreFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * A retired base's files, which nothing has open, for {@link Base#openOver} to overwrite. Their pages and disk blocks then
 * need no freeing and no finding. They are wiped first: the old rows must go, and after a crash the old frames would pass
 * for the new push's.
 */
public record SpareBase(Path directory) {
    /** What {@link #wipe} returns once the disk holds only zeros. */
    public static final long WIPED = -1;

    private static final int STEP_BYTES = 8 << 20;
    private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(256 << 10);

    /**
     * Overwrites the next 8 MiB.
     *
     * @param cursor 0 at first, then what the last call returned
     */
    public long wipe(long cursor) {
        if (cursor == 0) {
            PrefixDirectory.delete(directory);
        }
        boolean moreBlocks = wipe(directory.resolve(Base.BLOCKS), cursor);
        boolean moreIndex = wipe(directory.resolve(Base.INDEX), cursor);
        return moreBlocks || moreIndex ? cursor + STEP_BYTES : WIPED;
    }

    private static boolean wipe(Path file, long from) {
        try (FileChannel channel = FileChannel.open(file, WRITE)) {
            long end = Math.min(channel.size(), from + STEP_BYTES);
            for (long at = from; at < end; ) {
                at = StoreFiles.write(channel, ZEROS.slice(0, (int) Math.min(ZEROS.capacity(), end - at)), at);
            }
            if (end > from) {
                channel.force(false);
            }
            return end < channel.size();
        } catch (IOException e) {
            throw StoreErrors.io("wipe", file, e);
        }
    }

    /** Does nothing if the file has been deleted. */
    void move(String name, Path target) {
        try {
            Files.move(directory.resolve(name), target, ATOMIC_MOVE);
        } catch (NoSuchFileException _) {
            // The base gets a new file.
        } catch (IOException e) {
            throw StoreErrors.io("reuse", directory, e);
        }
    }

    /** Cuts off what a base has left of a spare's file. */
    static void cut(Path file, long size) {
        try (FileChannel channel = FileChannel.open(file, WRITE)) {
            channel.truncate(size);
        } catch (IOException e) {
            throw StoreErrors.io("truncate", file, e);
        }
    }
}
