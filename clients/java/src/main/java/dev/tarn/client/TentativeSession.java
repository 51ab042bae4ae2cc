package dev.tarn.client;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.Horizon;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import org.jspecify.annotations.Nullable;

/** Stands in for a session during one read whose answer may yet be discarded. The real session sees nothing until it is accepted. It has no
 * state of its own, and so overrides every method. */
final class TentativeSession extends Session {
    private final Session real;
    private final long exactVersion;
    private long versionRead = -1;
    private Runnable acceptance = () -> {};

    TentativeSession(Session real, long exactVersion) {
        this.real = real;
        this.exactVersion = exactVersion;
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
    public synchronized void offer(Dataset dataset, Horizon usable) {
        real.offer(dataset, usable);
    }

    @Override
    public synchronized String token() {
        return real.token();
    }

    @Override
    public synchronized long datasetId() {
        return real.datasetId();
    }

    @Override
    public synchronized long position(int partition) {
        return real.position(partition);
    }

    @Override
    public synchronized void shareWith(@Nullable Session other) {
        real.shareWith(other);
    }

    @Override
    synchronized void demand(int partition, long position) {
        real.demand(partition, position);
    }

    @Override
    synchronized long tokensVersion() {
        return real.tokensVersion();
    }

    @Override
    synchronized void followToken(long version) {
        real.followToken(version);
    }

    @Override
    public boolean awaitsHandover() {
        return real.awaitsHandover();
    }

    @Override
    public synchronized void observe(long version, int partition, long position) {
        real.observe(version, partition, position);
    }

    @Override
    public synchronized void bind(Dataset dataset) {
        real.bind(dataset);
    }

    @Override
    public boolean isCoveredBy(Dataset dataset) {
        return real.isCoveredBy(dataset);
    }

    @Override
    public synchronized boolean fits(Dataset dataset) {
        return real.fits(dataset);
    }
}
