package dev.tarn.client;

import dev.tarn.protocol.control.States;
import dev.tarn.protocol.get.GetReply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A batch-get's progress at one version. Each key is answered, waiting for a part, unsent, or stuck because all its
 * replicas have been tried. Not thread-safe.
 */
final class VersionRead {
    /** On a retry after a replica was behind: long enough for the feed to arrive, and shorter than a trip abroad. */
    private static final int CATCH_UP_WAIT_MS = 20;
    /** A part's allowance for its size. */
    private static final int KEYS_PER_MS = 100;
    /** In an outage every waiting read asks every replica again and again, which would bury the client's own threads. */
    private static final int MAX_CALLS_WHILE_DOWN = 32;

    final long version;
    final byte[] @Nullable [] values;
    final long[] positions;
    /** The parts that keys wait for. */
    final List<Part> waiting = new ArrayList<>();
    /** The answers lack nothing that was saved before this time. */
    long freshAsOfMs = Long.MAX_VALUE;

    long valueBytes;

    private final int[] partitions;
    private final boolean[] answered;
    /** Per key, a bit for each of its replicas in the route. */
    private final long[] tried;

    private final BitSet unsent;
    private final BitSet stuck = new BitSet(0);
    private final BitSet behind = new BitSet(0);
    private final BitSet noVersion = new BitSet(0);
    private int unanswered;

    VersionRead(long version, int[] partitions) {
        this.version = version;
        this.partitions = partitions;
        unanswered = partitions.length;
        values = new byte[unanswered][];
        positions = new long[unanswered];
        answered = new boolean[unanswered];
        tried = new long[unanswered];
        unsent = new BitSet(unanswered);
        unsent.set(0, unanswered);
    }

    boolean complete() {
        return unanswered == 0;
    }

    /** Of a complete read, with values of its own. */
    VersionRead copy() {
        VersionRead copy = new VersionRead(version, partitions);
        copy.freshAsOfMs = freshAsOfMs;
        for (int key = 0; key < values.length; key++) {
            byte[] value = values[key];
            copy.answer(key, value == null ? null : value.clone(), positions[key]);
        }
        return copy;
    }

    boolean hasUnsent() {
        return !unsent.isEmpty();
    }

    boolean isStuck() {
        return anyUnanswered(stuck);
    }

    boolean sawBehind() {
        return anyUnanswered(behind);
    }

    boolean sawNoVersion() {
        return anyUnanswered(noVersion);
    }

    /** Whether trying on is hopeless because replicas lack the version. */
    boolean isStuckOnVersion() {
        return !stuck.isEmpty() && stuck.stream().anyMatch(key -> !answered[key] && noVersion.get(key));
    }

    /** Gives the unsent keys to replicas that they haven't tried. The grace is added to the time that each may take. */
    List<Part> plan(Route route, long nowMs, long deadlineMs, long graceMs, List<RegionPace> unreached, int salt) {
        Cover cover = new Cover(unsent.cardinality(), route.servers, nowMs, deadlineMs, unreached, salt);
        int waitMs = unsent.intersects(noVersion) || isBehindNearlyEverywhere() ? CATCH_UP_WAIT_MS : 0;
        for (int key = unsent.nextSetBit(0); key >= 0; key = unsent.nextSetBit(key + 1)) {
            if (answered[key]) {
                continue;
            }
            int replica = cover.assign(key, route.replicas[partitions[key]], tried[key]);
            if (replica < 0) {
                stuck.set(key);
            } else {
                tried[key] |= 1L << replica;
            }
        }
        unsent.clear();
        List<Part> parts = new ArrayList<>(cover.parts().size());
        for (Part part : cover.parts()) {
            part.sentMs = nowMs;
            part.waitMs = waitMs;
            part.dueMs = nowMs + graceMs + waitMs + part.peer().pace.patienceMs() + part.size / KEYS_PER_MS;
            waiting.add(part);
            if (part.peer().down() || part.replica.penalty() >= Penalty.DOWN) {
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
    private boolean isBehindNearlyEverywhere() {
        return unsent.intersects(behind)
                && behind.stream()
                        .anyMatch(key -> unsent.get(key) && Long.bitCount(tried[key]) >= States.FEWEST_REPLICAS - 1);
    }

    void accept(Part part, GetReply reply) {
        int before = unanswered;
        for (int i = 0; i < part.size; i++) {
            int key = part.keys[i];
            switch (reply.outcomes()[i]) {
                case FOUND -> answer(key, reply.values()[i], reply.positions()[i]);
                case ABSENT -> answer(key, null, reply.positions()[i]);
                case BEHIND -> behind.set(key);
                case NO_VERSION -> noVersion.set(key);
                case NOT_SERVING -> {}
            }
        }
        if (unanswered < before) {
            freshAsOfMs = Math.min(freshAsOfMs, part.sentMs - reply.lagMs());
        }
        release(part);
    }

    private void answer(int key, byte @Nullable [] value, long position) {
        if (!answered[key]) {
            answered[key] = true;
            values[key] = value;
            positions[key] = position;
            valueBytes += value == null ? 0 : value.length;
            unanswered--;
        }
    }

    /** Stops waiting for the part, so that its unanswered keys go to other replicas. */
    void release(Part part) {
        if (part.released) {
            return;
        }
        part.released = true;
        waiting.remove(part);
        for (int i = 0; i < part.size; i++) {
            if (!answered[part.keys[i]]) {
                unsent.set(part.keys[i]);
            }
        }
    }

    /** Whether some key of the part is unanswered, and has a replica left to try. */
    boolean canHedge(Part part, Route route) {
        return Arrays.stream(part.keys, 0, part.size)
                .anyMatch(key -> !answered[key] && Long.bitCount(tried[key]) < route.replicas[partitions[key]].length);
    }

    /** Whether some open key of the part has a replica in the client's region that is up, and not known to lag. */
    boolean mayHaveFreshNeighbour(Part part, Route route, long nowMs) {
        return Arrays.stream(part.keys, 0, part.size)
                .filter(key -> !answered[key])
                .anyMatch(key -> Arrays.stream(route.replicas[partitions[key]])
                        .anyMatch(replica -> replica.penalty() == Penalty.NONE
                                && !replica.peer().down()
                                && !replica.peer().lags(nowMs)));
    }

    /** Lets every key try all its replicas again. */
    void startOver() {
        Arrays.fill(tried, 0);
        unsent.or(stuck);
        stuck.clear();
    }

    private boolean anyUnanswered(BitSet keys) {
        return !keys.isEmpty() && keys.stream().anyMatch(key -> !answered[key]);
    }
}
