package dev.tarn.verify.check;

import static dev.tarn.verify.history.Promise.FORWARD;
import static dev.tarn.verify.history.Promise.LAG;
import static dev.tarn.verify.history.Promise.ONE_VERSION;
import static dev.tarn.verify.history.Promise.SAVED;
import static dev.tarn.verify.history.Promise.WRITTEN;

import dev.tarn.verify.check.Versions.Footing;
import dev.tarn.verify.history.Event.Merge;
import dev.tarn.verify.history.Event.PushTimed;
import dev.tarn.verify.history.Event.TallyRead;
import dev.tarn.verify.history.History;
import dev.tarn.verify.history.Tallies;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Judges one recorder's counters, lists and registers. A version shows its base, and then each write from its cut on
 * exactly once, however often that was sent, unless its event is in the base or it is older than the row. A key takes one
 * write at a time, so their ids give their order in the log.
 */
final class Merges {
    private record Row(long count, List<Long> items, long order) {
        Row after(Merge write, long asOf) {
            boolean inBase = write.time() != 0 && write.time() < asOf;
            boolean late = write.time() < order;
            return switch (Tallies.kind(write.key(), write.id())) {
                case ADD -> inBase ? this : new Row(count + 1, items, order);
                case APPEND -> inBase ? this : new Row(count, with(write.id()), order);
                case PUT -> late ? this : new Row(write.id(), List.of(write.id()), write.time());
                case SET -> late ? this : new Row(write.id(), items, write.time());
                case DELETE -> late ? this : new Row(0, List.of(), write.time());
            };
        }

        private List<Long> with(long item) {
            return Stream.concat(items.stream(), Stream.of(item))
                    .skip(Math.max(0, items.size() + 1 - Tallies.KEEP_LAST))
                    .toList();
        }
    }

    /** A read, and the fewest writes from the cut on that explain it and those before it. */
    private record Seen(TallyRead read, int writes) {}

    private final Versions versions;
    private final Findings findings;
    private final Map<Long, Merge> merges = new LinkedHashMap<>();
    private final Map<Long, Long> pushTimes = new HashMap<>();
    private final Map<Long, Seen> lastReads = new HashMap<>();

    private Merges(Versions versions, Findings findings) {
        this.versions = versions;
        this.findings = findings;
    }

    static void check(History history, Versions versions, Findings findings) {
        Merges judge = new Merges(versions, findings);
        history.events(Merge.class).forEach(merge -> judge.merges.put(merge.id(), merge));
        history.events(PushTimed.class).forEach(push -> judge.pushTimes.put(push.pushId(), push.time()));
        history.events(TallyRead.class).forEach(judge::check);
    }

    private void check(TallyRead read) {
        Footing footing = versions.footing(read.version(), read.key());
        if (footing == null) {
            findings.untested(ONE_VERSION, "No recorder saw what version " + read.version() + " is");
            return;
        }
        List<Merge> candidates = merges.values().stream()
                .filter(merge -> merge.key() == read.key() && merge.startMs() <= read.endMs())
                .filter(merge -> merge.highestOffset() >= footing.cut())
                .toList();
        NavigableSet<Integer> applied = explanations(read, footing, candidates);
        if (!findings.check(
                WRITTEN,
                !applied.isEmpty(),
                () -> read + " is not its base and then the writes from the cut at " + footing.cut()
                        + " on, each once")) {
            return;
        }
        long dueMs = read.settled() ? Long.MAX_VALUE : read.startMs() - read.lagMs() - Checker.LAG_SLACK_MS;
        long due = candidates.stream().filter(merge -> merge.savedMs() < dueMs).count();
        findings.check(read.settled() ? SAVED : LAG, applied.last() >= due, () -> read + " lacks a saved write");
        checkForward(read, applied);
    }

    /** Each number of the candidates after which the key can read so. */
    private NavigableSet<Integer> explanations(TallyRead read, Footing footing, List<Merge> candidates) {
        // Those that were sent again after an unknown outcome may lie on either side of the cut.
        long inDoubt = candidates.stream()
                .filter(merge -> merge.lowestOffset() < footing.cut())
                .count();
        long asOf = pushTimes.getOrDefault(footing.pushId(), 0L);
        NavigableSet<Integer> ends = new TreeSet<>();
        for (int first = 0; first <= inDoubt; first++) {
            Row row = new Row(Tallies.pushedCount(footing.pushId()), Tallies.pushedItems(footing.pushId()), asOf);
            for (int end = first; end <= candidates.size(); end++) {
                if (row.count == read.count() && row.items.equals(read.items())) {
                    ends.add(end);
                }
                row = end < candidates.size() ? row.after(candidates.get(end), asOf) : row;
            }
        }
        return ends;
    }

    private void checkForward(TallyRead read, NavigableSet<Integer> applied) {
        Seen last = lastReads.get(read.key());
        Integer writes = applied.ceiling(last != null && last.read.version() == read.version() ? last.writes : 0);
        if (last != null) {
            findings.check(
                    FORWARD,
                    writes != null && read.version() >= last.read.version(),
                    () -> read + " went back from " + last.read);
        }
        lastReads.put(read.key(), new Seen(read, writes == null ? applied.first() : writes));
    }
}
