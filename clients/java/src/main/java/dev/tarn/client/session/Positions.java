package dev.tarn.client.session;

import java.util.Arrays;

/** Stream positions by partition, in room that grows with the partitions that have one. Not thread-safe. */
public final class Positions {
    /** Open addressing, at most half full. A slot holds a partition plus one. */
    private int[] slots = new int[2];

    private long[] positions = new long[2];
    private int size;
    private int end;

    public static Positions of(long... byPartition) {
        Positions all = new Positions();
        for (int partition = 0; partition < byPartition.length; partition++) {
            all.raise(partition, byPartition[partition]);
        }
        return all;
    }

    /** The number of partitions that have a position. */
    public int size() {
        return size;
    }

    /** One past the highest of them. */
    public int end() {
        return end;
    }

    /** Those partitions, in order. */
    public int[] partitions() {
        return Arrays.stream(slots)
                .filter(slot -> slot > 0)
                .map(slot -> slot - 1)
                .sorted()
                .toArray();
    }

    /** 0 if it has none. */
    public long get(int partition) {
        return positions[slotOf(partition)];
    }

    public void raise(int partition, long position) {
        if (position <= 0) {
            return;
        }
        int slot = slotOf(partition);
        positions[slot] = Math.max(positions[slot], position);
        if (slots[slot] == 0) {
            slots[slot] = partition + 1;
            end = Math.max(end, partition + 1);
            if (2 * ++size > slots.length) {
                grow();
            }
        }
    }

    private void grow() {
        int[] oldSlots = slots;
        long[] oldPositions = positions;
        slots = new int[2 * oldSlots.length];
        positions = new long[slots.length];
        size = 0;
        for (int slot = 0; slot < oldSlots.length; slot++) {
            raise(oldSlots[slot] - 1, oldPositions[slot]);
        }
    }

    private int slotOf(int partition) {
        int mask = slots.length - 1;
        int slot = (partition * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(mask);
        while (slots[slot] != 0 && slots[slot] != partition + 1) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }
}
