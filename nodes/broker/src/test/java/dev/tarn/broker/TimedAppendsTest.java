package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.log.AppendDeadlines;
import dev.tarn.log.ClockSteps;
import dev.tarn.log.Log;
import dev.tarn.proto.ClockStep;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TimedAppendsTest {
    private static final long MINUTE = 60_000;
    private static final ClockSteps STEPPED = ClockSteps.NONE.with(List.of(ClockStep.newBuilder()
            .setUntilMs(100 * MINUTE)
            .setToMs(160 * MINUTE)
            .build()));

    private final StampedStream stream;

    TimedAppendsTest(@TempDir Path dir) throws IOException {
        stream = new StampedStream(dir);
    }

    @AfterEach
    void close() {
        stream.close();
    }

    /** S1893. The writer's clock may be a fifth faster than the log's. */
    @Test
    void aWriteIsRefusedOnceItsWriterHasGivenItUp() {
        long sentMs = 50 * MINUTE;
        long deadline = AppendDeadlines.timestamp(sentMs);
        stream.append(sentMs + 10_900, ClockSteps.NONE, deadline);
        assertThatThrownBy(
                        () -> stream.append(sentMs + Log.STREAM_PATIENCE_MS * 4 / 5 - 1_000, ClockSteps.NONE, deadline))
                .isInstanceOf(PolicyViolationException.class);
        assertThat(stream.skips()).hasSize(1);
    }

    @Test
    void aDeadlineLastsNoLongerWhileTheTimeIsBeingPutBack() {
        stream.time.correctTo(-60 * MINUTE);
        long deadline = AppendDeadlines.timestamp(stream.time.milliseconds());
        stream.append(5_000, ClockSteps.NONE, deadline);
        assertThatThrownBy(() -> stream.append(11_000, ClockSteps.NONE, deadline))
                .isInstanceOf(PolicyViolationException.class);
    }

    @Test
    void aWriterOfAnEarlierReleaseHasNoDeadline() {
        stream.append(50 * MINUTE, ClockSteps.NONE, MINUTE);
        assertThat(stream.skips()).hasSize(1);
    }

    @Test
    void aStepIsRecordedOnceBeforeTheFirstRecordAfterIt() {
        for (long minute : new long[] {94, 99, 161, 162}) {
            stream.append(minute * MINUTE, STEPPED);
        }
        assertThat(stream.skips()).containsExactly(0L, 0L, 60 * MINUTE, 0L, 0L);
    }

    @Test
    void aLeaderThatHasNotTakenTheStepRecordsNothing() {
        for (long minute : new long[] {99, 101, 105}) {
            stream.append(minute * MINUTE, STEPPED);
        }
        assertThat(stream.skips()).containsOnly(0L);
    }
}
