package dev.tarn.broker;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.proto.StreamRecord;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.slf4j.LoggerFactory;

/**
 * How many losses each dataset has accepted, as the heartbeats say that pass through this node. Its control state can't
 * tell: after a restart that may come from the very server which has missed them. Any thread may call.
 */
final class AcceptedLosses {
    private final KafkaLayout layout;
    private final Disk disk;
    private final Map<Long, Integer> byDataset;

    AcceptedLosses(KafkaLayout layout, Disk disk) {
        this.layout = layout;
        this.disk = disk;
        byDataset = new ConcurrentHashMap<>(disk.stamp().getAcceptedLossesMap());
    }

    int of(long datasetId) {
        return byDataset.getOrDefault(datasetId, 0);
    }

    /** Call it before the records are appended, on a leader and on a follower. */
    void note(TopicPartition partition, Records records) {
        int losses = acceptedBy(records);
        if (losses > 0) {
            layout.parse(partition.topic())
                    .filter(topic -> topic.kind() == Topic.Kind.STREAM)
                    .ifPresent(topic -> learn(Map.of(topic.datasetId(), losses)));
        }
    }

    /** Also from a peer, for heartbeats that were trimmed before this disk had a copy. */
    synchronized void learn(Map<Long, Integer> losses) {
        losses.forEach((datasetId, count) -> byDataset.merge(datasetId, count, Math::max));
        try {
            if (!byDataset.equals(disk.stamp().getAcceptedLossesMap())) {
                disk.update(stamp -> stamp.putAllAcceptedLosses(byDataset));
            }
        } catch (IOException failure) {
            LoggerFactory.getLogger(AcceptedLosses.class).warn("Can't note an accepted loss: {}", failure.toString());
        }
    }

    /** The highest count that an acceptance among them has, or 0. A controller's batches have only heartbeats. */
    static int acceptedBy(Records records) {
        int losses = 0;
        try {
            for (RecordBatch batch : records.batches()) {
                losses = Math.max(losses, batch.isCompressed() ? 0 : acceptedBy(batch));
            }
            return losses;
        } catch (RuntimeException malformed) {
            // Kafka refuses it for this partition alone, where a throw would fail all of a request or a fetch.
            return losses;
        }
    }

    private static int acceptedBy(RecordBatch batch) {
        int losses = 0;
        for (Record record : batch) {
            Optional<StreamRecord> mark = heartbeat(record);
            if (mark.isEmpty()) {
                return 0;
            }
            if (mark.get().getAcceptsLoss()) {
                losses = Math.max(losses, mark.get().getLossesAccepted());
            }
        }
        return losses > 0 && batch.isValid() ? losses : 0;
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
