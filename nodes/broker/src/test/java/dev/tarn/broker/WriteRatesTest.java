package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.log.KafkaLayout;
import dev.tarn.log.Topic;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class WriteRatesTest {
    private final KafkaLayout layout = new KafkaLayout(new ClusterConfig(
            "test", List.of(new NodeConfig("log", Role.LOG, "east", "a", "host", "host", 1000, "dir"))));
    private final ClusterState.Builder state = ClusterState.newBuilder();
    private final MeterRegistry meters = new SimpleMeterRegistry();
    private final WriteRates rates = new WriteRates(layout, state::build, () -> 0, meters);

    /** H1511. */
    @Test
    void aDeletedDatasetLeavesTheMetrics() {
        createAndWrite("kept", 1);
        createAndWrite("deleted", 2);
        state.removeDatasets("deleted");

        rates.forgetDeletedDatasets();

        assertThat(meters.getMeters())
                .map(meter -> meter.getId().getTag("dataset"))
                .containsExactly("kept", "kept");
        assertThat(meters.get("tarn.log.stream.bytes").counter().count()).isPositive();
    }

    private void createAndWrite(String name, long id) {
        state.putDatasets(
                name,
                Dataset.newBuilder()
                        .setId(id)
                        .setSpec(DatasetSpec.newBuilder().setName(name))
                        .build());
        MemoryRecords records = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[10]));
        assertThat(rates.objection(new TopicPartition(layout.name(Topic.stream(id)), 0), records, "user", () -> false))
                .isEmpty();
    }
}
