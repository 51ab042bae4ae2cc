package dev.tarn.verify.check;

import static dev.tarn.verify.history.Promise.CONVERGED;
import static dev.tarn.verify.history.Promise.FRESH;
import static dev.tarn.verify.history.Promise.LAG;
import static dev.tarn.verify.history.Promise.ONE_VERSION;
import static dev.tarn.verify.history.Promise.SAVED;
import static dev.tarn.verify.history.Promise.SERVED;
import static dev.tarn.verify.history.Promise.WRITTEN;

import dev.tarn.client.WriteResult.Outcome;
import dev.tarn.verify.check.Explanation.Flaw;
import dev.tarn.verify.check.Versions.Footing;
import dev.tarn.verify.history.Answer;
import dev.tarn.verify.history.Event;
import dev.tarn.verify.history.Event.Compared;
import dev.tarn.verify.history.Event.Excuse;
import dev.tarn.verify.history.Event.FailedRead;
import dev.tarn.verify.history.Event.Read;
import dev.tarn.verify.history.Event.TimeToLive;
import dev.tarn.verify.history.Event.VersionSeen;
import dev.tarn.verify.history.Event.Write;
import dev.tarn.verify.history.History;
import dev.tarn.verify.history.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Judges the histories of one dataset against each promise. Whatever needs no clock is checked across recorders; Lag
 * and Fresh are checked for the keys that a recorder both wrote and read.
 */
public final class Checker {
    public static final long FRESH_MS = 10_000;
    /** Each hop rounds a lag to whole milliseconds. */
    static final long LAG_SLACK_MS = 5;

    /** The least traffic that makes a verdict mean something. */
    public record Minimum(long reads, long savedWrites) {}

    /** A read that lacked a write which had been saved {@code ageMs} before it was sent. */
    public record Stale(Read read, long ageMs) {}

    public record Result(List<Verdict> verdicts, List<Stale> staleReads) {
        public boolean passed() {
            return verdicts.stream().allMatch(Verdict::kept);
        }

        public Verdict of(Promise promise) {
            return verdicts.stream()
                    .filter(verdict -> verdict.promise() == promise)
                    .findFirst()
                    .orElseThrow();
        }
    }

    private record Settled(Read read, Answer answer) {}

    private final Findings findings = new Findings();
    private final Versions versions;
    private final Writes writes;
    private final TimeToLive life;
    private final Map<Long, Settled> settled = new HashMap<>();
    /** A canary that is still on trial at the end must agree only with itself. */
    private final Map<Long, Settled> settledOnTrial = new HashMap<>();

    private final List<Stale> staleReads = new ArrayList<>();
    private long reads;
    private boolean compared;

    private Checker(List<History> histories) {
        versions = new Versions(histories, findings);
        writes = new Writes(histories, versions, findings);
        life = histories.stream()
                .flatMap(history -> history.events(TimeToLive.class).stream())
                .findFirst()
                .orElse(new TimeToLive(0, 0, 0, Long.MIN_VALUE));
    }

    public static Result check(List<History> histories, Minimum minimum) {
        Checker checker = new Checker(histories);
        histories.forEach(history -> checker.new Replay(history).run());
        histories.forEach(history -> Merges.check(history, checker.versions, checker.findings));
        checker.checkCoverage(minimum);
        return new Result(checker.findings.verdicts(), checker.staleReads);
    }

    static String name(Read read) {
        return "The read of version " + read.version() + " in " + read.region() + " at " + read.startMs() + "-"
                + read.endMs() + " ms" + (read.session() == Event.NO_SESSION ? "" : " in session " + read.session());
    }

    private void checkCoverage(Minimum minimum) {
        if (reads < minimum.reads() || writes.saved().size() < minimum.savedWrites()) {
            String reason = "Too little traffic: " + reads + " reads and "
                    + writes.saved().size() + " saved writes, under " + minimum;
            Stream.of(Promise.values()).forEach(promise -> findings.untested(promise, reason));
        }
        long unread = writes.saved().stream()
                .filter(write -> !settled.containsKey(write.key()) && !settledOnTrial.containsKey(write.key()))
                .count();
        if (unread > 0) {
            findings.untested(SAVED, unread + " saved writes were not read back at the end");
        }
        if (!compared) {
            findings.untested(CONVERGED, "The replicas were not compared at the end");
        }
    }

    /** Goes through one recorder's events. */
    private final class Replay {
        private final History history;
        private final List<Excuse> excuses;
        private final Map<Long, SessionTrail> sessions = new HashMap<>();
        private final NavigableMap<Long, Long> versionKnownMs = new TreeMap<>();

        Replay(History history) {
            this.history = history;
            excuses = history.events(Excuse.class);
        }

        void run() {
            for (Event event : history.events()) {
                switch (event) {
                    case Read read -> check(read);
                    case FailedRead failed -> check(failed);
                    case Compared result -> check(result);
                    case VersionSeen seen -> versionKnownMs.merge(seen.number(), seen.atMs(), Math::min);
                    case Write write
                    when write.outcome() == Outcome.SAVED && write.session() != Event.NO_SESSION ->
                        session(write.session()).saved(write);
                    default -> {}
                }
            }
        }

