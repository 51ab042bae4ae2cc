package dev.tarn.server.host;

import dev.tarn.protocol.KeyPlacement;
import dev.tarn.server.replica.Replica;
import dev.tarn.server.work.Activity;
import dev.tarn.store.stream.StreamedPrefixes;
import java.util.concurrent.Executor;

/** Keeps the {@link StreamedPrefixes} of a dataset that is placed by a prefix: reads the stream once, sweeps after each trim, and makes one that was dropped again when it may fit. */
final class PrefixKeeper {
    private static final long RETRY_MS = 1_000;
    private static final long REVIEW_MS = 5_000;

    private final HostedReplica replica;
    private final Replica view;
    private final Activity activity;
    private final KeyPlacement placement;
    private long sweptTo;
    private boolean working;

    PrefixKeeper(HostedReplica replica, Replica view, Activity activity) {
        this.replica = replica;
        this.view = view;
        this.activity = activity;
        placement = KeyPlacement.of(replica.dataset().getSpec());
        sweptTo = view.stream().state().trim();
        if (placement.columns() > 0) {
            begin();
            activity.after(REVIEW_MS, () -> activity.repeat(REVIEW_MS, this::work));
        }
    }

    private void begin() {
        close();
        view.setPrefixes(
                new StreamedPrefixes(view.stream(), placement, view.id().datasetId()));
    }

    /** Call it on the loop, at the start and whenever the stream may have been trimmed. */
    void work() {
        StreamedPrefixes prefixes = view.prefixes();
        long trim = view.stream().state().trim();
        if (working || prefixes == null || activity.stopped()) {
            return;
        }
        if (!prefixes.isCaughtUp()) {
            // Lists are refused until then.
            run(replica.host().resources().startWork(), prefixes::catchUp);
        } else if (trim > sweptTo) {
            sweptTo = trim;
            run(prefixes.isDropped() ? this::begin : prefixes::sweep);
        } else if (prefixes.wouldFitAgain()) {
            run(this::begin);
        }
    }

    private void run(Runnable step) {
        run(replica.host().resources().slowWork(), step);
    }

    private void run(Executor threads, Runnable step) {
        working = true;
        Runnable again = () -> {
            working = false;
            work();
        };
        activity.when(
                replica.jobs().use(activity, threads, () -> {
                    step.run();
                    return true;
                }),
                _ -> again.run(),
                _ -> activity.after(RETRY_MS, again));
    }

    /** Call it once its jobs have ended. */
    void close() {
        StreamedPrefixes prefixes = view.prefixes();
        if (prefixes != null) {
            prefixes.close();
        }
    }
}
