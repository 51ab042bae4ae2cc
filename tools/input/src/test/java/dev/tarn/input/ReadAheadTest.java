package dev.tarn.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hardwood.InputFile;
import java.nio.ByteBuffer;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ReadAheadTest {
    @Test
    void givesAnyStretchWhateverWindowsItSpans() {
        Random random = new Random(1);
        byte[] file = new byte[20_000];
        random.nextBytes(file);
        ReadAhead ahead = new ReadAhead(InputFile.of(ByteBuffer.wrap(file)), 37, file.length, 50);

        for (int at = 37; at < file.length; at += random.nextInt(120)) {
            int length = Math.min(random.nextInt(400), file.length - at);
            assertThat(ahead.read(at, length)).isEqualTo(ByteBuffer.wrap(file, at, length));
        }
    }
}
