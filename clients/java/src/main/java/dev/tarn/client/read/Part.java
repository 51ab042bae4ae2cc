package dev.tarn.client.read;

import dev.tarn.client.route.Peer;
import dev.tarn.client.route.Replica;
import java.util.Arrays;

/** The {@link PartitionGroups groups} of a batch-get that go to one server in one call. */
final class Part {
    final Replica replica;
    int[] groups;
    int size;
    /** In all its groups. */
    int keys;

    long sentMs;
    /** How long the server may wait to catch up. */
    int waitMs;
    /** When to look again at why there is no answer. */
    long dueMs;
    /** Its keys no longer wait for it, though its answer still counts. */
    boolean released;

    Part(Replica replica, int expectedGroups) {
        this.replica = replica;
        groups = new int[expectedGroups];
    }

    Peer peer() {
        return replica.peer();
    }

    /** Looks again once it is half as old again. */
    void waitOn(long nowMs) {
        dueMs = nowMs + Math.max(1, (nowMs - sentMs) / 2);
    }

    void add(int group, int groupKeys) {
        if (size == groups.length) {
            groups = Arrays.copyOf(groups, 2 * size);
        }
        groups[size++] = group;
        keys += groupKeys;
    }
}
