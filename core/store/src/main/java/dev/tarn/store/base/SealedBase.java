package dev.tarn.store.base;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import dev.tarn.store.file.Frame;
import dev.tarn.store.file.FrameDirectory;
import dev.tarn.store.file.FrameFile;
import dev.tarn.store.file.FrameReader;
import dev.tarn.store.file.Mapping;
import dev.tarn.store.file.StoreErrors;
import dev.tarn.store.file.StoreFiles;
import dev.tarn.store.memory.MemoryPins;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * A finished base, mapped. Its index file is a frame that describes the blocks file, then the {@link BaseSlots}.
 *
 * @param endOffset only blocks below it count
 * @param attempts only blocks of these count
 */
public record SealedBase(
        FrameFile blocks, long endOffset, ImmutableSet<Long> attempts, Mapping data, Mapping index, BaseSlots slots)
        implements AutoCloseable {

    private static final int FIXED_BYTES = Frame.HEADER_BYTES + 3 * Long.BYTES + Integer.BYTES;
    /** All partitions of a push count the same attempts, one for each of perhaps thousands of tasks. */
    private static final Interner<ImmutableSet<Long>> ATTEMPTS = Interners.newWeakInterner();

    /** Starts an index file, and returns where its slots go. */
    static long writeHeader(FileChannel index, CountedBlocks counted, long slotBytes) throws IOException {
        FrameFile blocks = counted.file();
        int size = FIXED_BYTES
                + counted.attempts().size() * Long.BYTES
                + blocks.directory().encodedBytes();
        byte[] frame = new byte[size];
        ByteBuffer header = payload(frame);
        header.putLong(blocks.size()).putLong(counted.endOffset()).putLong(slotBytes);
        header.putInt(counted.attempts().size());
        counted.attempts().forEach(header::putLong);
        blocks.directory().encode(header);
        StoreFiles.write(
                index, ByteBuffer.wrap(Frame.stamp(frame, size, 0, blocks.to()).bytes()), 0);
        return slotsStart(size);
    }

    /** Reads only the index's header: slots and entries are checked as they are used. */
    static SealedBase open(Path blocksPath, Path indexPath, long dataId) {
        long indexBytes = StoreFiles.size(indexPath);
        Frame frame;
        try (FrameReader reader = new FrameReader(indexPath, 0, indexBytes)) {
            frame = reader.next();
        }
        ByteBuffer header = payload(frame.bytes()).limit(frame.size());
        long dataBytes = header.getLong();
        long endOffset = header.getLong();
        long slotBytes = header.getLong();
        ImmutableSet.Builder<Long> attempts = ImmutableSet.builder();
        for (int left = header.getInt(); left > 0; left--) {
            attempts.add(header.getLong());
        }
        long slotsStart = slotsStart(frame.size());
        if (indexBytes != slotsStart + slotBytes) {
            throw StoreErrors.damaged(indexPath);
        }
        if (StoreFiles.size(blocksPath) < dataBytes) {
            throw StoreErrors.damaged(blocksPath);
        }
        FrameFile blocks = new FrameFile(blocksPath, FrameDirectory.decode(header), dataBytes, frame.to());
        Mapping data = new Mapping(blocks, dataBytes, dataId);
        Mapping index = new Mapping(indexPath, indexBytes);
        BaseSlots slots = new BaseSlots(index.memory().asSlice(slotsStart));
        return new SealedBase(blocks, endOffset, ATTEMPTS.intern(attempts.build()), data, index, slots);
    }

    /** For a thread that holds a {@linkplain MemoryPins pin}. Throws IllegalStateException once the base is closed. */
    public BaseSlots openSlots() {
        long _ = index.address();
        return slots;
    }

    @Override
    public void close() {
        data.close();
        index.close();
    }

    private static ByteBuffer payload(byte[] frame) {
        return ByteBuffer.wrap(frame).order(ByteOrder.LITTLE_ENDIAN).position(Frame.HEADER_BYTES);
    }

    /** Aligned, so that no slot straddles two cache lines. */
    private static long slotsStart(long headerBytes) {
        return (headerBytes + BaseSlots.SLOT_BYTES - 1) & -BaseSlots.SLOT_BYTES;
    }
}
