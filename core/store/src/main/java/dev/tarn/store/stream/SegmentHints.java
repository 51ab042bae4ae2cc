package dev.tarn.store.stream;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.protobuf.ByteString;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.store.file.Frame;
import dev.tarn.store.file.FrameDirectory;
import dev.tarn.store.file.FrameFile;
import dev.tarn.store.file.FrameReader;
import dev.tarn.store.file.StoreFiles;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The saved index of one finished and synced segment, as in Bitcask, so that opening a store needn't read its values.
 * It is never synced itself: if it is missing or damaged, the segment is read instead.
 *
 * <p>The file is a series of frames. The first has {@code seed:8 keys:4 size:8 firstOffset:8 kinds:4 unindexedBytes:8
 * endSize:4}, a stream chunk without entries that ends as the segment does, and the {@link FrameDirectory}. The others
 * have the {@linkplain HintBuffer hints} of the indexed entries, and the last is empty.
 *
 * @param keys how many the store had when this was written
 */
record SegmentHints(Path path, long seed, int keys, long size, Segment.Summary summary, FrameDirectory directory) {
    static final String SUFFIX = ".idx";

    private static final int FIXED_BYTES = 44;

    static Path path(Path segment) {
        return segment.resolveSibling(segment.getFileName().toString().replace(Segment.Name.SUFFIX, SUFFIX));
    }

    static void write(Segment segment, IndexHasher hasher, int keys) {
        Path path = path(segment.file.path());
        StoreFiles.delete(path);
        FrameFile file = new FrameFile(path, 0);
        try {
            append(file, head(segment, hasher.seed, keys));
            segment.forEachHint(
                    hasher, hints -> append(file, payload(hints.remaining()).put(hints)));
            append(file, payload(0));
        } catch (TarnException e) {
            StoreFiles.delete(path);
            throw e;
        }
        segment.hintBytes = file.size();
        segment.unsavedHints = null;
    }

    private static ByteBuffer head(Segment segment, long seed, int keys) {
        Segment.Summary summary = segment.summary;
        ByteString end =
                new StreamChunkBuilder(segment.from).finish(summary.end()).encoded();
        FrameDirectory directory = segment.file.directory();
        ByteBuffer head = payload(FIXED_BYTES + end.size() + directory.encodedBytes());
        head.putLong(seed).putInt(keys).putLong(segment.file.size());
        head.putLong(summary.firstOffset()).putInt(summary.kinds()).putLong(summary.unindexedBytes());
        end.copyTo(head.putInt(end.size()));
        directory.encode(head);
        return head;
    }

    /** Reads the first frame. Null unless that is sound, and fits the segment's size. */
    static @Nullable SegmentHints open(Path segment) {
        Path path = path(segment);
        long bytes = StoreFiles.size(path);
        if (bytes == 0) {
            return null;
        }
        try (FrameReader reader = new FrameReader(path, 0, bytes)) {
            Frame frame = reader.nextIfIntact();
            SegmentHints hints = frame == null ? null : parse(path, payload(frame));
            return hints != null && hints.size == StoreFiles.size(segment) ? hints : null;
        }
    }

    private static SegmentHints parse(Path path, ByteBuffer head) {
        long seed = head.getLong();
        int keys = head.getInt();
        long size = head.getLong();
        long firstOffset = head.getLong();
        int kinds = head.getInt();
        long unindexedBytes = head.getLong();
        StreamState end =
                StreamChunk.parse(ByteString.copyFrom(head, head.getInt())).end();
        Segment.Summary summary = new Segment.Summary(end, firstOffset, kinds, unindexedBytes);
        return new SegmentHints(path, seed, keys, size, summary, FrameDirectory.decode(head));
    }

    /** False, with some of the entries indexed, if the file is damaged. */
    boolean load(Segment segment, StreamTable table) {
        segment.hintBytes = StoreFiles.size(path);
        try (FrameReader reader = new FrameReader(path, 0, segment.hintBytes)) {
            reader.next();
            for (ByteBuffer hints = payload(reader.next()); hints.hasRemaining(); hints = payload(reader.next())) {
                table.putAll(hints, segment);
            }
            return true;
        } catch (TarnException e) {
            if (e.code() != ErrorCode.CORRUPT) {
                throw e;
            }
            return false;
        }
    }

    private static ByteBuffer payload(int bytes) {
        return ByteBuffer.allocate(Frame.HEADER_BYTES + bytes)
                .order(LITTLE_ENDIAN)
                .position(Frame.HEADER_BYTES);
    }

    private static ByteBuffer payload(Frame frame) {
        return ByteBuffer.wrap(frame.bytes(), Frame.HEADER_BYTES, frame.payloadBytes())
                .order(LITTLE_ENDIAN);
    }

    @SuppressWarnings("ByteBufferBackingArray") // It has an array of its own.
    private static void append(FrameFile file, ByteBuffer payload) {
        file.append(Frame.stamp(StreamChunk.FORMAT, payload.array(), payload.position(), file.to(), file.to() + 1));
    }
}
