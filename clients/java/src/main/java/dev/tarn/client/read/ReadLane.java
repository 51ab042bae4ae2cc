package dev.tarn.client.read;

import dev.tarn.client.Lifetime;
import dev.tarn.protocol.runtime.Lane;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A lane and the reads that it owns. Any thread may hand it one. The lock covers only the list, which closing needs. */
final class ReadLane {
    final Lane lane;
    final boolean forLargeReads;
    /** For the lane's own thread. */
    final HotKeys hotKeys = new HotKeys();

    private volatile @Nullable Read newest;

    ReadLane(Lane lane, boolean forLargeReads) {
        this.forLargeReads = forLargeReads;
        this.lane = lane;
    }

    boolean isIdle() {
        return newest == null;
    }

    /** @param blocking whether the caller would next wait for the result */
    void start(Read read, boolean blocking) {
        // A caller's thread runs no read but its own, whose end would run what others have chained to it.
        if (add(read) && blocking) {
            lane.executeAwaiting(read, read.request.result());
        } else {
            lane.execute(read);
        }
    }

    /** Returns whether it is the only one. */
    private synchronized boolean add(Read read) {
        Read before = newest;
        read.previous = before;
        if (before != null) {
            before.next = read;
        }
        newest = read;
        return before == null;
    }

    /** Once for each read. */
    synchronized void remove(Read read) {
        if (read.previous != null) {
            read.previous.next = read.next;
        }
        if (read.next != null) {
            read.next.previous = read.previous;
        } else {
            newest = read.previous;
        }
        read.previous = null;
        read.next = null;
    }

    void failAll() {
        live().forEach(read -> read.request.fail(Lifetime.closedError()));
    }

    void mend() {
        lane.execute(() -> live().forEach(Read::mend));
    }

    private List<Read> live() {
        List<Read> live = new ArrayList<>();
        synchronized (this) {
            for (Read read = newest; read != null; read = read.previous) {
                live.add(read);
            }
        }
        return live;
    }
}
