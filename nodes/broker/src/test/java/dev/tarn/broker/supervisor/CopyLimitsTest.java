package dev.tarn.broker.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tarn.log.KafkaLayout;
import dev.tarn.proto.LogVitals;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsAssignment;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.controller.Controller;
import org.apache.kafka.image.MetadataImage;
import org.junit.jupiter.api.Test;

class CopyLimitsTest {
    private static final NodeConfig NODE = new NodeConfig("log", Role.LOG, "east", "a", "log", "", 1, "");

    private final BenchingController guard = new BenchingController();
    private final Controller controller = guard.wrap(
            Reflection.newProxy(Controller.class, (_, _, _) -> CompletableFuture.completedFuture(List.of())));

    @Test
    void stepsThatOutrunTheMetadataCountTogether() {
        guard.limit(new CopyLimits(
                MetadataImage.EMPTY,
                Map.of(NODE, LogVitals.newBuilder().setMostCopies(250).build())));
        assertThat(growsTo(100)).isTrue();
        assertThat(growsTo(200)).isTrue();
        assertThat(growsTo(200)).as("a step that is tried again").isTrue();
        assertThat(growsTo(300)).isFalse();
        controller.deleteTopics(LeaderMoves.CONTEXT, List.of()).join();
        assertThat(growsTo(100)).isTrue();
    }

    private boolean growsTo(int count) {
        var copy = new CreatePartitionsAssignment().setBrokerIds(List.of(KafkaLayout.brokerId(NODE)));
        var step =
                new CreatePartitionsTopic().setName("t").setCount(count).setAssignments(Collections.nCopies(100, copy));
        return controller
                .createPartitions(LeaderMoves.CONTEXT, List.of(step), false)
                .join()
                .isEmpty();
    }
}
