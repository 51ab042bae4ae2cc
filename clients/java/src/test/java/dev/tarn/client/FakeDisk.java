package dev.tarn.client;

import dev.tarn.protocol.get.Line;
import dev.tarn.protocol.get.ServerLoad;
import dev.tarn.protocol.runtime.Loop;

/** A {@link FakeNode}'s disk. It works on several gets at once, and the others wait in the servers' real {@link Line}. */
final class FakeDisk {
    static final int PLACES = 18;

    private final FakeNode node;
    private final Loop loop;
    private final Line<FakeThread.Get> line;
    private int running;

    FakeDisk(FakeNode node, Loop loop) {
        this.node = node;
        this.loop = loop;
        line = new Line<>(this::refuse, loop.nowNanos());
    }

    boolean hasQueue() {
        return line.size() > 0;
    }

    void read(FakeThread.Get get) {
        line.add(get, loop.nowNanos());
        startWhatFits();
    }

    private void refuse(FakeThread.Get get) {
        loop.execute(
                () -> get.then.accept(new FakeThread.Turn(0, false, new ServerLoad(line.cutoff(), false, 0, 0, 0))));
    }

    private void startWhatFits() {
        while (running < PLACES && line.size() > 0) {
            long startNanos = loop.nowNanos();
            FakeThread.Get get = line.poll(startNanos);
            if (get != null) {
                running++;
                int cutoff = Math.max(get.cutoff, line.cutoff());
                ServerLoad load = new ServerLoad(cutoff, false, (int) (1000 * (loop.nowMs() - get.sentMs)), 0, 0);
                loop.schedule(node.diskEndMs(loop.nowMs()) - loop.nowMs(), () -> end(get, startNanos, load));
            }
        }
    }

    private void end(FakeThread.Get get, long startNanos, ServerLoad load) {
        running--;
        line.noteEnd(get.work, loop.nowNanos());
        if (line.size() == 0) {
            line.noteCalmShare(get.work, (double) (loop.nowNanos() - startNanos) / PLACES);
        }
        get.then.accept(new FakeThread.Turn(0, true, load));
        startWhatFits();
    }
}
