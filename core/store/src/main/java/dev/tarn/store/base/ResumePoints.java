package dev.tarn.store.base;

import dev.tarn.protocol.batch.LittleEndian;
import dev.tarn.store.file.Frame;
import dev.tarn.store.file.FrameDirectory;
import dev.tarn.store.file.FrameFile;
import dev.tarn.store.file.FrameReader;
import dev.tarn.store.file.StoreFiles;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The places in a loading base's file up to which it is on the disk, kept in a small file beside it. After a restart the
 * base goes on from the last of them, without reading what comes before. For one thread at a time.
 */
final class ResumePoints {
    /** They also make up the base's {@link FrameDirectory}. */
    private static final long SPACING_BYTES = 256 << 10;

    private static final int POINT_BYTES = 3 * Long.BYTES;

    /** The start of a frame: its first offset in the log, its position in the file, and that of its {@link KeyNotes}. */
    record Point(long offset, long position, long notePosition) {
        static final Point START = new Point(0, 0, 0);
    }

    private final List<Point> unsaved = new ArrayList<>();
    private FrameFile file;
    private Point last = Point.START;

    ResumePoints(Path path) {
        file = new FrameFile(path, 0);
    }

    /** Reads the points, and returns the base's file as far as the last. They are dropped unless they fit that file. */
    FrameFile resume(Path blocks) {
        FrameDirectory directory = new FrameDirectory();
        file.recover((frame, _) -> {
            for (int at = Frame.HEADER_BYTES; at < frame.size(); at += POINT_BYTES) {
                directory.add(last.offset(), last.position());
                last = new Point(
                        LittleEndian.getLong(frame.bytes(), at),
                        LittleEndian.getLong(frame.bytes(), at + Long.BYTES),
                        LittleEndian.getLong(frame.bytes(), at + 2 * Long.BYTES));
            }
        });
        if (last.position() > 0 && lastFits(blocks)) {
            return new FrameFile(blocks, directory, last.position(), last.offset());
        }
        delete();
        return new FrameFile(blocks, 0);
    }

    private boolean lastFits(Path blocks) {
        long size = StoreFiles.size(blocks);
        if (size <= last.position()) {
            return false;
        }
        try (FrameReader reader = new FrameReader(blocks, last.position(), size)) {
            Frame frame = reader.nextIfIntact();
            return frame != null && frame.from() == last.offset();
        }
    }

    Point last() {
        return last;
    }

    /** Takes each frame as it is appended. */
    void add(Point point) {
        if (point.position() - last.position() >= SPACING_BYTES) {
            unsaved.add(point);
            last = point;
        }
    }

    /** Saves the points of the frames that are known to end by a position, below which the base's file is synced. */
    void save(long synced, long size) {
        int count = 0;
        while (count < unsaved.size()
                && (count + 1 < unsaved.size() ? unsaved.get(count + 1).position() : size) <= synced) {
            count++;
        }
        if (count > 0) {
            List<Point> safe = unsaved.subList(0, count);
            ByteBuffer frame = ByteBuffer.allocate(Frame.HEADER_BYTES + count * POINT_BYTES)
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .position(Frame.HEADER_BYTES);
            safe.forEach(point ->
                    frame.putLong(point.offset()).putLong(point.position()).putLong(point.notePosition()));
            file.append(Frame.stamp(
                    frame.array(), frame.capacity(), file.to(), safe.getLast().offset()));
            safe.clear();
        }
    }

    void delete() {
        StoreFiles.delete(file.path());
        file = new FrameFile(file.path(), 0);
        unsaved.clear();
        last = Point.START;
    }
}
