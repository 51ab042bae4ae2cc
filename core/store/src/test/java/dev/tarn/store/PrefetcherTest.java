package dev.tarn.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrefetcherTest {
    @Test
    void aListIsNotLoadedOnceItsMappingIsClosed(@TempDir Path dir) throws IOException {
        Mapping mapping = new Mapping(Files.write(dir.resolve("file"), new byte[4096]), 4096);
        Prefetcher prefetcher = new Prefetcher();
        prefetcher.begin();
        prefetcher.add(mapping, 0, 1000);
        assertThat(prefetcher.finish()).isTrue();

        prefetcher.begin();
        prefetcher.add(mapping, 0, 1000);
        mapping.close();
        assertThat(prefetcher.finish()).isFalse();
    }

    @Test
    void listsThatAlwaysOverlapDoNotKeepAMappingFromClosing() throws InterruptedException {
        Prefetcher next = new Prefetcher();
        long held = Prefetcher.LISTS.readLock();
        Thread closer = Thread.ofPlatform().daemon().start(Prefetcher::awaitLists);
        boolean passedTheCloser;
        try {
            while (closer.getState() != Thread.State.WAITING) {
                assertThat(closer.join(Duration.ofMillis(1))).isFalse();
            }
            next.begin();
            passedTheCloser = next.finish();
        } finally {
            Prefetcher.LISTS.unlockRead(held);
        }
        closer.join();
        assertThat(passedTheCloser).isFalse();
    }
}
