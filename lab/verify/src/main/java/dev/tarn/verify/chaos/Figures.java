package dev.tarn.verify.chaos;

import static java.util.stream.Collectors.groupingBy;

import dev.tarn.client.WriteResult.Outcome;
import dev.tarn.verify.check.Checker.Stale;
import dev.tarn.verify.history.Event.FailedRead;
import dev.tarn.verify.history.Event.Read;
import dev.tarn.verify.history.Event.Write;
import dev.tarn.verify.history.History;
import dev.tarn.verify.history.Keys;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** What clients saw of a run, or of a part of it. */
public record Figures(List<Read> reads, List<FailedRead> failedReads, List<Write> writes, List<Stale> staleReads) {
    static Figures of(History history, List<Stale> staleReads) {
        Map<Long, Write> outcomes = new LinkedHashMap<>();
        history.events(Write.class).forEach(write -> outcomes.put(write.id(), write));
        return new Figures(
                history.events(Read.class),
                history.events(FailedRead.class),
                List.copyOf(outcomes.values()),
                staleReads);
    }

    /** Of the requests that were sent in this time. */
    public Figures between(long fromMs, long toMs) {
        return filter((region, startMs) -> startMs >= fromMs && startMs < toMs);
    }

    public Figures in(String wanted) {
        return filter((region, startMs) -> region.equals(wanted));
    }

    public List<Write> saved() {
        return writes.stream().filter(write -> write.outcome() == Outcome.SAVED).toList();
    }

    /** The longest that a read lacked a saved write, counted from {@code fromMs} at the earliest. */
    public long stalenessMs(long fromMs) {
        return staleReads.stream()
                .mapToLong(stale -> Math.min(stale.ageMs(), stale.read().startMs() - fromMs))
                .max()
                .orElse(0);
    }

    public long highestLagMs() {
        return reads.stream().mapToLong(Read::lagMs).max().orElse(0);
    }

    public long slowestReadMs() {
        return reads.stream()
                .mapToLong(read -> read.endMs() - read.startMs())
                .max()
                .orElse(0);
    }

    /** The longest time between the two in which some partition saved no write. */
    public long writeGapMs(long fromMs, long toMs, int partitions) {
        Map<Integer, List<Write>> byPartition =
                saved().stream().collect(groupingBy(write -> Keys.partition(write.key(), partitions)));
        return IntStream.range(0, partitions)
                .mapToLong(partition -> gapMs(byPartition.getOrDefault(partition, List.of()), fromMs, toMs))
                .max()
                .orElseThrow();
    }

    private static long gapMs(List<Write> saved, long fromMs, long toMs) {
        long lastMs = fromMs;
        long longestMs = 0;
        for (long atMs : saved.stream().mapToLong(Write::endMs).sorted().toArray()) {
            if (atMs > fromMs && atMs < toMs) {
                longestMs = Math.max(longestMs, atMs - lastMs);
                lastMs = atMs;
            }
        }
        return Math.max(longestMs, toMs - lastMs);
    }

    private Figures filter(Selection keep) {
        return new Figures(
                reads.stream()
                        .filter(read -> keep.test(read.region(), read.startMs()))
                        .toList(),
                failedReads.stream()
                        .filter(read -> keep.test(read.region(), read.startMs()))
                        .toList(),
                writes.stream()
                        .filter(write -> keep.test(write.region(), write.startMs()))
                        .toList(),
                staleReads.stream()
                        .filter(stale ->
                                keep.test(stale.read().region(), stale.read().startMs()))
                        .toList());
    }

    private interface Selection {
        boolean test(String region, long startMs);
    }
}
