package dev.tarn.store.stream;

import org.jspecify.annotations.Nullable;

/**
 * An index as it was at a position. It copies nothing at first: the live index hands over each slot just before it first
 * changes or drops it. So a snapshot's memory grows with the keys that are written, moved or trimmed while it is open.
 */
final class IndexSnapshot implements KeyIndex {
    private final StreamIndex live;
    private final long position;
    private final long keys;
    private final StreamIndex saved = new StreamIndex(0);

    /** All entries so far lie below the position, and all later ones from it on. */
    IndexSnapshot(StreamIndex live, long position) {
        this.live = live;
        this.position = position;
        keys = live.keys();
    }

    @Override
    public @Nullable Slot get(long hash, int check) {
        // In this order: a slot is saved before it changes, so one that isn't saved afterwards was still the same.
        Slot now = live.get(hash, check);
        Slot before = saved.get(hash, check);
        return before != null ? before : now != null && now.offset() < position ? now : null;
    }

    @Override
    public long keys() {
        return keys;
    }

    @Override
    public long bytes() {
        return saved.bytes();
    }

    void reserve(int more) {
        saved.reserve((int) Math.min(more, keys - saved.keys()));
    }

    /** For a slot of the live index that is about to change. */
    void save(IndexTable table, int slot) {
        long hash = table.hash(slot);
        int check = table.check(slot);
        if (table.offset(slot) < position && saved.tableOf(hash).find(hash, check) == IndexTable.NONE) {
            saved.insert(hash, check, table.size(slot), table.offset(slot), table.location(slot));
        }
    }

    void close() {
        saved.close();
    }
}
