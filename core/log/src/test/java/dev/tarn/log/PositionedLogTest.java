package dev.tarn.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Generation;
import dev.tarn.protocol.control.Generations;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** S440: the log has lost all from offset 2 on, and a reader starts at the trim mark of 5. */
class PositionedLogTest {
    private static final Topic STREAM = Topic.stream(7);
    private static final long TRIM = 5;

    private final Dataset.Builder dataset = Dataset.newBuilder().setId(7);
    private final CompletableFuture<Void> regrown = new CompletableFuture<>();
    private final Log log = new PositionedLog(
            new WaitingLog(),
            () -> ClusterState.newBuilder().putDatasets("d", dataset.build()).build());

    @Test
    void aCursorDoesNotWaitAtALostOffsetWhileTheLossHasNoGeneration() {
        dataset.setLossesAccepted(1).setLossUnmarked(true);

        assertThat(read()).isCompletedExceptionally();
    }

    @Test
    void aCursorThatWaitedThereSkipsNoRecordOfTheNewGeneration() {
        CompletableFuture<List<LogRecord>> waiting = read();
        dataset.setLossesAccepted(1).addGenerations(Generation.newBuilder().addStarts(2));
        regrown.complete(null);

        assertThat(waiting).isCompletedExceptionally();
        assertThat(read().join()).map(LogRecord::offset).containsExactly(Generations.position(dataset, 0, 2));
    }

    @Test
    void everyCallOnACursorReachesTheLog() throws ReflectiveOperationException {
        List<Method> received = new ArrayList<>();
        Log.Cursor inner = Reflection.newProxy(Log.Cursor.class, (proxy, method, arguments) -> {
            received.add(method);
            return new CompletableFuture<>();
        });
        Log beneath = Reflection.newProxy(Log.class, (proxy, method, arguments) -> inner);
        Log.Cursor cursor = new PositionedLog(beneath, ClusterState::getDefaultInstance)
                .open(Topic.stream(1), 0, 0, LogRecord.NO_EPOCH);

        for (Method method : Log.Cursor.class.getDeclaredMethods()) {
            method.invoke(cursor);
        }

        assertThat(received).containsExactlyInAnyOrder(Log.Cursor.class.getDeclaredMethods());
    }

    private CompletableFuture<List<LogRecord>> read() {
        return log.open(STREAM, 0, TRIM, LogRecord.NO_EPOCH).next();
    }

    /** Like Kafka's, its cursors wait for an offset that it hasn't reached. */
    private final class WaitingLog implements Log {
        @Override
        public Cursor open(Topic topic, int partition, long from, int lastEpoch) {
            return new Cursor() {
                @Override
                public CompletableFuture<List<LogRecord>> next() {
                    return regrown.thenApply(unused -> List.of(new LogRecord(from, 1, 0, new byte[0])));
                }

                @Override
                public void close() {}
            };
        }

        @Override
        public CompletableFuture<Long> append(Topic topic, int partition, byte[] value) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void close() {}
    }
}
