package dev.tarn.server.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.tarn.store.io.DirectFile;
import dev.tarn.store.io.DiskRead;
import dev.tarn.store.io.DiskReader;
import dev.tarn.store.io.NativeMemory;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
class DiskEventsTest {
    private static final int READS = 500;
    private static final int BYTES = 4096;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Timeout(60)
    void aNetworkThreadEndsAllItsOwnReads(boolean stopsAtOnce, @TempDir Path dir) throws Exception {
        assumeFalse(Files.getFileStore(dir).type().equals("tmpfs"), "It has no disk");
        Path path =
                Files.write(dir.resolve("file"), new byte[BYTES], StandardOpenOption.CREATE, StandardOpenOption.SYNC);
        EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
        BlockingQueue<String> ends = new LinkedBlockingQueue<>();
        try (DirectFile file = new DirectFile(path)) {
            DiskRead read = new DiskRead(
                    file,
                    0,
                    NativeMemory.allocate(BYTES, Arena.global()),
                    bytes -> ends.add(bytes + " on " + Thread.currentThread().getName()));
            loop.execute(() -> {
                DiskEvents.watchOnThisThread();
                DiskReader.shared().submit(Collections.nCopies(READS, read));
                if (stopsAtOnce) {
                    loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
                }
            });
            for (int i = 0; i < READS; i++) {
                // A file system that refuses the read leaves it to a thread named tarn-disk-read.
                assertThat(ends.take()).startsWith(BYTES + " on ").doesNotEndWith("tarn-disk");
            }
        } finally {
            loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
        }
    }
}
