package dev.tarn.client.read;

import dev.tarn.client.overload.FlowWindow;
import dev.tarn.client.route.Peer;
import dev.tarn.client.route.Route;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.GetReply;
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
 * <p>It waits for room in its {@link FlowWindow} or for a read of the same hot key, is under way, and then has ended.
 */
final class Read implements Runnable, FlowWindow.Applicant {
    /** What a read counts for in the window beside its keys, so that at most a thousand are under way. */
    private static final long READ_BYTES = 32 << 10;
    /** The way abroad holds many more replies without a queue. Those that have arrived count as little, which bounds the heap. */
    private static final int DISCOUNT = 16;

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
    private final long bytes;
    private final List<ServerCall> calls = new ArrayList<>();

    private final FlowWindow window;
    private long roomBytes;
    private boolean ended;
    private HotKeys.@Nullable Flight led;
    private Loop.@Nullable Timer timer;
    private long timerAtNanos = Long.MAX_VALUE;

    Read(Reader reader, ReadLane owner, ReadRequest<?> request, BatchGet get) {
        this.reader = reader;
        this.owner = owner;
        this.request = request;
        this.get = get;
        lane = owner.lane;
        window = get.recovery.tenant().windowOf(lane);
        bytes = READ_BYTES + get.route().load().expectedBytes(get.batch.keys.length);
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
        enterWindow(nowMs);
    }

    private void enterWindow(long nowMs) {
        window.enter(this, bytes, request.startMs(), request.patienceMs(), nowMs);
    }

    @Override
    public void admit(long nowMs) {
        roomBytes = bytes;
        if (ended) {
            keepRoom(0);
            return;
        }
        advance(lane.nowNanos());
    }

    @Override
    public void refuse(long nowMs) {
        fail(get.recovery.tenant().patience.giveUp(request.dataset(), request.startMs(), nowMs), nowMs);
    }

    /** After a shortage of heap, which may have taken its timer or its start. It ends by its deadline all the same. */
    void mend() {
        window.mend();
        lane.schedule(Math.max(0, request.deadlineMs() - lane.nowMs()), () -> {
            if (!ended) {
                fail(
                        new TarnException(
                                ErrorCode.UNAVAILABLE,
                                "The read had no answer in time. This process's heap was full meanwhile"),
                        lane.nowMs());
            }
        });
    }

    /** Does what follows from the latest event. */
    private void advance(long nowNanos) {
        try {
            step(nowNanos);
        } catch (RuntimeException | Error e) {
            fail(e, toMillis(nowNanos));
        }
    }

    private void step(long nowNanos) {
        long nowMs = toMillis(nowNanos);
        if (get.read().complete()) {
            finish(nowMs);
            return;
        }
        Route latest = reader.router.find(request.dataset());
        if (request.result().isDone()) {
            // Cancelled, or the client is closed.
            end();
            dismissFollowers(nowMs);
            return;
        }
        if (latest == null || latest.dataset.getId() != get.route().dataset.getId()) {
            end();
            dismissFollowers(nowMs);
            reader.restart(request);
            return;
        }
        List<Part> parts = get.next(latest, nowNanos);
        if (get.read().complete()) {
            // It has settled for a stale answer, or moved to a version of which the cache has every key.
            finish(nowMs);
            return;
        }
        wakeAt(get.wakeAtNanos(), nowNanos);
        if (get.recovery.isHeldUp()) {
            keepRoom(0);
            dismissFollowers(nowMs);
        } else {
            keepRoom(Math.max(READ_BYTES, (long) (bytes * Math.max(get.read().awaitedShare(), 1.0 / DISCOUNT))));
        }
        send(parts, nowMs);
    }

    /** All requests are made before any is sent, since a failure may come at once, and move the read on. */
    private void send(List<Part> parts, long nowMs) {
        int first = calls.size();
        for (Part part : parts) {
            Peer peer = part.peer();
            part.large = owner.forLargeReads;
            part.connecting = !peer.remote && !(part.large ? peer.answeredLargeRead : peer.isConnected());
            calls.add(new ServerCall(this, lane, part));
            if (peer.remote) {
                keepRoom(bytes / DISCOUNT);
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

    /** Each reply to a wide read brings the time a little nearer, which is not worth a new timer. */
    private void wakeAt(long atNanos, long nowNanos) {
        long delayNanos = Math.max(0, atNanos - nowNanos);
        if (atNanos + delayNanos / 4 < timerAtNanos) {
            cancelTimer();
            timerAtNanos = atNanos;
            // If it was this thread that was held up, the replies are here by now.
            timer = lane.scheduleNanos(delayNanos, () -> timer = lane.scheduleNanos(0, this::onTimer));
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
        timerAtNanos = Long.MAX_VALUE;
        if (!ended) {
            long nowNanos = lane.nowNanos();
            try {
                get.onTimer(nowNanos);
            } catch (RuntimeException | Error e) {
                fail(e, toMillis(nowNanos));
                return;
            }
            advance(nowNanos);
        }
    }

    /** As {@link Loop#nowMs} would give it. */
    static long toMillis(long nanos) {
        return Math.floorDiv(nanos, 1_000_000);
    }

    void onEnd(VersionRead origin, Part part, GetReply reply, @Nullable TarnException failure, long nowNanos) {
        long nowMs = toMillis(nowNanos);
        try {
            if (failure == null) {
                get.onReply(origin, part, reply.seenFrom(reader.router.region), nowNanos);
            } else {
                get.recovery.onFailure(origin, part, failure, nowMs);
            }
        } catch (RuntimeException | Error e) {
            fail(e, nowMs);
            return;
        }
        advance(nowNanos);
    }

    private void finish(long nowMs) {
        end();
        get.recovery.tenant().patience.onAnswered();
        Answers answers = get.finish(reader.router, nowMs);
        // Each is let go once it has its copy, or the copies of a large value would all be on the heap at once.
        Queue<Read> followers = takeFollowers(nowMs);
        for (Read follower = followers.poll(); follower != null; follower = followers.poll()) {
            follower.end();
            try {
                reader.delivery.deliver(follower.request, get.route(), follower.get.batch, answers.detached());
            } catch (RuntimeException | Error e) {
                follower.request.fail(e);
            }
        }
        reader.delivery.deliver(request, get.route(), get.batch, answers);
    }

    private void fail(Throwable failure, long nowMs) {
        end();
        dismissFollowers(nowMs);
        request.fail(failure);
    }

    private void end() {
        if (ended) {
            return;
        }
        ended = true;
        cancelTimer();
        for (ServerCall call : calls) {
            call.detach();
        }
        keepRoom(0);
        get.recovery.end(get.read().complete());
        owner.remove(this);
    }

    private void keepRoom(long atMostBytes) {
        if (roomBytes > atMostBytes) {
            window.release(roomBytes - atMostBytes);
            roomBytes = atMostBytes;
        }
    }

    private Queue<Read> takeFollowers(long nowMs) {
        return led == null ? HotKeys.NO_READS : led.end(nowMs);
    }

    /** What fails or holds up this read, such as its session, may not concern them. */
    private void dismissFollowers(long nowMs) {
        for (Read follower : takeFollowers(nowMs)) {
            follower.enterWindow(nowMs);
        }
    }
}
