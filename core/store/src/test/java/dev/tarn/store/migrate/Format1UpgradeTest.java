package dev.tarn.store.migrate;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.store.stream.StreamChunk;
import dev.tarn.store.stream.StreamStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Release 0.1.0 wrote the segment, with puts, sets and a delete of four keys. */
class Format1UpgradeTest {
    private static final Path SEGMENT =
            Path.of("src", "test", "resources", "format-1", "0000000000000000000-0000000001.seg");
    private static final int SEGMENT_BYTES = 1 << 20;

    @Test
    void moreWritesThanTheHeapHoldsAreRewrittenAlike(@TempDir Path dir) throws IOException {
        StreamChunk atOnce = rewrite(dir.resolve("at-once"), 1_000);
        assertThat(atOnce.entries()).hasSizeGreaterThan(4);
        for (int writes = 2; writes <= 4; writes++) {
            assertThat(rewrite(dir.resolve("by-" + writes), writes).encoded()).isEqualTo(atOnce.encoded());
        }
    }

    private static StreamChunk rewrite(Path dir, int writesAtOnce) throws IOException {
        Files.copy(SEGMENT, Files.createDirectory(dir).resolve(SEGMENT.getFileName()));
        Format1Upgrade.runIfNeeded(dir, SEGMENT_BYTES, writesAtOnce);
        try (StreamStore store = StreamStore.open(dir, SEGMENT_BYTES)) {
            assertThat(store.wasRewrittenInexactly()).isFalse();
            return requireNonNull(store.readChunk(0, SEGMENT_BYTES));
        }
    }
}
