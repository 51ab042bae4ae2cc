package dev.tarn.client.read;

import dev.tarn.client.ValueViews;
import dev.tarn.client.cache.CacheUse;
import dev.tarn.client.route.Latency;
import dev.tarn.client.route.Replica;
import dev.tarn.client.route.Route;
import dev.tarn.protocol.control.PushSchemas;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetReply.Outcome;
import dev.tarn.protocol.get.GetRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A batch-get's progress at one version. Not thread-safe. */
final class VersionRead {
    /** On a retry after a replica was behind: long enough for the feed to arrive, and shorter than a trip abroad. */
    private static final int CATCH_UP_WAIT_MS = 20;
    /** A part's allowance for its size. */
    private static final int KEYS_PER_MS = 100;
    /** In an outage every waiting read asks every replica again and again, which would bury the client's own threads. */
    private static final int MAX_CALLS_WHILE_DOWN = 32;

    // A group goes from UNSENT to SENT, and from there back, or on to ANSWERED. It is STUCK, in place of SENT, if it
    // has
    // tried all its replicas, until the read starts over. A late answer can end any state.
    private static final byte UNSENT = 0;
    private static final byte SENT = 1;
    private static final byte STUCK = 2;
    private static final byte ANSWERED = 3;
    private static final byte STATE = 3;
    // Why replicas have refused a group.
    private static final byte BEHIND = 4;
    private static final byte NO_VERSION = 8;

    final Answers answers;
    /** The parts that keys wait for. */
    final List<Part> waiting = new ArrayList<>();
    /** The keys that the cache has answered alone. */
    final int hits;

    /** The keys whose values servers have confirmed, unsent. */
    int confirmed;

    long confirmedBytes;

    private final Batch batch;
    private final @Nullable CacheUse cache;
    private final PartitionGroups groups;
    private final byte[] flags;
    /** Per group, a bit for each of its replicas in the route. */
    private final long[] tried;

    private int unsent;
    private int stuck;
    private int unanswered;
    private long valueBytes;

    VersionRead(long version, Batch batch, @Nullable CacheUse cache, long nowMs) {
        this.batch = batch;
        this.cache = cache;
        answers = new Answers(version, batch.keys.length);
        int[] open = new int[batch.keys.length];
        int opened = 0;
        for (int key = 0; key < open.length; key++) {
            if (cache == null || !cache.fill(answers, key, nowMs)) {
                open[opened++] = key;
            }
        }
        hits = open.length - opened;
        groups = new PartitionGroups(batch, open, opened);
        flags = new byte[groups.count];
        tried = new long[groups.count];
        unsent = groups.count;
        unanswered = groups.count;
    }

    long version() {
        return answers.version;
    }

    boolean complete() {
        return unanswered == 0;
    }

    boolean hasUnsent() {
        return unsent > 0;
    }

    boolean isStuck() {
        return stuck > 0;
    }

    boolean sawBehind() {
        return anyHas(BEHIND, BEHIND);
    }

    boolean sawNoVersion() {
        return anyHas(NO_VERSION, NO_VERSION);
    }

    /** Whether trying on is hopeless because replicas lack the version. */
    boolean isStuckOnVersion() {
        return stuck > 0 && anyHas(STATE | NO_VERSION, STUCK | NO_VERSION);
    }

    /** Gives the unsent groups to replicas that they haven't tried. The grace is added to the time that each may take. */
    List<Part> plan(Route route, long nowMs, long deadlineMs, long graceMs, List<Latency> unreached, int salt) {
        ReplicaSelector selector = new ReplicaSelector(unsent, route.servers, nowMs, deadlineMs, unreached, salt);
        int waitMs = 0;
        for (int group = 0; group < flags.length; group++) {
            if (state(group) == UNSENT) {
                waitMs = isWorthWaiting(group) ? CATCH_UP_WAIT_MS : waitMs;
                int keys = groups.end(group) - groups.start(group);
                int replica = selector.assign(group, keys, replicasOf(group, route), tried[group]);
                setState(group, replica < 0 ? STUCK : SENT);
                tried[group] |= replica < 0 ? 0 : 1L << replica;
            }
        }
        List<Part> parts = new ArrayList<>(selector.parts().size());
        for (Part part : selector.parts()) {
            part.sentMs = nowMs;
            part.waitMs = waitMs;
            part.dueMs = nowMs + graceMs + waitMs + part.peer().latency.patienceMs() + part.keys / KEYS_PER_MS;
            waiting.add(part);
            if (part.replica.isDown()) {
                // Worth asking as a last resort, but not worth waiting for.
                release(part);
                if (part.peer().inFlight.get() >= MAX_CALLS_WHILE_DOWN) {
                    continue;
                }
            }
            parts.add(part);
        }
        return parts;
    }

    /** Some replica has shown the session its write, so asking the others first is quicker than waiting at one. */
    private boolean isWorthWaiting(int group) {
        return (flags[group] & NO_VERSION) != 0
                || ((flags[group] & BEHIND) != 0 && Long.bitCount(tried[group]) >= States.FEWEST_REPLICAS - 1);
    }

