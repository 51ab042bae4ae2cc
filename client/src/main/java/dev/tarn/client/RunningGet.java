package dev.tarn.client;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Drives a {@link BatchGet} from whichever thread has news: the caller's, a network thread, or the loop's once the
 * request is slow. It decides under its lock, and sends and completes outside it.
 */
final class RunningGet implements Admission.Applicant {
    /** Two ticks of the clock, so that at least one whole millisecond has passed. */
    private static final long SLOW_MS = 2;

    private final Reader reader;
    private final ReadRequest request;
    private final Route firstRoute;
    private final Batch batch;
    private final Admission admission;
    private final BatchGet get;
    private final List<PartCall> calls = new ArrayList<>();

    private volatile boolean ended;
    /** A request gets a timer only once it has outlived a sweep. */
    private boolean swept;

    private volatile boolean hasPlace = true;
    private volatile @Nullable SharedRead shared;

    private Loop.@Nullable Timer timer;
    private long timerAtMs;

    RunningGet(Reader reader, ReadRequest request, Route route, int salt) {
        this.reader = reader;
        this.request = request;
        firstRoute = route;
        batch = new Batch(request, route.dataset, reader.cacheFor(request));
        admission = reader.admissionOf(request.dataset());
        get = new BatchGet(batch, route, request.deadlineMs(), admission, salt);
    }

    void start(long nowMs) {
        byte[] key = batch.loneKey();
        SharedRead hot = key == null ? null : admission.hotKeys.find(key, nowMs);
        if (hot != null) {
            if (hot.join(this)) {
                return;
            }
            lead(hot.key);
        }
        startAlone(nowMs);
    }

    private void startAlone(long nowMs) {
        if (!admission.apply(this, nowMs, request.deadlineMs())) {
            var unused = reader.lifetime.bound(request.result());
        }
    }

    /** Given that both want the same key. */
    boolean canAnswer(RunningGet later) {
        return firstRoute == later.firstRoute
                && request.deadlineMs() <= later.request.deadlineMs()
                && batch.demandsAllThat(later.batch);
    }

    private void lead(byte[] key) {
        SharedRead led = new SharedRead(key, this);
        shared = led;
        admission.hotKeys.put(led);
        var unused = request.result().whenComplete((result, failure) -> dismissFollowers());
    }

    private void leadIfSlow(long nowMs) {
        byte[] key = batch.loneKey();
        if (key != null
                && shared == null
                && hasPlace
                && nowMs - get.startMs() >= SLOW_MS
                && admission.hotKeys.hasRoomFor(key, nowMs)) {
            lead(key);
        }
    }

    private List<RunningGet> takeFollowers() {
        SharedRead led = shared;
        return led == null ? List.of() : led.end(reader.loop.nowMs());
    }

    /** What fails or holds up this read, such as its session, may not concern them. */
    private void dismissFollowers() {
        takeFollowers().forEach(follower -> follower.startAlone(reader.loop.nowMs()));
    }

    private void finish(Route route, VersionRead read, boolean mayBeOutdated) {
        // Each is let go once it has its copy, or a large value would be on the heap once for every follower.
        Queue<RunningGet> followers = new ArrayDeque<>(takeFollowers());
        for (RunningGet follower = followers.poll(); follower != null; follower = followers.poll()) {
            reader.finish(follower.request, route, follower.batch, read.copy(), mayBeOutdated);
        }
        reader.finish(request, route, batch, read, mayBeOutdated);
    }

    @Override
    public void admit(long nowMs) {
        admission.retries.earn(step(nowMs, () -> {}));
        reader.watch(this);
    }

    @Override
    public void refuse() {
        String message = "Reads of " + request.dataset() + " come faster than its servers or its quota allow";
        request.result().completeExceptionally(TarnException.remote(ErrorCode.OVERLOADED, message));
    }

    /** Called once, soon after the start. */
    void onSweep() {
        if (!ended) {
            var unused = reader.lifetime.bound(request.result());
            onTimer();
            leadIfSlow(reader.loop.nowMs());
        }
    }

    private void onTimer() {
        long nowMs = reader.loop.nowMs();
        step(nowMs, () -> {
            swept = true;
            timerAtMs = Long.MAX_VALUE;
            get.onTimer(nowMs);
        });
    }

    /** Applies an event and does what follows from it. Returns the number of parts sent. */
    private int step(long nowMs, Runnable event) {
        VersionRead read;
        List<PartCall> started = List.of();
        Runnable ending;
        boolean heldUp;
        synchronized (this) {
            if (ended) {
                return 0;
            }
            try {
                event.run();
                ending = ending();
                if (ending == null) {
                    started = newCalls(get.next(nowMs));
                    setTimer(nowMs);
                }
            } catch (RuntimeException e) {
                ending = () -> request.result().completeExceptionally(TarnException.from(e));
            }
            read = get.read();
            ended = ending != null;
            if (ended) {
                letGo();
            }
            heldUp = get.awaitsRecovery();
            if (hasPlace && (ended || heldUp)) {
                givePlaceBack(nowMs);
            }
        }
        if (ending != null) {
            ending.run();
        } else if (heldUp) {
            dismissFollowers();
        }
        for (PartCall call : started) {
            call.send(batch.requestFor(call.part, read.version), nowMs);
        }
        return started.size();
    }

    private List<PartCall> newCalls(List<Part> parts) {
        List<PartCall> started = new ArrayList<>(parts.size());
        for (Part part : parts) {
            started.add(new PartCall(this, get.read(), part, reader, request.deadlineMs()));
        }
        calls.addAll(started);
        return started;
    }

    private void givePlaceBack(long nowMs) {
        hasPlace = false;
        if (get.read().complete() && !calls.isEmpty()) {
            admission.leaveAnswered(nowMs - get.startMs(), get.distanceMs(), nowMs);
        } else {
            admission.leave();
        }
    }

    private void letGo() {
        calls.forEach(PartCall::detach);
        if (timer != null) {
            timer.cancel();
        }
    }

    /** How the request ends, if it does now. */
    private @Nullable Runnable ending() {
        VersionRead read = get.read();
        Route route = get.route();
        if (read.complete()) {
            boolean mayBeOutdated = get.fellBack() || batch.partitions.length == 0;
            return () -> finish(route, read, mayBeOutdated);
        }
        if (request.result().isDone() || reader.lifetime.closed()) {
            throw Lifetime.closedError();
        }
        Route latest = reader.router.find(request.dataset());
        if (latest == null || latest.dataset.getId() != route.dataset.getId()) {
            return () -> reader.start(request, false);
        }
        if (latest != route) {
            get.reroute(latest);
        }
        return null;
    }

    private void setTimer(long nowMs) {
        if (!swept) {
            return;
        }
        long wakeAtMs = get.wakeAtMs();
        if (wakeAtMs < timerAtMs) {
            if (timer != null) {
                timer.cancel();
            }
            timerAtMs = wakeAtMs;
            timer = reader.loop.schedule(Math.max(1, wakeAtMs - nowMs), this::onTimer);
        }
    }

    void onReply(VersionRead read, Part part, GetReply reply, long nowMs) {
        step(nowMs, () -> get.onReply(read, part, reply, nowMs));
    }

    void onFailure(VersionRead read, Part part, TarnException failure, long nowMs) {
        step(nowMs, () -> get.onFailure(read, part, failure, nowMs));
    }
}
