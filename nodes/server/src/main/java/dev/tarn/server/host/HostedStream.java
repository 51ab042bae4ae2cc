package dev.tarn.server.host;

import dev.tarn.server.replica.Replica;
import dev.tarn.server.replication.LogReader;
import dev.tarn.server.replication.StreamWriter;
import dev.tarn.server.replication.Timing;
import dev.tarn.server.work.Activity;
import dev.tarn.store.stream.StreamStore;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One opening of a replica's stream store. All of it is replaced together when the store proves damaged. */
public final class HostedStream {
    private static final int PENDING_FRESHNESS_MARKS = 64;

    final Replica view;
    final StreamWriter writer;
    public final HostedDeltas deltas;
    /** Of the jobs that use the store. */
    final Activity activity;
    /** Of what moves the store on, which a halt ends. */
    final Activity replicating;

    /** The freshness that holds once the stream reaches each position. */
    private final NavigableMap<Long, Long> freshOnceAt = new TreeMap<>();

    private final PrefixKeeper prefixes;
    private boolean trimming;
    private @Nullable Sizes sizes;

    HostedStream(HostedReplica replica, Replica view, Activity activity) {
        this.view = view;
        this.activity = activity;
        replicating = activity.child();
        writer = new StreamWriter(
                view.stream(),
                replica::dataset,
                replica.host().resources().sizes().liveChunk());
        deltas = new HostedDeltas(replica, view, writer, activity);
        prefixes = new PrefixKeeper(replica, view, activity);
    }

    /** The stream store, and then those of its deltas. Any thread may ask. */
    public List<StreamStore> stores() {
        return Stream.concat(Stream.of(store()), deltas.stores().stream()).toList();
    }

    /**
     * Of all its stores.
     *
     * @param memoryBytes of the indexes, which are off the heap
     * @param keys about how many the stream has, deleted ones included
     */
    record Sizes(long diskBytes, long surplusBytes, long memoryBytes, long keys) {}

    /** Several sweeps a second ask each replica, so it is measured only after a job that may have changed it. */
    Sizes sizes() {
        if (sizes == null) {
            long disk = 0;
            long surplus = 0;
            long memory = writer.memoryBytes();
            long keys = 0;
            for (StreamStore store : stores()) {
                disk += store.diskBytes();
                surplus += store.surplusBytes();
                memory += store.memoryBytes();
                keys = Math.max(keys, store.keys());
            }
            sizes = new Sizes(disk, surplus, memory, keys);
        }
        return sizes;
    }

    void forgetSizes() {
        sizes = null;
    }

    public long memoryBytes() {
        return sizes().memoryBytes();
    }

    /** Blocks. Call it once its jobs have ended. */
    void close() {
        prefixes.close();
        deltas.close();
        writer.close();
        store().close();
    }

    public StreamStore store() {
        return view.stream();
    }

    long position() {
        return store().state().position();
    }

    void freshOnceAt(long position, long asOfMs) {
        if (position <= position()) {
            view.freshness().advanceTo(asOfMs);
            return;
        }
        if (freshOnceAt.size() >= PENDING_FRESHNESS_MARKS) {
            freshOnceAt.pollLastEntry();
        }
        freshOnceAt.merge(position, asOfMs, Math::max);
    }

    /** Takes the freshness that its position has earned. */
    void advanced(long nowMs) {
        while (!freshOnceAt.isEmpty() && freshOnceAt.firstKey() <= position()) {
            view.freshness().advanceTo(freshOnceAt.pollFirstEntry().getValue());
        }
        if (nowMs - view.freshAsOfMs() <= Timing.STALE_MS) {
            view.markCaughtUp();
        }
    }

    /** Lets go of what lies below the dataset's trim mark. */
    void trim(HostedReplica replica) {
        prefixes.work();
        long mark = replica.dataset().getTrim(replica.streamPartition());
        if (trimming || replicating.stopped() || mark <= store().state().trim()) {
            return;
        }
        trimming = true;
        Runnable again = () -> {
            trimming = false;
            trim(replica);
        };
        replicating.when(
                replica.jobs().change(replicating, replica.owner().order().besideStream(view.caughtUp()), () -> {
                    writer.trim(mark);
                    return true;
                }),
                done -> again.run(),
                failure -> replicating.after(LogReader.HEARTBEAT_MS, again));
    }
}
