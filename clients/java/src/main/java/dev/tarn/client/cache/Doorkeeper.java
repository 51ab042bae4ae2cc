package dev.tarn.client.cache;

/**
 * Keeps keys that don't repeat out of a cache, where each would cost a copy and an eviction. Threads share it without
 * locks; a lost update only delays a key's entry.
 */
public final class Doorkeeper {
    private static final int SLOTS = 1 << 16;

    private final short[] lastSeen = new short[SLOTS];

    /** Notes the key, and says whether it was among the last few tens of thousands. */
    boolean hasSeen(long hash) {
        int slot = (int) hash & (SLOTS - 1);
        short tag = (short) (hash >>> Short.SIZE);
        boolean seen = lastSeen[slot] == tag;
        lastSeen[slot] = tag;
        return seen;
    }
}
