package dev.tarn.client;

import dev.tarn.client.Route.Replica;
import java.util.Arrays;

/** The keys of a batch-get that go to one server in one call. They are named by their index in the request. */
final class Part {
    final Replica replica;
    int[] keys;
    int size;
    long sentMs;
    /** How long the server may wait to catch up. */
    int waitMs;
    /** When to look again at why there is no answer. */
    long dueMs;
    /** Its keys no longer wait for it, though its answer still counts. */
    boolean released;

    Part(Replica replica, int expectedKeys) {
        this.replica = replica;
        keys = new int[expectedKeys];
    }

    Peer peer() {
        return replica.peer();
    }

    /** Looks again once it is half as old again. */
    void waitOn(long nowMs) {
        dueMs = nowMs + Math.max(1, (nowMs - sentMs) / 2);
    }

    void add(int key) {
        if (size == keys.length) {
            keys = Arrays.copyOf(keys, 2 * size);
        }
        keys[size++] = key;
    }
}
