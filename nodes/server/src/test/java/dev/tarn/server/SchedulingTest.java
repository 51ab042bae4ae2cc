package dev.tarn.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.runtime.ThreadRank;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class SchedulingTest {
    /** Without a class of its own it would get the idle one, which waits for as long as any read is at the disk. */
    @Test
    void aSpareThreadKeepsItsShareOfTheDisk() throws Exception {
        try (ExecutorService spare = Executors.newSingleThreadExecutor()) {
            String id = spare.submit(
                            () -> "" + Path.of("/proc/thread-self").toRealPath().getFileName())
                    .get();
            Scheduling.apply(ThreadRank.SPARE, Integer.parseInt(id));
            assertThat(new ProcessBuilder("ionice", "-p", id)
                            .start()
                            .inputReader()
                            .readLine())
                    .startsWith("best-effort");
        }
    }
}
