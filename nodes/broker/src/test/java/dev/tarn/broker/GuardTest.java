package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.DiskPhase;
import dev.tarn.proto.DiskReport;
import dev.tarn.protocol.config.NodeConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class GuardTest {
    @Test
    void aDiskThatComesBackWhileTheServersAreAskedVouchesForNothing() {
        List<NodeConfig> nodes = LogNodes.cluster(Path.of("unused"), 12000, 3).nodes();
        DiskReport whole =
                DiskReport.newBuilder().setPhase(DiskPhase.DISK_JOINED).build();
        DiskReport empty = DiskReport.getDefaultInstance();
        assertThat(Guard.atHand(
                        Map.of(nodes.get(0), whole, nodes.get(1), empty),
                        Map.of(nodes.get(0), whole, nodes.get(1), whole, nodes.get(2), whole)))
                .containsOnlyKeys(nodes.get(0));
    }
}
