package dev.tarn.server.space;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RoomTest {
    /** H940. */
    @Test
    void anIndexThatDoublesPastTheBudgetStopsNoTinyDataset(@TempDir Path dir) throws Exception {
        try (ServerDisk disk = ServerDisk.open(dir, "cluster", "server")) {
            Room room = new Room(disk, 1 << 20, () -> 0);
            room.judge(Map.of(1L, new Room.Use(0, 0, 1 << 20), 2L, new Room.Use(0, 0, 1000)));
            assertThat(room.outgrown(1)).isEqualTo("memory");
            assertThat(room.outgrown(2)).isEmpty();
            room.judge(Map.of(1L, new Room.Use(0, 0, 2 << 20), 2L, new Room.Use(0, 0, 1000)));
            assertThat(room.outgrown(2)).isEqualTo("memory");
        }
    }

    @Test
    void garbageThatCompactionWillFreeIsNoGrowth(@TempDir Path dir) throws Exception {
        try (ServerDisk disk = ServerDisk.open(dir, "cluster", "server")) {
            Room room = new Room(disk, 1 << 20, () -> 0);
            long huge = 10 * room.freeBytes();
            room.judge(Map.of(1L, new Room.Use(huge, huge - 1000, 0)));
            assertThat(room.outgrown(1)).isEmpty();
            room.judge(Map.of(1L, new Room.Use(huge, 0, 0)));
            assertThat(room.outgrown(1)).isEqualTo("disk");
        }
    }
}
