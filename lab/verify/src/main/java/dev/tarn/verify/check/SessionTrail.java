package dev.tarn.verify.check;

import static dev.tarn.verify.history.Promise.FORWARD;

import dev.tarn.verify.history.Answer;
import dev.tarn.verify.history.Cell;
import dev.tarn.verify.history.Event.Read;
import dev.tarn.verify.history.Event.Write;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** What one session has seen, and the check that it never goes back on it. */
final class SessionTrail {
    private record Mark(long key, Cell cell, long stamp) {}

    private final Findings findings;
    private final boolean expires;
    private final Map<Long, Long> floors = new HashMap<>();
    private final Map<Long, Answer> lastAnswers = new HashMap<>();
    /** Stamps of writes that were seen to be overwritten in this version. They place writes of unknown offset. */
    private final Set<Mark> overwritten = new HashSet<>();

    private long version;

    /** @param expires whether a pushed row can come back */
    SessionTrail(Findings findings, boolean expires) {
        this.expires = expires;
        this.findings = findings;
    }

    void saved(Write write) {
        floors.merge(write.key(), write.offset() + 1, Math::max);
    }

    void begin(Read read) {
        long before = version;
        findings.check(
                FORWARD, read.version() >= before, () -> Checker.name(read) + " went back from version " + before);
        if (read.version() != version) {
            version = read.version();
            lastAnswers.clear();
            overwritten.clear();
        }
    }

    void saw(Read read, Answer answer, Explanation explanation) {
        long floor = floors.getOrDefault(answer.key(), 0L);
        long position = explanation.firstPositionFrom(floor);
        Answer last = lastAnswers.put(answer.key(), answer);
        boolean returned = last != null && returnsToOverwritten(last, answer);
        if (floor > 0 || last != null) {
            findings.check(
                    FORWARD,
                    position >= 0 && !returned,
                    () -> Checker.name(read) + " went back to " + answer + " from position " + floor + ", after "
                            + last);
        }
        floors.put(answer.key(), Math.max(floor, position));
    }

    private boolean returnsToOverwritten(Answer before, Answer now) {
        boolean returned = false;
        for (Cell cell : Cell.values()) {
            if (before.stamp(cell) != now.stamp(cell)) {
                returned |= overwritten.contains(new Mark(now.key(), cell, now.stamp(cell)));
                if (expires ? before.stamp(cell) > 0 : before.stamp(cell) != Answer.EMPTY) {
                    overwritten.add(new Mark(now.key(), cell, before.stamp(cell)));
                }
            }
        }
        return returned;
    }
}
