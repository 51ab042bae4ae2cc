package dev.tarn.push;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Finished blocks that wait for the log, as a run for each partition. The log syncs once for all of a partition's blocks
 * that arrive together, so the longest run goes first. That makes runs twice as long as an even share of the memory.
 */
final class Runs {
    /** The log takes no more in one batch. */
    static final int LONGEST_BYTES = 4 << 20;

    private static final int LONG_BYTES = 256 << 10;

    static final class Run {
        final int partition;
        final List<byte[]> blocks = new ArrayList<>();
        private long bytes;

        private Run(int partition) {
            this.partition = partition;
        }
    }

    private final long limitBytes;
    private final Map<Integer, Run> byPartition = new HashMap<>();
    private final NavigableSet<Run> longestFirst =
            new TreeSet<>(Comparator.<Run>comparingLong(run -> -run.bytes).thenComparingInt(run -> run.partition));
    private long bytes;

    Runs(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    void add(int partition, byte[] block) {
        Run run = byPartition.computeIfAbsent(partition, Run::new);
        longestFirst.remove(run);
        run.blocks.add(block);
        run.bytes += block.length;
        longestFirst.add(run);
        bytes += block.length;
    }

    boolean isEmpty() {
        return byPartition.isEmpty();
    }

    /** Whether a run is worth a sync of the log's disks. */
    boolean hasLongOne() {
        return !isEmpty() && longestFirst.first().bytes >= LONG_BYTES;
    }

    /** Whether a run must go, even if the log has no room yet. */
    boolean isFull() {
        return !isEmpty() && (bytes >= limitBytes || longestFirst.first().bytes >= LONGEST_BYTES);
    }

    Run takeLongest() {
        Run run = longestFirst.first();
        longestFirst.remove(run);
        byPartition.remove(run.partition);
        bytes -= run.bytes;
        return run;
    }
}
