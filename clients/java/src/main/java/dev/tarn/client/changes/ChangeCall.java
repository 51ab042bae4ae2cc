package dev.tarn.client.changes;

import dev.tarn.client.ChangeOptions;
import dev.tarn.client.Changes;
import dev.tarn.client.control.ControlView;
import dev.tarn.proto.ChangePage;
import dev.tarn.proto.ChangeToken;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.ReadChanges;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.runtime.Freshness;
import dev.tarn.protocol.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One call for a dataset's changes, on the client's loop. It moves the token to the current version, and makes a {@link Round} of its
 * partitions. It makes another if that failed, or found nothing while the caller wants to wait.
 */
public final class ChangeCall {
    private static final int PAGES_AT_ONCE = 8;

    /** No further page is asked for past either of these. */
    private static final int ANSWER_BYTES = 2 << 20;

    private static final long ROUND_MS = 1_000;
    private static final long FIRST_PAUSE_MS = 25;
    private static final long LONGEST_PAUSE_MS = 400;
    private static final long FETCH_MS = 2_000;

    private final Loop loop;
    private final ControlView control;
    private final PageSource source;
    private final String name;
    private final CompletableFuture<Changes> result;
    private final long waitEndMs;
    private final long deadlineMs;
    private ChangeToken token;

    /** Until the caller is told. */
    private boolean reset;

    private long pauseMs = FIRST_PAUSE_MS;

    /** Throws INVALID unless the token fits the call. */
    public ChangeCall(
            Loop loop,
            ControlView control,
            PageSource source,
            String name,
            ChangeOptions options,
            CompletableFuture<Changes> result) {
        this.loop = loop;
        this.control = control;
        this.source = source;
        this.name = name;
        this.result = result;
        token = ChangeTokens.given(name, options);
        waitEndMs = loop.nowMs() + options.waiting().toMillis();
        deadlineMs = waitEndMs + options.timeout().toMillis();
    }

    public void start() {
        loop.execute(() -> guard(this::plan));
    }

    private void guard(Runnable step) {
        try {
            if (!result.isDone()) {
                step.run();
            }
        } catch (RuntimeException e) {
            result.completeExceptionally(e);
        }
    }

    private void plan() {
        Predicate<Dataset> fits = dataset -> ChangeTokens.isCoveredBy(token, dataset);
        if (States.dataset(control.state(), name).filter(fits).isPresent()) {
            begin();
            return;
        }
        // If even a current state doesn't fit, the dataset was made anew.
        var unused = control.syncFor(name, fits, deadlineMs - loop.nowMs())
                .whenCompleteAsync(
                        (state, failure) -> guard(() -> {
                            if (failure != null) {
                                throw TarnException.from(failure);
                            }
                            begin();
                        }),
                        loop);
    }

    private void begin() {
        long freshAsOfMs = control.follower.datasetsFreshness().asOfMs();
        ClusterState state = control.state();
        Dataset dataset = States.requireDataset(state, name, 0);
        Optional<ChangeToken.Builder> moved = ChangeTokens.moved(token, state, dataset);
        reset |= moved.isEmpty();
        new Round(state, dataset, moved.orElseGet(() -> ChangeTokens.afresh(token, dataset)), freshAsOfMs).ask();
    }

