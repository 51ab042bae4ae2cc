package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mockito.Mockito.mock;
import static org.mockito.Mockito.when;

import dev.tarn.log.Topic;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DiskReport;
import dev.tarn.proto.Generation;
import dev.tarn.protocol.control.Generations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A stream was trimmed to offset 500, and then lost all from offset 5 on. */
class TrimsTest {
    private final Dataset.Builder dataset = Dataset.newBuilder().setId(1).addTrim(500);
    private NodeParts node;
    private TopicPartition stream;
    private Trims trims;

    @BeforeEach
    void start(@TempDir Path dir) throws IOException {
        Files.createDirectories(dir.resolve("log0"));
        node = GuardTest.parts(LogNodes.cluster(dir, 12000, 3), Map.of());
        stream = new TopicPartition(node.layout().name(Topic.stream(1)), 0);
        trims = new Trims(
                node,
                Optional.of(() -> ClusterState.newBuilder()
                        .putDatasets("d", dataset.build())
                        .build()));
    }

    @Test
    void aTrimFromBeforeALossTakesNoLaterWrite() {
        assertThat(trims.objection(stream, 500)).as("before the loss").isEmpty();
        assertThat(approved(500)).isEqualTo(500);

        node.notedHeartbeats()
                .learn(DiskReport.newBuilder().putAcceptedLosses(1, 1).build());
        assertThat(trims.objection(stream, 500))
                .as("by a state that has missed it")
                .isPresent();
        assertThat(approved(500)).isZero();

        dataset.setLossesAccepted(1).setLossUnmarked(true);
        assertThat(trims.objection(stream, 500))
                .as("while it is being accepted")
                .isPresent();

        dataset.setLossUnmarked(false).addGenerations(Generation.newBuilder().addStarts(5));
        assertThat(trims.objection(stream, 500)).isPresent();
        assertThat(trims.objection(stream, 5)).isEmpty();

        dataset.setTrim(0, Generations.first(1) + 600);
        assertThat(trims.objection(stream, 600)).as("a later trim").isEmpty();
        assertThat(approved(600)).isEqualTo(600);
    }

    private long approved(long start) {
        UnifiedLog log = mock(UnifiedLog.class);
        when(log.topicPartition()).thenReturn(stream);
        when(log.logStartOffset()).thenReturn(start);
        return trims.approved(log);
    }
}
