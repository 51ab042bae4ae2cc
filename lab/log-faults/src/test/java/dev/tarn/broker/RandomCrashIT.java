package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Two log nodes a region. Each round crashes some, spoils one region's disks, and starts them in a random order. */
@Tag("long")
class RandomCrashIT {
    private static final int[] ALL = {0, 1, 2, 3, 4, 5};

    private enum Damage {
        NONE,
        EMPTY,
        OLD_COPY,
        OLD_SNAPSHOT
    }

    private final Random random = new Random(Long.getLong("tarn.seed", 1));

    @Test
    void nothingSavedIsLost(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root) throws Exception {
        try (LogCluster cluster = new LogCluster(root, ALL.length)) {
            cluster.start(ALL);
            cluster.awaitReady(ALL);
            try (Writer writer = new Writer(cluster.config)) {
                for (int round = 0; round < Integer.getInteger("tarn.rounds", 8); round++) {
                    int region = random.nextInt(3);
                    round(cluster, writer, region, Damage.values()[round % Damage.values().length]);
                    assertThat(writer.lostAsSeenFrom(LogCluster.REGIONS.get(region)))
                            .isZero();
                    writer.awaitFollowedWithoutGaps();
                }
            }
        }
    }

    private void round(LogCluster cluster, Writer writer, int region, Damage damage) throws Exception {
        int[] spoiled = {region, region + 3};
        for (int node : spoiled) {
            cluster.backUpWhileRunning(node);
        }
        writer.awaitProgress();
        if (random.nextBoolean()) {
            // Leaves another region behind, so that it lacks saved records.
            cluster.kill((region + 1) % 3, (region + 1) % 3 + 3);
            writer.awaitProgress();
        }
        cluster.kill(ALL);
        for (int node : spoiled) {
            switch (damage) {
                case NONE -> {}
                case EMPTY -> cluster.wipe(node);
                case OLD_COPY -> cluster.restoreBackup(node);
                case OLD_SNAPSHOT -> cluster.restoreSnapshot(node);
            }
        }
        startInAnyOrder(cluster);
        if (random.nextBoolean()) {
            Thread.sleep(random.nextInt(10_000));
            cluster.kill(ALL);
            startInAnyOrder(cluster);
        }
        cluster.awaitReady(ALL);
        cluster.awaitInSync(Writer.TOPIC, 3);
        writer.awaitProgress();
    }

    private void startInAnyOrder(LogCluster cluster) throws Exception {
        List<Integer> order = new ArrayList<>(Ints.asList(ALL));
        Collections.shuffle(order, random);
        for (int node : order) {
            cluster.start(node);
            Thread.sleep(random.nextInt(1500));
        }
    }
}
