package dev.tarn.store.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectFileTest {
    private static final int ENOENT = 2;
    private static final int EIO = 5;
    private static final int EBADF = 9;

    @Test
    void onlyARefusalEndsDirectReads(@TempDir Path dir) throws IOException {
        assumeTrue(Libc.LINUX);
        Path path = dir.resolve("file");
        assertThat(Libc.openForReads(path, false)).isEqualTo(-ENOENT);
        assertThat(Libc.pread(-1, MemorySegment.NULL, 0)).isEqualTo(-EBADF);

        try (DirectFile file = DirectFile.cached(path)) {
            assertThat(opens(file)).isFalse();
            Files.write(path, new byte[1]);
            file.noteFailedRead(EIO, true);
            assertThat(opens(file)).isTrue();
            assertThat(file.alignment()).isLessThan(DirectFile.BLOCK_BYTES);

            file.noteFailedRead(Libc.EINVAL, false);
            assertThat(opens(file)).isTrue();
            assertThat(file.alignment()).isEqualTo(DirectFile.BLOCK_BYTES);

            file.noteFailedRead(Libc.EINVAL, true);
            assertThat(opens(file)).isFalse();
        }
    }

    private static boolean opens(DirectFile file) {
        boolean open = file.acquire() != DirectFile.NONE;
        if (open) {
            file.release();
        }
        return open;
    }
}
