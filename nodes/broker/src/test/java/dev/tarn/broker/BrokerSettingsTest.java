package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.known.KnownBug;
import dev.tarn.log.KafkaLayout;
import dev.tarn.protocol.config.ClusterConfig;
import java.nio.file.Path;
import kafka.server.KafkaConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BrokerSettingsTest {
    /** A follower gives up a fetch only after this long, and until then its leader may be unable to save. */
    @Test
    @KnownBug(value = "H25", failsWith = "the wait for a silent connection")
    void aFollowerSoonLeavesAConnectionThatHasDied(@TempDir Path root) {
        ClusterConfig cluster = LogNodes.cluster(root, 9000, 3);

        KafkaConfig settings = BrokerSettings.of(
                new KafkaLayout(cluster), cluster.nodes().getFirst(), root, null, cluster.voters(), false);

        assertThat(settings.getInt("request.timeout.ms"))
                .as("the wait for a silent connection")
                .isLessThanOrEqualTo(10_000);
    }
}
