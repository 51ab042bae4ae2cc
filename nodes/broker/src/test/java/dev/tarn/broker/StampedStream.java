package dev.tarn.broker;

import com.google.common.collect.ImmutableList;
import dev.tarn.log.ClockSteps;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.Topic;
import dev.tarn.proto.StreamRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.server.storage.log.FetchIsolation;
import org.apache.kafka.server.util.KafkaScheduler;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.ProducerStateManagerConfig;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.apache.kafka.storage.log.metrics.BrokerTopicStats;

/** A stream's partition in Kafka's own files, which stamps records with the times that a test gives. */
final class StampedStream implements AutoCloseable {
    private final KafkaLayout layout = new KafkaLayout(LogNodes.cluster(Path.of("unused"), 12000, 3));
    private final UnifiedLog log;
    private long stampMs;
    final SteeredTime time = new SteeredTime(() -> stampMs, 0);

    StampedStream(Path dir) throws IOException {
        log = UnifiedLog.create(
                dir.resolve(layout.name(Topic.stream(1)) + "-0").toFile(),
                new LogConfig(Map.of("message.timestamp.type", "LogAppendTime", "segment.index.bytes", 1200)),
                0,
                0,
                new KafkaScheduler(1),
                new BrokerTopicStats(),
                time,
                60_000,
                new ProducerStateManagerConfig(60_000, false),
                60_000,
                new LogDirFailureChannel(1),
                true,
                Optional.empty());
    }

    /** As a leader with that time, which knows of those steps. Returns the record's offset. */
    long append(long nowMs, ClockSteps steps) {
        return append(nowMs, steps, 0);
    }

    long append(long nowMs, ClockSteps steps, long timestamp) {
        stampMs = nowMs;
        MemoryRecords records = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(timestamp, new byte[0]));
        return new TimedAppends(layout, () -> time, () -> steps).append(log, records, batch -> {
            try {
                return log.appendAsLeader(batch, 0).firstOffset();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    /** What each record says was stepped over. */
    List<Long> skips() {
        return from(0).stream().map(StampedStream::skippedMs).toList();
    }

    /** The time from that record to the last, less the steps that are recorded between. */
    long ageMs(long offset) {
        List<Record> records = from(offset);
        return records.getLast().timestamp()
                - records.getFirst().timestamp()
                - records.stream().mapToLong(StampedStream::skippedMs).sum();
    }

    private static long skippedMs(Record record) {
        return NotedHeartbeats.heartbeat(record).map(StreamRecord::getSkippedMs).orElse(0L);
    }

    private List<Record> from(long offset) {
        try {
            return ImmutableList.copyOf(log.read(offset, 1 << 20, FetchIsolation.LOG_END, true)
                    .records
                    .records());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        log.close();
    }
}
