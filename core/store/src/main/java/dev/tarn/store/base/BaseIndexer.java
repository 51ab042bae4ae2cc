package dev.tarn.store.base;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import dev.tarn.protocol.batch.BlockTotals;
import dev.tarn.protocol.batch.EntryLayout;
import dev.tarn.store.file.FrameFile;
import dev.tarn.store.file.StoreErrors;
import dev.tarn.store.file.StoreFiles;
import dev.tarn.store.io.NativeMemory;
import dev.tarn.store.memory.MemoryBudget;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Builds a base's index from the keys of its blocks, and checks them against the manifest. */
final class BaseIndexer {
    private static final int KEY_AT = EntryLayout.BASE.headerBytes();
    private static final int BATCH = 64;
    private static final int SLICE_BYTES = 1 << 20;

    /** For the tables that are being built, beside the heap. They come at once, so they must fit in a server's reserve. */
    private static final MemoryBudget TABLES = MemoryBudget.shareOfHeap(8);

    /** Ordinary keys pass half a slot each. Keys that were made to collide pass n^2/2, which this allows for 11,000. */
    private static final long SPARE_PROBES = 1L << 26;

    private static final long PROBES_PER_KEY = 64;
    private static final int FINGERPRINTS_KEPT = 1 << 15;

    private final Path blocksPath;
    private final BlockTotals expected;
    private final BaseSlots slots;
    private final boolean[] homeWasTaken = new boolean[BATCH];
    /** By position, a second hash of the keys whose first has met its like, so that each is read from the file once. */
    private final Map<Long, Long> fingerprints = new HashMap<>();

    private BlockTotals found = BlockTotals.NONE;
    private long probes;

    private BaseIndexer(Path blocksPath, BlockTotals expected, MemorySegment table) {
        this.blocksPath = blocksPath;
        this.expected = expected;
        slots = new BaseSlots(table);
    }

    /** @param known the keys of the first blocks, or of all. The rest are read from the file */
    static void build(CountedBlocks blocks, KeyNotes known, BlockTotals expected, Path indexPath) {
        FrameFile file = blocks.file();
        if (expected.keys() > BaseSlots.MAX_KEYS || file.size() > BaseSlots.MAX_DATA_BYTES) {
            throw BadPushException.because("A partition is past 2^30 keys or 512 GiB; use more partitions");
        }
        long bytes = BaseSlots.bytesFor(keysAtMost(expected.keys(), file));
        boolean inMemory = TABLES.take(bytes);
        try (Arena arena = Arena.ofConfined();
                FileChannel index = FileChannel.open(indexPath, READ, WRITE, CREATE)) {
            long start = SealedBase.writeHeader(index, blocks, bytes);
            // The file may be a retired base's.
            index.truncate(start + bytes);
            MemorySegment table =
                    inMemory ? NativeMemory.allocateZeroed(bytes, arena) : mapZeros(index, start, bytes, arena);
            new BaseIndexer(file.path(), expected, table).fill(blocks, known);
            if (inMemory) {
                for (long at = 0; at < bytes; at += SLICE_BYTES) {
                    StoreFiles.write(
                            index,
                            table.asSlice(at, Math.min(SLICE_BYTES, bytes - at)).asByteBuffer(),
                            start + at);
                }
            } else {
                table.force();
            }
        } catch (IOException e) {
            throw StoreErrors.io("write", indexPath, e);
        } finally {
            TABLES.giveBack(inMemory ? bytes : 0);
        }
    }

    /** Writing them first makes a full disk an error here, and not a fault in the middle of the build. */
    static MemorySegment mapZeros(FileChannel index, long start, long bytes, Arena arena) throws IOException {
        ByteBuffer zeros = ByteBuffer.allocate(SLICE_BYTES);
        for (long at = 0; at < bytes; at += SLICE_BYTES) {
            StoreFiles.write(index, zeros.clear().limit((int) Math.min(SLICE_BYTES, bytes - at)), start + at);
        }
        return index.map(FileChannel.MapMode.READ_WRITE, start, bytes, arena);
    }

    /** A manifest that overstates its keys must not size the table. */
    static long keysAtMost(long stated, FrameFile blocks) {
        return Math.clamp(stated, 0, blocks.size() / KEY_AT);
    }

    private void fill(CountedBlocks blocks, KeyNotes known) {
        slots.clear();
        blocks.forEach(known.forEach(blocks, this::add), (block, _, position) -> add(BlockKeys.of(block, position)));
        if (!found.equals(expected)) {
            throw BadPushException.because("A partition holds " + found + ", but its manifest says " + expected);
        }
    }

    private void add(BlockKeys block) {
        found = found.plus(block.totals());
        if (found.keys() > expected.keys()) {
            return;
        }
        long position = block.position();
        for (int first = 0; first < block.count(); first += BATCH) {
            position = insertBatch(block, first, Math.min(BATCH, block.count() - first), position);
        }
    }

    /** Looks at all home slots first, so that their cache misses overlap. Returns the position after the batch. */
    private long insertBatch(BlockKeys block, int first, int count, long firstPosition) {
        for (int i = 0; i < count; i++) {
            homeWasTaken[i] = slots.place(slots.home(block.hash(first + i))) != 0;
        }
        long position = firstPosition;
        for (int i = 0; i < count; i++) {
            long hash = block.hash(first + i);
            if (homeWasTaken[i] || slots.place(slots.home(hash)) != 0) {
                refuseDuplicate(hash, position);
            }
            probes += slots.insert(hash, position, block.size(first + i));
            position += block.size(first + i);
        }
        if (probes > SPARE_PROBES + PROBES_PER_KEY * found.keys()) {
            throw BadPushException.because("More than 10,000 keys of a partition share a hash, or nearly so");
        }
        return position;
    }

    private void refuseDuplicate(long hash, long position) {
        long slot = slots.find(hash, slots.home(hash));
        if (slot < 0) {
            return;
        }
        if (fingerprints.size() > FINGERPRINTS_KEPT) {
            fingerprints.clear();
        }
        long fingerprint = fingerprintAt(position);
        for (; slot >= 0; slot = slots.find(hash, slots.next(slot))) {
            long other = BaseSlots.position(slots.place(slot));
            if (fingerprintAt(other) == fingerprint && Arrays.equals(keyAt(position), keyAt(other))) {
                throw BadPushException.duplicate(keyAt(position));
            }
        }
    }

    private long fingerprintAt(long position) {
        return fingerprints.computeIfAbsent(
                position, at -> Hashing.sha256().hashBytes(keyAt(at)).asLong());
    }

    private byte[] keyAt(long position) {
        try (RandomAccessFile file = new RandomAccessFile(blocksPath.toFile(), "r")) {
            byte[] header = new byte[KEY_AT];
            file.seek(position);
            file.readFully(header);
            byte[] key = new byte[EntryLayout.keyLength(header, 0)];
            file.readFully(key);
            return key;
        } catch (IOException e) {
            throw StoreErrors.unread(blocksPath, e);
        }
    }
}
