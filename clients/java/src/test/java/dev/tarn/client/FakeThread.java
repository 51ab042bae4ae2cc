package dev.tarn.client;

import dev.tarn.protocol.get.GetQueue;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.Line;
import dev.tarn.protocol.get.Rests;
import dev.tarn.protocol.get.ServerLoad;
import dev.tarn.protocol.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/** A {@link FakeNode}'s read thread. It reads its sockets and works on the servers' real {@link GetQueue} in turns. */
final class FakeThread implements GetQueue.Worker<FakeThread.Get> {
    /** What becomes of a get. */
    record Turn(long doneInMs, boolean admitted, ServerLoad load) {}

    static final class Get extends Line.Get {
        final GetRequest request;
        final double sentMs;
        final Consumer<Turn> then;
        int cutoff;

        Get(GetRequest request, double sentMs, Consumer<Turn> then) {
            super(request.keys().length, request.priority(), request.timeoutMs());
            this.request = request;
            this.sentMs = sentMs;
            this.then = then;
        }
    }

    private final FakeNode node;
    private final Loop loop;
    private final GetQueue<Get> queue = new GetQueue<>(this);
    private final Queue<Get> sockets = new ArrayDeque<>();
    private final FakeDisk disk;
    private final Rests rests;
    private boolean awake;
    private double idleMs;
    private int lastCutoff;

    FakeThread(FakeNode node, Loop loop) {
        this.node = node;
        this.loop = loop;
        disk = new FakeDisk(node, loop);
        List<Rests> all = new ArrayList<>();
        rests = new Rests(() -> node.waiting, all, 1, loop.nowNanos());
        all.add(rests);
    }

    void take(GetRequest request, Consumer<Turn> then) {
        if (request.keys().length == 0 && !node.queuesProbes) {
            then.accept(new Turn(0, true, ServerLoad.IDLE));
            return;
        }
        sockets.add(new Get(request, (double) loop.nowMs(), then));
        if (!awake) {
            run();
        }
    }

    /** The simulated clock has whole milliseconds, so the thread runs ahead to the end of the present one. */
    private void run() {
        long nowMs = loop.nowMs();
        idleMs += Math.max(0, (double) nowMs - node.busyUntilMs);
        node.busyUntilMs = Math.max(node.busyUntilMs, (double) nowMs);
        while (node.busyUntilMs < nowMs + 1 && !(sockets.isEmpty() && queue.isEmpty())) {
            for (Get get; (get = sockets.poll()) != null; ) {
                read(get);
            }
            queue.work();
        }
        awake = !(sockets.isEmpty() && queue.isEmpty());
        if (awake) {
            loop.schedule((long) node.busyUntilMs - nowMs, this::run);
        }
    }

    private void read(Get get) {
        long restNanos = rests.dueNanos(nowNanos(), nowNanos() - (long) (idleMs * 1e6), lastCutoff, disk.hasQueue());
        // The kernel oversleeps by 50 microseconds.
        node.busyUntilMs += restNanos == 0 ? 0 : (double) restNanos / 1e6 + 0.05;
        if (get.request.keys().length == 0) {
            if (queue.isEmpty()) {
                answer(get, 0, 0, false);
            } else {
                queue.addProbe(get, nowNanos());
            }
        } else if (!queue.takes((long) ((node.busyUntilMs - get.sentMs) * 1e6), nowNanos())) {
            answer(get, 0, 0, false);
        } else {
            queue.add(get, get.request.datasetId(), GetQueue.NO_PREFIX, nowNanos());
        }
    }

    @Override
    public long nowNanos() {
        return (long) (node.busyUntilMs * 1e6);
    }

    @Override
    public void answer(Get get, long waitedNanos, int cutoff, boolean ofPrefix) {
        lastCutoff = cutoff;
        if (node.diskMs > 0 && get.request.keys().length > 0) {
            get.cutoff = cutoff;
            node.busyUntilMs += node.workMs();
            loop.schedule(Math.round(node.busyUntilMs - loop.nowMs()), () -> disk.read(get));
            return;
        }
        int waitedMicros = (int) (1000 * (node.busyUntilMs - get.sentMs));
        int workMicros = get.request.traced() ? (int) (1000 * node.workMs()) : 0;
        boolean says = cutoff > 0 || 1000L * waitedMicros >= ServerLoad.LEAST_WAIT_NANOS || get.request.traced();
        end(get, 1, true, says ? new ServerLoad(cutoff, ofPrefix, waitedMicros, 0, workMicros) : ServerLoad.IDLE);
    }

    @Override
    public void refuse(Get get, int cutoff, boolean ofPrefix) {
        end(get, node.refusalCost, false, new ServerLoad(cutoff, ofPrefix, 0, 0, 0));
    }

    private void end(Get get, double share, boolean admitted, ServerLoad load) {
        if (get.request.keys().length == 0) {
            get.then.accept(new Turn(Math.round(node.busyUntilMs - loop.nowMs()), true, ServerLoad.IDLE));
            return;
        }
        node.busyUntilMs += share * node.workMs();
        get.then.accept(new Turn(Math.round(node.busyUntilMs - loop.nowMs()), admitted, load));
    }

    @Override
    public void flush() {}
}
