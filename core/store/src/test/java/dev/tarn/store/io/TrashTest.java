package dev.tarn.store.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class TrashTest {
    private static final int BYTES = 20 << 20;

    @Test
    @Timeout(120)
    void aLargeFileLosesItsNameAndThenItsBytesUnlessItHasAnotherName(@TempDir Path dir)
            throws IOException, InterruptedException {
        Path store = Files.createDirectories(dir.resolve("store/inner"));
        Files.writeString(store.resolve("small"), "small");
        Path backup = Files.createLink(dir.resolve("backup"), Files.write(store.resolve("linked"), new byte[BYTES]));
        try (FileChannel large = FileChannel.open(Files.write(store.resolve("large"), new byte[BYTES]))) {
            Trash.delete(dir.resolve("store"));
            assertThat(dir.resolve("store")).doesNotExist();
            while (large.size() > 0) {
                Thread.sleep(10);
            }
        }
        assertThat(backup).hasSize(BYTES);
    }
}
