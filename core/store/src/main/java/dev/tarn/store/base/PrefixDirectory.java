package dev.tarn.store.base;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.batch.LittleEndian;
import dev.tarn.protocol.get.ListedKeys;
import dev.tarn.store.file.Mapping;
import dev.tarn.store.file.StoreErrors;
import dev.tarn.store.file.StoreFiles;
import dev.tarn.store.memory.Arenas;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A sealed base's keys, grouped by the hash of their prefix. It is derived from the blocks, and made again if it is missing. It holds the
 * keys themselves, so that a list needs no more reads of the disk than a get of its rows. Any thread may read it.
 *
 * <pre>
 * file   = buckets:8 start:8* bucket*       little-endian. The last start is the file's size
 * bucket = crc32c:4 key*                    a key is as in {@link ListedKeys}
 * </pre>
 *
 * A checksum also covers its bucket's number and the count of buckets, so no damage can make a list too short.
 */
public final class PrefixDirectory implements AutoCloseable {
    /** Enough for any key, and for most buckets. */
    public static final int BUFFER_BYTES = 32 << 10;

    private static final String FILE = "prefixes";
    private static final String DRAFT = "prefixes.tmp";
    private static final String UNSORTED = "prefixes.keys";
    private static final int KEYS_PER_BUCKET = 8;
    private static final int PIECE_BYTES = 1 << 20;
    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private final Path directory;
    private final Mapping mapping;
    private final long buckets;

    /** Tells the keys that a base holds for its own purposes. */
    @FunctionalInterface
    public interface KeyTest {
        boolean test(byte[] bytes, int start, int length);
    }

    private PrefixDirectory(Path directory, Mapping mapping, long buckets) {
        this.directory = directory;
        this.mapping = mapping;
        this.buckets = buckets;
    }

    /** Null if the base has none, or one that was cut short. */
    static @Nullable PrefixDirectory open(Path directory) {
        long size = StoreFiles.size(directory.resolve(FILE));
        if (size < tableEnd(1)) {
            return null;
        }
        Mapping mapping = new Mapping(directory.resolve(FILE), size);
        long buckets = mapping.memory().get(LONG, 0);
        if (buckets > 0 && buckets < size && tableEnd(buckets) < size && start(mapping.memory(), buckets) == size) {
            return new PrefixDirectory(directory, mapping, buckets);
        }
        mapping.close();
        return null;
    }

    static void delete(Path directory) {
        for (String name : new String[] {FILE, DRAFT, UNSORTED}) {
            StoreFiles.delete(directory.resolve(name));
        }
    }

    /** Reads the whole base. The keys go through a file and are placed by counting, so it needs no memory for them. */
    static void build(Base base, KeyPlacement placement, LongConsumer takeRoom) {
        Path directory = base.directory();
        delete(directory);
        try {
            Builder builder = new Builder(directory.resolve(UNSORTED), placement);
            builder.collect(base);
            builder.write(directory.resolve(DRAFT), takeRoom);
            StoreFiles.publish(directory.resolve(DRAFT), directory.resolve(FILE));
        } catch (IOException e) {
            throw StoreErrors.io("write", directory.resolve(FILE), e);
        } catch (UncheckedIOException e) {
            throw StoreErrors.io("write", directory.resolve(FILE), Objects.requireNonNull(e.getCause()));
        } finally {
            StoreFiles.delete(directory.resolve(UNSORTED));
            StoreFiles.delete(directory.resolve(DRAFT));
        }
    }

    /**
     * Adds the keys that have the prefix. Throws {@link DamagedBaseException}, or UNAVAILABLE once the base is closed.
     *
     * @param buffer of {@link #BUFFER_BYTES}
     * @return false, with nothing added, if that would go through more than {@code maxBytes}
     */
    public boolean addTo(ListedKeys keys, KeyTest isInternal, byte[] buffer, long maxBytes) {
        try {
            MemorySegment file = mapping.memory();
            long bucket = bucketOf(keys.prefixHash(), buckets);
            long start = start(file, bucket);
            long end = start(file, bucket + 1);
            require(tableEnd(buckets) <= start
                    && start <= end - Integer.BYTES
                    && Integer.BYTES < end
                    && end <= file.byteSize());
            if (end - start > maxBytes) {
                return false;
            }
            CRC32C crc = checksum(bucket, buckets);
            for (long at = start + Integer.BYTES; at < end; ) {
                int length = (int) Math.min(buffer.length, end - at);
                mapping.copy(at, buffer, 0, length);
                int used = addWholeKeys(keys, isInternal, buffer, length);
                require(used > 0);
                crc.update(buffer, 0, used);
                at += used;
            }
            require((int) crc.getValue() == file.get(INT, start));
            Mapping.raisePendingFault();
            return true;
        } catch (IllegalStateException _) {
            Arenas.clearInterrupt();
            throw StoreErrors.closed(directory);
        } catch (InternalError _) {
            throw damage();
        }
    }

