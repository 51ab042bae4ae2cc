package dev.tarn.server.space;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.WriteRefusals;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Shares out a server's disk and memory.
 *
 * <p>A reserve of the disk is kept for compaction, which must write before it can free. Streams stop at the reserve,
 * and bases a little before it. Long before that, a dataset has <em>outgrown</em> the server once its stream takes more
 * than four times what is left, and its writes are refused. One dataset alone thus gets four fifths of the room, and
 * there is always some left for the others. Switches share their buffers by the same rule, a dynamic threshold.
 *
 * <p>Garbage that compaction is due to free is no growth, but a dataset's may be no larger than what is left. Past that
 * its own stream waits, and once it has had to for some seconds its writes are refused too.
 *
 * <p>Any thread may take room. The other methods run on the loop.
 */
public final class Room {
    private static final long LARGEST_RESERVE_BYTES = 512L << 20;
    private static final int RESERVE_DIVISOR = 8;
    private static final int OUTGROWN_FACTOR = 4;
    /** Lower, so that a verdict doesn't change with each compaction. */
    private static final int RECOVERED_FACTOR = 3;

    private static final long STALLED_FOR_MS = 3_000;

    /** The log absorbs a shorter burst of overwrites, well within the promise of freshness. */
    private static final long OUTRUN_AFTER_MS = 5_000;

    private final ServerDisk disk;
    private final LongSupplier clockMs;
    private final long memoryBytes;
    /** Above the reserve: as last measured, less what has been taken since. */
    private final AtomicLong spareBytes = new AtomicLong();

    private volatile long freeBytes;
    private volatile long reserveBytes;
    private volatile long streamsStalledUntilMs = Long.MIN_VALUE;
    private volatile long basesStalledUntilMs = Long.MIN_VALUE;
    private volatile boolean memoryExhausted;
    private volatile Map<Long, Garbage> garbage = Map.of();
    private Map<Long, String> outgrown = Map.of();

    /**
     * What a dataset's stream stores take on this server.
     *
     * @param surplusBytes the part of the disk that compaction is about to free. A burst of overwrites is no growth
     */
    public record Use(long diskBytes, long surplusBytes, long memoryBytes) {
        public Use plus(Use other) {
            return new Use(
                    diskBytes + other.diskBytes, surplusBytes + other.surplusBytes, memoryBytes + other.memoryBytes);
        }
    }

    /** @param memoryBytes for all stream stores together */
    public Room(ServerDisk disk, long memoryBytes, LongSupplier clockMs) {
        this.disk = disk;
        this.memoryBytes = memoryBytes;
        this.clockMs = clockMs;
        measure();
    }

    /** Blocks. */
    public void measure() {
        ServerDisk.Space space = disk.space();
        reserveBytes = Math.min(LARGEST_RESERVE_BYTES, space.totalBytes() / RESERVE_DIVISOR);
        freeBytes = space.freeBytes();
        spareBytes.set(freeBytes - reserveBytes);
    }

    /** Throws UNAVAILABLE if there is too little, or the dataset has too much garbage. */
    public void takeForStream(long datasetId, long bytes) {
        Garbage own = garbage.get(datasetId);
        long spare = spareBytes.get();
        if (own != null && spare >= bytes && !own.admit(bytes, spare, clockMs.getAsLong())) {
            throw new TarnException(
                    ErrorCode.UNAVAILABLE, "The dataset is overwritten faster than compaction frees the disk");
        }
        boolean exhausted = memoryExhausted;
        if (exhausted || !take(bytes, 0)) {
            streamsStalledUntilMs = clockMs.getAsLong() + STALLED_FOR_MS;
            throw exhausted ? new TarnException(ErrorCode.UNAVAILABLE, "The memory is full of stream indexes") : full();
        }
    }