    /** For a part that has just been planned. */
    GetRequest requestFor(Part part, ReadRequest<?> request) {
        byte[][] keys = new byte[part.keys][];
        long[] minPositions = new long[part.keys];
        long[] held = cache == null ? GetRequest.NONE_HELD : new long[part.keys];
        int next = 0;
        for (int i = 0; i < part.size; i++) {
            int group = part.groups[i];
            for (int at = groups.start(group); at < groups.end(group); at++, next++) {
                int key = groups.keys[at];
                keys[next] = batch.keys[key];
                minPositions[next] = batch.minPositions[key];
                if (cache != null) {
                    held[next] = answers.arrays[key] == null ? GetRequest.NOT_HELD : answers.positions[key];
                }
            }
        }
        return new GetRequest(
                batch.dataset.getId(),
                version(),
                keys,
                minPositions,
                part.waitMs,
                request.view(),
                true,
                (int) (request.deadlineMs() - part.sentMs),
                request.view() == null ? 0 : PushSchemas.newestShown(batch.dataset),
                part.replica.remote(),
                held);
    }

    /** Takes the groups that the reply is the first to answer whole. Throws once the values are past the limit. */
    void accept(Part part, GetReply reply) {
        long freshAsOfMs = part.sentMs - reply.lagMs();
        int before = unanswered;
        for (int i = 0, first = 0; i < part.size; i++) {
            int group = part.groups[i];
            int keys = groups.end(group) - groups.start(group);
            if (state(group) != ANSWERED && answersAll(group, reply.outcomes(), first, keys)) {
                take(group, reply, first, freshAsOfMs);
            }
            first += keys;
        }
        if (unanswered < before) {
            answers.keep(reply);
            answers.freshAsOfMs = Math.min(answers.freshAsOfMs, freshAsOfMs);
            answers.streamFreshAsOfMs = Math.min(answers.streamFreshAsOfMs, part.sentMs - reply.streamLagMs());
        }
        release(part);
        ValueViews.checkSize(valueBytes);
    }

    private boolean answersAll(int group, Outcome[] outcomes, int first, int keys) {
        for (int index = first; index < first + keys; index++) {
            Outcome outcome = outcomes[index];
            if (outcome == Outcome.BEHIND || outcome == Outcome.NO_VERSION || outcome == Outcome.NOT_SERVING) {
                flags[group] |= outcome == Outcome.BEHIND ? BEHIND : outcome == Outcome.NO_VERSION ? NO_VERSION : 0;
                return false;
            }
        }
        return true;
    }

    private void take(int group, GetReply reply, int first, long freshAsOfMs) {
        for (int at = groups.start(group), index = first; at < groups.end(group); at++, index++) {
            int key = groups.keys[at];
            if (cache != null && reply.outcomes()[index] == Outcome.UNCHANGED) {
                cache.onConfirmed(key, freshAsOfMs);
                confirmed++;
                confirmedBytes += answers.lengths[key];
            } else {
                answers.set(key, reply, index);
                if (cache != null) {
                    cache.onSent(answers, key, freshAsOfMs);
                }
            }
            valueBytes += answers.lengths[key];
        }
        setState(group, ANSWERED);
        flags[group] = ANSWERED;
        unanswered--;
    }

    /** Stops waiting for the part, so that its unanswered groups go to other replicas. */
    void release(Part part) {
        if (part.released) {
            return;
        }
        part.released = true;
        waiting.remove(part);
        for (int i = 0; i < part.size; i++) {
            if (state(part.groups[i]) == SENT) {
                setState(part.groups[i], UNSENT);
            }
        }
    }

    /** Whether some group of the part is unanswered, and has a replica left to try. */
    boolean canHedge(Part part, Route route) {
        return Arrays.stream(part.groups, 0, part.size)
                .anyMatch(group ->
                        state(group) != ANSWERED && Long.bitCount(tried[group]) < replicasOf(group, route).length);
    }

    boolean mayHaveFreshNeighbour(Part part, Route route) {
        return Arrays.stream(part.groups, 0, part.size)
                .filter(group -> state(group) != ANSWERED)
                .anyMatch(group -> Arrays.stream(replicasOf(group, route)).anyMatch(Replica::isFreshNeighbour));
    }

    /** Lets every group try all its replicas again. */
    void startOver() {
        Arrays.fill(tried, 0);
        for (int group = 0; group < flags.length; group++) {
            if (state(group) == STUCK) {
                setState(group, UNSENT);
            }
        }
    }

    private Replica[] replicasOf(int group, Route route) {
        return route.replicas[groups.partition(group)];
    }

    private int state(int group) {
        return flags[group] & STATE;
    }

    private void setState(int group, byte state) {
        unsent += (state == UNSENT ? 1 : 0) - (state(group) == UNSENT ? 1 : 0);
        stuck += (state == STUCK ? 1 : 0) - (state(group) == STUCK ? 1 : 0);
        flags[group] = (byte) ((flags[group] & ~STATE) | state);
    }

    private boolean anyHas(int mask, int bits) {
        for (byte group : flags) {
            if ((group & mask) == bits) {
                return true;
            }
        }
        return false;
    }
}
