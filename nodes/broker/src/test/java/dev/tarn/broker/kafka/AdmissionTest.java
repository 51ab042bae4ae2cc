package dev.tarn.broker.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.broker.LogNodes;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.ShareNotes;
import dev.tarn.log.Topic;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ProduceResponse.PartitionResponse;
import org.junit.jupiter.api.Test;

class AdmissionTest {
    private static final KafkaLayout LAYOUT = new KafkaLayout(LogNodes.cluster(Path.of("unused"), 1, 3));
    private static final SimpleRecord RECORD = new SimpleRecord(new byte[1]);
    private static final MemoryRecords REPEATABLE =
            MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 0, 0, RECORD);

    private final Admission admission = new Admission(new SaveWindow(1 << 30, () -> 0));
    private final PartitionResponse result = new PartitionResponse(Errors.REQUEST_TIMED_OUT);

    private long waitMs(Topic topic, MemoryRecords records, long timeoutMs) {
        TopicIdPartition partition = new TopicIdPartition(Uuid.ONE_UUID, 0, LAYOUT.name(topic));
        AtomicLong waited = new AtomicLong();
        admission.handle(timeoutMs, (short) -1, Map.of(partition, records), _ -> {}, (waitMs, answer) -> {
            waited.set(waitMs);
            answer.accept(Map.of(partition, result));
        });
        return waited.get();
    }

    @Test
    void aSlowSaveIsAnsweredBeforeItsWriterHangsUpAndStaysUnknown() {
        assertThat(waitMs(Topic.CONTROL, REPEATABLE, 2_000)).isEqualTo(1_500);
        assertThat(waitMs(Topic.batch(1, 1), REPEATABLE, 15_000)).isBetween(2_000L, 2_500L);
        assertThat(waitMs(Topic.stream(1), REPEATABLE, 2_000)).isEqualTo(1_500);
        assertThat(result.error).isEqualTo(Errors.REQUEST_TIMED_OUT);
        assertThat(result.errorMessage).isEqualTo(ShareNotes.note(ShareNotes.LARGEST_SHARE_BYTES));
    }

    @Test
    void aBatchThatCouldBeAppendedTwiceGetsAllItsTime() {
        assertThat(waitMs(Topic.stream(1), MemoryRecords.withRecords(Compression.NONE, RECORD), 2_000))
                .isEqualTo(2_000);
    }
}
