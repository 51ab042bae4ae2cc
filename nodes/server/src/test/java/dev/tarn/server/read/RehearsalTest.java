package dev.tarn.server.read;

import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.tarn.net.Lender;
import dev.tarn.net.ThreadLoop;
import org.junit.jupiter.api.Test;

class RehearsalTest {
    /** A server only logs a failed rehearsal, so nothing else would notice that it no longer fits the read path. */
    @Test
    void noRehearsedReadFails() {
        try (ThreadLoop loop = new ThreadLoop("test")) {
            assertThatNoException()
                    .isThrownBy(() -> Rehearsal.runWhile(loop, "secret", Lender.NONE, round -> round < 3));
        }
    }
}