    /** Throws UNAVAILABLE if there is too little. */
    public void takeForBase(long bytes) {
        if (!take(bytes, reserveBytes / 2)) {
            basesStalledUntilMs = clockMs.getAsLong() + STALLED_FOR_MS;
            throw full();
        }
    }

    private boolean take(long bytes, long leaving) {
        return spareBytes.getAndUpdate(spare -> spare - bytes >= leaving ? spare - bytes : spare) - bytes >= leaving;
    }

    private TarnException full() {
        return new TarnException(
                ErrorCode.UNAVAILABLE,
                "The disk is full: it has " + (freeBytes >> 20) + " MiB free, and keeps " + (reserveBytes >> 20)
                        + " MiB for compaction");
    }

    /** Judges each dataset, by its id. */
    public void judge(Map<Long, Use> uses) {
        long spareMemory =
                memoryBytes - uses.values().stream().mapToLong(Use::memoryBytes).sum();
        long spareDisk = spareBytes.get()
                + uses.values().stream().mapToLong(Use::surplusBytes).sum();
        Map<Long, String> verdicts = new HashMap<>();
        Map<Long, Garbage> measured = new HashMap<>();
        uses.forEach((dataset, use) -> {
            Garbage own = garbage.getOrDefault(dataset, new Garbage());
            own.measured(use.surplusBytes());
            measured.put(dataset, own);
            int factor = outgrown.containsKey(dataset) ? RECOVERED_FACTOR : OUTGROWN_FACTOR;
            if ((use.diskBytes() - use.surplusBytes()) / factor > spareDisk) {
                verdicts.put(dataset, "disk");
            } else if (use.memoryBytes() / factor > spareMemory && !isBystander(use, spareMemory)) {
                verdicts.put(dataset, "memory");
            } else if (own.outrunsCompaction(clockMs.getAsLong())) {
                verdicts.put(dataset, WriteRefusals.COMPACTION);
            }
        });
        garbage = measured;
        outgrown = verdicts;
        // An index grows by doubling, so the budget may be passed by writes that were saved before any was refused.
        memoryExhausted = spareMemory < -memoryBytes / 2;
    }

    /** Another's index can double past the budget, which a dataset that uses next to none of it shouldn't pay for. */
    private boolean isBystander(Use use, long spareMemory) {
        return use.memoryBytes() < memoryBytes / 50 && spareMemory >= -memoryBytes / 4;
    }

    /** "disk", "memory", "compaction" or nothing. */
    public String outgrown(long datasetId) {
        return outgrown.getOrDefault(datasetId, "");
    }

    /** Also while nothing is written, so that a region is known to be full before it is needed. */
    public boolean streamsStalled() {
        return spareBytes.get() < 0 || clockMs.getAsLong() < streamsStalledUntilMs;
    }

    public boolean basesStalled() {
        return clockMs.getAsLong() < basesStalledUntilMs;
    }

    public long freeBytes() {
        return freeBytes;
    }

    /** One dataset's surplus, and for how long its stream has been waiting for that to shrink. */
    private static final class Garbage {
        private long surplusBytes;

        /** Any of what has been stored since the surplus was measured may have added to it. */
        private long storedBytes;

        private long waitingSinceMs;
        private long waitingUntilMs = Long.MIN_VALUE;

        synchronized void measured(long bytes) {
            surplusBytes = bytes;
            storedBytes = 0;
        }

        synchronized boolean admit(long bytes, long spare, long nowMs) {
            if (surplusBytes + storedBytes <= spare) {
                storedBytes += bytes;
                return true;
            }
            if (surplusBytes > 0) {
                waitingSinceMs = nowMs < waitingUntilMs ? waitingSinceMs : nowMs;
                waitingUntilMs = nowMs + STALLED_FOR_MS;
            }
            return false;
        }

        synchronized boolean outrunsCompaction(long nowMs) {
            return nowMs < waitingUntilMs && waitingUntilMs - STALLED_FOR_MS - waitingSinceMs >= OUTRUN_AFTER_MS;
        }
    }
}
