package dev.tarn.client.read;

import dev.tarn.protocol.runtime.Lane;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps reads that are far larger than a client's usual ones on a lane of their own. On the usual lanes their replies would hold
 * up small ones, in the socket and on the thread. If all of a client's reads are large, none counts as such. Thread-safe.
 */
final class LargeReads {
    /** Takes a lane about a quarter of a millisecond. */
    private static final long SMALLEST_BYTES = 256 << 10;

    private static final int DOUBLINGS_ABOVE_USUAL = 3;
    private static final float STEP = 1 / 32f;

    private final Lane anyLane;
    private volatile @Nullable ReadLane lane;
    /** The mean logarithm of recent reads' sizes. Threads may lose each other's updates, which does no harm. */
    private float usual = Float.NaN;

    LargeReads(Lane anyLane) {
        this.anyLane = anyLane;
    }

    /** Counts a read, and returns null unless it is large. */
    @Nullable
    ReadLane laneFor(long bytes) {
        int size = Long.SIZE - Long.numberOfLeadingZeros(bytes);
        float before = usual;
        if (Float.isNaN(before)) {
            usual = size;
        } else if (Math.abs(size - before) > 0.5) {
            usual = before + STEP * (size - before);
        }
        return bytes >= SMALLEST_BYTES && size >= before + DOUBLINGS_ABOVE_USUAL ? open() : null;
    }

    /** Also for the reads of a prefix that overloads its servers, which would fill a usual lane just the same. */
    ReadLane open() {
        ReadLane opened = lane;
        return opened != null ? opened : make();
    }

    private synchronized ReadLane make() {
        if (lane == null) {
            lane = new ReadLane(anyLane.forLargeReads(), true);
        }
        return lane;
    }

    boolean isCurrent() {
        ReadLane opened = lane;
        return opened != null && opened.lane.isCurrent();
    }

    Optional<ReadLane> ifOpen() {
        return Optional.ofNullable(lane);
    }
}
