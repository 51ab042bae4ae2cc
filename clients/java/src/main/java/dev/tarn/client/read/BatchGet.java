package dev.tarn.client.read;

import static java.util.Objects.requireNonNull;

import dev.tarn.client.cache.CacheUse;
import dev.tarn.client.overload.ReadLimit;
import dev.tarn.client.route.Health;
import dev.tarn.client.route.Latency;
import dev.tarn.client.route.Peer;
import dev.tarn.client.route.Route;
import dev.tarn.client.route.Router;
import dev.tarn.client.route.VersionChoice;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetReply.Outcome;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides how one batch-get goes on: which version to read, and when to hedge, fail over, pause or give up. Events go
 * in, and {@link #next} says what to do. Not thread-safe; {@link Read} drives it.
 *
 * <p>It reads the version that the client names, or a newer one that its session or a reply calls for. When a key has tried every replica, the whole request falls
 * back to an older version if the replicas lack this one and the session allows. Otherwise it pauses and starts over.
 */
final class BatchGet {
    /** A part has failed once its server has said nothing for this much longer than an answer may take. */
    private static final long SILENCE_MS = 250;
    /** Past this age, a part has failed even if its server answers others. */
    private static final long STALL_MS = 2000;

    /** With less time left, a read takes the version that is at hand. Waiting or going abroad could cost it all. */
    private static final long HURRY_MS = 250;

    private static final long BAD_LAG_MS = 5000;
    private static final long FIRST_PAUSE_MS = 8;
    private static final long MAX_PAUSE_MS = 256;
    private static final long MAX_GRACE_MS = 50;
    private static final long NEVER = Long.MAX_VALUE;

    final Batch batch;

    private final ReadRequest<?> request;
    private final @Nullable CacheUse cache;
    private final long deadlineMs;
    /** The number under which servers know the held push that is read, which is then the only version; or 0. */
    private final long heldVersion;

    private final ReadLimit limit;
    private final List<Latency> unreached = new ArrayList<>();

    /** Stale answers at the version that is read, in case no neighbour has better. */
    private final Map<Part, GetReply> setAside = new LinkedHashMap<>();

    private Route route;
    private VersionRead read;
    private long newestVersion;
    /** The oldest version that a reply has given as current. */
    private long oldestCurrent = Long.MAX_VALUE;

    private int salt;
    private long pauseMs = FIRST_PAUSE_MS;
    private long resumeAtMs = NEVER;
    /** Grows with each hedge: a request that is slow twice is probably slow everywhere, and copies only add load. */
    private long graceMs;

    private long startMs = NEVER;
    private long distanceMs;
    private boolean backingOff;
    private boolean metDeadServer;
    private boolean sessionAhead;
    private @Nullable TarnException lastFailure;

    BatchGet(ReadRequest<?> request, Batch batch, @Nullable CacheUse cache, Route route, long nowMs, int salt) {
        this.request = request;
        this.batch = batch;
        this.cache = cache;
        this.route = route;
        this.salt = salt;
        deadlineMs = request.deadlineMs();
        limit = route.limits.of(batch);
        heldVersion = heldVersion(route, request.options().heldPush());
        newestVersion = versionFor(route.versions.forNewRead(nowMs));
        read = new VersionRead(newestVersion, batch, cache, nowMs);
    }

    private static long heldVersion(Route route, long heldPush) {
        if (heldPush == 0) {
            return 0;
        }
        if (States.push(route.dataset, heldPush)
                .filter(push -> push.getHeld() && States.running(push))
                .isEmpty()) {
            throw new TarnException(
                    ErrorCode.NOT_FOUND,
                    route.dataset.getSpec().getName() + " has no held push "
                            + HexFormat.of().toHexDigits(heldPush));
        }
        return States.previewNumber(heldPush);
    }

    private long versionFor(long named) {
        return heldVersion != 0 ? heldVersion : Math.max(named, batch.versionFloor);
    }

    ReadLimit limit() {
        return limit;
    }

    boolean isSingleValue() {
        return batch.keys.length == 1 && request.view() == null && heldVersion == 0;
    }

    /** Whether its answer would suit the other in every way, and come in time. A later version may be a canary. */
    boolean canAnswer(BatchGet later) {
        return route == later.route
                && deadlineMs <= later.deadlineMs
                && read.version() == later.read.version()
                && batch.versionFloor >= later.batch.versionFloor
                && batch.minPositions[0] >= later.batch.minPositions[0]
                && Arrays.equals(batch.keys[0], later.batch.keys[0]);
    }

    /** For a read that is complete. */
    Answers finish(Router router, long nowMs) {
        Answers answers = read.answers;
        if (fellBack() || batch.keys.length == 0) {
            // No server's lag says for how long a newer version has been current.
            answers.freshAsOfMs = Math.min(answers.freshAsOfMs, router.currentAsOfMs(route, read.version()));
        }
        if (cache != null) {
            cache.count(read.hits);
            route.versions.onConfirmed(read.confirmedBytes, nowMs);
            request.meters().cachedKeys.add(read.hits);
            request.meters().confirmedKeys.add(read.confirmed);
        }
        return answers;
    }

    VersionRead read() {
        return read;
    }

    Route route() {
        return route;
    }

    private boolean fellBack() {
        return read.version() < newestVersion;
    }

    long startMs() {
        return startMs;
    }

    /** The round trip to the farthest region that has answered it. */
    long distanceMs() {
        return distanceMs;
    }

    /** Whether its time goes to a fault, and not to a queue. */
    boolean awaitsRecovery() {
        return metDeadServer || (resumeAtMs != NEVER && !backingOff);
    }

    /** The parts to send now. Throws when the request has failed. */
    List<Part> next(Route latest, long nowMs) {
        if (latest != route) {
            route = latest;
            read.startOver();
        }
        startMs = Math.min(startMs, nowMs);
        if (!setAside.isEmpty() && settleForStale(nowMs)) {
            return List.of();
        }
        if (nowMs >= deadlineMs) {
            throw timeout();
        }
        if (nowMs >= resumeAtMs) {
            resume(nowMs);
        }
        List<Part> parts = plan(nowMs);
        while (read.isStuckOnVersion() && mayFallBack()) {
            moveTo(route.fallbackFrom(read.version()), nowMs);
            parts = plan(nowMs);
        }
        if (read.isStuck()) {
            pause(nowMs);
        }
        return parts;
    }

    /** Takes the stale answers that the region can no longer improve on. Returns whether the read is then complete. */
    private boolean settleForStale(long nowMs) {
        for (Part part : List.copyOf(setAside.keySet())) {
            if (!mayFindFresher(part, nowMs)) {
                read.accept(part, requireNonNull(setAside.remove(part)));
            }
        }
        return read.complete();
    }

    /** Even an empty disk holds a version that has no push. It is a fallback only where a server still serves it. */
    private boolean mayFallBack() {
        long fallback = route.fallbackFrom(read.version());
        return heldVersion == 0
                && fallback >= batch.versionFloor
                && (route.hasPush(fallback) || oldestCurrent <= fallback);
    }

    /** Plans again for keys that went to a server that is down, since those don't wait. */
    private List<Part> plan(long nowMs) {
        if (backingOff || !read.hasUnsent()) {
            return List.of();
        }
        List<Part> parts = read.plan(route, nowMs, deadlineMs, graceMs, unreached, salt++);
        while (read.hasUnsent()) {
            parts.addAll(read.plan(route, nowMs, deadlineMs, graceMs, unreached, salt++));
        }
        return parts;
    }

    /** When {@link #onTimer} is next needed. */
    long wakeAtMs() {
        long wakeAtMs = Math.min(deadlineMs, resumeAtMs);
        for (Part part : read.waiting) {
            wakeAtMs = Math.min(wakeAtMs, part.dueMs);
        }
        return wakeAtMs;
    }

    void onReply(VersionRead origin, Part part, GetReply reply, long nowMs) {
        if (part.sentMs - reply.lagMs() > startMs && heldVersion == 0 && lacksTheSession(origin, reply)) {
            throw new TarnException(
                    ErrorCode.SESSION_AHEAD,
                    "The session claims a write or version that "
                            + route.dataset.getSpec().getName()
                            + " doesn't have: its token is forged, or the log has lost data. Start a new session");
        }
        oldestCurrent = Math.min(oldestCurrent, reply.currentVersion());
        if (part.replica.remote()) {
            distanceMs = Math.max(distanceMs, part.peer().latency.distanceMs());
        }
        if (reply.lagMs() > BAD_LAG_MS || has(reply, Outcome.NOT_SERVING)) {
            part.peer().suspect(Health.STALE, nowMs);
        }
        if (heldVersion == 0 && reply.currentVersion() > newestVersion && callsForItsVersion(part, reply, nowMs)) {
            newestVersion = reply.currentVersion();
            sessionAhead |= isSessionAhead();
            moveTo(newestVersion, nowMs);
        } else if (origin == read
                && reply.currentVersion() < read.version()
                && deadlineMs - nowMs < HURRY_MS
                && mayFallBack()) {
            moveTo(route.fallbackFrom(read.version()), nowMs);
        } else if (origin == read && reply.lagMs() > BAD_LAG_MS && mayFindFresher(part, nowMs)) {
            setAside.put(part, reply);
            read.release(part);
        } else if (origin == read) {
            read.accept(part, reply);
        }
    }

    /** For a reply that shows a newer version. While the client puts off naming that, the older one will usually do. */
    private boolean callsForItsVersion(Part part, GetReply reply, long nowMs) {
        VersionChoice versions = route.versions;
        if (!part.replica.remote()) {
            // What one read has seen abroad must not send the client's other reads there too.
            versions.learn(reply.currentVersion(), nowMs);
        }
        return reply.currentVersion() <= versions.named(nowMs)
                || reply.currentVersion() > versions.newest()
                || reply.lagMs() > BAD_LAG_MS
                || has(reply, Outcome.NO_VERSION);
    }

    /** A slow replica is worth a wait, but only a short one: a stale answer is better than none. */
    private boolean mayFindFresher(Part part, long nowMs) {
        return nowMs - startMs < Math.min(STALL_MS, (deadlineMs - startMs) / 2)
                && read.mayHaveFreshNeighbour(part, route);
    }

    /** From a server that has all that was saved before the read began, this proves that waiting won't help. */
    private boolean lacksTheSession(VersionRead origin, GetReply reply) {
        // A server names a canary only to a read that asks for it.
        if (reply.currentVersion() < batch.versionFloor && origin.version() > batch.versionFloor) {
            return false;
        }
        Outcome lacking = reply.currentVersion() < batch.versionFloor ? Outcome.NO_VERSION : Outcome.BEHIND;
        return reply.outcomes().length > 0 && Arrays.stream(reply.outcomes()).allMatch(lacking::equals);
    }

    private static boolean has(GetReply reply, Outcome wanted) {
        for (Outcome outcome : reply.outcomes()) {
            if (outcome == wanted) {
                return true;
            }
        }
        return false;
    }

    /** Throws if no other replica would do better. */
    void onFailure(VersionRead origin, Part part, TarnException failure, long nowMs) {
        lastFailure = failure;
        switch (failure.code()) {
            case INVALID, TOO_LARGE, UNAUTHENTICATED, FORBIDDEN -> throw failure;
            case OVERLOADED -> {
                part.peer().suspect(Health.SHEDDING, nowMs);
                part.peer().latency.onShed();
                if (origin == read && !part.released) {
                    backOff(failure, nowMs);
                }
            }
            case UNAVAILABLE, NOT_FOUND -> {}
            default -> part.peer().suspect(Health.STALE, nowMs);
        }
        origin.release(part);
    }

    /** A retry after shedding waits, and is paid for. It starts over, so that it stays in the region. */
    private void backOff(TarnException overloaded, long nowMs) {
        if (!limit.retries.mayRetry()) {
            limit.onRefusedByServers(nowMs);
            throw overloaded;
        }
        backingOff = true;
        pause(nowMs);
    }

    void onTimer(long nowMs) {
        for (Part part : List.copyOf(read.waiting)) {
            if (nowMs >= part.dueMs) {
                onOverdue(part, nowMs);
            }
        }
    }

    private void onOverdue(Part part, long nowMs) {
        Peer peer = part.peer();
        long ageMs = nowMs - part.sentMs;
        if (ageMs < STALL_MS && peer.latency.isLikeLatest(ageMs)) {
            part.waitOn(nowMs);
            return;
        }
        long silenceMs = peer.silenceMs(part.sentMs, nowMs);
        boolean silent = silenceMs >= Math.min(ageMs, peer.latency.patienceMs());
        boolean dead = silenceMs >= peer.latency.patienceMs() + SILENCE_MS;
        metDeadServer |= dead;
        peer.suspect(dead ? Health.DOWN : silent ? Health.SILENT : Health.SLOW, nowMs);
        if (silent && part.replica.remote()) {
            unreached.add(peer.latency);
        }
        // Failing over is always allowed; only a hedge needs the budget.
        if (ageMs >= STALL_MS || (read.canHedge(part, route) && (dead || mayHedge(silent)))) {
            read.release(part);
            graceMs = Math.max(graceMs, Math.min(MAX_GRACE_MS, 2 * ageMs));
        } else {
            part.waitOn(nowMs);
        }
    }

    /** While reads wait for their turn, a server that is merely slow is no slower than the others. */
    private boolean mayHedge(boolean silent) {
        return (silent || !limit.isCrowded()) && limit.retries.mayHedge();
    }

    private void pause(long nowMs) {
        if (resumeAtMs == NEVER) {
            resumeAtMs = nowMs + pauseMs / 2 + Math.floorMod(salt, pauseMs / 2);
            pauseMs = Math.min(MAX_PAUSE_MS, 2 * pauseMs);
        }
    }

    private void resume(long nowMs) {
        sessionAhead |= isSessionAhead();
        resumeAtMs = NEVER;
        backingOff = false;
        unreached.clear();
        newestVersion = versionFor(Math.max(newestVersion, route.versions.named(nowMs)));
        if (fellBack()) {
            moveTo(newestVersion, nowMs);
        } else {
            read.startOver();
        }
    }

    private void moveTo(long version, long nowMs) {
        setAside.clear();
        read = new VersionRead(version, batch, cache, nowMs);
    }

    private boolean isSessionAhead() {
        return read.sawBehind() || (read.sawNoVersion() && read.version() > 0 && read.version() == batch.versionFloor);
    }

    private TarnException timeout() {
        String name = route.dataset.getSpec().getName();
        if (sessionAhead || isSessionAhead()) {
            return new TarnException(
                    ErrorCode.SESSION_AHEAD,
                    "No replica of " + name + " that could be reached in time has caught up with the session");
        }
        if (lastFailure != null && lastFailure.code() == ErrorCode.OVERLOADED) {
            return lastFailure;
        }
        String cause = lastFailure == null ? "" : ". The last failure was: " + lastFailure.getMessage();
        return new TarnException(
                ErrorCode.UNAVAILABLE, "No replica of " + name + " could answer in time" + cause, lastFailure);
    }
}
