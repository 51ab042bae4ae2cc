package dev.tarn.simulation;

import com.google.common.primitives.Ints;
import dev.tarn.simulation.Oracle.Version;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Keeps what a user was told and what readers got, and afterwards holds each answer against the {@link Oracle}. */
final class Judge {
    /**
     * One read of all keys.
     *
     * @param session whether the reader's answers must never go backward
     * @param label null if the answer names none, as a replica's doesn't
     * @param freshAsOfMs by its lag, it has every write that was saved before this time
     * @param leftOut whether a list would rightly lack that key if it had that row
     */
    record Answer(
            String reader,
            boolean session,
            long version,
            String label,
            List<Map<String, Object>> rows,
            long freshAsOfMs,
            BiPredicate<Integer, Map<String, Object>> leftOut) {
        Answer(
                String reader,
                boolean session,
                long version,
                String label,
                List<Map<String, Object>> rows,
                long freshAsOfMs) {
            this(reader, session, version, label, rows, freshAsOfMs, (_, _) -> false);
        }
    }

    /** It shows at least and at most so many of the user's writes. */
    private record Seen(Answer answer, int atLeast, int atMost) {}

    /** What a session has seen: a version, and for each key the fewest writes that explain it. */
    private record Floor(long version, int[] writes) {}

    /** What a replica said that a write had found in a version: a row, and so many of its fields. */
    record Count(int write, long version, boolean hadRow, int fields) {}

    /** A consumer of changes was reset between two versions, and nothing but those can explain that. */
    record Reset(String consumer, long from, long to) {}

    private final Oracle oracle;
    private final List<Reset> resets = new ArrayList<>();
    private final List<Count> counts = new ArrayList<>();
    private final List<Long> savedMs = new ArrayList<>();
    private final List<Seen> seen = new ArrayList<>();
    /** A number that the user was never told, as after an aborted canary, reads as the one before it. */
    private final NavigableMap<Long, List<Version>> numbers = new TreeMap<>(Map.of(0L, List.of(Version.EMPTY)));

    private long firstJudged;

    Judge(Oracle oracle) {
        this.oracle = oracle;
    }

    /** The user's latest write was acknowledged. */
    void saved(long nowMs) {
        savedMs.add(nowMs);
    }

    void served(long number, Version version) {
        mayServe(number, List.of(version));
    }

    /** After a command whose outcome is unknown, any number from this one on may be any of these. */
    void mayServe(long from, List<Version> versions) {
        numbers.tailMap(from).clear();
        numbers.put(from, versions);
    }

    /** @param ownWrites how many of the writes the reader's session made itself */
    void add(Answer answer, int ownWrites) {
        if (answer.version() >= firstJudged) {
            addEvenIfEarlier(answer, ownWrites);
        }
    }

    int savedWrites() {
        return savedMs.size();
    }

    /** The version with which the last loss was accepted, 0 if there was none, or -1 until it is. */
    long lossAcceptedAs() {
        return numbers.lastKey() >= firstJudged ? firstJudged : -1;
    }

    /** For a read of a kept version that began after the last loss was accepted. */
    void addEvenIfEarlier(Answer answer, int ownWrites) {
        int promised =
                (int) savedMs.stream().filter(ms -> ms < answer.freshAsOfMs()).count();
        seen.add(new Seen(answer, Math.max(ownWrites, promised), oracle.writes().size()));
    }

    void add(Count count) {
        counts.add(count);
    }

    void add(Reset reset) {
        resets.add(reset);
    }

    /** For a loss, which takes writes back: from now on only answers from this version on are judged. */
    void startOverAt(long version) {
        seen.clear();
        firstJudged = version;
    }

