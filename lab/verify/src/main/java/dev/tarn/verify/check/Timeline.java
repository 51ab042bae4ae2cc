package dev.tarn.verify.check;

import dev.tarn.client.WriteResult.Outcome;
import dev.tarn.verify.history.Event;
import dev.tarn.verify.history.History;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What all recorders sent in each 10 s, counted from each one's first request. It decides no verdict. */
public final class Timeline {
    public static final String HEADING =
            "from s   reads  failed   saved unsaved slowest read ms slowest save ms  lag ms";

    private static final int WINDOW_SECONDS = 10;

    /**
     * The traffic of one stretch of time.
     *
     * @param unsaved writes that were refused, or whose outcome is unknown
     */
    public record Row(
            long fromSecond,
            long reads,
            long failedReads,
            long saved,
            long unsaved,
            long slowestReadMs,
            long slowestSaveMs,
            long maxLagMs) {
        private Row plus(Row other) {
            return new Row(
                    fromSecond,
                    reads + other.reads,
                    failedReads + other.failedReads,
                    saved + other.saved,
                    unsaved + other.unsaved,
                    Math.max(slowestReadMs, other.slowestReadMs),
                    Math.max(slowestSaveMs, other.slowestSaveMs),
                    Math.max(maxLagMs, other.maxLagMs));
        }

        public String line() {
            return "%6d %7d %7d %7d %7d %15d %15d %7d"
                    .formatted(fromSecond, reads, failedReads, saved, unsaved, slowestReadMs, slowestSaveMs, maxLagMs);
        }
    }

    private Timeline() {}

    public static List<Row> of(List<History> histories) {
        NavigableMap<Long, Row> rows = new TreeMap<>();
        for (History history : histories) {
            Map<Long, Event.Write> writes = new HashMap<>();
            history.events(Event.Write.class).forEach(write -> writes.put(write.id(), write));
            List<Event.Read> reads = history.events(Event.Read.class);
            long firstMs = reads.stream().mapToLong(Event.Read::startMs).min().orElse(0);
            for (Event.Read read : reads) {
                long tookMs = read.endMs() - read.startMs();
                add(rows, new Row(window(read.startMs() - firstMs), 1, 0, 0, 0, tookMs, 0, read.lagMs()));
            }
            for (Event.FailedRead failed : history.events(Event.FailedRead.class)) {
                add(rows, new Row(window(failed.startMs() - firstMs), 0, 1, 0, 0, 0, 0, 0));
            }
            for (Event.Write write : writes.values()) {
                int saved = write.outcome() == Outcome.SAVED ? 1 : 0;
                long tookMs = saved * (write.endMs() - write.startMs());
                add(rows, new Row(window(write.startMs() - firstMs), 0, 0, saved, 1 - saved, 0, tookMs, 0));
            }
        }
        return List.copyOf(rows.values());
    }

    private static long window(long sinceFirstMs) {
        return Math.max(0, sinceFirstMs / 1000 / WINDOW_SECONDS * WINDOW_SECONDS);
    }

    private static void add(Map<Long, Row> rows, Row row) {
        rows.merge(row.fromSecond(), row, Row::plus);
    }
}
