package dev.tarn.bench;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.apache.commons.math3.distribution.ZipfDistribution;
import org.apache.commons.math3.random.JDKRandomGenerator;

/** Draws key numbers with a workload's skew, for one thread. */
public final class KeyPicker {
    /** A prime above any key count. Multiplying by it scatters the popular keys over the files. */
    private static final long SCATTER = 2_147_483_659L;
    /** Ranks are drawn ahead, since Zipf's sampler would cost more than the read that it asks for. */
    private static final int DRAWN_AHEAD = 1 << 21;

    private final Workload workload;
    private final SplittableRandom random;
    private final int[] draws;
    /** Where a workload reads by prefix, a draw is a prefix. */
    private final int keysPerDraw;
    /** A hash table without chains: the batch in which a number with each hash was last picked. */
    private final int[] lastBatch;

    private int next;
    private int batch;

    public KeyPicker(Workload workload, SplittableRandom random, double expectedPicks) {
        this.workload = workload;
        this.random = random;
        int largestBatch = workload.batchKeys().max();
        lastBatch = new int[Integer.highestOneBit(largestBatch) * 64];
        draws = new int[(int) Math.clamp(expectedPicks, 100.0 * largestBatch, DRAWN_AHEAD)];
        keysPerDraw = workload.byPrefix() ? largestBatch : 1;
        int ranks = workload.keys() / keysPerDraw;
        ZipfDistribution zipf =
                new ZipfDistribution(new JDKRandomGenerator(random.nextInt()), ranks, Math.max(workload.skew(), 1e-9));
        for (int i = 0; i < draws.length; i++) {
            draws[i] = Math.floorMod(zipf.sample() * SCATTER + (int) workload.seed(), ranks);
        }
    }

    public long pick() {
        return keysPerDraw == 1 ? draw() : draw() * keysPerDraw + random.nextInt(keysPerDraw);
    }

    private long draw() {
        next = next + 1 == draws.length ? 0 : next + 1;
        return draws[next];
    }

    long[] pickBatchFrom(int lowestKey) {
        long[] numbers = pickBatch();
        return numbers[0] < lowestKey ? pickBatchFrom(lowestKey) : numbers;
    }

    /** The distinct keys of one batch-get. */
    public long[] pickBatch() {
        long[] numbers = new long[workload.batchKeys().at(random.nextDouble())];
        next = random.nextInt(draws.length);
        if (keysPerDraw > 1) {
            long first = draw() * keysPerDraw;
            Arrays.setAll(numbers, item -> first + item);
            return numbers;
        }
        batch++;
        int picked = 0;
        for (int tries = 0; picked < numbers.length; tries++) {
            // Under a steep skew the draws may hold too few distinct keys.
            long number = tries < draws.length ? pick() : random.nextInt(workload.keys());
            int slot = (int) number & (lastBatch.length - 1);
            if (lastBatch[slot] != batch) {
                lastBatch[slot] = batch;
                boolean absent = workload.absentShare() > 0 && random.nextDouble() < workload.absentShare();
                numbers[picked++] = absent ? number + workload.keys() : number;
            }
        }
        return numbers;
    }
}
