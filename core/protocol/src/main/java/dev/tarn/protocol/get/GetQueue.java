package dev.tarn.protocol.get;

import java.util.Collections;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The gets that one thread has read and not yet answered. Each tenant has a {@link Line}, and the one that has had least of the
 * thread's time goes next. So a quiet tenant waits for about one turn, and loud ones share the rest. Not thread-safe. See {@link Tenants}
 * and journal/queue.md.
 */
public final class GetQueue<G extends Line.Get> {
    /** For a get that isn't of one prefix. */
    public static final long NO_PREFIX = 0;

    /** How long a thread stays away from its sockets. A get that has waited for less needs no queue. */
    static final long TURN_NANOS = 1_000_000;

    /** So that lines know their pace and the JVM their code, one get in so many is queued though the thread keeps up. */
    private static final int SAMPLED = 32;

    /** A popular prefix's time counts so many times, so that several leave most of the thread to the other reads. */
    private static final int PREFIX_WEIGHT = 8;

    /** Refusals get this share of the time that answers take, and as much again for each second that the oldest has waited. */
    private static final double REFUSING_SHARE = 0.4;

    /** The thread that answers. A cutoff is as in {@link ServerLoad}. */
    public interface Worker<G> {
        long nowNanos();

        /** May hold the get for company until {@link #flush}. */
        void answer(G get, long waitedNanos, int cutoff, boolean ofPrefix);

        void refuse(G get, int cutoff, boolean ofPrefix);

        /** Sends all replies, so that their tenant is charged for that too. */
        void flush();
    }

    /** Its refused gets wait too, since refusing a tenfold load at once would leave no time to answer. */
    private final class Tenant extends Tenants.Tenant<G> {
        long usedNanos;
        long refusingNanos;
        /** How much has lately fitted in a turn. */
        long workPerTurn = 1;

        boolean waits;

        Tenant(@Nullable Long datasetOfPrefix, long nowNanos) {
            super(datasetOfPrefix, nowNanos);
        }
    }

    private final Worker<G> worker;
    private final Tenants<Tenant> tenants = new Tenants<>(Tenant::new);
    private final Queue<Tenant> waiting = new PriorityQueue<>(Comparator.comparingLong(tenant -> tenant.usedNanos));
    /** What the last tenant to go had used. One that has been away starts from there, and so saves nothing up. */
    private long floorNanos;

    private int calmGets;
    private long calmAtNanos = Long.MIN_VALUE;
    private long longestWaitNanos;

    public GetQueue(Worker<G> worker) {
        this.worker = worker;
    }

    /** Whether to add a get that has waited in its socket for so long. If not, answer it at once. */
    public boolean takes(long waitedNanos, long nowNanos) {
        return waitedNanos >= TURN_NANOS || !waiting.isEmpty() || nowNanos < calmAtNanos || ++calmGets % SAMPLED == 0;
    }

    public boolean isEmpty() {
        return waiting.isEmpty();
    }

    /** Queues a get. Its prefix is a hash of the dataset and the prefix, or {@link #NO_PREFIX}. */
    public void add(G get, long datasetId, long prefix, long nowNanos) {
        Tenant tenant = tenants.of(datasetId, prefix, nowNanos);
        tenant.line.add(get, nowNanos);
        if (!tenant.waits) {
            tenant.usedNanos = Math.max(tenant.usedNanos, floorNanos);
            tenant.waits = waiting.add(tenant);
        }
    }

    /**
     * Puts a probe at the end of the longest line; the queue must not be empty. A client that is kept waiting sends nothing more until
     * its probe is answered, so that must not pass the replies that carry the cutoff. It may come back as one to refuse.
     */
    public void addProbe(G probe, long nowNanos) {
        Tenant longest = Collections.max(waiting, Comparator.comparingInt(Tenant::size));
        if (longest.refused.isEmpty()) {
            longest.line.add(probe, nowNanos);
        } else {
            probe.joinedNanos = nowNanos;
            longest.refused.add(probe);
        }
    }

    /** Answers gets until the thread should look at its sockets. Returns the longest time for which one of them had waited. */
    public long work() {
        longestWaitNanos = 0;
        long startNanos = worker.nowNanos();
        for (long nowNanos = startNanos; !waiting.isEmpty() && nowNanos - startNanos < TURN_NANOS / 2; ) {
            Tenant tenant = waiting.remove();
            floorNanos = tenant.usedNanos;
            try {
                refuseSome(tenant, answerSome(tenant, nowNanos));
            } finally {
                long beforeNanos = nowNanos;
                nowNanos = worker.nowNanos();
                // A longer turn was most likely paused, which is not its tenant's doing.
                tenant.usedNanos +=
                        Math.min(2 * TURN_NANOS, nowNanos - beforeNanos + 1) * (tenant.isPrefix() ? PREFIX_WEIGHT : 1);
                tenant.waits = tenant.size() > 0 && waiting.add(tenant);
                calmAtNanos = tenant.waits ? calmAtNanos : Math.max(calmAtNanos, tenant.line.calmAtNanos());
            }
        }
        return longestWaitNanos;
    }

    /** Returns how long that took. */
    private long answerSome(Tenant tenant, long startNanos) {
        int general = tenants.datasetsCutoff(tenant, startNanos);
        long work = 0;
        for (G get; work < tenant.workPerTurn && (get = tenant.line.poll(startNanos)) != null; work += get.work) {
            int own = tenant.line.cutoff();
            long waitedNanos = get.waitedNanos(startNanos);
            longestWaitNanos = Math.max(longestWaitNanos, waitedNanos);
            worker.answer(get, waitedNanos, Math.max(own, general), tenant.isPrefix() && own > general);
        }
        if (work == 0) {
            return 0;
        }
        worker.flush();
        long nanos = Math.max(1, worker.nowNanos() - startNanos);
        if (tenant.line.size() == 0) {
            tenant.line.noteCalmTurn(work, (double) nanos, SAMPLED);
        }
        // Cheap gets may be followed by costly ones, so a turn grows by steps.
        tenant.workPerTurn = Math.max(1, Math.min(Math.max(2 * work, tenant.workPerTurn), work * TURN_NANOS / nanos));
        return nanos;
    }

    private void refuseSome(Tenant tenant, long answeredNanos) {
        if (tenant.refused.isEmpty()) {
            return;
        }
        long nowNanos = worker.nowNanos();
        double share = REFUSING_SHARE * (1 + (double) tenant.refused.element().waitedNanos(nowNanos) / 1e9);
        tenant.refusingNanos = tenant.line.size() == 0
                ? TURN_NANOS / 2
                : Math.min(0, tenant.refusingNanos)
                        + 1
                        + (long) (share * (double) Math.min(answeredNanos, 2 * TURN_NANOS));
        int general = tenants.datasetsCutoff(tenant, nowNanos);
        int own = tenant.line.cutoff();
        // A write is most of what a refusal costs, so they are sent in growing batches.
        for (int batch = 1; tenant.refusingNanos > 0 && !tenant.refused.isEmpty(); batch *= 2) {
            for (int left = Math.min(batch, tenant.refused.size()); left > 0; left--) {
                worker.refuse(tenant.refused.remove(), Math.max(own, general), tenant.isPrefix() && own > general);
            }
            worker.flush();
            long beforeNanos = nowNanos;
            nowNanos = worker.nowNanos();
            tenant.refusingNanos -= Math.min(2 * TURN_NANOS, nowNanos - beforeNanos);
        }
    }
}
