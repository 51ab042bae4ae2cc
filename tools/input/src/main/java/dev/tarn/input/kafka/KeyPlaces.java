package dev.tarn.input.kafka;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * The partition in which each key was first seen, in at most 32 bytes a key. When it is full it gives up half of its hashes, for
 * which the messages must be shown again.
 */
final class KeyPlaces {
    private static final int FIRST_SLOTS = 16;
    private static final int USED = 1;
    private static final int NEEDS_ORDER = 2;
    private static final int MOVED = 4;
    private static final int FLAG_BITS = 3;

    /** The hashes that begin with so many bits of the prefix. */
    private record Share(long prefix, int bits) {
        boolean has(long hash) {
            return Long.numberOfLeadingZeros(hash ^ prefix) >= bits;
        }
    }

    private final int mostSlots;
    private final Deque<Share> givenUp = new ArrayDeque<>();
    private Share share = new Share(0, 0);
    private long[] hashes = new long[FIRST_SLOTS];
    private int[] places = new int[FIRST_SLOTS];
    private int size;

    KeyPlaces(long mostBytes) {
        mostSlots = Integer.highestOneBit(Math.clamp(mostBytes / (Long.BYTES + Integer.BYTES), FIRST_SLOTS, 1 << 30));
    }

    /** Whether the key has now been in two partitions, and the order of one of its messages matters. */
    boolean add(long hash, int partition, boolean needsOrder) {
        while (size >= places.length / 4 * 3) {
            makeRoom();
        }
        if (!share.has(hash)) {
            return false;
        }
        int slot = slotOf(hash);
        if (places[slot] == 0) {
            put(slot, hash, partition << FLAG_BITS | USED);
        }
        places[slot] |= (needsOrder ? NEEDS_ORDER : 0) | (places[slot] >>> FLAG_BITS == partition ? 0 : MOVED);
        return (places[slot] & (NEEDS_ORDER | MOVED)) == (NEEDS_ORDER | MOVED);
    }

    /** Whether it has all keys that it was shown. */
    boolean isWhole() {
        return share.bits == 0;
    }

    /** Starts on hashes that it gave up, if any are left. */
    boolean turnToNextShare() {
        if (givenUp.isEmpty()) {
            return false;
        }
        share = givenUp.pop();
        Arrays.fill(places, 0);
        size = 0;
        return true;
    }

    private void makeRoom() {
        long[] oldHashes = hashes;
        int[] oldPlaces = places;
        if (places.length == mostSlots) {
            givenUp.push(new Share(share.prefix | Long.MIN_VALUE >>> share.bits, share.bits + 1));
            share = new Share(share.prefix, share.bits + 1);
        }
        int slots = places.length == mostSlots ? mostSlots : 2 * places.length;
        hashes = new long[slots];
        places = new int[slots];
        size = 0;
        for (int old = 0; old < oldPlaces.length; old++) {
            if (oldPlaces[old] != 0 && share.has(oldHashes[old])) {
                put(slotOf(oldHashes[old]), oldHashes[old], oldPlaces[old]);
            }
        }
    }

    private void put(int slot, long hash, int place) {
        hashes[slot] = hash;
        places[slot] = place;
        size++;
    }

    private int slotOf(long hash) {
        int mask = places.length - 1;
        int slot = (int) hash & mask;
        while (places[slot] != 0 && hashes[slot] != hash) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }
}
