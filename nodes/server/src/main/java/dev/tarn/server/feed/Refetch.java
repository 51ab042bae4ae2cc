package dev.tarn.server.feed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tarn.proto.Dataset;
import dev.tarn.protocol.control.States;
import dev.tarn.server.replica.DatasetView;
import dev.tarn.store.StoredWrites;
import dev.tarn.store.StreamEntry.Kind;
import dev.tarn.store.StreamStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Earlier releases drop the set that started a record, whose schema gives its defaults, each replica at its own time. A
 * stream store is <em>exact</em> if it can't lack such a set, and has a note that says so. Any other is fetched again
 * from the log or an exact peer, once it is clear that it is not the only copy.
 */
record Refetch(HostedReplica replica, HostedStream stream, long openedMs) {
    private static final Logger LOG = LoggerFactory.getLogger(Refetch.class);
    private static final String NOTE = "exact";
    private static final long WAIT_MS = 100;
    private static final long RETRY_MS = 1_000;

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
        boolean exact = needsExactFeed(replica.host()) && !hasSets(store, replica.dataset());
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

    /** Runs until the store is exact, or the replica has halted or dropped it. */
    void start() {
        if (replica.exact()) {
            return;
        }
        Host host = replica.host();
        DatasetView view = host.catalog().dataset(replica.id().datasetId());
        // A saved state may lack a schema that the store has met.
        if (!isPending(replica) || view == null || view.controlFreshAsOfMs(view.currentVersion()) < openedMs) {
            stream.feeding.after(WAIT_MS, this::start);
        } else if (replica.dataset().getSchemasCount() <= 1 || !hasSets(stream.store(), replica.dataset())) {
            stream.feeding.when(
                    stream.feeding.run(host.resources().live().work(), () -> writeNote(replica)),
                    done -> replica.becomeExact(),
                    failure -> retry(failure.getMessage()));
        } else {
            stream.feeding.when(
                    host.embedded() ? completedFuture(true) : new LossCheck(replica).logHoldsAll(),
                    this::checked,
                    failure -> retry(failure.getMessage()));
        }
    }

    private void checked(boolean logHoldsAll) {
        if (logHoldsAll) {
            LOG.info("{} fetches its stream again, as an earlier release may have dropped sets from it", replica);
            replica.rebuildStream(stream);
        } else {
            retry("the log lacks some of it");
        }
    }

    private void retry(String cause) {
        replica.warn("can't replace the stream that an earlier release stored", cause);
        stream.feeding.after(RETRY_MS, this::start);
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
