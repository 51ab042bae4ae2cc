package dev.tarn.broker;

import com.google.common.collect.Streams;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.ExpiryLimit;
import dev.tarn.proto.Push;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.control.WriteRefusals;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Holds a user to the rules that Tarn's clients keep, since its certificate also lets it append with Kafka's own producer. */
final class UserAppends {
    private UserAppends() {}

    /**
     * Why the records may not be appended, if there is a reason.
     *
     * @param areAdminsNotes see {@link LogAuthorizer#appendsAdminsNotes}
     */
    static Optional<String> objection(
            ClusterState state, Topic topic, MemoryRecords records, BooleanSupplier areAdminsNotes) {
        Optional<Dataset> dataset = States.dataset(state, topic.datasetId());
        try {
            for (RecordBatch batch : records.batches()) {
                if (batch.isCompressed()) {
                    return Optional.of("The log takes no compressed batches");
                }
            }
            if (topic.kind() == Topic.Kind.BATCH) {
                return dataset.flatMap(known -> States.push(known, topic.pushId()))
                        .flatMap(UserAppends::objection);
            }
            if (LossFence.endsAHold(records) || NotedHeartbeats.acceptedBy(records) > 0) {
                return Optional.of("Only a controller may accept a loss");
            }
            if (Streams.stream(records.records()).anyMatch(UserAppends::erases)) {
                return Optional.of("Only a controller may erase keys");
            }
            if (claimsAStep(records)) {
                return Optional.of("Only a log node may record a step of the log's time");
            }
            return dataset.flatMap(known -> refusal(state, known, records))
                    .filter(_ -> !areAdminsNotes.getAsBoolean())
                    .or(() ->
                            dataset.map(known -> known.getSpec().getTtlMs() > 0).orElse(true) && expires(records)
                                    ? Optional.of("Only a server may say up to what time values expire")
                                    : Optional.empty());
        } catch (KafkaException unreadable) {
            return Optional.of("The batch is malformed: " + unreadable.getMessage());
        }
    }

    /** An aborted push's topic is deleted, and its pusher learns why from the controller. */
    private static Optional<String> objection(Push push) {
        if (push.hasCheckpointOf() || push.getMergesCount() > 0) {
            return Optional.of("Only servers write a checkpoint");
        }
        if (push.getRewrites() != 0) {
            return Optional.of("Only servers rewrite a push");
        }
        return push.getStage() == Push.Stage.SEALED || push.getStage() == Push.Stage.ACTIVATED
                ? Optional.of("The push is sealed")
                : Optional.empty();
    }

    /** A cut can still be taken, since a push may be the cure. */
    private static Optional<String> refusal(ClusterState state, Dataset dataset, MemoryRecords records) {
        return WriteRefusals.of(state, dataset.getSpec().getName())
                .filter(_ -> !areMarks(records, dataset))
                .map(Throwable::getMessage);
    }

    private static boolean areMarks(MemoryRecords records, Dataset dataset) {
        ByteBuffer mark = ByteBuffer.wrap(StreamMarks.heartbeat(dataset));
        for (Record record : records.records()) {
            if (!mark.equals(record.value()) || record.hasKey() || record.headers().length > 0) {
                return false;
            }
        }
        return true;
    }

    static boolean erases(Record record) {
        return record.hasValue() && StreamMarks.isErasing(record.value());
    }

    private static boolean claimsAStep(MemoryRecords records) {
        for (Record record : records.records()) {
            if (NotedHeartbeats.heartbeat(record)
                    .filter(mark -> mark.getSkippedMs() != 0 || mark.getSteady())
                    .isPresent()) {
                return true;
            }
        }
        return false;
    }

    private static boolean expires(MemoryRecords records) {
        for (Record record : records.records()) {
            if (record.hasValue() && !limit(record.value()).equals(ExpiryLimit.getDefaultInstance())) {
                return true;
            }
        }
        return false;
    }

    private static ExpiryLimit limit(ByteBuffer record) {
        try {
            return StreamRecord.parseFrom(record).getExpiry();
        } catch (InvalidProtocolBufferException skippedByReplicas) {
            return ExpiryLimit.getDefaultInstance();
        }
    }
}
