package dev.tarn.server.feed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tarn.proto.Dataset;
import dev.tarn.protocol.control.States;
import dev.tarn.server.work.Activity;
import dev.tarn.store.StoredWrites;
import dev.tarn.store.StreamEntry.Kind;
import dev.tarn.store.StreamStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a stream store from which an earlier release may have left writes out. Those releases drop the set that
 * started a record, whose schema gives its defaults. And a server of theirs that runs on in a cluster of format 3 skips
 * the records of that format.
 *
 * <p>A store that is known to lack neither is <em>exact</em>, and has a note that says so. Any other is fetched again from
 * the log or an exact peer. It is fed, and so served, only if that can't be done, as when it may be the only copy.
 */
final class Refetch {
    private static final Logger LOG = LoggerFactory.getLogger(Refetch.class);
    private static final String NOTE = "exact";
    private static final long WAIT_MS = 100;
    private static final long RETRY_MS = 1_000;

    private final HostedReplica replica;
    private final Host host;
    private final Activity activity;
    private boolean fed;

    Refetch(HostedReplica replica, Activity activity) {
        this.replica = replica;
        this.activity = activity;
        host = replica.host();
    }

    /** An embedded reader can't turn to the log, so it takes any feed until all servers are upgraded. */
    static boolean needsExactFeed(Host host) {
        return !host.embedded() || States.inFormat(host.state().get(), 3);
    }

    /** Whether the replica may yet drop its stream store, so that a rolling upgrade must not go on. */
    static boolean isPending(HostedReplica replica) {
        Host host = replica.host();
        return !replica.exact() && needsExactFeed(host) && host.logLost().get().isEmpty();
    }

    /** Blocks. */
    static boolean opensExact(HostedReplica replica, StreamStore store) {
        if (Files.exists(note(replica))) {
            return true;
        }
        boolean exact = needsExactFeed(replica.host()) && isEmpty(store);
        if (exact) {
            writeNote(replica);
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

    /** Starts the store's feed when that is safe. Runs until it is exact, or the replica has halted or dropped it. */
    void start() {
        if (!isPending(replica)) {
            feed();
        }
        if (replica.exact()) {
            return;
        }
        // A saved state may lack a format or a schema that the store has met.
        OptionalInt firstFormat = replica.owner().firstFormat();
        if (!isPending(replica) || firstFormat.isEmpty()) {
            activity.after(WAIT_MS, this::start);
        } else if (mayLackWrites(firstFormat.getAsInt())) {
            activity.when(
                    host.embedded() ? completedFuture(true) : new LossCheck(replica).logHoldsAll(),
                    this::checked,
                    failure -> retry(failure.getMessage()));
        } else {
            activity.when(
                    activity.run(host.resources().live().work(), () -> writeNote(replica)),
                    done -> {
                        replica.becomeExact();
                        feed();
                    },
                    failure -> retry(failure.getMessage()));
        }
    }

    private boolean mayLackWrites(int firstFormat) {
        Dataset dataset = replica.dataset();
        return !isEmpty(replica.stream())
                && (firstFormat >= 3
                        || replica.stream().wasRewrittenInexactly()
                        || ((dataset.getSchemasCount() > 1 || mayCopyExpiringSets(dataset))
                                && hasSets(replica.stream(), dataset)));
    }

    /** A checkpoint of format 1 does, and only the set that it copied shows that the copy expires. */
    private static boolean mayCopyExpiringSets(Dataset dataset) {
        return dataset.getSpec().getTtlMs() > 0
                && dataset.getPushesList().stream().anyMatch(push -> push.hasCheckpointOf() && !push.hasOver());
    }

    private void feed() {
        if (!fed) {
            fed = true;
            new StreamPuller(replica, activity).start();
        }
    }

    private void checked(boolean logHoldsAll) {
        if (logHoldsAll) {
            LOG.info("{} fetches its stream again, as an earlier release may have left writes out", replica);
            replica.hostedStream().ifPresent(replica::rebuildStream);
        } else {
            feed();
            retry("the log lacks some of it");
        }
    }

    private void retry(String cause) {
        replica.warn("can't replace the stream that an earlier release stored", cause);
        activity.after(RETRY_MS, this::start);
    }

    /** Without its note, as on a full disk, a store is still exact until it is closed. */
    private static void writeNote(HostedReplica replica) {
        try {
            Files.write(note(replica), new byte[0]);
        } catch (IOException e) {
            LOG.warn("{} may fetch its stream again at its next start: {}", replica, e.toString());
        }
    }

    private static Path note(HostedReplica replica) {
        return replica.host().disk().streamDir(replica.id()).resolve(NOTE);
    }
}
