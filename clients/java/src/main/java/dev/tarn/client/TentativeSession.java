package dev.tarn.client;

import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;

/** For one read whose answer may yet be discarded. The real session sees nothing until it is accepted. */
final class TentativeSession extends ForwardingSession {
    private final Session real;
    private final long exactVersion;
    private long versionRead = -1;
    private Runnable acceptance = () -> {};

    TentativeSession(Session real, long exactVersion) {
        this.real = real;
        this.exactVersion = exactVersion;
    }

    @Override
    Session real() {
        return real;
    }

    synchronized long versionRead() {
        return versionRead;
    }

    synchronized void accept() {
        acceptance.run();
    }

    @Override
    public long exactVersion() {
        return exactVersion;
    }

    @Override
    public synchronized long floors(Dataset dataset, int[] partitions, long[] minPositions) {
        long floor = real.floors(dataset, partitions, minPositions);
        if (exactVersion != 0 && exactVersion < floor) {
            throw new TarnException(
                    ErrorCode.SESSION_AHEAD,
                    "The session of " + dataset.getSpec().getName() + " has seen version " + floor
                            + ", which not all of its group can serve");
        }
        return floor;
    }

    @Override
    public synchronized void observe(Dataset dataset, long version, int[] partitions, long[] seenPositions) {
        int[] read = partitions.clone();
        long[] seen = seenPositions.clone();
        versionRead = version;
        acceptance = () -> real.observe(dataset, version, read, seen);
    }

    @Override
    public synchronized void observeKept(Dataset dataset, long version, int[] partitions, long[] seenPositions) {
        observe(dataset, 0, partitions, seenPositions);
        versionRead = version;
    }
}
