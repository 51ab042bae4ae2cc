package dev.tarn.client.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tarn.client.cache.CacheUse;
import dev.tarn.client.cache.PopularKeys;
import dev.tarn.client.route.Rank;
import dev.tarn.client.route.Route;
import dev.tarn.client.route.Router;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.View;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides how one batch-get goes on. Events go in, and {@link #next} says what to send. A {@link VersionSelector} chooses the
 * version, a {@link ReplicaSelector} the replicas, and a {@link Recovery} what follows a failure. Not thread-safe; {@link Read}
 * drives it.
 *
 * <p>When a key has tried every replica, the whole request falls back to an older version if it may. Otherwise it pauses and
 * starts over.
 */
final class BatchGet {
    private static final long NEVER = Long.MAX_VALUE;

    final Batch batch;
    final Recovery recovery;

    private final ReadRequest<?> request;
    private final @Nullable CacheUse cache;
    private final PopularKeys.@Nullable Use popular;
    private final VersionSelector version;
    private final ReplicaSelector replicas;
    private final long deadlineMs;
    /** Stale answers at the version that is read, in case no other replica has better. */
    private final Map<Part, GetReply> setAside = new LinkedHashMap<>();

    private Route route;
    private VersionRead read;
    private long startMs = NEVER;
    private boolean sessionAhead;
    private boolean earned;

    BatchGet(
            ReadRequest<?> request,
            Batch batch,
            @Nullable CacheUse cache,
            PopularKeys.@Nullable Use popular,
            Route route,
            long nowMs,
            int salt) {
        this.request = request;
        this.batch = batch;
        this.cache = cache;
        this.popular = popular;
        this.route = route;
        deadlineMs = request.deadlineMs();
        version = new VersionSelector(route, batch.versionFloor, request.options(), nowMs);
        replicas = new ReplicaSelector(batch.prefix, request.startMs(), deadlineMs, salt);
        recovery = new Recovery(request, route.load(), batch.prefix, salt);
        read = new VersionRead(version.chosen(), batch, cache, popular, nowMs);
    }

    boolean isSingleValue() {
        return batch.keys.length == 1
                && request.view() == null
                && request.options().heldPush() == 0
                && request.options().trace() == null;
    }

    /** Whether its answer would suit the other in every way, and come in time. A later version may be a canary. */
    boolean canAnswer(BatchGet later) {
        return route == later.route
                && deadlineMs <= later.deadlineMs
                && read.version() == later.read.version()
                && Objects.equals(
                        request.options().kept(), later.request.options().kept())
                && batch.versionFloor >= later.batch.versionFloor
                && batch.minPositions[0] >= later.batch.minPositions[0]
                && Arrays.equals(batch.keys[0], later.batch.keys[0]);
    }

    /** For a read that is complete. */
    Answers finish(Router router, long nowMs) {
        Answers answers = read.answers;
        answers.freshAsOfMs = Math.min(answers.freshAsOfMs, version.rightAsOfMs(router, route, batch.keys.length > 0));
        // A list's size says nothing of the next get's.
        if (!(request.view() instanceof View.Rows)) {
            route.load().onAnswered(batch.keys.length, read.valueBytes - read.confirmedBytes);
        }
        if (cache != null) {
            cache.count(read.hits);
            route.versions.onConfirmed(read.confirmedBytes, nowMs);
            request.meters().confirmedKeys.add(read.confirmed);
        }
        if (read.hits > 0) {
            request.meters().cachedKeys.add(read.hits);
        }
        return answers;
    }

    VersionRead read() {
        return read;
    }

    Route route() {
        return route;
    }

    /** The parts to send now. Throws when the request has failed. */
    List<Part> next(Route latest, long nowNanos) {
        long nowMs = Read.toMillis(nowNanos);
        if (latest != route) {
            route = latest;
            read.startOver();
        }
        startMs = Math.min(startMs, nowMs);
        if (!setAside.isEmpty() && settleForStale(nowMs)) {
            return List.of();
        }
        if (nowMs >= deadlineMs) {
            throw recovery.timeout(sessionAhead || read.isSessionAhead());
        }
        if (nowMs >= recovery.resumeAtMs()) {
            resume(nowMs);
        }
        List<Part> parts = plan(nowNanos);
        while (read.isStuckOnVersion() && version.fallBack(route)) {
            followVersion(nowMs);
            parts = plan(nowNanos);
        }
        if (read.isStuck()) {
            recovery.pause(nowMs);
        }
        return parts;
    }

    private List<Part> plan(long nowNanos) {
        if (recovery.isKeptBack() || !read.hasUnsent()) {
            return List.of();
        }
        long nowMs = Read.toMillis(nowNanos);
        List<Part> proposed = read.propose(route, replicas.at(route, recovery.priority(nowMs), nowMs));
        boolean refused = false;
        int stalled = 0;
        for (Part part : proposed) {
            if (part.place != Rank.FAILING) {
                stalled += part.replica.isStalledFor(recovery.tenant(), nowMs) ? 1 : 0;
                refused |= replicas.wouldRefuse(part.replica);
            }
        }
        // An overload may be beginning. A few of many are no such sign, and on a slow network there are always some.
        if (stalled > 0 && 2 * stalled >= proposed.size()) {
            recovery.pauseWhole(nowMs + replicas.longestSilenceMs / 3, nowMs);
            return List.of();
        }
        // One refused part would waste the work on all the others.
        if (refused || recovery.givesWay(proposed, nowMs) || !recovery.payForRetries(nowMs)) {
            recovery.keepBack(nowMs);
            return List.of();
        }
        if (!earned) {
            earned = true;
            recovery.tenant().retries.earn(proposed.size());
        }
        List<Part> parts = read.send(proposed, route, replicas, recovery, nowNanos);
        // Again for keys that went to a server that is down, since those don't wait.
        while (read.hasUnsent()) {
            parts.addAll(read.send(read.propose(route, replicas), route, replicas, recovery, nowNanos));
        }
        return parts;
    }

    private void resume(long nowMs) {
        sessionAhead |= read.isSessionAhead();
        recovery.resume();
        replicas.forgetUnreached();
        read.startOver();
        version.startOver(route, nowMs);
        followVersion(nowMs);
    }

    private void followVersion(long nowMs) {
        if (read.version() != version.chosen()) {
            sessionAhead |= read.version() < version.chosen() && read.isSessionAhead();
            setAside.clear();
            read = new VersionRead(version.chosen(), batch, cache, popular, nowMs);
        }
    }

    /** When {@link #onTimer} is next needed. */
    long wakeAtNanos() {
        return Math.min(
                MILLISECONDS.toNanos(Math.min(deadlineMs, recovery.resumeAtMs())), read.stragglers.firstDueNanos());
    }

    void onTimer(long nowNanos) {
        long nowMs = Read.toMillis(nowNanos);
        replicas.at(route, recovery.priority(nowMs), nowMs);
        read.stragglers.forEachOverdue(nowNanos, part -> recovery.onOverdue(read, part, route, replicas, nowNanos));
    }

    void onReply(VersionRead origin, Part part, GetReply received, long nowNanos) {
        long nowMs = Read.toMillis(nowNanos);
        origin.stragglers.onHeard(nowNanos);
        GetReply reply = version.interpret(received, batch);
        if (part.sentMs - reply.lagMs() > startMs && version.lacksTheSession(origin.version(), reply)) {
            throw new TarnException(
                    ErrorCode.SESSION_AHEAD,
                    "The session claims a write or version that "
                            + route.dataset.getSpec().getName()
                            + " doesn't have: its token is forged, or the log has lost data. Start a new session");
        }
        origin.judgeReplica(part, reply, nowMs);
        if (reply.label() != null) {
            route.versions.noteLabel(origin.version(), reply.label());
        }
        version.onReply(route, reply, part.replica.remote(), origin == read, deadlineMs - nowMs, nowMs);
        followVersion(nowMs);
        if (origin == read && Part.isStale(reply) && mayFindFresher(part, reply, nowMs)) {
            setAside.put(part, reply);
            read.release(part);
        } else if (origin == read) {
            accept(part, reply);
        }
    }

    /** Takes the stale answers that can no longer be improved on. Returns whether the read is then complete. */
    private boolean settleForStale(long nowMs) {
        for (Part part : List.copyOf(setAside.keySet())) {
            GetReply stale = setAside.get(part);
            if (stale != null && !mayFindFresher(part, stale, nowMs)) {
                setAside.remove(part);
                accept(part, stale);
            }
        }
        return read.complete();
    }

    /** Takes the reply for the keys that no fresher one has answered. */
    private void accept(Part part, GetReply reply) {
        if (!setAside.isEmpty()) {
            for (Part other : List.copyOf(setAside.keySet())) {
                GetReply kept = setAside.get(other);
                if (kept != null
                        && other.sentMs - kept.lagMs() > part.sentMs - reply.lagMs()
                        && read.overlap(part, other)) {
                    setAside.remove(other);
                    accept(other, kept);
                }
            }
        }
        read.accept(part, reply);
    }

    /** A slow replica is worth a wait, but only a short one: a stale answer is better than none. */
    private boolean mayFindFresher(Part part, GetReply stale, long nowMs) {
        if (Part.isBearable(stale) && part.replica.allLag(nowMs)) {
            return false;
        }
        if (read.mayHaveFresherReplica(part, Part.isBearable(stale), route, nowMs)) {
            return nowMs - startMs < Math.min(Recovery.STALL_MS, (deadlineMs - startMs) / 2);
        }
        if (Part.isBearable(stale) && read.awaitsAny(part)) {
            part.replica.onNoneFresher(nowMs);
        }
        return false;
    }
}
