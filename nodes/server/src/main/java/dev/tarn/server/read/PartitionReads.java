package dev.tarn.server.read;

import dev.tarn.protocol.batch.Coding;
import dev.tarn.protocol.get.GetReply.Outcome;
import dev.tarn.server.replica.DatasetView;
import dev.tarn.server.replica.HeldVersion;
import dev.tarn.server.replica.Replica;
import dev.tarn.server.replica.Shown;
import dev.tarn.store.erasure.StreamErasures;
import dev.tarn.store.lookup.LookupSource;
import dev.tarn.store.stream.StreamState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The replicas that one request reads, each looked at once however many keys it has. A replica's freshness and position
 * are noted before any key is looked up. Both only grow, so what they promise holds for the answers.
 */
final class PartitionReads {
    /**
     * @param shownBelow later writes are left out, unless the session asks for them
     * @param source where its keys are looked up
     * @param erasures null if it has none
     */
    record Held(
            int partition,
            Replica replica,
            HeldVersion version,
            StreamState state,
            long shownBelow,
            long freshAsOfMs,
            LookupSource source,
            @Nullable StreamErasures erasures) {}

    private static final int RECENT = 128;

    private final List<Held> held = new ArrayList<>();
    private final List<LookupSource> patches = new ArrayList<>();
    /** By the partition's last bits. Two that collide are merely looked at again. */
    private final @Nullable Held[] recent = new Held[RECENT];

    private Outcome refusal = Outcome.NOT_SERVING;

    /** Null if this server can't read the partition at that version; {@link #refusal} then says why. */
    @Nullable
    Held find(DatasetView dataset, int partition, long version, long nowMs) {
        int parent = dataset.parent(partition);
        Held found = findExactly(dataset, parent, version, nowMs);
        Held child = parent != partition && dataset.replica(partition) != null
                ? findExactly(dataset, partition, version, nowMs)
                : null;
        return found == null || (child != null && child.state.position() >= found.state.position()) ? child : found;
    }

    private @Nullable Held findExactly(DatasetView dataset, int partition, long version, long nowMs) {
        Held known = recent[partition & (RECENT - 1)];
        return known != null && known.partition == partition ? known : open(dataset, partition, version, nowMs);
    }

    /** Notes that a key is looked up in a patch. */
    LookupSource using(LookupSource patch) {
        patches.add(patch);
        return patch;
    }

    /** Whether that is true of any replica that has been found, or any patch that is used. */
    boolean any(Predicate<LookupSource> condition) {
        for (int i = 0; i < held.size(); i++) {
            if (condition.test(held.get(i).source)) {
                return true;
            }
        }
        for (int i = 0; i < patches.size(); i++) {
            if (condition.test(patches.get(i))) {
                return true;
            }
        }
        return false;
    }

    /** Of the version that is read, once a replica has been found. */
    boolean isCompressed() {
        return !held.getFirst().version.coding().equals(Coding.PLAIN);
    }

    boolean anyCheckpointed() {
        for (int i = 0; i < held.size(); i++) {
            if (held.get(i).version.answersFrom() > 0) {
                return true;
            }
        }
        return false;
    }

    /** Of the version that is read. Empty if it has none, or no replica has been found. */
    String label() {
        return held.isEmpty() ? "" : held.getFirst().version.label();
    }

    Outcome refusal() {
        return refusal;
    }

    /** Lets go of the stores. */
    void clear() {
        for (int i = 0; i < held.size(); i++) {
            recent[held.get(i).partition & (RECENT - 1)] = null;
        }
        held.clear();
        patches.clear();
    }

    private @Nullable Held open(DatasetView dataset, int partition, long number, long nowMs) {
        refusal = Outcome.NOT_SERVING;
        Replica replica = dataset.replica(partition);
        // Not sooner, or one that has just caught up would show where it came from.
        if (replica == null || !replica.serving()) {
            return null;
        }
        Shown shown = replica.shown(nowMs);
        StreamState state = replica.stream().state();
        if (!state.complete()) {
            return null;
        }
        HeldVersion version = replica.version(number);
        if (version == null) {
            refusal = Outcome.NO_VERSION;
            return null;
        }
        LookupSource source = version.source();
        // An earlier write could have expired by now, though a later one renewed it in time.
        long shownBelow = dataset.expires() ? Long.MAX_VALUE : Math.max(shown.position(), state.completeAt());
        StreamErasures erasures = new StreamErasures(replica.stream(), dataset.placement());
        Held opened = new Held(
                partition,
                replica,
                version,
                state,
                shownBelow,
                shown.freshAsOfMs(),
                source,
                erasures.isEmpty() ? null : erasures);
        recent[partition & (RECENT - 1)] = opened;
        held.add(opened);
        return opened;
    }
}
