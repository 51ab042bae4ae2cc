package dev.tarn.client.read;

import dev.tarn.protocol.control.Partitions;

/**
 * Keys, grouped by their partition. A replica answers or refuses a partition's keys together, so a read chooses servers
 * and tracks its progress by group. Groups are numbered as their partitions first appear.
 */
final class PartitionGroups {
    /** All keys, by their index in the batch, one group after another. */
    final int[] keys;

    final int count;

    private final int[] partitions;
    private final int[] ends;

    /** Of the first so many of the keys. */
    PartitionGroups(Batch batch, int[] chosen, int size) {
        int atMost = Math.min(size, Partitions.read(batch.dataset));
        // Open addressing, at most half full. A slot holds a group plus one. No partitions collide unless there are
        // many.
        char[] table = new char[4 * Integer.highestOneBit(Math.max(1, atMost))];
        int mask = table.length - 1;
        char[] groupOf = new char[size];
        partitions = new int[atMost];
        ends = new int[atMost + 1];
        int groups = 0;
        for (int i = 0; i < size; i++) {
            int partition = batch.partitions[chosen[i]];
            int slot = partition & mask;
            while (table[slot] != 0 && partitions[table[slot] - 1] != partition) {
                slot = (slot + 1) & mask;
            }
            if (table[slot] == 0) {
                partitions[groups++] = partition;
                table[slot] = (char) groups;
            }
            groupOf[i] = (char) (table[slot] - 1);
            ends[table[slot]]++;
        }
        count = groups;
        // A counting sort: each entry is its group's start now, and has moved on to its end afterwards.
        for (int group = 1; group < count; group++) {
            ends[group] += ends[group - 1];
        }
        keys = new int[size];
        for (int i = 0; i < size; i++) {
            keys[ends[groupOf[i]]++] = chosen[i];
        }
    }

    int partition(int group) {
        return partitions[group];
    }

    int start(int group) {
        return group == 0 ? 0 : ends[group - 1];
    }

    int size(int group) {
        return end(group) - start(group);
    }

    int end(int group) {
        return ends[group];
    }
}
