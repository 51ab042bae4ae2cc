package dev.tarn.client.read;

import dev.tarn.client.overload.ReadLimit;
import dev.tarn.client.route.Health;
import dev.tarn.client.route.Peer;
import dev.tarn.client.route.Route;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.runtime.Lane;
import dev.tarn.protocol.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Does what a {@link BatchGet} decides. Its caller's thread makes it, and from {@link #run} on one lane owns it: sending,
 * replies, timers and the end all happen there, so it needs no lock.
 *
 * <p>It waits for a place under the limit or for a read of the same hot key, is under way, and then has ended.
 */
final class Read implements Runnable, ReadLimit.Applicant {
    final ReadRequest<?> request;
    final BatchGet get;

    // Its neighbours among the lane's live reads.
    @Nullable
    Read previous;

    @Nullable
    Read next;

    private final Reader reader;
    private final ReadLane owner;
    private final Lane lane;
    private final List<Call> calls = new ArrayList<>();

    private boolean hasPlace;
    private boolean ended;
    private HotKeys.@Nullable Flight led;
    private Loop.@Nullable Timer timer;
    private long timerAtMs = Long.MAX_VALUE;

    Read(Reader reader, ReadLane owner, ReadRequest<?> request, BatchGet get) {
        this.reader = reader;
        this.owner = owner;
        this.request = request;
        this.get = get;
        lane = owner.lane;
    }

    @Override
    public void run() {
        long nowMs = lane.nowMs();
        if (get.isSingleValue()) {
            if (owner.hotKeys.follow(this, nowMs)) {
                return;
            }
            led = owner.hotKeys.lead(this, nowMs);
        }
        applyForPlace(nowMs);
    }

    private void applyForPlace(long nowMs) {
        if (get.limit().apply(this, nowMs, request.deadlineMs())) {
            begin(nowMs);
        }
    }

    @Override
    public void admit() {
        lane.execute(() -> begin(lane.nowMs()));
    }

    @Override
    public void refuse() {
        String message = "Reads of " + request.dataset() + " come faster than its servers or its quota allow";
        lane.execute(() -> fail(TarnException.remote(ErrorCode.OVERLOADED, message), lane.nowMs()));
    }

    private void begin(long nowMs) {
        hasPlace = true;
        get.limit().retries.earn(advance(nowMs));
    }

    /** Does what follows from the latest event, and returns the number of parts sent. */
    private int advance(long nowMs) {
        try {
            return step(nowMs);
        } catch (RuntimeException | Error e) {
            fail(e, nowMs);
            return 0;
        }
    }

    private int step(long nowMs) {
        if (get.read().complete()) {
            finish(nowMs);
            return 0;
        }
        Route latest = reader.router.find(request.dataset());
        if (request.result().isDone()) {
            // Cancelled, or the client is closed.
            end(nowMs);
            dismissFollowers(nowMs);
            return 0;
        }
        if (latest == null || latest.dataset.getId() != get.route().dataset.getId()) {
            end(nowMs);
            dismissFollowers(nowMs);
            reader.restart(request);
            return 0;
        }
        List<Part> parts = get.next(latest, nowMs);
        if (get.read().complete()) {
            // It has settled for a stale answer, or moved to a version of which the cache has every key.
            finish(nowMs);
            return 0;
        }
        wakeAt(get.wakeAtMs(), nowMs);
        if (get.awaitsRecovery()) {
            givePlaceBack(nowMs);
            dismissFollowers(nowMs);
        }
        send(parts, nowMs);
        return parts.size();
    }

    /** All requests are made before any is sent, since a failure may come at once, and move the read on. */
    private void send(List<Part> parts, long nowMs) {
        int first = calls.size();
        for (Part part : parts) {
            calls.add(new Call(this, part));
            if (part.replica.remote()) {
                request.meters().remoteCalls.increment();
            }
        }
        if (!parts.isEmpty()) {
            request.meters().calls.add(parts.size());
            if (first > 0) {
                request.meters().repeatedCalls.add(parts.size());
            }
        }
        for (int call = first, end = calls.size(); call < end; call++) {
            calls.get(call).send(nowMs);
        }
    }

    private void wakeAt(long atMs, long nowMs) {
        if (atMs < timerAtMs) {
            cancelTimer();
            timerAtMs = atMs;
            timer = lane.schedule(Math.max(1, atMs - nowMs), this::onTimer);
        }
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }

    private void onTimer() {
        timer = null;
        timerAtMs = Long.MAX_VALUE;
        if (!ended) {
            long nowMs = lane.nowMs();
            try {
                get.onTimer(nowMs);
            } catch (RuntimeException | Error e) {
                fail(e, nowMs);
                return;
            }
            advance(nowMs);
        }
    }

