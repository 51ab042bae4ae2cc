package dev.tarn.log;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;

/**
 * How a leader tells a writer its share, which is how many unsaved bytes the writer may have there, and how a pusher asks for
 * one. A share travels as the error message of a partition that has no other, which Kafka's producers ignore.
 */
public final class ShareNotes {
    /** Marks a request as an {@link Ask}. It is no valid number of acknowledgements, so no release of Kafka appends that request. */
    public static final short ASKING_ACKS = 0x7A;

    /** Two of the largest requests, so that one is ready when the other is answered. */
    public static final long LARGEST_SHARE_BYTES = 2L * KafkaLayout.MAX_BATCH_BYTES;

    private static final String SHARE = "This writer's share in bytes is ";

    /** The last version that names a topic by its name. */
    private static final short BY_NAME = 12;

    /**
     * A pusher's request for a turn.
     *
     * @param bytes of the block that waits
     * @param waitedMs since the pusher first asked for this turn
     */
    public record Ask(int bytes, int waitedMs) {
        ProduceRequest.Builder request(String topic, int partition) {
            byte[] value = ByteBuffer.allocate(Long.BYTES)
                    .putInt(bytes)
                    .putInt(waitedMs)
                    .array();
            ProduceRequestData data = new ProduceRequestData().setAcks(ASKING_ACKS);
            data.topicData()
                    .add(new TopicProduceData()
                            .setName(topic)
                            .setPartitionData(List.of(new PartitionProduceData()
                                    .setIndex(partition)
                                    .setRecords(
                                            MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(value))))));
            return new ProduceRequest.Builder(BY_NAME, BY_NAME, data);
        }

        public static Optional<Ask> in(MemoryRecords records) {
            if (!records.firstBatch().isCompressed()) {
                for (Record record : records.records()) {
                    if (record.valueSize() == Long.BYTES) {
                        ByteBuffer value = record.value();
                        return Optional.of(new Ask(value.getInt(), value.getInt()));
                    }
                }
            }
            return Optional.empty();
        }
    }

    private ShareNotes() {}

    public static String note(long shareBytes) {
        return SHARE + shareBytes;
    }

    static OptionalLong shareIn(ProduceResponse answer) {
        return answer.data().responses().stream()
                .flatMap(topic -> topic.partitionResponses().stream())
                .map(partition -> partition.errorMessage())
                .filter(message -> message != null && message.startsWith(SHARE))
                .mapToLong(message -> Long.parseLong(message.substring(SHARE.length())))
                .findAny();
    }
}
