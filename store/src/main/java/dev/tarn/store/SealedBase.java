package dev.tarn.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.ImmutableSet;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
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
record SealedBase(
        FrameFile blocks, long endOffset, ImmutableSet<Long> attempts, Mapping data, Mapping index, BaseSlots slots)
        implements AutoCloseable {

    private static final int FIXED_BYTES = Frame.HEADER_BYTES + 3 * Long.BYTES + Integer.BYTES;
    private static final int SLICE_BYTES = 1 << 30;

    static void writeIndex(
            Path path, FrameFile blocks, long endOffset, ImmutableSet<Long> attempts, MemorySegment slots) {
        int size =
                FIXED_BYTES + attempts.size() * Long.BYTES + blocks.directory().encodedBytes();
        byte[] frame = new byte[size];
        ByteBuffer header = payload(frame);
        header.putLong(blocks.size()).putLong(endOffset).putLong(slots.byteSize());
        header.putInt(attempts.size());
        attempts.forEach(header::putLong);
        blocks.directory().encode(header);
        try (FileChannel channel = FileChannel.open(path, WRITE, CREATE, TRUNCATE_EXISTING)) {
            Disk.write(
                    channel,
                    ByteBuffer.wrap(Frame.stamp(frame, size, 0, blocks.to()).bytes()),
                    0);
            for (long at = 0; at < slots.byteSize(); at += SLICE_BYTES) {
                long length = Math.min(SLICE_BYTES, slots.byteSize() - at);
                Disk.write(channel, slots.asSlice(at, length).asByteBuffer(), slotsStart(size) + at);
            }
        } catch (IOException e) {
            throw Failures.io("write", path, e);
        }
    }

    /** Reads only the index's header: slots and entries are checked as they are used. */
    static SealedBase open(Path blocksPath, Path indexPath) {
        long indexBytes = Disk.size(indexPath);
        Frame frame;
        try (FrameReader reader = new FrameReader(indexPath, 0, indexBytes, _ -> {})) {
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
            throw Failures.damaged(indexPath);
        }
        if (Disk.size(blocksPath) < dataBytes) {
            throw Failures.damaged(blocksPath);
        }
        FrameFile blocks = new FrameFile(blocksPath, FrameDirectory.decode(header), dataBytes, frame.to());
        Mapping data = new Mapping(blocksPath, dataBytes);
        Mapping index = new Mapping(indexPath, indexBytes);
        BaseSlots slots = new BaseSlots(index.memory().asSlice(slotsStart));
        return new SealedBase(blocks, endOffset, attempts.build(), data, index, slots);
    }

    /** Where a slot lies in the index file, which the slots end. */
    long slotPosition(long slot) {
        return index.memory().byteSize() - (slots.count() - slot) * BaseSlots.SLOT_BYTES;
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
