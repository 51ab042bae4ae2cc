package dev.tarn.store.stream;

import static dev.tarn.store.stream.IndexTable.NONE;

import dev.tarn.store.memory.Arenas;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds each key's last entry, off the heap. The low bits of a hash choose one of its {@link IndexTable}s, and a table
 * that outgrows 16 MiB is split by the next bit (extendible hashing). So no step of growth takes long or needs much memory.
 *
 * <p>One thread at a time changes it, and any read it without a lock.
 */
public final class StreamIndex implements KeyIndex, AutoCloseable {
    /** Half as many still fill several huge pages. */
    private static final int TABLE_KEYS = 1 << 19;

    private final int tableKeys;
    private final List<IndexSnapshot> snapshots = new CopyOnWriteArrayList<>();
    /** Each once. */
    private final List<IndexTable> tables = new ArrayList<>();
    /** By the low bits of a hash. A table that fewer bits tell from the others stands in several places. */
    private volatile IndexTable[] directory;

    private volatile long tableBytes;
    /** Other threads may see an older count. */
    private long keys;

    public StreamIndex(long expectedKeys) {
        this(expectedKeys, TABLE_KEYS);
    }

    StreamIndex(long expectedKeys, int tableKeys) {
        this.tableKeys = tableKeys;
        int depth = Long.SIZE - Long.numberOfLeadingZeros(expectedKeys / (tableKeys + 1));
        try {
            for (int suffix = 0; suffix < 1 << depth; suffix++) {
                tables.add(new IndexTable(depth, suffix, (int) (expectedKeys >> depth)));
            }
        } catch (RuntimeException e) {
            close();
            throw e;
        }
        directory = tables.toArray(IndexTable[]::new);
        tableBytes = tables.stream().mapToLong(IndexTable::bytes).sum();
    }

    /** The table in which a key is, or would be. Slots are numbered within it. */
    public IndexTable tableOf(long hash) {
        IndexTable[] all = directory;
        return all[(int) hash & (all.length - 1)];
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public @Nullable Slot get(long hash, int check) {
        while (true) {
            IndexTable table = tableOf(hash);
            try {
                int slot = table.find(hash, check);
                return slot == NONE ? null : new Slot(table.offset(slot), table.location(slot), table.size(slot));
            } catch (IllegalStateException replacedOrClosed) {
                Arenas.clearInterrupt();
                if (table == tableOf(hash)) {
                    throw replacedOrClosed;
                }
            }
        }
    }

    @Override
    public long keys() {
        return keys;
    }

    /** With that of its snapshots. */
    @Override
    public long bytes() {
        return tableBytes + snapshots.stream().mapToLong(IndexSnapshot::bytes).sum();
    }

    /** Makes room for so many keys, so that indexing them needs no more memory. */
    void reserve(int more) {
        for (int i = 0; i < tables.size(); ) {
            IndexTable table = tables.get(i);
            if (table.hasRoomFor(share(more, table.depth))) {
                i++;
            } else {
                grow(table, more);
            }
        }
        if (!snapshots.isEmpty()) {
            snapshots.forEach(snapshot -> snapshot.reserve(more));
        }
    }

    /** For a key that isn't here. */
    public void insert(long hash, int check, int size, long offset, long location) {
        if (!tableOf(hash).hasRoomFor(1)) {
            grow(tableOf(hash), 1);
        }
        tableOf(hash).insert(hash, check, size, offset, location);
        keys++;
    }

    public void update(IndexTable table, int slot, int size, long offset, long location) {
        save(table, slot);
        table.update(slot, size, offset, location);
    }

    public List<IndexTable> tables() {
        return List.copyOf(tables);
    }

    /** Drops the slots of a table that are not kept, and gives back the memory that it no longer needs. */
    public void retain(IndexTable table, IntPredicate kept) {
        int count = table.count(kept);
        if (count == table.keys() && !table.isOversized()) {
            return;
        }
        for (int slot = table.usedAfter(NONE); slot != NONE && !snapshots.isEmpty(); slot = table.usedAfter(slot)) {
            if (!kept.test(slot)) {
                save(table, slot);
            }
        }
        replace(table, List.of(table.copy(table.depth, table.suffix, count, kept)));
        keys -= table.keys() - count;
        if (count > tableKeys) {
            grow(tableOf(table.suffix), 0);
        }
    }

    IndexSnapshot snapshot(long position) {
        IndexSnapshot snapshot = new IndexSnapshot(this, position);
        snapshots.add(snapshot);
        return snapshot;
    }

    void release(IndexSnapshot snapshot) {
        if (snapshots.remove(snapshot)) {
            snapshot.close();
        }
    }

    @Override
    public void close() {
        snapshots.forEach(this::release);
        tables.forEach(IndexTable::close);
    }

    private void save(IndexTable table, int slot) {
        for (int i = 0; i < snapshots.size(); i++) {
            snapshots.get(i).save(table, slot);
        }
    }

    /** The most of so many keys that one table gets, but for odds of one in a billion. The hash's seed is secret. */
    private static int share(int keys, int depth) {
        int mean = keys >> depth;
        return (int) Math.min(keys, mean + 6 * Math.sqrt(mean) + 16);
    }

    private void grow(IndexTable table, int more) {
        int capacity = Math.addExact(table.keys(), share(more, table.depth));
        if (capacity <= tableKeys) {
            replace(table, List.of(table.copy(table.depth, table.suffix, capacity, _ -> true)));
            return;
        }
        IndexTable first = half(table, 0, more);
        try {
            replace(table, List.of(first, half(table, 1, more)));
        } catch (RuntimeException e) {
            first.close();
            throw e;
        }
    }

    private static IndexTable half(IndexTable table, int bit, int more) {
        IntPredicate kept = slot -> (table.hash(slot) >>> table.depth & 1) == bit;
        int depth = table.depth + 1;
        return table.copy(depth, table.suffix | (bit << table.depth), table.count(kept) + share(more, depth), kept);
    }

    private void replace(IndexTable old, List<IndexTable> heirs) {
        IndexTable[] before = directory;
        IndexTable[] next = new IndexTable[Math.max(before.length, 1 << heirs.getFirst().depth)];
        for (int at = 0; at < next.length; at += before.length) {
            System.arraycopy(before, 0, next, at, before.length);
        }
        for (IndexTable heir : heirs) {
            for (int at = heir.suffix; at < next.length; at += 1 << heir.depth) {
                next[at] = heir;
            }
        }
        directory = next;
        tables.remove(old);
        tables.addAll(heirs);
        tableBytes = tables.stream().mapToLong(IndexTable::bytes).sum();
        old.close();
    }
}
