package dev.tarn.broker;

import static dev.tarn.broker.StampedStream.write;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tarn.known.KnownBug;
import dev.tarn.proto.AppendWindow;
import dev.tarn.proto.ClockReport;
import dev.tarn.proto.ClockStep;
import dev.tarn.proto.StreamRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.RetriableException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The time has stepped from minute 100 to 105. */
class StrandedIdsTest {
    private static final long MINUTE = 60_000;
    private static final long NOW_MS = 106 * MINUTE;
    private static final ClockReport STEPPED = ClockReport.newBuilder()
            .addSteps(ClockStep.newBuilder()
                    .setFromMs(90 * MINUTE)
                    .setUntilMs(100 * MINUTE)
                    .setToMs(105 * MINUTE))
            .build();

    private final StampedStream stream;
    private StrandedIds guard;

    StrandedIdsTest(@TempDir Path dir) throws IOException {
        stream = new StampedStream(dir);
        guard = stream.guard(STEPPED, NOW_MS, Runnable::run, 100);
        stream.append(80 * MINUTE, write("gone"), 0);
        stream.append(89 * MINUTE, write("old"), 0);
        stream.append(94 * MINUTE, write("stranded"), 0);
        stream.append(95 * MINUTE, write("renewed"), 0);
        stream.append(
                95 * MINUTE,
                write("outside its window").toBuilder()
                        .setWindow(AppendWindow.newBuilder().setUntilMs(1))
                        .build(),
                0);
        stream.append(99 * MINUTE, write("renewed"), 0);
    }

    @AfterEach
    void close() {
        stream.close();
    }

    @Test
    void refusesOnlyARepeatThatReplicasWouldCount() throws IOException {
        stream.trim(1);
        assertThat(offer(write("stranded"))).containsInstanceOf(PolicyViolationException.class);
        for (String id : new String[] {"old", "renewed", "outside its window", "new", ""}) {
            assertThat(offer(write(id))).as(id).isEmpty();
        }
        assertThat(offer(write("stranded").toBuilder()
                        .setKey(ByteString.copyFromUtf8("another"))
                        .build()))
                .isEmpty();
    }

    @Test
    void idsWaitForOneSearchInEachEpoch() throws IOException {
        Queue<Runnable> searches = new ArrayDeque<>();
        guard = stream.guard(STEPPED, NOW_MS, searches::add, 100);
        assertThat(offer(write(""))).isEmpty();
        assertThat(searches).isEmpty();
        assertThat(offer(write("new"))).containsInstanceOf(RetriableException.class);
        assertThat(offer(write("new"))).containsInstanceOf(RetriableException.class);
        searches.remove().run();
        assertThat(searches).isEmpty();
        assertThat(offer(write("new"))).isEmpty();

        stream.append(NOW_MS, write(""), 1);
        assertThat(offer(write("new"))).containsInstanceOf(RetriableException.class);
    }

    @Test
    void takesNoIdIfTheyDoNotFitItsMemory() throws IOException {
        guard = stream.guard(STEPPED, NOW_MS, Runnable::run, 2);
        assertThat(offer(write("new"))).containsInstanceOf(PolicyViolationException.class);
        assertThat(offer(write(""))).isEmpty();
    }

    @Test
    void takesNoIdIfTheyAreTrimmed() throws IOException {
        stream.trim(3);
        assertThat(offer(write("stranded"))).containsInstanceOf(PolicyViolationException.class);
    }

    @Test
    void noTrimReachesTheIdsThatASmallStepStrands() throws IOException {
        ClockReport.Builder small = STEPPED.toBuilder();
        small.getStepsBuilder(0).setToMs(100 * MINUTE + 2_000);
        guard = stream.guard(small.build(), NOW_MS, Runnable::run, 100);
        stream.trim(6);
        assertThat(offer(write("new"))).isEmpty();
    }

    @Test
    @KnownBug(value = "W90", failsWith = "a refused repeat that is tried until the step is forgotten")
    void aRepeatThatWasRefusedNeverCounts() throws IOException {
        assertThat(offer(write("stranded"))).isPresent();
        long laterMs = NOW_MS + 10 * MINUTE;
        guard = stream.guard(ClockReport.getDefaultInstance(), laterMs, Runnable::run, 100);
        assertThat(stream.offer(guard, laterMs, write("stranded")))
                .as("a refused repeat that is tried until the step is forgotten")
                .isPresent();
    }

    private Optional<ApiException> offer(StreamRecord write) throws IOException {
        return stream.offer(guard, NOW_MS, write);
    }
}
