package dev.tarn.simulation;

import dev.tarn.controller.plan.Spread;
import dev.tarn.server.work.Resources;
import java.util.random.RandomGenerator;

/**
 * The cluster and the dataset of one schedule.
 *
 * @param servers per region; with more than three, replicas can move
 * @param controllers per region
 * @param partialUpdates whether some writes set one field
 * @param ttlMs 0 for none
 * @param checkpointMs 0 for the default, which no schedule reaches
 * @param keep how many versions are kept
 * @param retireMs for how long; 0 for no limit
 */
record Shape(
        int servers,
        int controllers,
        int partitions,
        Resources.Sizes sizes,
        boolean partialUpdates,
        long ttlMs,
        long checkpointMs,
        int keep,
        long retireMs,
        Spread spread) {
    /** A few chunks fill a segment, so compaction runs all the time, and a copy takes many steps. */
    static final Resources.Sizes TINY = new Resources.Sizes(1024, 256, 256);

    static final Shape PLAIN = of(3, 2);

    static Shape of(int servers, int partitions) {
        return new Shape(servers, 1, partitions, TINY, false, 0, 0, 2, 0, Spread.DEFAULT);
    }

    static Shape draw(RandomGenerator random) {
        return new Shape(
                random.nextInt(3) == 0 ? 4 : 3,
                random.nextInt(4) == 0 ? 2 : 1,
                random.nextInt(3) == 0 ? 2 : 1,
                random.nextBoolean() ? TINY : Resources.Sizes.DEFAULT,
                random.nextInt(3) == 0,
                random.nextInt(5) == 0 ? random.nextLong(500, 8_000) : 0,
                random.nextInt(5) == 0 ? random.nextLong(2_000, 8_000) : 0,
                random.nextInt(4) == 0 ? 4 : 2,
                random.nextInt(8) == 0 ? random.nextLong(500, 5_000) : 0,
                Spread.DEFAULT);
    }

    Shape withPartialUpdates() {
        return new Shape(servers, controllers, partitions, sizes, true, ttlMs, checkpointMs, keep, retireMs, spread);
    }

    Shape withTtl(long ttlMs) {
        return new Shape(
                servers, controllers, partitions, sizes, partialUpdates, ttlMs, checkpointMs, keep, retireMs, spread);
    }

    Shape with(Spread other) {
        return new Shape(
                servers, controllers, partitions, sizes, partialUpdates, ttlMs, checkpointMs, keep, retireMs, other);
    }

    Shape withSpares() {
        return new Shape(4, 2, partitions, sizes, partialUpdates, ttlMs, checkpointMs, keep, retireMs, spread);
    }
}
