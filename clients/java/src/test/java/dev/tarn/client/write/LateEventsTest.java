package dev.tarn.client.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.client.FakeCluster;
import dev.tarn.client.RecordDataset;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.Session;
import dev.tarn.client.WriteResult;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Push;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.avro.SchemaBuilder;
import org.junit.jupiter.api.Test;

/** Release 0.1.0 didn't record whether its push has the events before its time. */
class LateEventsTest {
    private static final Instant PUSHED = Instant.parse("2027-01-01T00:00:00Z");

    private final FakeCluster cluster = new FakeCluster();

    @Test
    void anEventFromBeforeSuchAPushIsRefusedAndALaterOneIsSaved() {
        String schema = SchemaBuilder.record("Row")
                .fields()
                .requiredLong("id")
                .optionalLong("views")
                .endRecord()
                .toString();
        cluster.putDataset(2, DatasetSpec.newBuilder().setName("r").addKeyColumns("id"), schema);
        cluster.changeDataset(
                "r", dataset -> dataset.addPushes(Push.newBuilder().setId(1).setAsOfMs(PUSHED.toEpochMilli())));
        cluster.change(state -> state.setLogId(1).setFoundedOffset(state.getNextOffset()));
        RecordDataset records = cluster.connect().records("r");

        WriteResult late = add(records, PUSHED.minusMillis(1));
        assertThat(late.outcome()).isEqualTo(WriteResult.Outcome.REFUSED);
        assertThatThrownBy(late::requireSaved).hasMessageContaining("Push it again");
        assertThat(add(records, PUSHED).outcome()).isEqualTo(WriteResult.Outcome.SAVED);
    }

    private WriteResult add(RecordDataset records, Instant event) {
        return cluster.await(records.writeAsync(
                List.of(RecordWrite.add(17, Map.of("views", 1)).at(event)), new Session()));
    }
}
