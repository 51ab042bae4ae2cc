package dev.tarn.client;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A read of one key, and the later ones that wait for its answer. A read may join only if the leader demands of a
 * replica all that it would itself, so its session is kept. Its lag counts from when the leader was sent. Thread-safe.
 */
final class SharedRead {
    private static final long HOT_FOR_MS = 100;

    final byte[] key;

    private final List<RunningGet> followers = new ArrayList<>();
    private @Nullable RunningGet leader;
    private volatile long hotUntilMs = Long.MAX_VALUE;

    SharedRead(byte[] key, RunningGet leader) {
        this.key = key.clone();
        this.leader = leader;
    }

    boolean isHot(long nowMs) {
        return nowMs < hotUntilMs;
    }

    synchronized boolean join(RunningGet get) {
        return leader != null && leader.canAnswer(get) && followers.add(get);
    }

    /** Returns the followers, the first time. */
    synchronized List<RunningGet> end(long nowMs) {
        if (leader == null) {
            return List.of();
        }
        leader = null;
        hotUntilMs = followers.isEmpty() ? nowMs : nowMs + HOT_FOR_MS;
        List<RunningGet> waiting = List.copyOf(followers);
        followers.clear();
        return waiting;
    }
}
