package dev.tarn.broker.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mockito.Mockito.RETURNS_DEEP_STUBS;
import static org.mockito.Mockito.mock;

import dev.tarn.log.AppendDeadlines;
import dev.tarn.log.KafkaLayout;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.server.util.Scheduler;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.ProducerStateManagerConfig;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.apache.kafka.storage.log.metrics.BrokerTopicStats;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On Kafka's own logs, with a heap that has room for 100 producers of streams and 200 of pushes. */
class ProducersTest {
    private static final String STREAM = "tarn-c-stream-0000000000000001";
    private static final String PUSH = "tarn-c-batch-0000000000000001-0000000000000001";
    private static final long HOUR_MS = 3_600_000;

    private long passedMs;
    private long steppedMs;
    private final Time time = new Time() {
        @Override
        public long milliseconds() {
            return 1_000 * HOUR_MS + passedMs + steppedMs;
        }

        @Override
        public long nanoseconds() {
            return TimeUnit.MILLISECONDS.toNanos(passedMs);
        }

        @Override
        public void sleep(long ms) {
            passedMs += ms;
        }
    };
    private final Producers producers = new Producers(new HeapShares(100 * 16 * 256), time);
    private final List<UnifiedLog> logs = new ArrayList<>();

    @TempDir
    private Path dir;

    @AfterEach
    void close() {
        logs.forEach(UnifiedLog::close);
    }

    @Test
    void aProducerIsForgottenOnlyOnceItCanRepeatNothing() throws IOException {
        UnifiedLog stream = open(STREAM, 0);
        UnifiedLog push = open(PUSH, 0);
        UnifiedLog control = open("tarn-c-control", 0);
        for (UnifiedLog log : logs) {
            append(log, batch(1, 0));
        }
        steppedMs = HOUR_MS;
        pass(55_000);
        assertThat(stream.producerIdCount()).isOne();
        pass(10_000);
        assertThat(stream.producerIdCount()).isZero();
        pass(130_000);
        assertThat(push.producerIdCount()).isOne();
        pass(50_000);
        assertThat(push.producerIdCount()).isZero();
        assertThat(control.producerIdCount()).isOne();

        append(stream, batch(1, 1));
        assertThat(stream.logEndOffset()).as("it writes on after a rest").isEqualTo(2);
    }

    @Test
    void aWriterWhoseClockIsFarAheadIsRememberedUntilItsDeadline() throws IOException {
        UnifiedLog stream = open(STREAM, 0);
        long aheadMs = time.milliseconds() + 600_000;
        append(stream, batch(1, 0, aheadMs));
        pass(610_000);
        append(stream, batch(1, 0, aheadMs));
        assertThat(stream.logEndOffset()).isOne();

        pass(60_000);
        assertThat(stream.producerIdCount()).isZero();
    }

    @Test
    void aFullShareTurnsAwayOnlyNewProducersOfCrowdedPartitions() throws IOException {
        UnifiedLog crowded = open(STREAM, 0);
        UnifiedLog quiet = open(STREAM, 1);
        UnifiedLog push = open(PUSH, 0);
        pass(1_000);
        fill(crowded);
        assertThat(crowded.producerIdCount()).isEqualTo(100);
        assertThat(producers.objection(crowded, batch(999, 0)).orElseThrow())
                .hasMessageStartingWith(KafkaLayout.OVER_QUOTA);
        assertThat(producers.objection(crowded, batch(0, 0))).as("a repeat").isEmpty();
        assertThat(producers.objection(crowded, batch(999, 5)))
                .as("after a rest")
                .isEmpty();
        fill(quiet);
        assertThat(quiet.producerIdCount()).isBetween(20, 30);
        fill(push);
        assertThat(push.producerIdCount()).isEqualTo(200);
        assertThat(producers.objection(push, batch(999, 0)).orElseThrow()).isInstanceOf(RetriableException.class);

        pass(65_000);
        assertThat(producers.objection(crowded, batch(999, 0))).isEmpty();
    }

    private void fill(UnifiedLog log) throws IOException {
        for (int producer = 0;
                producer < 900 && producers.objection(log, batch(producer, 0)).isEmpty();
                producer++) {
            append(log, batch(producer, 0));
        }
    }

    private void pass(long ms) {
        for (long end = passedMs + ms; passedMs < end; passedMs += 1_000) {
            producers.forgetOldAndCount(logs);
        }
    }

    private MemoryRecords batch(long producer, int sequence) {
        return batch(producer, sequence, time.milliseconds());
    }

    private static MemoryRecords batch(long producer, int sequence, long sentMs) {
        return MemoryRecords.withIdempotentRecords(
                Compression.NONE,
                producer,
                (short) 0,
                sequence,
                new SimpleRecord(AppendDeadlines.timestamp(sentMs), new byte[1]));
    }

    private void append(UnifiedLog log, MemoryRecords records) throws IOException {
        producers.willAppend(log.topicPartition(), records);
        log.appendAsLeader(records, 0);
    }

    private UnifiedLog open(String topic, int partition) throws IOException {
        logs.add(UnifiedLog.create(
                dir.resolve(topic + "-" + partition).toFile(),
                new LogConfig(Map.of("message.timestamp.type", "LogAppendTime")),
                0,
                0,
                mock(Scheduler.class, RETURNS_DEEP_STUBS),
                new BrokerTopicStats(),
                time,
                60_000,
                new ProducerStateManagerConfig((int) (24 * HOUR_MS), false),
                60_000,
                new LogDirFailureChannel(1),
                true,
                Optional.of(Uuid.randomUuid())));
        return logs.getLast();
    }
}