    /** Throws for the first wrong answer, and otherwise returns how many there were. */
    int check() {
        Map<String, Floor> floors = new HashMap<>();
        for (Seen next : seen) {
            Answer answer = next.answer();
            Floor floor = floors.getOrDefault(answer.reader(), new Floor(0, new int[Oracle.KEYS]));
            if (answer.version() < floor.version()) {
                throw new AssertionError(answer + " came after version " + floor.version());
            }
            List<Version> versions = numbers.floorEntry(answer.version()).getValue();
            if (answer.label() != null
                    && versions.stream().noneMatch(version -> version.label().equals(answer.label()))) {
                throw new AssertionError(answer + " lacks the label of " + versions);
            }
            int[] writes = versions.stream()
                    .map(version -> explain(next, version, floor))
                    .filter(counts -> IntStream.of(counts).allMatch(count -> count >= 0))
                    .reduce(Judge::lowest)
                    .orElseThrow(() -> wrong(next, versions.getFirst(), floor));
            if (answer.session()) {
                floors.put(answer.reader(), new Floor(answer.version(), writes));
            }
        }
        counts.forEach(this::check);
        resets.forEach(this::check);
        return seen.size();
    }

    /** Neither patches nor the next number for the same rows may cost a snapshot. A number that was skipped may have left no trace. */
    private void check(Reset reset) {
        for (long number = reset.from() + 1; number <= reset.to(); number++) {
            List<Version> before = numbers.floorEntry(number - 1).getValue();
            List<Version> after = numbers.floorEntry(number).getValue();
            if (before.size() > 1
                    || after.size() > 1
                    || Collections.indexOfSubList(
                                    after.getFirst().pushes(), before.getFirst().pushes())
                            != 0
                    || (number < reset.to()
                            && after.getFirst()
                                    .pushes()
                                    .equals(before.getFirst().pushes()))) {
                return;
            }
        }
        throw new AssertionError(reset + " was needless");
    }

    private void check(Count count) {
        List<Count> right = numbers.floorEntry(count.version()).getValue().stream()
                .map(version ->
                        oracle.row(version, oracle.writes().get(count.write()).key(), count.write()))
                .map(row -> new Count(count.write(), count.version(), row != null, row == null ? 0 : row.size()))
                .toList();
        if (!right.contains(count)) {
            throw new AssertionError(count + " is none of " + right);
        }
    }

    /** For each key, the fewest writes after which it reads as it did, or -1. */
    private int[] explain(Seen seen, Version version, Floor floor) {
        return IntStream.range(0, Oracle.KEYS)
                .map(key -> seen.answer().leftOut().test(key, null)
                        ? floor.writes()[key]
                        : counts(seen, version, floor, key)
                                .filter(count -> oracle.mayRead(
                                        version,
                                        key,
                                        count,
                                        row -> Objects.equals(
                                                        row,
                                                        seen.answer().rows().get(key))
                                                || seen.answer().leftOut().test(key, row)))
                                .findFirst()
                                .orElse(-1))
                .toArray();
    }

    private static IntStream counts(Seen seen, Version version, Floor floor, int key) {
        int fewest = Math.max(Math.max(seen.atLeast(), version.owner(key).cut().writes()), floor.writes()[key]);
        return IntStream.rangeClosed(fewest, seen.atMost());
    }

    private static int[] lowest(int[] one, int[] other) {
        return IntStream.range(0, one.length)
                .map(i -> Math.min(one[i], other[i]))
                .toArray();
    }

    private AssertionError wrong(Seen seen, Version version, Floor floor) {
        int key = Ints.indexOf(explain(seen, version, floor), -1);
        String right = counts(seen, version, floor, key)
                .mapToObj(count -> String.valueOf(oracle.read(version, key, count)))
                .distinct()
                .collect(Collectors.joining(" or "));
        Answer answer = seen.answer();
        return new AssertionError("After %d to %d writes, %s read key %d of version %d (%s) as %s, and not as %s"
                .formatted(
                        seen.atLeast(),
                        seen.atMost(),
                        answer.reader(),
                        key,
                        answer.version(),
                        version,
                        answer.rows().get(key),
                        right));
    }
}
