package dev.tarn.store.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.tarn.store.file.Mapping;
import dev.tarn.store.stream.IndexTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class MemoryPinsTest {
    @Test
    void aMappingStaysUntilItsReaderUnpins(@TempDir Path dir) throws IOException, InterruptedException {
        Mapping mapping = new Mapping(Files.write(dir.resolve("file"), new byte[4096]), 4096);
        assertClosingWaits(mapping::address, mapping::close);
    }

    @Test
    void anIndexStaysUntilItsReaderUnpins() throws InterruptedException {
        for (int keys : new int[] {10, 100_000}) {
            IndexTable table = new IndexTable(0, 0, keys);
            assertClosingWaits(() -> table.tagsAddress(0), table::close);
        }
    }

    private static void assertClosingWaits(LongSupplier addressIfOpen, Runnable close) throws InterruptedException {
        Thread closer;
        int pin = MemoryPins.pin();
        try {
            long address = addressIfOpen.getAsLong();
            closer = Thread.ofPlatform().daemon().start(close);
            while (closer.getState() != Thread.State.TIMED_WAITING) {
                assertThat(closer.join(Duration.ofMillis(1))).isFalse();
            }
            assertThat(MemoryPins.MEMORY.get(JAVA_BYTE, address)).isZero();
            assertThatIllegalStateException().isThrownBy(addressIfOpen::getAsLong);
        } finally {
            MemoryPins.unpin(pin);
        }
        closer.join();
    }

    @Test
    void pinsThatAlwaysOverlapDoNotKeepACloserWaiting() throws InterruptedException {
        int pin = MemoryPins.pin();
        try {
            Thread closer = Thread.ofPlatform().daemon().start(MemoryPins::awaitReaders);
            while (!closer.join(Duration.ofMillis(1))) {
                int next = MemoryPins.pin();
                MemoryPins.unpin(pin);
                pin = next;
            }
        } finally {
            MemoryPins.unpin(pin);
        }
    }
}
