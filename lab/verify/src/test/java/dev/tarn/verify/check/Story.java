package dev.tarn.verify.check;

import dev.tarn.client.WriteResult.Outcome;
import dev.tarn.verify.check.Verdict.Status;
import dev.tarn.verify.history.Answer;
import dev.tarn.verify.history.Change;
import dev.tarn.verify.history.Event;
import dev.tarn.verify.history.History;
import dev.tarn.verify.history.Keys;
import dev.tarn.verify.history.Promise;
import java.util.List;
import java.util.stream.LongStream;

/** Writes a history of a one-partition dataset by hand. Each event takes 10 ms. */
final class Story {
    static final long PUSHED_KEYS = 100;
    static final long HONEST_LAG_MS = 1_000_000;

    final History history = new History();
    long nowMs;
    long nextOffset;
    long version;
    long session = Event.NO_SESSION;
    long lagMs = HONEST_LAG_MS;
    String region = "east";
    private long lastId;

    Story() {
        history.add(new Event.VersionSeen(0, 0, List.of(0L), 0));
    }

    long save(long key, Change change) {
        return write(key, change, Outcome.SAVED, nextOffset++);
    }

    long write(long key, Change change, Outcome outcome, long offset) {
        history.add(new Event.Write(++lastId, region, 1, key, change, nowMs + 1, tick(), outcome, offset, session));
        return lastId;
    }

    /** A push that has key 1 and lacks key 2. Returns the stamp of its base. */
    long push() {
        long pushId = begin();
        history.add(new Event.PushSealed(pushId));
        activate(pushId, nextOffset);
        return -pushId;
    }

    long begin() {
        lastId = LongStream.iterate(lastId + 1, id -> id + 1)
                .filter(id -> Keys.inBase(1, id, PUSHED_KEYS) && !Keys.inBase(2, id, PUSHED_KEYS))
                .findFirst()
                .orElseThrow();
        history.add(new Event.PushBegun(lastId, PUSHED_KEYS, nowMs + 1, tick()));
        return lastId;
    }

    void activate(long pushId, long cut) {
        history.add(new Event.VersionSeen(++version, pushId, List.of(cut), tick()));
    }

    void read(long key, long stamp) {
        read(false, Answer.all(key, stamp));
    }

    void read(boolean settled, Answer... answers) {
        history.add(new Event.Read(region, session, nowMs + 1, tick(), version, lagMs, List.of(answers), settled));
    }

    List<Promise> broken() {
        return broken(List.of(history));
    }

    static List<Promise> broken(List<History> histories) {
        return Checker.check(histories, new Checker.Minimum(0, 0)).verdicts().stream()
                .filter(verdict -> verdict.status() == Status.BROKEN)
                .map(Verdict::promise)
                .toList();
    }

    private long tick() {
        nowMs += 10;
        return nowMs;
    }
}
