package dev.tarn.store.io;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/** Reads through a file in small direct reads, which neither hold up others' nor push their pages out. For one thread. */
public final class DirectInput extends InputStream {
    /** The most that background work reads or writes at once. A random read waits about as long as for twenty of its kind. */
    public static final int PIECE_BYTES = 256 << 10;

    private final DirectFile file;
    private final LongSupplier cachedFrom;
    private final LongSupplier written;

    @SuppressWarnings("MustBeClosedChecker") // It is closed with the stream.
    private final Arena arena = Arena.ofConfined();

    private final MemorySegment piece = NativeMemory.allocate(PIECE_BYTES, arena);
    private long position;
    private long pieceStart;
    private long pieceEnd;

    /**
     * @param cachedFrom the position from which on the file is in the page cache, and may not be on the disk yet
     * @param written the position from which on it may still change
     */
    public DirectInput(Path path, long position, LongSupplier cachedFrom, LongSupplier written) {
        this.written = written;
        file = new DirectFile(path);
        this.position = position;
        this.cachedFrom = cachedFrom;
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] target, int start, int length) throws IOException {
        if (position >= pieceEnd) {
            pieceStart = position & -DirectFile.BLOCK_BYTES;
            MemorySegment part = piece.asSlice(0, PIECE_BYTES - pieceStart % PIECE_BYTES);
            DiskPace.awaitLull();
            boolean cached = pieceStart + part.byteSize() > cachedFrom.getAsLong();
            long limit = written.getAsLong();
            pieceEnd = Math.min(
                    limit, pieceStart + (cached ? file.readCached(part, pieceStart) : file.read(part, pieceStart)));
        }
        if (position >= pieceEnd) {
            return -1;
        }
        int copied = (int) Math.min(length, pieceEnd - position);
        MemorySegment.copy(piece, JAVA_BYTE, position - pieceStart, target, start, copied);
        position += copied;
        return copied;
    }

    @Override
    public void close() {
        file.close();
        arena.close();
    }
}
