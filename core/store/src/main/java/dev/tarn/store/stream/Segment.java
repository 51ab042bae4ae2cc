package dev.tarn.store.stream;

import dev.tarn.store.file.FrameFile;
import dev.tarn.store.file.FrameReader;
import dev.tarn.store.file.Mapping;
import dev.tarn.store.file.StoreFiles;
import dev.tarn.store.stream.StreamEntry.Identity;
import dev.tarn.store.stream.StreamEntry.Kind;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** A file of stream chunks. An entry's location is its segment's id, above its position in the file. */
public final class Segment {
    static final int POSITION_BITS = 27;
    static final int MAX_ID = (1 << (IndexTable.LOCATION_BITS - POSITION_BITS)) - 1;

    /** The index is changed in parts of so many entries, between which the writer gets its turn. */
    static final int HINTS_PER_PART = 4096;

    private static final int FEW_HINT_BYTES = 1024;
    private static final int FILE_BYTES_PER_HINT_BYTE = 256;

    final int id;
    public final long from;
    public final FrameFile file;

    public volatile Summary summary;
    volatile long syncedBytes;
    /** The size of its {@link SegmentHints}, or 0 if it has none. */
    volatile long hintBytes;
    /** The entries here that the index points to. Guarded by the table's lock. */
    long indexedBytes;

    /** Null once they are saved, and where its entries are so small that reading them again costs less than the heap. */
    volatile @Nullable HintBuffer unsavedHints;

    private @Nullable Mapping mapping;

    /**
     * What is known of a segment without reading it.
     *
     * @param end where its last chunk leaves a store
     * @param firstOffset of its entries, or the highest number if it has none
     * @param kinds the {@linkplain StreamLayout#mask mask} of its entries' kinds
     * @param unindexedBytes of the entries that have no identity
     */
    public record Summary(StreamState end, long firstOffset, int kinds, long unindexedBytes) {
        static final Summary EMPTY = new Summary(StreamState.START, Long.MAX_VALUE, 0, 0);

        Summary then(StreamChunk chunk) {
            long[] first = {firstOffset};
            int[] mask = {kinds};
            long[] unindexed = {unindexedBytes};
            chunk.visit((start, size) -> {
                Kind kind = StreamLayout.kind(chunk.bytes(), start);
                first[0] = Math.min(first[0], StreamLayout.offset(chunk.bytes(), start));
                mask[0] |= 1 << kind.code;
                unindexed[0] += kind.identity == Identity.NONE ? size : 0;
            });
            return new Summary(end.then(chunk.end()), first[0], mask[0], unindexed[0]);
        }
    }

    Segment(int id, long from, FrameFile file, Summary summary) {
        this.id = id;
        this.from = from;
        this.file = file;
        this.summary = summary;
    }

    static int id(long location) {
        return (int) (location >>> POSITION_BITS);
    }

    public static long position(long location) {
        return location & ((1L << POSITION_BITS) - 1);
    }

    long location(long position) {
        return (long) id << POSITION_BITS | position;
    }

    /** Entries without an identity count as live until compaction finds otherwise. */
    long liveBytes() {
        return indexedBytes + summary.unindexedBytes();
    }

    /** The hints with those of a chunk at this position, or null if they are not worth keeping. */
    static @Nullable HintBuffer withChunk(
            @Nullable HintBuffer hints, StreamChunk chunk, long position, IndexHasher hasher) {
        if (hints == null) {
            return null;
        }
        hints.add(chunk, position, hasher);
        return hints.bytes() <= FEW_HINT_BYTES + (position + chunk.frame().size()) / FILE_BYTES_PER_HINT_BYTE
                ? hints
                : null;
    }

    /** For a finished segment. Shows its hints in parts, each valid only during the call. */
    void forEachHint(IndexHasher hasher, Consumer<ByteBuffer> action) {
        HintBuffer known = unsavedHints;
        HintBuffer hints = known == null ? new HintBuffer() : known;
        if (known == null) {
            forEachChunk((chunk, position) -> {
                hints.add(chunk, position, hasher);
                if (hints.bytes() >= HINTS_PER_PART * HintBuffer.HINT_BYTES) {
                    hints.forEachPart(HINTS_PER_PART, action);
                    hints.clear();
                }
            });
        }
        hints.forEachPart(HINTS_PER_PART, action);
    }

    /** Shows each chunk with its position. The chunk is valid only during the call. */
    void forEachChunk(ObjLongConsumer<StreamChunk> action) {
        try (FrameReader reader = file.readNear(from).withRecycledArrays()) {
            while (reader.hasNext()) {
                long position = reader.position();
                action.accept(new StreamChunk(reader.next()), position);
            }
            reader.recycleArray();
        }
    }

    /** Called once, before any reader can find a location here. */
    void map(long capacity) {
        mapping = new Mapping(file, capacity);
    }

    public Mapping mapping() {
        return Objects.requireNonNull(mapping);
    }

    void close() {
        if (mapping != null) {
            mapping.close();
        }
    }

    void deleteFiles() {
        StoreFiles.delete(SegmentHints.path(file.path()));
        StoreFiles.delete(file.path());
    }

    /** What a segment's file name says. Of two files that start at the same offset, the higher serial counts. */
    record Name(long from, long serial) {
        static final String SUFFIX = ".seg";

        private static final String PATTERN = "\\d{19}-\\d{10,18}\\.seg";

        static boolean fits(Path file) {
            return file.getFileName().toString().matches(PATTERN);
        }

        static Name of(Path file) {
            String[] parts = file.getFileName().toString().split("[-.]", -1);
            return new Name(Long.parseLong(parts[0]), Long.parseLong(parts[1]));
        }

        Path in(Path directory) {
            return directory.resolve(String.format(Locale.ROOT, "%019d-%010d", from, serial) + SUFFIX);
        }
    }
}
