package dev.tarn.client;

import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Drives a {@link BatchGet} from whichever thread has news: the caller's, a network thread, or the loop's once the
 * request is slow. It decides under its lock, and sends and completes outside it.
 */
final class RunningGet {
    private final Reader reader;
    private final ReadRequest request;
    private final Batch batch;
    private final BatchGet get;
    private final List<PartCall> calls = new ArrayList<>();

    private volatile boolean ended;
    /** A request gets a timer only once it has outlived a sweep. */
    private boolean swept;

    private Loop.@Nullable Timer timer;
    private long timerAtMs;

    RunningGet(Reader reader, ReadRequest request, Route route, int salt) {
        this.reader = reader;
        this.request = request;
        batch = new Batch(request, route.dataset);
        get = new BatchGet(batch, route, request.deadlineMs(), reader.budget, salt);
    }

    void start(long nowMs) {
        reader.budget.earn(step(nowMs, () -> {}));
    }

    /** Called once, soon after the start. */
    void onSweep() {
        if (!ended) {
            var unused = reader.lifetime.bound(request.result());
            onTimer();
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
        }
        if (ending != null) {
            ending.run();
        }
        for (PartCall call : started) {
            send(call, read.version, nowMs);
        }
        return started.size();
    }

    private List<PartCall> newCalls(List<Part> parts) {
        List<PartCall> started = new ArrayList<>(parts.size());
        for (Part part : parts) {
            started.add(new PartCall(this, get.read(), part, reader.loop, request.deadlineMs()));
        }
        calls.addAll(started);
        return started;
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
            return () -> reader.finish(request, route, batch, read, mayBeOutdated);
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

    private void send(PartCall call, long version, long nowMs) {
        Peer peer = call.part.peer();
        peer.inFlight.incrementAndGet();
        var unused = reader.transport
                .get(peer.address, batch.requestFor(call.part, version), request.deadlineMs() - nowMs)
                .whenComplete(call);
    }

    void onReply(VersionRead read, Part part, GetReply reply, long nowMs) {
        step(nowMs, () -> get.onReply(read, part, reply, nowMs));
    }

    void onFailure(VersionRead read, Part part, TarnException failure, long nowMs) {
        step(nowMs, () -> get.onFailure(read, part, failure, nowMs));
    }
}
