package dev.tarn.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import io.netty.channel.epoll.Epoll;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Native code loads once in a process, so this starts one. */
@EnabledOnOs(OS.LINUX)
class ReadOnlyRootTest {
    @Test
    void aProcessWithoutATemporaryFolderHasItsNativeLibraries(@TempDir Path dir) throws Exception {
        Path unusable = Files.createFile(dir.resolve("file")).resolve("tmp");
        Process process = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-Djava.io.tmpdir=" + unusable,
                        "-cp",
                        System.getProperty("java.class.path"),
                        ReadOnlyRootTest.class.getName())
                .redirectErrorStream(true)
                .start();

        assertThat(process.inputReader().lines()).contains("unpacked 300 bytes, epoll " + Epoll.isAvailable());
    }

    public static void main(String[] args) {
        NodeConfig node = new NodeConfig("s", Role.SERVER, "east", "a", "127.0.0.1", "127.0.0.1", 7400, "unused");
        new NettyTransport(new ClusterConfig("test", List.of(node)), 1).close();
        byte[] value = PackedValues.unpack(PackedValues.tryPack(new byte[300]).orElseThrow());
        System.out.println("unpacked " + value.length + " bytes, epoll " + Epoll.isAvailable());
    }
}
