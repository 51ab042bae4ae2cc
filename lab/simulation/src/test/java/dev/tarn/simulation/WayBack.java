package dev.tarn.simulation;

import static java.util.stream.Collectors.toSet;

import dev.tarn.simulation.Oracle.Version;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What the manual says that a dataset keeps, and where each of its rollbacks leads. See "Rollback" and "Kept versions" in
 * guides/rollout.md, and "Rolling back" in guides/patches.md. It uses no class of the product.
 */
final class WayBack {
    private static final int PATCHES_TO_UNDO = 2;

    /** A version's rows. A rollback serves them again under a new number. */
    static final class Served {
        final Version rows;
        /** The numbers under which its full push, and it with its patches, were first served. */
        private final long push;

        private final long first;
        long number;
        private long replacedMs = Long.MAX_VALUE;
        private boolean promised = true;
        /** Whether a repeat with the same patches has taken its place. */
        private boolean repeated;
        /** For a version without a push: whether it had streamed writes when it was replaced. */
        private boolean streamed;

        private Served(Version rows, long push, long first) {
            this.rows = rows;
            this.push = push;
            this.first = first;
        }

        private boolean hasRows() {
            return streamed || !rows.equals(Version.EMPTY);
        }

        @Override
        public String toString() {
            return "version " + number + ", " + rows;
        }
    }

    private final int keep;
    private final long retireMs;
    /** What plain rollbacks go through, with the served version last. */
    private final List<Served> path = new ArrayList<>();
    /** All versions, in the order in which they were last served. */
    private final List<Served> all = new ArrayList<>();

    private long commandMs;
    private boolean streamed;
    private Set<Long> listedPushes = Set.of();

    WayBack(int keep, long retireMs) {
        this.keep = keep;
        this.retireMs = retireMs;
        path.add(new Served(Version.EMPTY, 0, 0));
        all.add(current());
    }

    Served current() {
        return path.getLast();
    }

    /** A command begins, on a dataset that has or hasn't taken streamed writes. */
    void begin(long nowMs, boolean hasWrites, List<Long> listed) {
        commandMs = nowMs;
        streamed = hasWrites;
        listedPushes = all.stream()
                .filter(kept -> listed.contains(kept.number))
                .map(kept -> kept.push)
                .collect(toSet());
    }

    void push(long number, Version rows) {
        serve(number, new Served(rows, number, number), _ -> false);
    }

    void patch(long number, Version rows) {
        serve(number, new Served(rows, current().push, number), _ -> false);
    }

    /**
     * A rollback of a repeat goes back past the push that it repeats. With no earlier push, it brings back what the repeat dropped.
     *
     * @param outlived whether it drops patches or is a restore, so that the replaced version stays
     */
    void repeat(long number, Version rows, boolean outlived, List<Long> listed) {
        Served replaced = current();
        replaced.repeated = !outlived;
        boolean passes = !outlived
                || previousPush()
                        .filter(earlier -> listed.contains(earlier.number))
                        .isPresent();
        serve(
                number,
                new Served(rows, replaced.push, outlived ? number : replaced.first),
                earlier -> passes && earlier.push == replaced.push);
    }

    /** Also for what only gives the served rows a new number. */
    void rollBack(long number, Served target) {
        serve(number, target, later -> !isOlder(later, target));
    }

    void rollBackBeneath(long number, Served target, Version patched) {
        boolean onPath = path.contains(target);
        serve(number, new Served(patched, target.push, number), later -> later != target && !isOlder(later, target));
        if (!onPath) {
            path.add(path.size() - 1, target);
        }
    }

    /** No plain rollback leads past a push that has been given up. */
    void endAtRetiredPush(List<Long> listed) {
        for (int index = path.size() - 2; index >= 0; index--) {
            if (path.get(index).push != path.get(index + 1).push && !listed.contains(path.get(index).number)) {
                path.subList(0, index + 1).clear();
                return;
            }
        }
    }

    /** Where a plain rollback leads. */
    Optional<Served> previous() {
        return unlessEmpty(path.reversed().stream().skip(1).findFirst());
    }

    /** Where one with {@code --keep-patches} does. */
    Optional<Served> previousPush() {
        return unlessEmpty(path.reversed().stream()
                .filter(earlier -> earlier.push != current().push)
                .findFirst());
    }

    /** The last few that {@code --to} can name, if they are still kept. */
    List<Served> recent() {
        return all.reversed().stream()
                .skip(1)
                .filter(earlier -> !earlier.repeated)
                .limit(4)
                .toList();
    }

    Optional<Served> numbered(long number) {
        return all.stream().filter(earlier -> earlier.number == number).findFirst();
    }

    /** An accepted loss may retire the versions that have checkpoints. */
    void mayRetire(Predicate<Served> checkpointed) {
        all.forEach(earlier -> earlier.promised &= earlier == current() || !checkpointed.test(earlier));
    }

    boolean hasServed(Predicate<Served> kind) {
        return all.stream().anyMatch(kind);
    }

    /** Those that `tarn versions` must list. */
    List<Served> promised(long nowMs) {
        return all.stream()
                .filter(kept ->
                        kept.promised && kept.hasRows() && (retireMs == 0 || nowMs - retireMs < kept.replacedMs))
                .toList();
    }

    private Optional<Served> unlessEmpty(Optional<Served> target) {
        return target.filter(earlier -> earlier.hasRows() || current().rows.equals(Version.EMPTY));
    }

    private static boolean isOlder(Served one, Served other) {
        return one.push != other.push ? one.push < other.push : one.first < other.first;
    }

    private void serve(long number, Served next, Predicate<Served> leftBehind) {
        Served replaced = current();
        replaced.replacedMs = commandMs;
        replaced.streamed = streamed;
        path.removeIf(leftBehind);
        path.add(next);
        all.remove(next);
        all.add(next);
        next.number = number;
        next.replacedMs = Long.MAX_VALUE;
        next.promised = true;

        Set<Long> pushes = new HashSet<>();
        int beside = 0;
        Set<Long> unrejected = path.reversed().stream()
                .takeWhile(earlier -> earlier == next
                        || earlier.push == replaced.push
                        || (listedPushes.contains(earlier.push) && earlier.hasRows()))
                .map(earlier -> earlier.push)
                .collect(toSet());
        List<Served> rejectedLast = all.reversed().stream()
                .sorted(Comparator.comparing(earlier -> earlier != replaced && !unrejected.contains(earlier.push)))
                .toList();
        for (Served earlier : rejectedLast) {
            earlier.promised &= !earlier.repeated
                    && (pushes.add(earlier.push)
                            ? pushes.size() <= keep
                            : earlier.push == next.push && ++beside <= PATCHES_TO_UNDO);
        }
    }
}
