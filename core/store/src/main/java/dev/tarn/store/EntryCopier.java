package dev.tarn.store;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.tarn.protocol.batch.EntryLayout;
import dev.tarn.store.Probe.Stop;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * Copies a {@link LookupBatch}'s entries out as they are stored, for a receiver that checks each one's checksum and key.
 * It takes the entries that look like plain values. Read the other keys from the batch.
 */
public final class EntryCopier {
    /** For {@link #copy}: no value's first byte is special. */
    public static final int NO_MARK = -1;

    private final LookupBatch batch;
    private final byte[] header = new byte[EntryLayout.STREAM.headerBytes()];
    // By key. The size is 0 if the entry was not copied.
    private int[] sizes = {};
    private int[] headerSizes = {};

    public EntryCopier(LookupBatch batch) {
        this.batch = batch;
    }

    /** Decides which of the located batch's entries can be copied. */
    public void choose() {
        chooseAll();
        try {
            leaveOutOtherThanPuts();
            Mapping.raisePendingFault();
        } catch (IllegalStateException | InternalError _) {
            Arenas.clearInterrupt();
            Arrays.fill(sizes, 0, batch.count(), 0);
        }
    }

    /**
     * Copies the entries of the keys {@code [first, end)} one after another, and returns their size.
     *
     * @param target with room for all their located bytes
     * @param mark values that start with this unsigned byte are left out
     */
    public int copy(int first, int end, MemorySegment target, int mark) {
        try {
            leaveOutMarked(first, end, mark);
            int copied = copyChosen(first, end, target);
            Mapping.raisePendingFault();
            return copied;
        } catch (IllegalStateException | InternalError _) {
            Arenas.clearInterrupt();
            // A file was closed or cut short. What the target held before might pass for the missing entry.
            Arrays.fill(sizes, first, end, 0);
            return 0;
        }
    }

    /** 0 if the key's entry was left out. */
    public int copiedBytes(int key) {
        return sizes[key];
    }

    /** Of a copied entry. It tells the two {@link EntryLayout}s apart. */
    public int headerBytes(int key) {
        return headerSizes[key];
    }

    private void chooseAll() {
        int count = batch.count();
        if (sizes.length < count) {
            sizes = new int[count];
            headerSizes = new int[count];
        }
        for (int key = 0; key < count; key++) {
            sizes[key] = batch.locatedBytes(key);
            headerSizes[key] = EntryLayout.BASE.headerBytes();
        }
    }

    /** The index may already describe the key's next entry, so the entry's own header decides. */
    private void leaveOutOtherThanPuts() {
        for (int i = 0; i < batch.streamKeys(); i++) {
            int key = batch.streamKey(i);
            Probe probe = batch.probe(key);
            if (probe.stop == Stop.STREAM_ENTRY) {
                probe.mapping().copy(probe.position, header, 0, header.length);
                boolean plain = EntryLayout.isPut(header, 0)
                        && EntryLayout.streamOffset(header, 0) >= probe.cut()
                        && EntryLayout.STREAM.statedSize(header, 0, probe.size) == probe.size;
                sizes[key] = plain ? probe.size : 0;
                headerSizes[key] = header.length;
            }
        }
    }

    private void leaveOutMarked(int first, int end, int mark) {
        for (int key = first; key < end; key++) {
            Probe probe = batch.probe(key);
            int valueStart = headerSizes[key] + probe.keyLength;
            if (valueStart < sizes[key] && (hasMark(probe, valueStart, mark) || isCheckpointDelta(probe, valueStart))) {
                sizes[key] = 0;
            }
        }
    }

    private static boolean hasMark(Probe probe, int valueStart, int mark) {
        return mark != NO_MARK && probe.mapping().memory().get(JAVA_BYTE, probe.position + valueStart) == (byte) mark;
    }

    private boolean isCheckpointDelta(Probe probe, int valueStart) {
        Checkpoint checkpoint = probe.checkpoint();
        if (checkpoint == null) {
            return false;
        }
        int length = Math.min(Long.BYTES, probe.size - valueStart);
        probe.mapping().copy(probe.position + valueStart, header, 0, length);
        return checkpoint.isMarked(header, 0, length);
    }

    private int copyChosen(int first, int end, MemorySegment target) {
        int copied = 0;
        for (int key = first; key < end; key++) {
            int size = sizes[key];
            if (size > 0) {
                Probe probe = batch.probe(key);
                MemorySegment.copy(probe.mapping().memory(), probe.position, target, copied, size);
                copied += size;
            }
        }
        return copied;
    }
}