    private static int addWholeKeys(ListedKeys keys, KeyTest isInternal, byte[] buffer, int end) {
        int at = 0;
        while (at + Short.BYTES <= end) {
            int length = LittleEndian.getUnsignedShort(buffer, at);
            if (at + Short.BYTES + length > end) {
                break;
            }
            if (keys.matches(buffer, at) && !isInternal.test(buffer, at + Short.BYTES, length)) {
                keys.add(buffer, at);
            }
            at += Short.BYTES + length;
        }
        return at;
    }

    Mapping mapping() {
        return mapping;
    }

    @Override
    public void close() {
        mapping.close();
    }

    private void require(boolean sound) {
        if (!sound) {
            throw damage();
        }
    }

    private DamagedBaseException damage() {
        return new DamagedBaseException(directory, StoreErrors.damaged(directory.resolve(FILE)));
    }

    /** By the hash's low half, since the high half has chosen the partition. */
    private static long bucketOf(long prefixHash, long buckets) {
        return (Integer.toUnsignedLong((int) prefixHash) * buckets) >>> Integer.SIZE;
    }

    private static long tableEnd(long buckets) {
        return Long.BYTES * (buckets + 2);
    }

    private static long start(MemorySegment file, long bucket) {
        return file.get(LONG, Long.BYTES * (bucket + 1));
    }

    private static void setStart(MemorySegment file, long bucket, long start) {
        file.set(LONG, Long.BYTES * (bucket + 1), start);
    }

    private static CRC32C checksum(long bucket, long buckets) {
        byte[] seed = new byte[Long.BYTES];
        LittleEndian.putLong(seed, 0, bucket << Integer.SIZE | buckets);
        CRC32C crc = new CRC32C();
        crc.update(seed);
        return crc;
    }

    private static final class Builder {
        private final Path unsorted;
        private final KeyPlacement placement;
        private long keys;
        private long keyBytes;
        private long buckets;

        /** Gets a key in its stored form, at the array's start. */
        private interface Visitor {
            void visit(long bucket, byte[] key, int size);
        }

        Builder(Path unsorted, KeyPlacement placement) {
            this.unsorted = unsorted;
            this.placement = placement;
        }

        void collect(Base base) throws IOException {
            try (var out =
                    new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(unsorted), BUFFER_BYTES))) {
                base.forEach((key, _) -> {
                    try {
                        out.writeShort(key.length);
                        out.write(key);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                    keys++;
                    keyBytes += Short.BYTES + key.length;
                });
            }
            buckets = 1 + keys / KEYS_PER_BUCKET;
        }

        void write(Path draft, LongConsumer takeRoom) throws IOException {
            long size = tableEnd(buckets) + Integer.BYTES * buckets + keyBytes;
            takeRoom.accept(size);
            try (Arena arena = Arena.ofConfined();
                    FileChannel channel = FileChannel.open(draft, READ, WRITE, CREATE_NEW)) {
                MemorySegment file = BaseIndexer.mapZeros(channel, 0, size, arena);
                file.set(LONG, 0, buckets);
                // Each bucket's start holds first its size, then its end, and moves down as keys are placed.
                forEachKey((bucket, _, bytes) -> setStart(file, bucket, start(file, bucket) + bytes));
                long end = tableEnd(buckets);
                for (long bucket = 0; bucket < buckets; bucket++) {
                    end += Integer.BYTES + start(file, bucket);
                    setStart(file, bucket, end);
                }
                setStart(file, buckets, size);
                forEachKey((bucket, key, bytes) -> {
                    setStart(file, bucket, start(file, bucket) - bytes);
                    MemorySegment.copy(key, 0, file, ValueLayout.JAVA_BYTE, start(file, bucket), bytes);
                });
                for (long bucket = buckets - 1; bucket >= 0; bucket--) {
                    stamp(file, bucket);
                }
                file.force();
            }
        }

        private void stamp(MemorySegment file, long bucket) {
            CRC32C crc = checksum(bucket, buckets);
            long end = start(file, bucket + 1);
            for (long at = start(file, bucket); at < end; at += PIECE_BYTES) {
                ByteBuffer piece =
                        file.asSlice(at, Math.min(PIECE_BYTES, end - at)).asByteBuffer();
                crc.update(piece);
            }
            setStart(file, bucket, start(file, bucket) - Integer.BYTES);
            file.set(INT, start(file, bucket), (int) crc.getValue());
        }

        private void forEachKey(Visitor visitor) throws IOException {
            byte[] key = new byte[Short.BYTES + Limits.KEY_BYTES];
            try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(unsorted), BUFFER_BYTES))) {
                for (long left = keys; left > 0; left--) {
                    int length = in.readUnsignedShort();
                    LittleEndian.putUnsignedShort(key, 0, length);
                    in.readFully(key, Short.BYTES, length);
                    visitor.visit(
                            bucketOf(placement.prefixHash(key, Short.BYTES, length), buckets),
                            key,
                            Short.BYTES + length);
                }
            }
        }
    }
}
