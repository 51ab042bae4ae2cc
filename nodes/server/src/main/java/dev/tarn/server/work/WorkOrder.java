package dev.tarn.server.work;

import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.ThreadRank;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * The order in which a server's work gets the time that reads leave:
 *
 * <ol>
 *   <li>The <em>live stream</em> of the replicas that have caught up runs on the live threads, and so does whatever makes it cheaper.
 *   <li><em>Gaining</em> on that stream, as a new version's deltas must, takes at most half of the live threads. While a serving replica is
 *       <em>behind</em>, it gets only the share.
 *   <li><em>Spare work</em> is all the rest: copies, pushes, compaction, and the stream of a replica that has yet to catch up. It gets the
 *       time that nothing else wants, and at least the share. Where the kernel doesn't rank threads, it gets only that while a replica is
 *       behind, unless a partition waits for it to serve at all.
 * </ol>
 *
 * <p>What ends an outage is no spare work. It has {@linkplain Resources#startWork threads of its own}, which rank with the live ones.
 *
 * <p>The <em>share</em> is a fifth of the time of one live thread, for gaining and for each spare pool. It counts the thread's waits for a
 * core too, and so shrinks with the CPU that the server has. It lives on the loop. See journal/order-of-work.md.
 */
public final class WorkOrder {
    private static final int REST_PER_WORK = 4;

    /** A job that took longer has mostly waited for the disk. */
    private static final long LONGEST_REST_NANOS = 4_000_000_000L;

    private final Loop loop;
    private final Executor live;
    private final Executor bulk;
    private final Executor slow;
    private final int lanes;

    /** As they came. */
    private final List<Gain> gains = new ArrayList<>();

    private boolean oldestClaimsTurn;
    private long lastClaim;
    private int busyLanes;
    private boolean behind;

    private record Gain(long claim, Runnable job) {}

    public WorkOrder(Loop loop, Executor live, Executor bulk, Executor slow) {
        this.loop = loop;
        this.live = live;
        this.slow = slow;
        this.bulk = bulk;
        lanes = Math.max(1, FairExecutor.threadsOf(live) / 2);
    }

    static long restNanos(long workedNanos) {
        return Math.min(REST_PER_WORK * workedNanos, LONGEST_REST_NANOS);
    }

    /**
     * Call it about twice a second.
     *
     * @param isBehind whether this server is too slow for a serving replica's stream
     * @param prolongsOutage whether a partition that no replica serves waits for this server
     */
    public void judge(boolean isBehind, boolean prolongsOutage) {
        behind = isBehind;
        boolean onlyShare = behind && !prolongsOutage && !ThreadRank.areLowered();
        FairExecutor.keepShare(bulk, onlyShare);
        FairExecutor.keepShare(slow, onlyShare);
        startGains();
    }

    public boolean isBehind() {
        return behind;
    }

    /**
     * For a job that takes a replica's writer. Until the replica has caught up, spare threads hold that, and a live one could wait for
     * them for minutes.
     */
    public Executor besideStream(boolean caughtUp) {
        return caughtUp ? live : slow;
    }

    /** For the steps by which one store gains on its stream, until it has caught up. */
    public Executor claimToGain() {
        long claim = ++lastClaim;
        return job -> {
            gains.add(new Gain(claim, job));
            startGains();
        };
    }

    private void startGains() {
        while (!gains.isEmpty() && busyLanes < (behind ? 1 : lanes)) {
            Runnable job = takeGain().job();
            busyLanes++;
            live.execute(() -> {
                long startNanos = loop.nowNanos();
                try {
                    job.run();
                } finally {
                    long workedNanos = loop.nowNanos() - startNanos;
                    loop.execute(() -> endGain(workedNanos));
                }
            });
        }
    }

    /** The oldest claim gets every other turn. A share that is spread evenly may let none gain, and one that can't must not stop the rest. */
    private Gain takeGain() {
        oldestClaimsTurn = !oldestClaimsTurn;
        Gain next = oldestClaimsTurn ? Collections.min(gains, Comparator.comparingLong(Gain::claim)) : gains.getFirst();
        gains.remove(next);
        return next;
    }

    /** Even without a rest it lets the loop run first, so that the same store can ask for its next step. */
    private void endGain(long workedNanos) {
        loop.schedule(behind ? TimeUnit.NANOSECONDS.toMillis(restNanos(workedNanos)) : 0, () -> {
            busyLanes--;
            startGains();
        });
    }
}