        private SessionTrail session(long id) {
            return sessions.computeIfAbsent(id, _ -> new SessionTrail(findings, life.ttlMs() > 0));
        }

        private void check(FailedRead failed) {
            if (excuses(SERVED, failed.region())
                    .noneMatch(excuse -> excuse.startMs() <= failed.endMs() && failed.startMs() <= excuse.endMs())) {
                findings.check(SERVED, false, failed::toString);
            }
        }

        private void check(Compared result) {
            compared |= result.replicas() > 0;
            findings.check(CONVERGED, result.findings().isEmpty(), () -> String.join("; ", result.findings()));
        }

        private void check(Read read) {
            reads++;
            findings.check(SERVED, true, () -> "");
            if (read.session() != Event.NO_SESSION) {
                session(read.session()).begin(read);
            }
            Map.Entry<Long, Long> newer = versionKnownMs.higherEntry(read.version());
            findings.check(
                    LAG,
                    newer == null || withinLag(read, newer.getValue()),
                    () -> name(read) + " reported a lag of " + read.lagMs()
                            + " ms, but lacked a newer version (number=known since): " + newer);
            long ageMs = 0;
            Map<Long, Answer> firstAnswers = new HashMap<>();
            for (Answer answer : read.answers()) {
                Answer first = firstAnswers.putIfAbsent(answer.key(), answer);
                if (first == null) {
                    ageMs = Math.max(ageMs, check(read, answer));
                } else {
                    findings.check(
                            ONE_VERSION,
                            first.equals(answer),
                            () -> name(read) + " gave both " + first + " and " + answer);
                }
            }
            if (ageMs > 0) {
                staleReads.add(new Stale(read, ageMs));
            }
        }

        /** Returns how long before the read a write that the answer lacks was saved, or 0. */
        @SuppressWarnings("ReferenceEquality")
        private long check(Read read, Answer answer) {
            Footing footing = versions.footing(read.version(), answer.key());
            if (footing == null) {
                findings.untested(ONE_VERSION, "No recorder saw what version " + read.version() + " is");
                return 0;
            }
            KeyWrites keyWrites = writes.of(answer.key());
            boolean sameClock = keyWrites.writer == history;
            Explanation explanation = new Explanation(
                    answer, new Expiry(life, keyWrites), footing, versions, sameClock ? read.endMs() : Long.MAX_VALUE);
            Flaw flaw = explanation.flaw();
            for (Promise promise : List.of(WRITTEN, ONE_VERSION)) {
                findings.check(
                        promise,
                        flaw == null || flaw.promise() != promise,
                        () -> name(read) + " gave " + answer + ", but " + (flaw == null ? "" : flaw.reason()));
            }
            if (flaw != null) {
                return 0;
            }
            if (read.session() != Event.NO_SESSION) {
                session(read.session()).saw(read, answer, explanation);
            }
            Write missing = explanation.firstMissing();
            if (read.settled()) {
                findings.check(SAVED, missing == null, () -> name(read) + " gave " + answer + ", without " + missing);
                checkAgreement(new Settled(read, answer));
            }
            if (!sameClock) {
                return 0;
            }
            long savedMs = missing == null ? read.startMs() : missing.endMs();
            long changedMs = Math.min(savedMs, explanation.expiredAtMs());
            Object lacked = changedMs < savedMs ? "the expiry of " + answer + " by " + changedMs + " ms" : missing;
            findings.check(
                    LAG,
                    withinLag(read, changedMs),
                    () -> name(read) + " reported a lag of " + read.lagMs() + " ms, but lacked " + lacked);
            findings.check(FRESH, fresh(read, changedMs), () -> name(read) + " still lacked " + lacked);
            return Math.max(0, read.startMs() - changedMs);
        }

        private void checkAgreement(Settled now) {
            Settled before = (versions.onTrial(now.read().version()) ? settledOnTrial : settled)
                    .put(now.answer().key(), now);
            if (before != null) {
                boolean expiredBetween = life.ttlMs() > 0
                        && before.answer().showsWrite() != now.answer().showsWrite();
                findings.check(
                        CONVERGED,
                        (before.answer().equals(now.answer()) || expiredBetween)
                                && before.read().version() == now.read().version(),
                        () -> name(before.read()) + " gave " + before.answer() + ". " + name(now.read()) + " gave "
                                + now.answer());
            }
        }

        private boolean withinLag(Read read, long changedMs) {
            return read.startMs() - changedMs - LAG_SLACK_MS <= read.lagMs();
        }

        /** The 10 s start again at the end of each excuse. */
        private boolean fresh(Read read, long savedMs) {
            return read.startMs() - savedMs <= FRESH_MS
                    || excuses(FRESH, read.region())
                            .anyMatch(excuse ->
                                    excuse.startMs() <= read.endMs() && read.startMs() - FRESH_MS <= excuse.endMs());
        }

        private Stream<Excuse> excuses(Promise promise, String region) {
            return excuses.stream()
                    .filter(excuse -> excuse.promise() == promise)
                    .filter(excuse -> excuse.region() == null || excuse.region().equals(region));
        }
    }
}
