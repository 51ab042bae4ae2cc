package dev.tarn.store.file;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file of frames that cover consecutive log offsets. One thread appends while any reads. It is opened for each
 * operation, so an idle store holds no descriptor and an interrupt harms only its own thread.
 */
public final class FrameFile {
    private static final Logger LOG = LoggerFactory.getLogger(FrameFile.class);

    private final Path path;
    private final FrameDirectory directory;
    private FileAppender appender;
    // Written in this order, so that whoever sees an offset sees its bytes.
    private volatile long size;
    private volatile long to;

    /** An empty file, created by the first append. */
    public FrameFile(Path path, long from) {
        this(path, new FrameDirectory(), 0, from);
    }

    public FrameFile(Path path, FrameDirectory directory, long size, long to) {
        this.path = path;
        this.directory = directory;
        appender = new FileAppender(path, size);
        this.size = size;
        this.to = to;
    }

    /** Takes in the rest of the file, showing each frame with its position, and cuts off all from the first damaged one. */
    public void recover(ObjLongConsumer<Frame> visitor) {
        recover(_ -> true, visitor);
    }

    /** The same, but it also cuts off all from the first frame that is not wanted. */
    public void recover(Predicate<Frame> wanted, ObjLongConsumer<Frame> visitor) {
        long found = StoreFiles.size(path);
        if (found == 0) {
            return;
        }
        Frame frame;
        try (FrameReader reader = new FrameReader(path, size, found)) {
            for (frame = reader.nextIfIntact();
                    frame != null && frame.from() == to && wanted.test(frame);
                    frame = reader.nextIfIntact()) {
                visitor.accept(frame, size);
                admit(frame);
            }
        }
        appender = new FileAppender(path, size);
        if (size < found) {
            if (frame == null) {
                LOG.warn("{} is torn or damaged at byte {} of {}; resuming from offset {}", path, size, found, to);
            }
            try (FileChannel channel = FileChannel.open(path, WRITE)) {
                channel.truncate(size).force(true);
            } catch (IOException e) {
                throw StoreErrors.io("truncate", path, e);
            }
        }
    }

    /** Appends all of the frame or nothing, without syncing. */
    public void append(Frame frame) {
        append(List.of(frame), List.of(ByteBuffer.wrap(frame.bytes(), 0, frame.size())));
    }

    /** The same for frames whose bytes come in parts. */
    public void append(List<Frame> headers, List<ByteBuffer> parts) {
        appender.append(parts);
        headers.forEach(this::admit);
    }

    public FileAppender appender() {
        return appender;
    }

    /** Starts at the frame that covers the offset, or a little before it. */
    public FrameReader readNear(long offset) {
        long start = directory.floor(offset);
        return FrameReader.of(path, start, size, appender);
    }

    /** This file, once it has been renamed. */
    public FrameFile movedTo(Path target) {
        return new FrameFile(target, directory, size, to);
    }

    public Path path() {
        return path;
    }

    public FrameDirectory directory() {
        return directory;
    }

    public long size() {
        return size;
    }

    public long to() {
        return to;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // One thread appends.
    private void admit(Frame frame) {
        long position = size;
        size = position + frame.size();
        directory.add(frame.from(), position);
        to = frame.to();
    }
}
