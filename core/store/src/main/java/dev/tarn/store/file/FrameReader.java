package dev.tarn.store.file;

import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.runtime.Recycler;
import dev.tarn.store.io.DirectInput;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a range of a file frame by frame, each into the array of the one before. It bypasses the mapping, so that the
 * kernel reads ahead, and for a file that doesn't fit in memory the page cache too.
 */
public final class FrameReader implements AutoCloseable {
    private static final int BUFFER_BYTES = 32 << 10;

    private final Path path;
    private final long end;
    private final LongConsumer beforeReading;
    private final InputStream in;
    private byte[] bytes = new byte[Frame.HEADER_BYTES];
    private IntFunction<byte[]> allocate = byte[]::new;
    private long position;

    /** For a range that doesn't change. */
    public FrameReader(Path path, long start, long end) {
        this(path, start, end, _ -> {}, buffered(path, start, end, () -> end));
    }

    /** @param beforeReading is told up to which position the file is about to be read */
    private FrameReader(Path path, long start, long end, LongConsumer beforeReading, InputStream in) {
        this.beforeReading = beforeReading;
        this.path = path;
        this.position = start;
        this.end = end;
        this.in = in;
    }

    /** For a file that the appender writes. */
    static FrameReader of(Path path, long start, long end, FileAppender appender) {
        InputStream in = appender.isDirect()
                ? new DirectInput(path, start, appender::cachedFrom, appender::written)
                : buffered(path, start, end, appender::written);
        return new FrameReader(path, start, end, appender::writeUpTo, in);
    }

    /** For frames that are yet to be written to a file. */
    public static FrameReader of(Path path, byte[] frames) {
        return new FrameReader(path, 0, frames.length, _ -> {}, new ByteArrayInputStream(frames));
    }

    /** It reads ahead no further than the file is written. */
    private static InputStream buffered(Path path, long start, long end, LongSupplier written) {
        try {
            FileInputStream file = new FileInputStream(path.toFile()) {
                private long next = start;

                @Override
                public int read(byte[] target, int at, int length) throws IOException {
                    int wanted = Math.clamp(written.getAsLong() - next, 0, length);
                    int read = wanted == 0 ? -1 : super.read(target, at, wanted);
                    next += Math.max(0, read);
                    return read;
                }
            };
            file.getChannel().position(start);
            return new BufferedInputStream(file, Math.clamp(end - start, 1, BUFFER_BYTES));
        } catch (IOException e) {
            throw failure(path, e);
        }
    }

    private static TarnException failure(Path path, IOException cause) {
        return Files.exists(path) ? StoreErrors.unread(path, cause) : StoreErrors.corrupt(path + " is missing");
    }

    public FrameReader withRecycledArrays() {
        allocate = Recycler.ARRAYS::take;
        return this;
    }

    /** Where the next frame starts. */
    public long position() {
        return position;
    }

    public boolean hasNext() {
        return position < end;
    }

    public Frame next() {
        Frame frame = nextIfIntact();
        if (frame == null) {
            throw StoreErrors.damaged(path);
        }
        return frame;
    }

    /** Once nothing refers to the last frame. */
    public void recycleArray() {
        Recycler.ARRAYS.giveBack(bytes, bytes.length);
        giveAwayArray();
    }

    /** Leaves the last frame's array to the caller. */
    public void giveAwayArray() {
        bytes = new byte[Frame.HEADER_BYTES];
    }

    public @Nullable Frame nextIfIntact() {
        try {
            beforeReading.accept(position + Frame.HEADER_BYTES);
            int size = in.readNBytes(bytes, 0, Frame.HEADER_BYTES) < Frame.HEADER_BYTES ? -1 : Frame.statedSize(bytes);
            if (size < 0 || size > end - position) {
                return null;
            }
            if (size > bytes.length) {
                byte[] header = bytes;
                bytes = allocate.apply(Math.max(size, bytes.length * 2));
                System.arraycopy(header, 0, bytes, 0, Frame.HEADER_BYTES);
            }
            beforeReading.accept(position + size);
            Frame frame = new Frame(bytes);
            int read = in.readNBytes(bytes, Frame.HEADER_BYTES, frame.payloadBytes());
            if (read < frame.payloadBytes() || !frame.intact()) {
                return null;
            }
            position += size;
            return frame;
        } catch (IOException e) {
            throw failure(path, e);
        }
    }

    @Override
    public void close() {
        try {
            in.close();
        } catch (IOException e) {
            throw StoreErrors.io("close", path, e);
        }
    }
}
