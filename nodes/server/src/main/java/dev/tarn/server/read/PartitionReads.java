package dev.tarn.server.read;

import static java.util.Objects.requireNonNull;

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
    /** One replica as the request sees it, until {@link #clear}. It is reused, since a dozen for each get were most of a server's garbage. */
    static final class Held {
        private int partition;
        private long shownBelow;
        private long freshAsOfMs;
        private @Nullable Replica replica;
        private @Nullable HeldVersion version;
        private @Nullable StreamState state;
        private @Nullable LookupSource source;
        private @Nullable StreamErasures erasures;

        int partition() {
            return partition;
        }

        /** Later writes are left out, unless the session asks for them. */
        long shownBelow() {
            return shownBelow;
        }

        long freshAsOfMs() {
            return freshAsOfMs;
        }

        Replica replica() {
            return requireNonNull(replica);
        }

        HeldVersion version() {
            return requireNonNull(version);
        }

        StreamState state() {
            return requireNonNull(state);
        }

        /** Where its keys are looked up. */
        LookupSource source() {
            return requireNonNull(source);
        }

        /** Null if it has none. */
        @Nullable
        StreamErasures erasures() {
            return erasures;
        }

        private void release() {
            replica = null;
            version = null;
            state = null;
            source = null;
            erasures = null;
        }
    }

    private static final int RECENT = 128;

    /** Those that the request has opened, and then spare ones. */
    private final List<Held> held = new ArrayList<>();

    private final List<LookupSource> patches = new ArrayList<>();
    /** By the partition's last bits. Two that collide are merely looked at again. */
    private final @Nullable Held[] recent = new Held[RECENT];

    private int opened;
    private Outcome refusal = Outcome.NOT_SERVING;

    /** Null if this server can't read the partition at that version; {@link #refusal} then says why. */
    @Nullable
    Held find(DatasetView dataset, int partition, long version, long nowMs) {
        int parent = dataset.parent(partition);
        Held found = findExactly(dataset, parent, version, nowMs);
        Held child = parent != partition && dataset.replica(partition) != null
                ? findExactly(dataset, partition, version, nowMs)
                : null;
        return found == null
                        || (child != null
                                && child.state().position() >= found.state().position())
                ? child
                : found;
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
        for (int i = 0; i < opened; i++) {
            if (condition.test(held.get(i).source())) {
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
        return !held.getFirst().version().coding().equals(Coding.PLAIN);
    }

    boolean anyCheckpointed() {
        for (int i = 0; i < opened; i++) {
            if (held.get(i).version().answersFrom() > 0) {
                return true;
            }
        }
        return false;
    }

    /** Of the version that is read. Empty if it has none, or no replica has been found. */
    String label() {
        return opened == 0 ? "" : held.getFirst().version().label();
    }

    Outcome refusal() {
        return refusal;
    }

    /** Lets go of the stores. */
    void clear() {
        for (int i = 0; i < opened; i++) {
            recent[held.get(i).partition & (RECENT - 1)] = null;
            held.get(i).release();
        }
        opened = 0;
        if (held.size() > RECENT) {
            held.subList(RECENT, held.size()).clear();
        }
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
        if (opened == held.size()) {
            held.add(new Held());
        }
        Held found = held.get(opened++);
        found.partition = partition;
        found.shownBelow = shownBelow;
        found.freshAsOfMs = shown.freshAsOfMs();
        found.replica = replica;
        found.version = version;
        found.state = state;
        found.source = source;
        found.erasures = erasures.isEmpty() ? null : erasures;
        recent[partition & (RECENT - 1)] = found;
        return found;
    }
}
