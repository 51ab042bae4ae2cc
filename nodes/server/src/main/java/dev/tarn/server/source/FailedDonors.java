package dev.tarn.server.source;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.runtime.Loop;
import java.util.HashMap;
import java.util.Map;

/**
 * The peers that have failed one copy, of a base or of a stream. Such a peer may still answer probes well, so the {@link SourceRule}
 * passes it over, and for twice as long after each failure in a row. It does the same with the server's {@link SlowDonors}.
 * Call it on the loop alone.
 */
public final class FailedDonors {
    private static final long SHORTEST_MS = 2_000;
    private static final long LONGEST_MS = 16_000;

    /** A peer's budget starves nobody for so long, unless the steps that it has admitted never end. */
    private static final long REFUSING_MS = 30_000;

    private final Loop loop;
    private final SlowDonors slow;
    private final Map<String, Pause> pauses = new HashMap<>();
    private final Map<String, Long> refusingSinceMs = new HashMap<>();

    private long retriedMs = Long.MIN_VALUE;

    private record Pause(long lengthMs, long untilMs) {}

    public FailedDonors(Loop loop, SlowDonors slow) {
        this.slow = slow;
        this.loop = loop;
    }

    public void gave(String peer) {
        pauses.remove(peer);
        refusingSinceMs.remove(peer);
    }

    public void gaveNothing(String peer) {
        refusingSinceMs.remove(peer);
        pause(peer);
    }

    private void pause(String peer) {
        Pause last = pauses.get(peer);
        long lengthMs = last == null ? SHORTEST_MS : Math.min(2 * last.lengthMs(), LONGEST_MS);
        pauses.put(peer, new Pause(lengthMs, loop.nowMs() + lengthMs));
    }

    /** A refusal by the peer's budget counts only once it has lasted. */
    public void failed(String peer, TarnException failure) {
        if (failure.code() != ErrorCode.OVERLOADED) {
            gaveNothing(peer);
        } else if (loop.nowMs() - refusingSinceMs.computeIfAbsent(peer, _ -> loop.nowMs()) >= REFUSING_MS) {
            pause(peer);
        }
    }

    /** Whether a peer is passed over for its refusals, and so may be merely busy. */
    public boolean passesOverBusy() {
        return refusingSinceMs.keySet().stream().anyMatch(this::isPaused);
    }

    /** Whether the peer has failed, and has given nothing since. */
    public boolean contains(String peer) {
        return pauses.containsKey(peer) || isOutrun(peer);
    }

    public boolean passesOver(String peer) {
        return isPaused(peer) || isOutrun(peer);
    }

    public boolean isOutrun(String peer) {
        return slow.isOutrunSince(peer, retriedMs);
    }

    boolean isPaused(String peer) {
        Pause pause = pauses.get(peer);
        return pause != null && loop.nowMs() < pause.untilMs();
    }

    /** Ends the pauses, for a copy that the log can't supply either. */
    public void retryAll() {
        retriedMs = loop.nowMs();
        pauses.replaceAll((_, pause) -> new Pause(pause.lengthMs(), loop.nowMs()));
    }
}
