package dev.tarn.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class PageCacheTest {
    private static final int BYTES = 16 << 20;

    @Test
    void dropsACopysPagesAndKeepsThoseThatReadsHaveMapped(@TempDir Path dir) throws IOException {
        assumeFalse(Files.getFileStore(dir).type().equals("tmpfs"), "Its files have nowhere else to be");
        Path file = Files.write(dir.resolve("blocks"), new byte[BYTES]);
        Disk.sync(file);
        try (Mapping mapping = new Mapping(file, BYTES)) {
            mapping.copy(0, new byte[1], 0, 1);
            PageCache.drop(file, 0, BYTES);
            assertThat(mapping.isResident(0, 1)).isTrue();
            assertThat(mapping.isResident(BYTES / 2, BYTES / 2)).isFalse();
        }
    }
}
