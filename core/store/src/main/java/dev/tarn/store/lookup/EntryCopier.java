package dev.tarn.store.lookup;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.tarn.protocol.batch.EntryLayout;
import dev.tarn.store.base.Checkpoint;
import dev.tarn.store.file.Mapping;
import dev.tarn.store.lookup.Probe.Stop;
import dev.tarn.store.memory.MemoryPins;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Copies a {@link LookupBatch}'s entries out as they are stored, for a receiver that checks each one's checksum and key.
 * It takes the entries that look like plain values. Read the other keys from the batch.
 */
public final class EntryCopier {
    /** For {@link #copy}: no value's first byte is special. */
    public static final int NO_MARK = -1;

    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private final LookupBatch batch;
    private final byte[] firstBytes = new byte[Long.BYTES];
    // By key. The size is 0 if the entry was not copied.
    private int[] sizes = {};

    public EntryCopier(LookupBatch batch) {
        this.batch = batch;
    }

    /**
     * Copies the entries of the keys {@code [first, end)} one after another, and returns their size.
     *
     * @param target with room for all their located bytes
     * @param mark values that start with this unsigned byte are left out
     */
    public int copy(int first, int end, MemorySegment target, int mark) {
        if (sizes.length < end) {
            sizes = new int[batch.count()];
        }
        int pin = MemoryPins.pin();
        try {
            int copied = 0;
            for (int key = first; key < end; key++) {
                Probe probe = batch.probe(key);
                int size = probe.atEntry() && isPlain(probe, mark) ? probe.size : 0;
                if (size > 0) {
                    MemorySegment.copy(MemoryPins.MEMORY, probe.address(), target, copied, size);
                }
                sizes[key] = size;
                copied += size;
            }
            Mapping.raisePendingFault();
            return copied;
        } catch (IllegalStateException | InternalError _) {
            // A file was closed or cut short. What the target held before might pass for the missing entry.
            Arrays.fill(sizes, first, end, 0);
            return 0;
        } finally {
            MemoryPins.unpin(pin);
        }
    }

    /** 0 if the key's entry was left out. */
    public int copiedBytes(int key) {
        return sizes[key];
    }

    /** Of a copied entry. It tells the two {@link EntryLayout}s apart. */
    public int headerBytes(int key) {
        return batch.probe(key).headerBytes;
    }

    private boolean isPlain(Probe probe, int mark) {
        long entry = probe.address();
        int valueStart = probe.headerBytes + probe.keyLength;
        // The index may already describe the key's next entry, so the entry's own header decides.
        if (probe.stop == Stop.STREAM_ENTRY && !isPut(probe, entry)) {
            return false;
        }
        return valueStart >= probe.size
                || (Byte.toUnsignedInt(MemoryPins.MEMORY.get(JAVA_BYTE, entry + valueStart)) != mark
                        && !isCheckpointDelta(probe, valueStart));
    }

    private static boolean isPut(Probe probe, long entry) {
        long statedSize = (long) probe.headerBytes
                + probe.keyLength
                + MemoryPins.MEMORY.get(INT, entry + EntryLayout.VALUE_LENGTH);
        return MemoryPins.MEMORY.get(JAVA_BYTE, entry + EntryLayout.KIND_AT) == EntryLayout.PUT
                && MemoryPins.MEMORY.get(LONG, entry + EntryLayout.OFFSET_AT) >= probe.cut()
                && statedSize == probe.size;
    }

    private boolean isCheckpointDelta(Probe probe, int valueStart) {
        Checkpoint checkpoint = probe.checkpoint();
        if (checkpoint == null) {
            return false;
        }
        int length = Math.min(Long.BYTES, probe.size - valueStart);
        MemorySegment.copy(MemoryPins.MEMORY, JAVA_BYTE, probe.address() + valueStart, firstBytes, 0, length);
        return checkpoint.isMarked(firstBytes, 0, length);
    }
}
