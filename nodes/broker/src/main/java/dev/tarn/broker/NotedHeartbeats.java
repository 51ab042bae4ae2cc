package dev.tarn.broker;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.proto.DiskReport;
import dev.tarn.proto.StreamRecord;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.slf4j.LoggerFactory;

/**
 * How many losses each dataset has accepted, and the last restore that closed it, as the heartbeats say that pass through this node. Its
 * control state can't tell: after a restart that may come from the very server which has missed them. Any thread may call.
 */
final class NotedHeartbeats {
    private final KafkaLayout layout;
    private final Disk disk;
    private final Map<Long, Integer> losses;
    private final Map<Long, Long> restoreSteps;

    NotedHeartbeats(KafkaLayout layout, Disk disk) {
        this.layout = layout;
        this.disk = disk;
        losses = new ConcurrentHashMap<>(disk.stamp().getAcceptedLossesMap());
        restoreSteps = new ConcurrentHashMap<>(disk.stamp().getRestoreStepsMap());
    }

    int losses(long datasetId) {
        return losses.getOrDefault(datasetId, 0);
    }

    /** A control state of the dataset with fewer steps has missed a restore. */
    long restoreSteps(long datasetId) {
        return restoreSteps.getOrDefault(datasetId, 0L);
    }

    /** Call it before the records are appended, on a leader and on a follower. */
    void note(TopicPartition partition, Records records) {
        if (highest(records, mark -> Math.max(acceptedBy(mark), mark.getRestoreSteps())) > 0) {
            layout.parse(partition.topic())
                    .filter(topic -> topic.kind() == Topic.Kind.STREAM)
                    .ifPresent(topic -> learn(DiskReport.newBuilder()
                            .putAcceptedLosses(topic.datasetId(), acceptedBy(records))
                            .putRestoreSteps(topic.datasetId(), restoreStepsOf(records))
                            .build()));
        }
    }

    /** Also from a peer, for heartbeats that were trimmed before this disk had a copy. */
    synchronized void learn(DiskReport report) {
        report.getAcceptedLossesMap().forEach((datasetId, count) -> losses.merge(datasetId, count, Math::max));
        report.getRestoreStepsMap().forEach((datasetId, steps) -> restoreSteps.merge(datasetId, steps, Math::max));
        try {
            if (!losses.equals(disk.stamp().getAcceptedLossesMap())
                    || !restoreSteps.equals(disk.stamp().getRestoreStepsMap())) {
                disk.update(stamp -> stamp.putAllAcceptedLosses(losses).putAllRestoreSteps(restoreSteps));
            }
        } catch (IOException failure) {
            LoggerFactory.getLogger(NotedHeartbeats.class)
                    .warn("Can't note a loss or a restore: {}", failure.toString());
        }
    }

    /** The highest count that an acceptance among them has, or 0. A controller's batches have only heartbeats. */
    static int acceptedBy(Records records) {
        return (int) highest(records, NotedHeartbeats::acceptedBy);
    }

    private static int acceptedBy(StreamRecord mark) {
        return mark.getAcceptsLoss() ? mark.getLossesAccepted() : 0;
    }

    /** The same for a restore's announcement, which its command sends alone. */
    static long restoreStepsOf(Records records) {
        return highest(records, StreamRecord::getRestoreSteps);
    }

    private static long highest(Records records, ToLongFunction<StreamRecord> count) {
        long highest = 0;
        try {
            for (RecordBatch batch : records.batches()) {
                highest = Math.max(highest, batch.isCompressed() ? 0 : highest(batch, count));
            }
            return highest;
        } catch (RuntimeException malformed) {
            // Kafka refuses it for this partition alone, where a throw would fail all of a request or a fetch.
            return highest;
        }
    }

    private static long highest(RecordBatch batch, ToLongFunction<StreamRecord> count) {
        long highest = 0;
        for (Record record : batch) {
            Optional<StreamRecord> mark = heartbeat(record);
            if (mark.isEmpty()) {
                return 0;
            }
            highest = Math.max(highest, count.applyAsLong(mark.get()));
        }
        return highest > 0 && batch.isValid() ? highest : 0;
    }

    static Optional<StreamRecord> heartbeat(Record record) {
        if (!record.hasValue() || record.valueSize() > StreamMarks.MOST_BYTES) {
            return Optional.empty();
        }
        try {
            return Optional.of(StreamRecord.parseFrom(record.value())).filter(StreamRecord::hasHeartbeat);
        } catch (InvalidProtocolBufferException malformed) {
            return Optional.empty();
        }
    }
}
