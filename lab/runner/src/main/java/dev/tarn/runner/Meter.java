package dev.tarn.runner;

import dev.tarn.runner.ProcessTable.Row;
import java.util.HashMap;
import java.util.Map;

/**
 * Measures a process and all that it starts, by samples. It misses their last second.
 *
 * <p>The kernel adds a child's CPU to the parent that waits for it, so even a short command is counted. Nobody in the job
 * waits for the nodes of {@code tarn local up}, so a process stays a member after its parent has gone.
 */
final class Meter {
    private static final double TICKS_PER_SECOND = 100;
    private static final long PAGES_PER_MEGABYTE = 256;

    private final long start = System.nanoTime();
    private final long rootPid;
    private Map<Long, Row> members = Map.of();
    private long ticksOfEndedOrphans;
    private long ticks;
    private long mostPages;

    Meter(long rootPid) {
        this.rootPid = rootPid;
    }

    Usage sample() {
        Map<Long, Row> now = new HashMap<>();
        for (Row row : ProcessTable.recent()) {
            if (row.pid() == rootPid || now.containsKey(row.parent()) || isAmong(members, row)) {
                now.put(row.pid(), row);
            }
        }
        for (Row last : members.values()) {
            if (!isAmong(now, last) && !members.containsKey(last.parent())) {
                ticksOfEndedOrphans += last.ticks();
            }
        }
        members = now;
        ticks = Math.max(
                ticks,
                ticksOfEndedOrphans
                        + now.values().stream().mapToLong(Row::ticks).sum());
        mostPages = Math.max(
                mostPages, now.values().stream().mapToLong(Row::privatePages).sum());
        return usage();
    }

    Usage usage() {
        return new Usage((System.nanoTime() - start) / 1e9, ticks / TICKS_PER_SECOND, mostPages / PAGES_PER_MEGABYTE);
    }

    private static boolean isAmong(Map<Long, Row> rows, Row process) {
        Row found = rows.get(process.pid());
        return found != null && found.started() == process.started();
    }
}
