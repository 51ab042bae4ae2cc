package dev.tarn.store;

import java.nio.file.Path;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A file of feed chunks. An entry's location is its segment's id in the high half, and its position in the low. */
final class Segment {
    final int id;
    final long from;
    final FrameFile file;
    /** The entries here that the index points to. Guarded by the store's lock. */
    long liveBytes;

    private @Nullable Mapping mapping;

    Segment(int id, long from, FrameFile file) {
        this.id = id;
        this.from = from;
        this.file = file;
    }

    static int id(long location) {
        return (int) (location >>> 32);
    }

    static long position(long location) {
        return location & 0xFFFFFFFFL;
    }

    long location(long position) {
        return (long) id << 32 | position;
    }

    /** Called once, before any reader can find a location here. */
    void map(long capacity) {
        mapping = new Mapping(file.path(), capacity);
    }

    Mapping mapping() {
        return Objects.requireNonNull(mapping);
    }

    void close() {
        if (mapping != null) {
            mapping.close();
        }
    }

    /** What a segment's file name says. Of two files that start at the same offset, the higher serial counts. */
    record Name(long from, long serial) {
        static final String PATTERN = "\\d{19}-\\d{10,18}\\.seg";

        static Name of(Path file) {
            String[] parts = file.getFileName().toString().split("[-.]", -1);
            return new Name(Long.parseLong(parts[0]), Long.parseLong(parts[1]));
        }

        Path in(Path directory) {
            return directory.resolve(String.format(Locale.ROOT, "%019d-%010d.seg", from, serial));
        }
    }
}
