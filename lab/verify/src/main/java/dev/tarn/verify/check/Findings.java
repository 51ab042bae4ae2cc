package dev.tarn.verify.check;

import dev.tarn.verify.check.Verdict.Status;
import dev.tarn.verify.history.Promise;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Counts the checks and violations of each promise. */
final class Findings {
    private static final int EXAMPLES = 5;

    private static final class Tally {
        long checked;
        long violations;
        final List<String> examples = new ArrayList<>();
        final List<String> gaps = new ArrayList<>();
    }

    private final Map<Promise, Tally> tallies = new EnumMap<>(Promise.class);

    /** Returns {@code holds}. */
    boolean check(Promise promise, boolean holds, Supplier<String> violation) {
        Tally tally = tally(promise);
        tally.checked++;
        if (!holds && tally.violations++ < EXAMPLES) {
            tally.examples.add(violation.get());
        }
        return holds;
    }

    void untested(Promise promise, String reason) {
        List<String> gaps = tally(promise).gaps;
        if (gaps.size() < EXAMPLES && !gaps.contains(reason)) {
            gaps.add(reason);
        }
    }

    List<Verdict> verdicts() {
        return Arrays.stream(Promise.values()).map(this::verdict).toList();
    }

    private Verdict verdict(Promise promise) {
        Tally tally = tally(promise);
        if (tally.violations > 0) {
            return new Verdict(promise, Status.BROKEN, tally.checked, tally.violations, List.copyOf(tally.examples));
        }
        if (tally.checked == 0) {
            untested(promise, "Nothing in the history could have broken it");
        }
        Status status = tally.gaps.isEmpty() ? Status.KEPT : Status.UNTESTED;
        return new Verdict(promise, status, tally.checked, 0, List.copyOf(tally.gaps));
    }

    private Tally tally(Promise promise) {
        return tallies.computeIfAbsent(promise, _ -> new Tally());
    }
}
