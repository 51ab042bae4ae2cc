package dev.tarn.verify.check;

import static dev.tarn.verify.history.Promise.FORWARD;
import static dev.tarn.verify.history.Promise.LAG;
import static dev.tarn.verify.history.Promise.ONE_VERSION;
import static dev.tarn.verify.history.Promise.SAVED;
import static dev.tarn.verify.history.Promise.WRITTEN;

import dev.tarn.verify.check.Versions.Footing;
import dev.tarn.verify.history.Event.Merge;
import dev.tarn.verify.history.Event.TallyRead;
import dev.tarn.verify.history.History;
import dev.tarn.verify.history.Tallies;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Judges one recorder's counters and lists. A version shows its base, and then each merge from its cut on exactly once,
 * however often that was sent. A key takes one merge at a time, so their ids give their order in the log.
 */
final class Merges {
    private final Versions versions;
    private final Findings findings;
    private final Map<Long, Merge> merges = new LinkedHashMap<>();
    private final Map<Long, TallyRead> lastReads = new HashMap<>();

    private Merges(Versions versions, Findings findings) {
        this.versions = versions;
        this.findings = findings;
    }

    static void check(History history, Versions versions, Findings findings) {
        Merges judge = new Merges(versions, findings);
        history.events(Merge.class).forEach(merge -> judge.merges.put(merge.id(), merge));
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
        // Those that were sent again after an unknown outcome may lie on either side of the cut.
        int inDoubt = (int) candidates.stream()
                .filter(merge -> merge.lowestOffset() < footing.cut())
                .count();
        long dueMs = read.settled() ? Long.MAX_VALUE : read.startMs() - read.lagMs() - Checker.LAG_SLACK_MS;
        int due = (int)
                candidates.stream().filter(merge -> merge.savedMs() < dueMs).count();
        int applied = -1;
        for (int first = 0; first <= inDoubt; first++) {
            for (int end = first; end <= candidates.size(); end++) {
                applied = shows(read, footing, candidates.subList(first, end)) ? Math.max(applied, end) : applied;
            }
        }
        findings.check(
                WRITTEN,
                applied >= 0,
                () -> read + " is not its base and then the merges from the cut at " + footing.cut()
                        + " on, each once");
        findings.check(
                read.settled() ? SAVED : LAG, applied < 0 || applied >= due, () -> read + " lacks a saved merge");
        TallyRead last = lastReads.put(read.key(), read);
        if (last != null) {
            findings.check(FORWARD, !goesBack(last, read), () -> read + " went back from " + last);
        }
    }

    private static boolean shows(TallyRead read, Footing footing, List<Merge> applied) {
        if (read.count() != Tallies.pushedCount(footing.pushId()) + (Tallies.isList(read.key()) ? 0 : applied.size())) {
            return false;
        }
        List<Long> items = new ArrayList<>(Tallies.pushedItems(footing.pushId()));
        if (Tallies.isList(read.key())) {
            applied.subList(Math.max(0, applied.size() - Tallies.KEEP_LAST), applied.size())
                    .forEach(merge -> items.add(merge.id()));
        }
        return read.items().equals(items.subList(Math.max(0, items.size() - Tallies.KEEP_LAST), items.size()));
    }

    private static boolean goesBack(TallyRead before, TallyRead after) {
        return after.version() == before.version()
                ? after.count() < before.count() || lastItem(after) < lastItem(before)
                : after.version() < before.version();
    }

    private static long lastItem(TallyRead read) {
        return read.items().isEmpty() ? Long.MIN_VALUE : read.items().getLast();
    }
}