    private void planAfterPause(long latestMs) {
        loop.schedule(Math.min(pauseMs, latestMs - loop.nowMs()), () -> guard(this::plan));
        pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS);
    }

    /** Asks the partitions in turn, each for one page, until the answer is full. */
    private final class Round {
        private final ClusterState state;
        private final Dataset dataset;
        private final ChangeToken.Builder next;
        private final int[] partitions;
        private final long endMs = loop.nowMs() + ROUND_MS;
        private final Deque<Integer> due = new ArrayDeque<>();
        private final List<ChangePage.Row> rows = new ArrayList<>();
        private long freshAsOfMs;
        private long bytes;
        private int running;
        private boolean more;
        private boolean lost;
        private @Nullable TarnException failure;

        /** From a server that has a newer version or schema. */
        private @Nullable ChangePage news;

        Round(ClusterState state, Dataset dataset, ChangeToken.Builder next, long freshAsOfMs) {
            this.state = state;
            this.dataset = dataset;
            this.next = next;
            this.freshAsOfMs = freshAsOfMs;
            partitions = ChangeTokens.partitions(next, dataset);
            for (int i = 0; i < partitions.length; i++) {
                due.add(Math.floorMod(next.getTurn() + i, partitions.length));
            }
        }

        void ask() {
            while (running < PAGES_AT_ONCE && !due.isEmpty() && !isOver()) {
                int index = due.remove();
                running++;
                var unused = source.page(state, dataset, call(index), deadlineMs)
                        .whenCompleteAsync((page, thrown) -> guard(() -> answered(index, page, thrown)), loop);
            }
            if (running == 0) {
                end();
            }
        }

        private boolean isOver() {
            return lost
                    || news != null
                    || bytes >= ANSWER_BYTES
                    || loop.nowMs() >= (hasAdvanced() ? Math.min(endMs, deadlineMs) : deadlineMs);
        }

        private boolean hasAdvanced() {
            return more || !rows.isEmpty();
        }

        private ReadChanges call(int index) {
            return ReadChanges.newBuilder()
                    .setDatasetId(dataset.getId())
                    .setPartition(partitions[index])
                    .setDoublings(next.getDoublings())
                    .setVersion(next.getVersion())
                    .setLossesAccepted(dataset.getLossesAccepted())
                    .setSchemas(dataset.getSchemasCount())
                    .setPart(next.getPart())
                    .setParts(next.getParts())
                    .addAllLayers(next.getLayersList())
                    .setSnapshotLayers(next.getSnapshotLayers())
                    .setCursor(next.getCursors(index))
                    .build();
        }

        private void answered(int index, PageSource.@Nullable Answer answer, @Nullable Throwable thrown) {
            running--;
            if (answer != null) {
                take(index, answer.page());
                freshAsOfMs = Math.min(freshAsOfMs, answer.freshAsOfMs());
            } else if (thrown != null) {
                failure = TarnException.from(thrown);
            }
            ask();
        }

        private void take(int index, ChangePage page) {
            if (page.getCurrentVersion() > next.getVersion() || page.getSchemas() > dataset.getSchemasCount()) {
                news = page;
            } else if (!page.hasCursor()) {
                lost = true;
            } else if (bytes > 0 && bytes + page.getRowBytes() > Limits.REQUEST_BYTES) {
                due.addFirst(index);
            } else {
                rows.addAll(page.getRowsList());
                bytes += page.getRowBytes();
                next.setCursors(index, page.getCursor());
                more |= !page.getCursor().getCaughtUp();
            }
        }

        private void end() {
            ChangePage newer = news;
            if (lost) {
                token = ChangeTokens.afresh(token, dataset).build();
                reset = true;
                retry(new TarnException(ErrorCode.UNAVAILABLE, "The rows of " + name + " kept being replaced"));
            } else if (newer != null) {
                fetch(newer);
            } else if (failure != null && (!hasAdvanced() || isFinal(failure))) {
                retry(failure);
            } else {
                finish();
            }
        }

        private void fetch(ChangePage newer) {
            Predicate<Dataset> isBehind = ours -> ours.getId() == dataset.getId()
                    && (States.currentVersion(ours).getNumber() < newer.getCurrentVersion()
                            || ours.getSchemasCount() < newer.getSchemas());
            var unused = control.fetch(
                            later ->
                                    States.dataset(later, name).filter(isBehind).isEmpty(),
                            FETCH_MS)
                    .whenCompleteAsync(
                            (later, thrown) -> guard(() -> retry(new TarnException(
                                    ErrorCode.UNAVAILABLE, "The control state of " + name + " is behind a server's"))),
                            loop);
        }

        private void retry(TarnException cause) {
            if (isFinal(cause) || loop.nowMs() + pauseMs >= deadlineMs) {
                throw cause;
            }
            planAfterPause(deadlineMs);
        }

        private void finish() {
            more |= failure != null || !due.isEmpty();
            next.setTurn(due.isEmpty() ? 0 : due.element());
            if (rows.isEmpty() && !reset && !more && loop.nowMs() < waitEndMs) {
                token = next.build();
                planAfterPause(waitEndMs);
                return;
            }
            long lagMs = more || freshAsOfMs == Freshness.NEVER
                    ? GetReply.UNKNOWN_LAG_MS
                    : Math.min(Math.max(0, loop.nowMs() - freshAsOfMs + 1), GetReply.UNKNOWN_LAG_MS);
            result.complete(new Changes(dataset, reset, rows, bytes, ChangeTokens.text(next), more, lagMs));
        }
    }

    private static boolean isFinal(TarnException failure) {
        return failure.code() == ErrorCode.INVALID || PageSource.isDenial(failure);
    }
}
