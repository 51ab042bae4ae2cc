package dev.tarn.client.changes;

import dev.tarn.client.ChangeOptions;
import dev.tarn.client.Changes;
import dev.tarn.client.control.ControlView;
import dev.tarn.proto.ChangePage;
import dev.tarn.proto.ChangeToken;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.ReadChanges;
import dev.tarn.protocol.ChangeSizes;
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
    /** No further page is asked for past this. */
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
    private final ChangeToken given;
    private ChangeToken token;

    /** Of the latest round. */
    private PageRoom.@Nullable Share share;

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
        given = ChangeTokens.given(name, options);
        token = given;
        waitEndMs = loop.nowMs() + options.waiting().toMillis();
        deadlineMs = waitEndMs + options.timeout().toMillis();
    }

    public void start() {
        // A caller that has cancelled leaves a round half done.
        var unused = result.whenCompleteAsync((changes, failure) -> giveRoomBack(), loop);
        loop.execute(() -> guard(this::plan));
    }

    private void giveRoomBack() {
        if (share != null) {
            share.release();
        }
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
        share = source.room.open(dataset.getId());
        new Round(dataset, moved.orElseGet(() -> ChangeTokens.afresh(token, dataset)), share, freshAsOfMs).ask();
    }

    private void planAfterPause(long latestMs) {
        loop.schedule(Math.min(pauseMs, latestMs - loop.nowMs()), () -> guard(this::plan));
        pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS);
    }

    /**
     * Asks the partitions in turn, each for one page, until the answer is full. A page's room is taken first. Without room, a partition
     * that had caught up is asked only whether it has rows. The round waits for room only while it has nothing, and otherwise ends early.
     */
    private final class Round {
        private final Dataset dataset;
        private final ChangeToken.Builder next;
        private final PageRoom.Share room;
        private final AnswerSize size;
        private final int[] partitions;
        private final long endMs = loop.nowMs() + ROUND_MS;
        private final Deque<Integer> due = new ArrayDeque<>();
        private final List<ChangePage.Row> rows = new ArrayList<>();
        private long freshAsOfMs;
        private long bytes;
        private long heapBytes;

        /** Of the pages that were taken, and of those that didn't fit their room. */
        private long largestPageBytes;

        /** Whether the next partition's page has to go into another answer. */
        private boolean overflowed;

        private int running;
        private boolean more;
        private boolean lost;
        private @Nullable TarnException failure;

        /** From a server that has a newer version or schema. */
        private @Nullable ChangePage news;

        Round(Dataset dataset, ChangeToken.Builder next, PageRoom.Share room, long freshAsOfMs) {
            this.room = room;
            size = AnswerSize.of(next);
            this.dataset = dataset;
            this.next = next;
            this.freshAsOfMs = freshAsOfMs;
            partitions = ChangeTokens.partitions(next, dataset);
            for (int i = 0; i < partitions.length; i++) {
                due.add(Math.floorMod(next.getTurn() + i, partitions.length));
            }
        }

        void ask() {
            while (running < size.pagesAtOnce() && !due.isEmpty() && !isOver()) {
                if (room.tryTake(size.pageRoom())) {
                    send(size.pageRoom());
                } else if (next.getCursors(due.element()).getCaughtUp()) {
                    send(0);
                } else if (running == 0 && !hasAdvanced()) {
                    awaitRoom();
                    return;
                } else {
                    break;
                }
            }
            if (running == 0) {
                end();
            }
        }

        private void send(long roomBytes) {
            int index = due.remove();
            running++;
            var unused = source.page(name, call(index, roomBytes), deadlineMs)
                    .whenCompleteAsync((page, thrown) -> guard(() -> answered(index, roomBytes, page, thrown)), loop);
        }

        private void awaitRoom() {
            Loop.Timer giveUp = loop.schedule(
                    deadlineMs - loop.nowMs(),
                    () -> result.completeExceptionally(new TarnException(
                            ErrorCode.OVERLOADED,
                            "Other consumers have taken all room for the changes of " + name
                                    + ". Call again with the same token")));
            var unused = room.await(size.pageRoom())
                    .thenRunAsync(
                            () -> guard(() -> {
                                giveUp.cancel();
                                send(size.pageRoom());
                                ask();
                            }),
                            loop);
        }

        private boolean isOver() {
            return lost
                    || news != null
                    || overflowed
                    || bytes >= size.bytes()
                    || loop.nowMs() >= (hasAdvanced() ? Math.min(endMs, deadlineMs) : deadlineMs);
        }

        private boolean hasAdvanced() {
            return more || !rows.isEmpty();
        }

        private ReadChanges call(int index, long roomBytes) {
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
                    .setPageBytes(roomBytes == 0 ? 1 : size.pageBytes())
                    .setRoomBytes(roomBytes)
                    .build();
        }

        private void answered(
                int index, long roomBytes, PageSource.@Nullable Answer answer, @Nullable Throwable thrown) {
            running--;
            long heapBefore = heapBytes;
            if (answer != null) {
                take(index, answer.page());
                freshAsOfMs = Math.min(freshAsOfMs, answer.freshAsOfMs());
            } else if (thrown != null) {
                failure = TarnException.from(thrown);
            }
            room.settle(roomBytes, heapBytes - heapBefore);
            ask();
        }

        private void take(int index, ChangePage page) {
            long pageBytes = ChangeSizes.heapBytes(page);
            largestPageBytes = Math.max(largestPageBytes, Math.max(pageBytes, page.getNeededBytes()));
            if (page.getCurrentVersion() > next.getVersion() || page.getSchemas() > dataset.getSchemasCount()) {
                news = page;
            } else if (page.getNeededBytes() > 0) {
                next.getCursorsBuilder(index).setCaughtUp(false);
                overflowed |= page.getNeededBytes() > size.pageRoom();
                due.addFirst(index);
            } else if (!page.hasCursor()) {
                lost = true;
            } else if (heapBytes > 0 && heapBytes + pageBytes > Limits.REQUEST_BYTES) {
                overflowed = true;
                due.addFirst(index);
            } else {
                rows.addAll(page.getRowsList());
                bytes += page.getRowBytes();
                heapBytes += pageBytes;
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
            } else if (failure != null && (!hasAdvanced() || PageSource.isFinal(failure))) {
                retry(failure);
            } else {
                finish();
            }
            room.release();
        }

        private void fetch(ChangePage newer) {
            // Their room is given back during this wait.
            rows.clear();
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
            if (PageSource.isFinal(cause) || loop.nowMs() + pauseMs >= deadlineMs) {
                throw cause;
            }
            planAfterPause(deadlineMs);
        }

        private void finish() {
            more |= failure != null || !due.isEmpty();
            next.setTurn(due.isEmpty() ? 0 : due.element()).setPageRoom(AnswerSize.nextRoom(largestPageBytes));
            if (rows.isEmpty() && overflowed && loop.nowMs() < deadlineMs) {
                token = next.build();
                loop.execute(() -> guard(ChangeCall.this::plan));
                return;
            }
            if (rows.isEmpty() && !reset && !more && loop.nowMs() < waitEndMs) {
                token = next.build();
                planAfterPause(waitEndMs);
                return;
            }
            long lagMs = more || freshAsOfMs == Freshness.NEVER
                    ? GetReply.UNKNOWN_LAG_MS
                    : Math.min(Math.max(0, loop.nowMs() - freshAsOfMs + 1), GetReply.UNKNOWN_LAG_MS);
            String text = ChangeTokens.text(next.setAnswerBytes(size.nextBytes()));
            result.complete(new Changes(dataset, reset, rows, heapBytes, text, more, lagMs, this::smaller));
        }

        private Optional<String> smaller(double shareThatFitted) {
            return Optional.of(size.smaller(bytes, shareThatFitted))
                    .filter(fewer -> fewer > 0)
                    .map(fewer -> ChangeTokens.spell(
                            given.toBuilder().setAnswerBytes(fewer).build()));
        }
    }
}
