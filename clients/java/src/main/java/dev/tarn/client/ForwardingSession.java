package dev.tarn.client;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.Horizon;
import org.jspecify.annotations.Nullable;

/** Stands in for a session during one call. It has no state of a session's, and so overrides every method. None may share with it. */
abstract sealed class ForwardingSession extends Session permits SessionByDataset, TentativeSession {
    abstract Session real();

    Session realFor(Dataset dataset) {
        return real();
    }

    @Override
    public synchronized long floors(Dataset dataset, int[] partitions, long[] minPositions) {
        return realFor(dataset).floors(dataset, partitions, minPositions);
    }

    @Override
    public synchronized void observe(Dataset dataset, long version, int[] partitions, long[] seenPositions) {
        realFor(dataset).observe(dataset, version, partitions, seenPositions);
    }

    @Override
    public synchronized void observe(long version, int partition, long position) {
        real().observe(version, partition, position);
    }

    @Override
    public synchronized void offer(Dataset dataset, Horizon usable) {
        realFor(dataset).offer(dataset, usable);
    }

    @Override
    public synchronized void bind(Dataset dataset) {
        realFor(dataset).bind(dataset);
    }

    @Override
    public boolean isCoveredBy(Dataset dataset) {
        return realFor(dataset).isCoveredBy(dataset);
    }

    @Override
    public synchronized boolean fits(Dataset dataset) {
        return realFor(dataset).fits(dataset);
    }

    @Override
    public synchronized String token() {
        return real().token();
    }

    @Override
    public synchronized long datasetId() {
        return real().datasetId();
    }

    @Override
    public synchronized long position(int partition) {
        return real().position(partition);
    }

    @Override
    public synchronized void shareWith(@Nullable Session other) {
        real().shareWith(other);
    }

    @Override
    synchronized long tokensVersion() {
        return real().tokensVersion();
    }

    @Override
    synchronized void followToken(long version) {
        real().followToken(version);
    }

    @Override
    public boolean awaitsHandover() {
        return real().awaitsHandover();
    }
}
