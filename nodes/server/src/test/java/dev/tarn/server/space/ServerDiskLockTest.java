package dev.tarn.server.space;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class ServerDiskLockTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void aRefusedSecondOpenLeavesTheLockInPlace(@TempDir Path dir) throws IOException {
        Path data = dir.resolve("data");
        try (var _ = ServerDisk.open(data, "cluster", "node")) {
            Path alias = Files.createSymbolicLink(dir.resolve("alias"), data);
            assertThatThrownBy(() -> ServerDisk.open(alias, "cluster", "node")).hasMessageContaining("is using");
            assertThat(descriptorInfo(data.resolve("lock").toRealPath())).contains("POSIX");
        }
        ServerDisk.open(data, "cluster", "node").close();
    }

    /** The kernel lists the locks that a descriptor holds. */
    private static String descriptorInfo(Path file) throws IOException {
        for (String number : Path.of("/proc/self/fd").toFile().list()) {
            if (Path.of("/proc/self/fd", number).toFile().getCanonicalFile().equals(file.toFile())) {
                return Files.readString(Path.of("/proc/self/fdinfo", number));
            }
        }
        return "";
    }
}
