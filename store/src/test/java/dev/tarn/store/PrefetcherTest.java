package dev.tarn.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PrefetcherTest {
    @Test
    void listsThatAlwaysOverlapDoNotKeepAMappingFromClosing() throws InterruptedException {
        Prefetcher held = new Prefetcher();
        Prefetcher next = new Prefetcher();
        while (!held.begin()) {
            Thread.onSpinWait();
        }
        Thread closer = Thread.ofPlatform().daemon().start(Prefetcher::awaitLists);
        boolean passedTheCloser;
        try {
            while (closer.getState() != Thread.State.WAITING) {
                assertThat(closer.join(Duration.ofMillis(1))).isFalse();
            }
            passedTheCloser = next.begin();
            if (passedTheCloser) {
                next.finish();
            }
        } finally {
            held.finish();
        }
        closer.join();
        assertThat(passedTheCloser).isFalse();
    }
}
