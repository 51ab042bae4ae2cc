package dev.tarn.store.file;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.store.io.HugePages;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowPagesTest {
    private static final long MS = 1_000_000;

    private long nowNanos;
    private long cpuNanos;
    private final HugePages pages = new HugePages(() -> nowNanos, () -> cpuNanos);

    private boolean take(long costNanos) {
        return pages.tryStep(() -> cpuNanos += costNanos);
    }

    /** The huge pages taken in a minute of gets, of twelve a second that are wanted. */
    private int takenInAMinute(long costNanos) {
        int taken = 0;
        for (int i = 0; i < 720; i++) {
            nowNanos += 1000 * MS / 12;
            pages.noteGet();
            taken += take(costNanos) ? 1 : 0;
        }
        return taken;
    }

    @Test
    void slowPagesHoldGetsUpForAThousandthOfTheTime() {
        assertThat(takenInAMinute(7 * MS)).isBetween(1, 9);
    }

    @Test
    void hugePagesReturnOnceTheyAreCheap() {
        takenInAMinute(7 * MS);
        takenInAMinute(MS);
        assertThat(takenInAMinute(MS)).isEqualTo(720);
    }

    @Test
    void aProcessWithoutGetsTakesSlowPagesToo() {
        takenInAMinute(7 * MS);
        nowNanos += 1000 * MS;
        assertThat(take(7 * MS)).isTrue();
        assertThat(take(7 * MS)).isTrue();
    }

    @Test
    void waitingForTheCoreDoesNotMakeAPageSlow() {
        pages.noteGet();
        pages.tryStep(() -> nowNanos += 50 * MS);
        assertThat(take(MS)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWriteThatMeetsASlowPageGoesOnInSmallSteps(boolean direct, @TempDir Path dir) throws IOException {
        byte[] content = new byte[(5 << 20) + 77];
        new Random(1).nextBytes(content);
        ByteBuffer bytes = direct ? ByteBuffer.allocateDirect(content.length) : ByteBuffer.allocate(content.length);
        bytes.put(content).position(5).limit(content.length - 2);
        HugePages slow = new HugePages(() -> 0, () -> cpuNanos += 7 * MS);
        slow.noteGet();

        Path file = dir.resolve("file");
        try (FileChannel channel = FileChannel.open(file, WRITE, CREATE)) {
            channel.write(ByteBuffer.wrap(content, 2, 3));
            assertThat(StoreFiles.write(channel, bytes, 3, slow)).isEqualTo(content.length - 4);
        }

        assertThat(cpuNanos).as("one large step was timed").isEqualTo(14 * MS);
        assertThat(bytes.hasRemaining()).isFalse();
        assertThat(Arrays.mismatch(Files.readAllBytes(file), Arrays.copyOfRange(content, 2, content.length - 2)))
                .isEqualTo(-1);
    }
}
