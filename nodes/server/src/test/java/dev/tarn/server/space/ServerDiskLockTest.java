package dev.tarn.server.space;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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

    @Test
    @EnabledOnOs(OS.LINUX)
    void soDoesOneFromAnotherClassLoader(@TempDir Path dir) throws Exception {
        List<URL> classPath = new ArrayList<>();
        for (String entry : Splitter.on(File.pathSeparator).split(System.getProperty("java.class.path"))) {
            classPath.add(Path.of(entry).toUri().toURL());
        }
        try (var _ = ServerDisk.open(dir, "cluster", "node");
                URLClassLoader other =
                        new URLClassLoader(classPath.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
            Method open = other.loadClass(ServerDisk.class.getName())
                    .getMethod("open", Path.class, String.class, String.class);
            assertThatThrownBy(() -> open.invoke(null, dir, "cluster", "node"))
                    .cause()
                    .hasMessageContaining("is using");
            assertThat(descriptorInfo(dir.resolve("lock").toRealPath())).contains("POSIX");
        }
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