    private void onEnd(VersionRead origin, Part part, GetReply reply, @Nullable TarnException failure, long nowMs) {
        try {
            if (failure == null) {
                get.onReply(origin, part, reply.seenFrom(reader.router.region), nowMs);
            } else {
                get.onFailure(origin, part, failure, nowMs);
            }
        } catch (RuntimeException | Error e) {
            fail(e, nowMs);
            return;
        }
        advance(nowMs);
    }

    private void finish(long nowMs) {
        end(nowMs);
        Answers answers = get.finish(reader.router, nowMs);
        // Each is let go once it has its copy, or the copies of a large value would all be on the heap at once.
        Queue<Read> followers = takeFollowers(nowMs);
        for (Read follower = followers.poll(); follower != null; follower = followers.poll()) {
            follower.end(nowMs);
            try {
                reader.delivery.deliver(follower.request, get.route(), follower.get.batch, answers.detached());
            } catch (RuntimeException | Error e) {
                follower.request.fail(e);
            }
        }
        reader.delivery.deliver(request, get.route(), get.batch, answers);
    }

    private void fail(Throwable failure, long nowMs) {
        end(nowMs);
        dismissFollowers(nowMs);
        request.fail(failure);
    }

    private void end(long nowMs) {
        if (ended) {
            return;
        }
        ended = true;
        cancelTimer();
        for (Call call : calls) {
            call.detach();
        }
        givePlaceBack(nowMs);
        owner.remove(this);
    }

    private void givePlaceBack(long nowMs) {
        if (hasPlace) {
            hasPlace = false;
            if (get.read().complete() && !calls.isEmpty()) {
                get.limit().leaveAnswered(nowMs - get.startMs(), get.distanceMs(), nowMs);
            } else if (nowMs >= request.deadlineMs() && !calls.isEmpty()) {
                get.limit().leaveTimedOut(nowMs - get.startMs(), nowMs);
            } else {
                get.limit().leave();
            }
        }
    }

    private Queue<Read> takeFollowers(long nowMs) {
        return led == null ? HotKeys.NO_READS : led.end(nowMs);
    }

    /** What fails or holds up this read, such as its session, may not concern them. */
    private void dismissFollowers(long nowMs) {
        for (Read follower : takeFollowers(nowMs)) {
            follower.applyForPlace(nowMs);
        }
    }

    /**
     * A part that awaits its server's answer. A hedge outlives its read, and its answer still tells about the server. It
     * lets go of the read then, or a slow server would keep the values of every finished read on the heap.
     */
    private static final class Call {
        private final Lane lane;
        private final Part part;
        private final long deadlineMs;
        private GetRequest sent;
        private @Nullable Read read;
        private @Nullable VersionRead origin;

        Call(Read read, Part part) {
            this.read = read;
            this.part = part;
            lane = read.lane;
            deadlineMs = read.request.deadlineMs();
            origin = read.get.read();
            sent = origin.requestFor(part, read.request);
        }

        void detach() {
            read = null;
            origin = null;
        }

        void send(long nowMs) {
            part.peer().sent(nowMs);
            var unused = lane.get(part.peer().address, sent, deadlineMs - nowMs).handle((reply, thrown) -> {
                if (lane.isCurrent()) {
                    onEnd(reply, thrown);
                } else {
                    lane.execute(() -> onEnd(reply, thrown));
                }
                return true;
            });
        }

        private void onEnd(GetReply reply, @Nullable Throwable thrown) {
            long nowMs = lane.nowMs();
            TarnException failure = thrown == null ? null : TarnException.from(thrown);
            judgePeer(failure, nowMs);
            if (failure != null && failure.code() == ErrorCode.CORRUPT && sent.asStored()) {
                // Even if nobody waits any more, since this is how the server learns of its damage.
                sent = sent.checkedByServer();
                send(nowMs);
            } else if (read != null && origin != null) {
                read.onEnd(origin, part, reply, failure, nowMs);
            } else if (failure == null) {
                reply.recycle();
            }
        }

        private void judgePeer(@Nullable TarnException failure, long nowMs) {
            Peer peer = part.peer();
            peer.inFlight.decrementAndGet();
            if (failure == null || failure.code() != ErrorCode.UNAVAILABLE) {
                peer.heard(nowMs);
            } else if (nowMs < deadlineMs) {
                // A call that merely ran out of its caller's time says nothing about the server.
                peer.suspect(Health.DOWN, nowMs);
            }
            if (failure == null && part.waitMs == 0) {
                if (nowMs - part.sentMs > peer.latency.hiccupMs()) {
                    peer.suspect(Health.SLOW, nowMs);
                }
                peer.latency.record(nowMs - part.sentMs, nowMs);
            }
        }
    }
}
