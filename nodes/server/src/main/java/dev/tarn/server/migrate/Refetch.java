package dev.tarn.server.migrate;

import dev.tarn.proto.Dataset;
import dev.tarn.server.work.Activity;
import dev.tarn.store.stream.StoredWrites;
import dev.tarn.store.stream.StreamEntry.Kind;
import dev.tarn.store.stream.StreamStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a stream store from which an earlier release may have left writes out. Those releases drop the set that
 * started a record, whose schema gives its defaults. And a server of theirs that runs on in a cluster of format 3 skips
 * the records of that format.
 *
 * <p>A store that is known to lack neither is <em>exact</em>, and has a note that says so. Any other is fetched again from
 * the log or an exact peer. It replicates, and so served, only if that can't be done, as when it may be the only copy.
 */
public final class Refetch {
    private static final Logger LOG = LoggerFactory.getLogger(Refetch.class);
    private static final String NOTE = "exact";
    private static final long WAIT_MS = 100;
    private static final long RETRY_MS = 1_000;

    private final Subject replica;
    private final Activity activity;
    private boolean replicating;

    /** The replica whose store isn't known to be exact. */
    public interface Subject {
        StreamStore store();

        Dataset dataset();

        /** The cluster's format when this process first had a current state. Empty until then. */
        OptionalInt firstFormat();

        /** False while there is nowhere to fetch from. */
        boolean mayRefetch();

        CompletableFuture<Boolean> logHoldsAll();

        /** Calls {@link #noteExact} off the loop. */
        CompletableFuture<?> saveNote();

        void becomeExact();

        void startReplicating();

        /** Deletes the store, and opens an empty one. */
        void rebuild();

        void warn(String what, String cause);
    }

    public Refetch(Subject replica, Activity activity) {
        this.replica = replica;
        this.activity = activity;
    }

    /** Blocks. An empty store is exact, since it takes only exact chunks. */
    public static boolean opensExact(Path directory, StreamStore store) {
        if (Files.exists(directory.resolve(NOTE))) {
            return true;
        }
        boolean exact = isEmpty(store);
        if (exact) {
            noteExact(directory);
        }
        return exact;
    }

    /** Release 0.1.0 dropped sets with a time to live too, which are now of another kind. */
    private static boolean hasSets(StreamStore store, Dataset dataset) {
        boolean expire = dataset.getSpec().getTtlMs() > 0
                && dataset.getSpec().getOrderBy().isEmpty();
        long end = store.state().position();
        return store.nextWith(
                        expire ? StoredWrites.FOLDED : Set.of(Kind.SET),
                        store.state().trim())
                < end;
    }

    private static boolean isEmpty(StreamStore store) {
        return store.state().position() <= store.state().trim();
    }

    /** Starts the store's replication when that is safe. Runs until it is exact, or the replica has halted or dropped it. */
    public void start() {
        if (!replica.mayRefetch()) {
            replicate();
        }
        // A saved state may lack a format or a schema that the store has met.
        OptionalInt firstFormat = replica.firstFormat();
        if (!replica.mayRefetch() || firstFormat.isEmpty()) {
            activity.after(WAIT_MS, this::start);
        } else if (mayLackWrites(firstFormat.getAsInt())) {
            activity.when(replica.logHoldsAll(), this::checked, failure -> retry(failure.getMessage()));
        } else {
            activity.when(
                    replica.saveNote(),
                    done -> {
                        replica.becomeExact();
                        replicate();
                    },
                    failure -> retry(failure.getMessage()));
        }
    }

    private boolean mayLackWrites(int firstFormat) {
        Dataset dataset = replica.dataset();
        return !isEmpty(replica.store())
                && (firstFormat >= 3
                        || replica.store().wasRewrittenInexactly()
                        || ((dataset.getSchemasCount() > 1 || mayCopyExpiringSets(dataset))
                                && hasSets(replica.store(), dataset)));
    }

    /** A checkpoint of format 1 does, and only the set that it copied shows that the copy expires. */
    private static boolean mayCopyExpiringSets(Dataset dataset) {
        return dataset.getSpec().getTtlMs() > 0
                && dataset.getPushesList().stream().anyMatch(push -> push.hasCheckpointOf() && !push.hasOver());
    }

    private void replicate() {
        if (!replicating) {
            replicating = true;
            replica.startReplicating();
        }
    }

    private void checked(boolean logHoldsAll) {
        if (logHoldsAll) {
            LOG.info("{} fetches its stream again, as an earlier release may have left writes out", replica);
            replica.rebuild();
        } else {
            replicate();
            retry("the log lacks some of it");
        }
    }

    private void retry(String cause) {
        replica.warn("can't replace the stream that an earlier release stored", cause);
        activity.after(RETRY_MS, this::start);
    }

    /** Without its note, as on a full disk, a store is still exact until it is closed. */
    public static void noteExact(Path directory) {
        try {
            Files.write(directory.resolve(NOTE), new byte[0]);
        } catch (IOException e) {
            LOG.warn("{} may be fetched again at the next start: {}", directory, e.toString());
        }
    }
}
