package dev.tarn.broker;

import com.google.protobuf.ByteString;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.Topic;
import dev.tarn.proto.ClockReport;
import dev.tarn.proto.StreamRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.server.util.KafkaScheduler;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.LogStartOffsetIncrementReason;
import org.apache.kafka.storage.internals.log.ProducerStateManagerConfig;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.apache.kafka.storage.log.metrics.BrokerTopicStats;

/** A stream's partition in Kafka's own files, which stamps records with the times that a test gives. */
final class StampedStream implements AutoCloseable {
    private final KafkaLayout layout = new KafkaLayout(LogNodes.cluster(Path.of("unused"), 12000, 3));
    private final UnifiedLog log;
    private long stampMs;

    StampedStream(Path dir) throws IOException {
        log = UnifiedLog.create(
                dir.resolve(layout.name(Topic.stream(1)) + "-0").toFile(),
                new LogConfig(Map.of("message.timestamp.type", "LogAppendTime", "segment.index.bytes", 1200)),
                0,
                0,
                new KafkaScheduler(1),
                new BrokerTopicStats(),
                new SteeredTime(() -> stampMs, 0),
                60_000,
                new ProducerStateManagerConfig(60_000, false),
                60_000,
                new LogDirFailureChannel(1),
                true,
                Optional.empty());
    }

    static StreamRecord write(String id) {
        return StreamRecord.newBuilder()
                .setKey(ByteString.copyFromUtf8("k"))
                .setDelete(true)
                .setId(id)
                .build();
    }

    StrandedIds guard(ClockReport report, long nowMs, Executor searcher, long maxIds) {
        return new StrandedIds(layout, () -> report, () -> nowMs, searcher, maxIds);
    }

    /** Appends it unless the guard objects. */
    Optional<ApiException> offer(StrandedIds guard, long nowMs, StreamRecord write) throws IOException {
        Optional<ApiException> objection = guard.objection(log, batch(write));
        if (objection.isEmpty()) {
            append(nowMs, write, 0);
        }
        return objection;
    }

    void append(long nowMs, StreamRecord write, int epoch) throws IOException {
        stampMs = nowMs;
        log.appendAsLeader(batch(write), epoch);
    }

    void trim(long offset) throws IOException {
        log.updateHighWatermark(log.logEndOffset());
        log.maybeIncrementLogStartOffset(offset, LogStartOffsetIncrementReason.ClientRecordDeletion);
    }

    private static MemoryRecords batch(StreamRecord write) {
        return MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(write.toByteArray()));
    }

    @Override
    public void close() {
        log.close();
    }
}
