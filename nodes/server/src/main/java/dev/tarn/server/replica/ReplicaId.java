package dev.tarn.server.replica;

import java.util.Comparator;

/** A partition of a dataset. */
public record ReplicaId(long datasetId, int partition) implements Comparable<ReplicaId> {
    private static final Comparator<ReplicaId> ORDER =
            Comparator.comparingLong(ReplicaId::datasetId).thenComparingInt(ReplicaId::partition);

    @Override
    public int compareTo(ReplicaId other) {
        return ORDER.compare(this, other);
    }
}
