package dev.tarn.store.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class UnreadableFileTest {
    private static ErrorCode failureOfReading(Path file) {
        return TarnException.from(catchThrowable(() -> {
                    try (FrameReader reader = new FrameReader(file, 0, 4096)) {
                        reader.next();
                    }
                }))
                .code();
    }

    /** Nothing is mapped at a process's first address, so Linux answers that read with a real EIO. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void bytesThatCannotBeReadAreDamage() {
        assertThat(failureOfReading(Path.of("/proc/self/mem"))).isEqualTo(ErrorCode.CORRUPT);
    }

    @Test
    void aFileThatCannotBeOpenedIsNot(@TempDir Path directory) {
        assertThat(failureOfReading(directory)).isEqualTo(ErrorCode.UNAVAILABLE);
    }
}
