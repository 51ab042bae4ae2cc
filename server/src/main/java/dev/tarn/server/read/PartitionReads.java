package dev.tarn.server.read;

import dev.tarn.protocol.get.GetReply.Outcome;
import dev.tarn.server.replica.DatasetView;
import dev.tarn.server.replica.HeldVersion;
import dev.tarn.server.replica.Replica;
import dev.tarn.store.Source;
import dev.tarn.store.StreamState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The replicas that one request reads, each looked at once however many keys it has. A replica's freshness and position
 * are noted before any key is looked up. Both only grow, so what they promise holds for the answers.
 */
final class PartitionReads {
    /** @param source where its keys are looked up */
    record Held(
            int partition, Replica replica, HeldVersion version, StreamState state, long freshAsOfMs, Source source) {}

    private final List<Held> held = new ArrayList<>();
    private @Nullable Held[] byPartition = {};
    private Outcome refusal = Outcome.NOT_SERVING;

    /** Null if this server can't read the partition at that version; {@link #refusal} then says why. */
    @Nullable
    Held find(DatasetView dataset, int partition, long version) {
        Held known = partition < byPartition.length ? byPartition[partition] : null;
        return known != null ? known : open(dataset, partition, version);
    }

    Outcome refusal() {
        return refusal;
    }

    /** Lets go of the stores. */
    void clear() {
        for (int i = 0; i < held.size(); i++) {
            byPartition[held.get(i).partition] = null;
        }
        held.clear();
    }

    private @Nullable Held open(DatasetView dataset, int partition, long number) {
        refusal = Outcome.NOT_SERVING;
        Replica replica = dataset.replica(partition);
        if (replica == null) {
            return null;
        }
        long freshAsOfMs = replica.freshAsOfMs();
        StreamState state = replica.stream().state();
        if (!replica.serving()) {
            return null;
        }
        HeldVersion version = replica.version(number);
        if (version == null) {
            refusal = Outcome.NO_VERSION;
            return null;
        }
        Source source = new Source(replica.stream(), version.base(), version.cut());
        Held opened = new Held(partition, replica, version, state, freshAsOfMs, source);
        if (byPartition.length < dataset.partitions()) {
            // Only a request's first partition can get here, so there is nothing to carry over.
            byPartition = new Held[dataset.partitions()];
        }
        byPartition[partition] = opened;
        held.add(opened);
        return opened;
    }
}
