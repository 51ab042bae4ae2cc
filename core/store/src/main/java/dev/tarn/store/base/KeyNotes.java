package dev.tarn.store.base;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.Block;
import dev.tarn.store.file.ArrayRange;
import dev.tarn.store.file.Frame;
import dev.tarn.store.file.FrameReader;
import dev.tarn.store.file.StoreFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@link BlockKeys} of a loading base, noted in a file as its blocks arrive, so that the seal needn't read those back.
 * Each frame of the base has one here. They are never synced: the seal reads the blocks from the first note on that is
 * missing or damaged. For one thread at a time.
 */
final class KeyNotes {
    /** A small base never needs the file. */
    private static final int WAITING_BYTES = 16 << 10;

    private final Path path;
    private ByteArrayOutputStream waiting = new ByteArrayOutputStream(0);
    private long written;

    /** Goes on after so many bytes of the file. */
    KeyNotes(Path path, long size) {
        this.path = path;
        written = size;
        if (StoreFiles.size(path) > size) {
            SpareBase.cut(path, size);
        }
    }

    /** Takes a frame that lies at a position in the base's file. Returns its block, if it has a sound one. */
    @Nullable
    Block add(Frame header, ArrayRange payload, long position) {
        Block block = null;
        try {
            block = payload.length() == 0 ? null : Block.parse(payload.array(), payload.start(), payload.end());
            byte[] note = block == null
                    ? new byte[Frame.HEADER_BYTES]
                    : BlockKeys.of(block, position + Frame.HEADER_BYTES).bytes();
            waiting.writeBytes(
                    Frame.stamp(note, note.length, header.from(), header.to()).bytes());
        } catch (TarnException _) {
            // Only the manifest tells whether this block matters. If so, the seal will read it and complain.
        }
        if (waiting.size() >= WAITING_BYTES) {
            flush();
        }
        return block;
    }

    long size() {
        return written + waiting.size();
    }

    void flush() {
        try (FileChannel file = FileChannel.open(path, WRITE, CREATE)) {
            StoreFiles.write(file, ByteBuffer.wrap(waiting.toByteArray()), written);
        } catch (IOException _) {
            // The seal will read these blocks instead.
        }
        written = size();
        waiting = new ByteArrayOutputStream(0);
    }

    /**
     * Hands over the keys of the first blocks, where those count.
     *
     * @return the offset from which on there are no notes
     */
    long forEach(CountedBlocks blocks, Consumer<BlockKeys> action) {
        long next = StoreFiles.size(path) == 0 ? 0 : forEach(new FrameReader(path, 0, written), 0, blocks, action);
        return forEach(FrameReader.of(path, waiting.toByteArray()), next, blocks, action);
    }

    private static long forEach(FrameReader notes, long from, CountedBlocks blocks, Consumer<BlockKeys> action) {
        long next = from;
        try (notes) {
            for (Frame note = notes.nextIfIntact(); note != null && note.from() == next; note = notes.nextIfIntact()) {
                BlockKeys keys = new BlockKeys(note.bytes());
                if (note.payloadBytes() > 0 && blocks.counts(note.to() - 1, keys.attempt())) {
                    action.accept(keys);
                }
                next = note.to();
            }
        }
        return next;
    }

    void delete() {
        StoreFiles.delete(path);
        waiting = new ByteArrayOutputStream(0);
        written = 0;
    }
}
