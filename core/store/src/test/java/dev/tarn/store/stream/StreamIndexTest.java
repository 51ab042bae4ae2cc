package dev.tarn.store.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.store.stream.KeyIndex.Slot;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StreamIndexTest {
    private static final int TABLE_KEYS = 1000;
    private static final int KEYS = 30_000;

    private final IndexHasher hasher = new IndexHasher(1);
    private final Map<Integer, Slot> model = new HashMap<>();
    private final Random random = new Random(1);
    private long position;

    @Test
    void itGrowsInSmallTablesAndKeepsEveryKey() {
        try (StreamIndex index = new StreamIndex(0, TABLE_KEYS)) {
            write(index, 3 * KEYS);
            assertThat(contents(index)).isEqualTo(model);
            assertThat(index.keys()).isEqualTo(model.size());
            assertThat(index.tables()).allMatch(table -> table.keys() < 2 * TABLE_KEYS);
        }
    }

    @Test
    void keysForWhichRoomWasMadeNeedNoMoreMemory() {
        try (StreamIndex index = new StreamIndex(5 * TABLE_KEYS, TABLE_KEYS)) {
            for (int round = 0; round < 10; round++) {
                IndexSnapshot snapshot = index.snapshot(position);
                index.reserve(4000);
                long bytes = index.bytes();
                write(index, 4000);
                assertThat(index.bytes()).isEqualTo(bytes);
                index.release(snapshot);
            }
        }
    }

    @Test
    void aSnapshotTakesMemoryOnlyForTheKeysThatChange() {
        try (StreamIndex index = new StreamIndex(0, TABLE_KEYS)) {
            write(index, KEYS);
            IndexSnapshot snapshot = index.snapshot(position);
            write(index, 100);
            assertThat(snapshot.bytes()).isLessThan(100 * 64);
        }
    }

    @Test
    void aSnapshotReadsTheSameWhileTheIndexIsWrittenSplitAndTrimmed() {
        try (StreamIndex index = new StreamIndex(0, TABLE_KEYS)) {
            for (int round = 0; round < 20; round++) {
                Map<Integer, Slot> then = Map.copyOf(model);
                IndexSnapshot snapshot = index.snapshot(position);
                CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
                    write(index, KEYS / 4);
                    long trim = position / 2;
                    index.tables().forEach(table -> index.retain(table, slot -> table.offset(slot) >= trim));
                    model.values().removeIf(slot -> slot.offset() < trim);
                });
                do {
                    assertThat(contents(snapshot)).isEqualTo(then);
                } while (!writer.isDone());
                writer.join();
                assertThat(contents(snapshot)).isEqualTo(then);
                assertThat(contents(index)).isEqualTo(model);
                assertThat(index.keys()).isEqualTo(model.size());
                index.release(snapshot);
            }
        }
    }

    private void write(StreamIndex index, int count) {
        for (int i = 0; i < count; i++) {
            int key = random.nextInt(KEYS);
            Slot entry = new Slot(position++, random.nextLong(1L << 47), random.nextInt(1 << 26));
            IndexTable table = index.tableOf(hash(key));
            int slot = table.find(hash(key), key);
            if (slot == IndexTable.NONE) {
                index.insert(hash(key), key, entry.size(), entry.offset(), entry.location());
            } else {
                index.update(table, slot, entry.size(), entry.offset(), entry.location());
            }
            model.put(key, entry);
        }
    }

    private Map<Integer, Slot> contents(KeyIndex index) {
        Map<Integer, Slot> found = new HashMap<>();
        for (int key = 0; key < KEYS; key++) {
            found.computeIfAbsent(key, wanted -> index.get(hash(wanted), wanted));
        }
        return found;
    }

    private long hash(int key) {
        return hasher.qualified(0, key);
    }
}
