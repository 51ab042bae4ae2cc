package dev.tarn.store.file;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Says where in a file to start reading for a log offset. It knows each of the last few frames, which followers ask
 * for, and of the others one in every 32 KiB. That thins out to one in every MiB as the file grows. Thread-safe.
 */
public final class FrameDirectory {
    private static final int NARROWEST_BYTES = 32 << 10;
    private static final int WIDEST_BYTES = 1 << 20;
    private static final int RECENT_FRAMES = 16;

    private long[] offsets = new long[RECENT_FRAMES];
    private long[] positions = new long[RECENT_FRAMES];
    private int count;

    public synchronized void add(long offset, long position) {
        int aged = count - RECENT_FRAMES;
        if (aged > 0 && positions[aged] - positions[aged - 1] < spacingAt(positions[aged - 1])) {
            System.arraycopy(offsets, aged + 1, offsets, aged, RECENT_FRAMES - 1);
            System.arraycopy(positions, aged + 1, positions, aged, RECENT_FRAMES - 1);
            count--;
        }
        if (count == offsets.length) {
            offsets = Arrays.copyOf(offsets, count * 2);
            positions = Arrays.copyOf(positions, count * 2);
        }
        offsets[count] = offset;
        positions[count++] = position;
    }

    private static long spacingAt(long position) {
        return Math.clamp(position >> 10, NARROWEST_BYTES, WIDEST_BYTES);
    }

    /** The start of a frame at or before the one that covers the offset. */
    public synchronized long floor(long offset) {
        int found = Arrays.binarySearch(offsets, 0, count, offset);
        int index = found >= 0 ? found : -found - 2;
        return index < 0 ? 0 : positions[index];
    }

    public synchronized int encodedBytes() {
        return count * 2 * Long.BYTES;
    }

    public synchronized void encode(ByteBuffer out) {
        for (int i = 0; i < count; i++) {
            out.putLong(offsets[i]).putLong(positions[i]);
        }
    }

    public static FrameDirectory decode(ByteBuffer in) {
        FrameDirectory directory = new FrameDirectory();
        while (in.hasRemaining()) {
            directory.add(in.getLong(), in.getLong());
        }
        return directory;
    }
}
