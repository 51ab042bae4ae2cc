package dev.tarn.log.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tarn.log.LogRecord;
import dev.tarn.log.Topic;
import dev.tarn.log.memory.MemoryConnection.Fault;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MemoryLogTest {
    private static final Topic TOPIC = Topic.stream(1);

    private final VirtualLoop loop = new VirtualLoop();
    private final MemoryLog log = new MemoryLog(loop);
    private final MemoryConnection connection = log.connect();

    @BeforeEach
    void create() {
        await(connection.create(TOPIC, 1));
    }

    @Test
    void randomDelaysKeepAppendsInOrder() {
        Random random = new Random(1);
        connection.setDelayMs(() -> random.nextInt(50));
        List<CompletableFuture<Long>> offsets =
                LongStream.range(0, 100).mapToObj(i -> append()).toList();
        assertThat(offsets.stream().map(this::await))
                .isEqualTo(LongStream.range(0, 100).boxed().toList());
    }

    @Test
    void anUnknownOutcomeGoesEitherWay() {
        for (Fault fault : List.of(Fault.CUT_OFF, Fault.REPLIES_LOST)) {
            connection.setFault(fault);
            assertThat(failure(append())).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        }
        CompletableFuture<List<LogRecord>> read =
                connection.open(TOPIC, 0, 0, LogRecord.NO_EPOCH).next();
        loop.runFor(10_000);
        assertThat(read).isNotDone();
        connection.setFault(Fault.NONE);
        assertThat(await(read)).hasSize(1);
    }

    @Test
    void aCursorTellsATrimmedPositionFromAnOverwrittenOne() {
        append();
        await(append());
        log.truncate(TOPIC, 0, 1);
        append();
        await(connection.trim(TOPIC, List.of(1L)));
        assertThat(failure(connection.open(TOPIC, 0, 0, LogRecord.NO_EPOCH).next()))
                .isEqualTo(ErrorCode.NOT_FOUND);
        assertThat(failure(connection.open(TOPIC, 0, 2, 0).next())).isEqualTo(ErrorCode.CORRUPT);
    }

    private CompletableFuture<Long> append() {
        return connection.append(TOPIC, 0, new byte[1]);
    }

    private <T> T await(CompletableFuture<T> call) {
        loop.runUntil(10_000, call::isDone);
        return call.getNow(null);
    }

    private ErrorCode failure(CompletableFuture<?> call) {
        return TarnException.from(catchThrowable(() -> await(call))).code();
    }
}
